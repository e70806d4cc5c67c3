# A live command that polls its input got no timeout's call (open)

**Found by** a model's independent test of the fix in bug-hint-before-unread-timeout.md.

**Symptom.** A command that alternates a non-blocking `select` and `sleep` lost 10 of 40 calls, which counted as misses.

**Cause.** A timeout's call waited until the command blocked on its input, which it never does.

**Failed attempts.** Waiting only for a command that had ever blocked missed one that blocks for its first line. Taking a
prompt answer without blocking for polling let late hints pass again, and its query per call was slow with 1,000 threads.
Sending the observation's opening brace as a probe crashed programs that expect whole lines from a non-blocking read.
Models' independent tests found the faults of the last two, which are worse than a miss, so both were undone.

**A further attempt, undone.** The call went to any command that slept twice or computed for 50 ms, and inotify's order of the pipes'
events decided whether a line answered it. That order covers only the last hop: behind `| cat` or a writer thread, a hint that was 2.3 s
old was applied. Blocking commands also had punctual answers rejected, and were reported as `unresponsive`.

**Test.** `test_command_that_polls_its_input_gets_the_call_of_a_timeout` is expected to fail. A fix must keep
`test_command_that_was_busy_at_its_call_has_no_late_hint_accepted`.
