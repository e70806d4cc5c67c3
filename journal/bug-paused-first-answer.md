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

**Test.** `test_each_hint_is_logged_with_its_own_call`.

**Cost.** One query of the supervisor per run. A slow first answer without an empty line, from a command that ends its later
ones, now counts as a hang. Not covered: a command whose reader thread waits while another thread answers.
