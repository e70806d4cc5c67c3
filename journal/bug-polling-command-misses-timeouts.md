# A live command that polls its input got no timeout's call

**Found by** a model's independent test of the fix in bug-hint-before-unread-timeout.md.

**Symptom.** A command that alternates a non-blocking `select` and `sleep` lost 10 of 40 calls, which counted as misses.

**Cause.** A timeout's call waited until the command blocked on its input, which it never does.

**Fix.** The host sends only the observation's opening brace, and the rest once the command has read that. Any earlier hint
is then in the pipe, and keeps its date.

**Failed attempts.** Waiting only for a command that had ever blocked missed one that blocks for its first line. Taking a
prompt answer without blocking for polling let late hints pass again, and its query per call was slow with 1,000 threads.
A model's independent test found the last two.

**Test.** `test_command_that_polls_its_input_gets_the_call_of_a_timeout`,
`test_command_that_was_busy_at_its_call_has_no_late_hint_accepted`.

**Cost.** Such a call takes up to two of the command's polling intervals, and its line arrives in two reads.
