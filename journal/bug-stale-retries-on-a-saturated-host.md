# Stale retries collapsed the throughput of a saturated host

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
| A process backs off to 32 retries per second | 80, 93 | 43, 77, 81 | 26, 40 |

**Wrong guess.** The first hypothesis was that the scheduler spends the sessions' credit in wall time. Spending it in processor time
causes more view changes (8 or 9 instead of 3 or 4, with 512 sessions). The collapse predates the scheduler, although the runs with 384
sessions suggest that the scheduler lowers the load at which it starts. That difference is unexplained.

**Rejected.** That backoff also delays the retries that find the end of an outage, and the copies that show censorship to the guards.

**Fix.** `RetryLimiter` lets 16 overdue sessions of a process retry on time, which serves both purposes, and the others take turns.
That alone did not suffice. A profile showed a second cause, which 0.2.0 has too: the load process spent 63% of its processor time
measuring the advisor's `clients` status, every 50 ms for each session with a backlog. `StatusPublisher` limits that to 3% of the time.

Percent acknowledged, with logging. The machine was shared and its speed varied, so the last two rows ran at the same times, on
alternating cores.

| Version | 128 sessions | 256 | 384 | 512 |
|---|---|---|---|---|
| Only the retry limit | | 4, 22 | 6, 15, 16 | 5 |
| Only the status limit | | 2 | 1 | 1 |
| Both | 56, 57 | 26, 46, 59 | 40 | 19 |
| 0.2.0 | 55, 70 | 23, 35, 64 | 7 | 3 |

The load still exceeds the core: 16 nodes would need about 1.5 cores to verify 1,000 requests per second.

**Cost.** Nothing changes up to 32 sessions. After an outage of 5 s, 384 sessions drain in 2.1 instead of 1.7 s of virtual time.
In a simulation of 256 sessions with crashes and censoring leaders, the mean latency and the longest fail-over changed by at most 0.1%.
With hundreds of sessions in a backlog, a live advisor's `clients` can be a second old.

**Tests.** `tests/client/test_stale_submits_on_a_saturated_host.py`, `tests/client/test_retry_limiter.py` and `tests/load/test_meter.py`.
