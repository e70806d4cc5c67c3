# A first answer that outlasted a round went to the second call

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

**Rejected.** Delaying the second call: a program that never waits for input would get none. Logging each line with the call
that routed it: a deliberately stale hint would move to an earlier row, and the `recorded` advisor would repeat it as punctual.

**Fix.** The calls are made as before. The log (`live/open_answers.py`) keeps several answers open and reads only the output: a
hint goes to the open answer of its round, another line goes with the next hint or empty line, and an empty line ends one answer.
The export adds lines that were logged with a skipped call to the call before it, instead of omitting them.

**The same mistake elsewhere.** The export counted all invalid lines' verdicts for the latest call; it now compares their text.
With a reader thread, a hint of 2 s passed as the answer to a timeout, with an age of 472 ms. It is now dated from the round's
entry if the output shows that the entry's answer is still open.

**Test.** tests/advisors/hosting/test_first_answer.py and test_open_answers.py.

**Cost.** Up to 64 answers in memory instead of one. The command of 1 s gets 10 of 10 hints in their rows, against 0 of 10.
Without empty lines, a stale hint for the previous answer's round, or for a call without a hint, looks like a slow answer, and is
logged as one.
