# Wall time decided whether a simulated hint was late

**Found by** a model's independent test of the advisor host.

**Symptom.** A command that wrote a hint shortly after its empty line gave different traces for one seed, and hints of 2
s were applied. The fix in bug-late-hint-without-empty-line.md introduced the variation.

**Cause.** The simulator dated only the lines, and dropped only the empty lines, that were in the pipe at the next call.

**Fix.** Before each call of a command, it reads until the program is quiescent or the line budget is exhausted.

**Test.** `test_hint_that_precedes_the_observation_of_a_timeout_is_late`,
`test_command_that_is_never_quiescent_gets_every_call`.

**Cost.** One query of /proc per call. A program that is never quiescent costs one timeout per run, and what it writes
between answers [can still depend on wall time](bug-never-idle-command.md).
