# A live command that polls its input got no timeout's call

**Found by** a model's independent test of the fix in bug-hint-before-unread-timeout.md.

**Symptom.** A command that alternates a non-blocking `select` and `sleep` lost 10 of 40 calls, which counted as misses.

**Cause.** A timeout's call waited until the command blocked on its input, which it never does.

**Failed attempts.** Waiting only for a command that had ever blocked missed one that blocks for its first line. Taking a
prompt answer without blocking for polling let late hints pass again, and its query per call was slow with 1,000 threads.
Sending the observation's opening brace as a probe crashed programs that expect whole lines from a non-blocking read.
Models' independent tests found the faults of the last two, which are worse than a miss, so both were undone.

**Fix.** Each attempt had let a guess about the process decide whether a hint is punctual. Now the kernel decides: one inotify
queue watches the reads of the input pipe and the writes to the output pipe, and lines answer the call only if the read came first.
The guess only selects when to send the whole line: when the command begins another sleep, or has used 50 ms of CPU time.

**Test.** `test_command_that_polls_its_input_gets_the_call_of_a_timeout` and
`test_hint_of_a_polling_command_just_before_it_reads_a_timeout_is_late`.

**Cost.** The call waits for up to one polling interval; the polling command now loses 0 of 11 calls. If such a command writes a
stray line before it reads, its real answer to that timeout is late too, because the events have no byte counts. If the kernel
refuses an inotify instance, the call waits as before.
