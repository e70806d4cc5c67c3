# A first answer that outlasted a round went to the second call

**Found by** the fixer of [the throttled first answer](bug-throttled-first-answer.md).

**Symptom.** Live, `gact export` split a paused first answer between two observations. For a command that always took 1 s,
every hint was logged with the next observation: rounds 1, 2, 3 and 5 with the calls of rounds 2, 3, 5 and 8.

**Cause.** Before its first empty line a command is not busy, so the second call started. That line then ended the second
answer, and the host stayed one call ahead for as long as the command was slower than a round.

**Fix.** If no thread waits for input when the second call starts, the host expects two empty lines. Until the first,
hints for the first round are logged with the first call.

**Not chosen.** Delaying the second call: a program that never waits for input would get none, and a hang would be reported
later. Sorting hints by `observed_round` in the export: it would move deliberately stale hints, and leave the host ahead.

A model's independent test found two faults in the first version. It took a `poll` of any descriptor for a wait for input, and it
never called a command again that had skipped its first answer. Now only an identified wait counts, and the next observation's
first byte shows whether the command reads on.

**Test.** tests/advisors/hosting/test_first_answer.py.

**Cost.** One query of the supervisor per run, and at most one more skipped call.

**Open.** A command whose reader thread waits while another thread answers is still logged one call late.
