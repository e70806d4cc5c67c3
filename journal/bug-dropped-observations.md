# A command that had dropped observations had all its timeouts' hints rejected

**Found by** a model's review of [the fix for a command that is behind](bug-command-behind-across-timeouts.md), as a lead.

**Symptom.** Live, a command with a reader thread answered only its newest observation, and wrote hints only at timeouts. Its
warm-up ended in a round that had timed out. All 4 later hints of a 30 s run were punctual, and were rejected as late.

**Cause.** The dropped observations got no empty line, so the command seemed to be behind. Only a hint whose round has one open
answer corrected the position, and a timeout's round has two. The first hint was also logged with the oldest call.

**Fix.** If a command seems to be behind at a timeout's call, the host inspects its threads. If all wait without a timeout, none
can wait for a server, and both pipes are empty, no earlier answer is in progress, and the position moves to that call. A hint also
skips the answers before the first one of its round.

**Rejected.** Any rule on the output alone: a command that is one call behind writes the same lines, and its hints are late.
Reusing `may_answer_later`: it misses a `select` with a timeout, and an unconfined command's wait for a server.

**Wrong guess.** A warm-up that blocks on the input does not show the bug, because its first hint then passes as the timeout's answer.

**Open.** A command that always has a waiting timer, or polls descriptors and has the network, cannot be told from one that is behind.

**Test.** `test_punctual_hint_after_dropped_observations_answers_the_timeout`, whose case `timer` is expected to fail. The tests of
late answers beside it cover the opposite error.

**Cost.** Reasoned: one more query of the threads per timeout, only while a command seems to be behind. A command that is behind
and delays its answer only by a signal timer or a timerfd looks idle, so that answer can pass as the timeout's.

**Undone; the bug is open, and its test is expected to fail.** A model's independent test of that fix found a worse bug. A command that
answers observation k when it reads k + 1 also waits only for input, so its hint of 2 s ago was applied, against a deadline of 800 ms.
