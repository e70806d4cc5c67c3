# A first answer that outlasted a round went to the second call (open)

**Found by** the fixer of [the throttled first answer](bug-throttled-first-answer.md).

**Symptom.** Live, `gact export` split a paused first answer between two observations. For a command that always took 1 s,
every hint was logged with the next observation: rounds 1, 2, 3 and 5 with the calls of rounds 2, 3, 5 and 8.

**Cause.** Before its first empty line a command is not busy, so the second call started. That line then ended the second
answer, and the host stayed one call ahead for as long as the command was slower than a round.

**Failed attempts.** The host expected two empty lines if the second call began while the command was not waiting for input. That
took a `poll` of any descriptor for such a wait, and never called a command again that had skipped its first answer. A second
version identified the wait, and probed with one byte. Models' independent tests then showed a late hint accepted when the second
call was a timeout, a false hang with 2 s rounds, and no gain for Node.js or a reader thread. That is worse than the bug, so both
were undone.

**Not tried.** Delaying the second call: a program that never waits for input would get none. Sorting hints by `observed_round` in
the export: it would move deliberately stale hints. Logging each line with the call that routed it needs no guess about the process.

**Also.** While input is unread, an invalid line opens the answer of a waiting call that may never be made, so the export omits it
and the hints after it.

**Test.** tests/advisors/hosting/test_first_answer.py has the expected failures.
