# Fair scheduling starved correct sessions on slow disks

**Found by** a model's independent test of [fair scheduling](bug-useless-messages-halt-nodes.md), before its release.

**Symptom.** With 4 nodes on one core, 128 sessions and syncs of 400 ms, 11,505 of 19,821 commands were acknowledged, against
19,801 before. With 31 nodes on one core and no fault, 129,088 of 199,839 were, and the p99 latency rose from 11.6 to 81.9 s.

**Cause.** Nodes and sessions had equal shares of processor time, but a vote or a timer takes little time and starts a
proposal and a sync, during which no job runs. So the leader proposed with most requests unhandled, in each round.

**Fix.** Waiting sessions precede nodes and the node's timer while they have credit. It is a token bucket of 1 s of wall time
that leaves the others at least a quarter. The first case now acknowledges 19,819 commands, and the second all of them, with a
p99 of 12.2 s. An overload of 7 nodes and 200 sessions is too noisy to rank: 22,000 to 49,000 of 99,668 in five runs, and
18,000 to 42,000 in six runs without a scheduler.

**Tried.** A time slice of 0.25 s repaired only the case without a fault. A credit of 3 s gained nothing. Credit that also
accrued during the polls between slices would let a flood delay timers without a bound, if polls are slow.

**Cost.** While 40 sessions flood four nodes on two cores, a put and a get take 2.4 to 3.6 s instead of 2.1 to 3.0 s. With slow
disks, such a flood can add up to 1 s to each sync; that was not measured.

**Tests.** `tests/transport/test_scheduler.py`, `tests/runtime/live/test_driver.py`.
