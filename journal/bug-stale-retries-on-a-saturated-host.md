# Stale retries collapse the throughput of a saturated host

**Open.** The branch `scheduler-collapse` has a mitigation that has had no independent test.

**Found by** a model's independent test of [the scheduler's fix](bug-scheduler-starves-sessions.md).

**Symptom.** With 16 live nodes on one core, 256 sessions, 4,000 commands/s for 40 s and no fault, three of ten runs
acknowledged 6 to 12% of the commands, and the others 57 to 100%. No run missed a deadline. With 384 sessions, every run collapses.

**Cause.** Every 1.5 s without progress, each session repeats requests to the leader and to the next view's baseline leader.
`compute_max_retry_us` allows only for link rates, so up to 655 sessions never back off on a fast link. A leader with 4% of a core
handles about 100 submits per second, but 384 sessions retry 256 times per second. Each connection is read in order, so a new leader
spends its view on the previous view's retries. Its blocks are nearly empty, so the sessions keep retrying, and the state persists.

In one instrumented run, the leader of view 5 handled mostly submits of view 4 until its third proposal. Its four blocks had 15, 28,
4 and 7 requests, and all 384 connections had a waiting frame at each proposal. Two clusters shared the core in that run.

**Measurements.** Percent of commands acknowledged, one figure per run. The machine's load average was about 60, and unit tests
used one of the four cores, so only large differences count.

| Version | 256 sessions | 384 | 512 |
|---|---|---|---|
| 46f41c5, with logging | 48, 49, 79, 96 | 4, 4, 6, 7 | 2, 3, 4 |
| 891bfaf, before the scheduler | 72 | 8, 13, 39, 65 | 1, 3 |
| Credit spent in processor time | 67 | 14, 21 | 0, 0, 0 |
| `TIME_SLICE_S = 1e9` | | 3, 10, 11 | 0 |
| Retry interval of 15 s | | 61 | 43 |
| The branch: a process backs off to 32 retries per second | 80, 93 | 43, 77, 81 | 26, 40 |

**Wrong guess.** The first hypothesis was that the scheduler spends the sessions' credit in wall time. Spending it in processor time
causes more view changes (8 or 9 instead of 3 or 4, with 512 sessions). The collapse predates the scheduler, although the runs with 384
sessions suggest that the scheduler lowers the load at which it starts. That difference is unexplained.

**Cost of the mitigation.** It applies above 48 sessions per process. After an outage, 384 sessions retry up to 12 s apart instead
of 1.5 s, also in simulations. Its effect on fail-over latency was not measured. Commit gaps still reached 12 s, and new requests
still have no backpressure.

**Not investigated.** The same test saw 17 to 31% fewer acknowledgements than at 891bfaf in an overload with commands of 300 kB.

**Test.** `tests/known_issues/test_stale_submits_on_a_saturated_host.py`, in virtual time and without the scheduler. Nodes that
handle 100 submits per second commit 5,431 commands; 10,912 with a retry interval of 15 s, and 8,272 on the branch.
