# A command that is never idle made a simulation depend on wall time (partly open)

**Found by** the fixer of [the stray hint](bug-stray-hint-wall-time.md).

**Symptom.** A sequential command with a sleeping child wrote a hint after its empty line. The hint was late if it reached the pipe
before the next call, and accepted if it came 0.3 s later.

**Cause.** After one wait for quiescence had timed out, the simulator did not wait at all before a call.

**Fix.** It then waits until a thread is blocked on the input, which orders that thread's output before the call.

**Open.** A command that polls its input has no such state. The order of the pipes' events would show that a line preceded the read,
but not how many did. A background thread that writes on its own clock has no virtual time, so no host can reproduce it.

**Test.** `test_hint_after_an_answer_is_late_if_the_command_is_never_quiescent`; its polling case is expected to fail.

**Cost.** One query of /proc per call, as for every other command: about 0.1 ms per thread.
