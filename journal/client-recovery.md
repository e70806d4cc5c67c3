# Finding the leader, and draining a backlog

## Finding the leader

A view lasts 1.6 s and a third of the leaders may be silent, so a client that waits for its own
timeout misses most of a correct leader's view. After a timeout certificate, however, the leader is
always the baseline one. The client therefore subscribes at the baseline leaders of the next three
views, with one message per view for all sessions of a process. No alternative was built, because
this met the targets at once.

`python benchmarks/client_recovery.py SCENARIO`: 1,000 simulated nodes, 20,000 commands/s, `good`
advisor, seed 1 unless stated.

| Scenario | Acknowledged | Longest commit gap | Backlog drained in |
|---|---|---|---|
| `leader-crash`, seeds 1 to 3 | 100% | 1.64, 2.04, 1.65 s | the first block |
| `silent`, 1,800 s | 100% | 9.9 s | 1.5 s |
| `silent`, 1,800 s, no advisor | 100% | 17.5 s | 2.7 s |
| `invalid-signature`, 120 s | 100% | 9.7 s | 1.1 s |
| `withhold-payload`, 120 s | 100% | 9.3 s | 3.3 s |
| `timeout-flood`, 120 s | 100% | 0.74 s | no backlog |
| `outage`, 10 s | 100% | outage + 1.04 s | 2.0 s |
| `outage`, 100 s | 100% | outage + 1.03 s | 19.8 s |
| `outage`, 1,000 s | 17% (the rest expired) | outage + 1.03 s | 25.4 s |

## The window

The first window counted only bytes: three full blocks, or 8 s of the load. With 1,024 sessions
that is more than 20,000 short runs. Every new leader checks each signature, misses its timeout,
and passes the same backlog to its successor, so the failure sustains itself.

Wrong guess: that the simulator would reproduce it. With 1,024 and 2,048 sessions it acknowledged
everything after a 10 s outage, because it then charged one signature per `Submit`, not one per run.
Live runs without a fault did not separate the two windows either (medians of 1.6 to 2.2 s in both).
A live run with a 10 s partition did (7 nodes, 1,024 sessions, 25 s, one run each, on a machine with
a load average near 100):

| Window | Acknowledged | Failed views | Median latency |
|---|---|---|---|
| Bytes only | 68% | 11 | 33.9 s |
| Also at most 2,048 runs, or 5 rounds of load; staggered sessions | 100% | 1 | 7.7 s |

The cost: with 2,048 simulated sessions and a 10 s outage, the median rose from 1.7 to 2.2 s,
because the backlog drains more slowly. With 16 sessions the byte limit still binds first.
Staggering the sessions' run intervals, by itself, lowered the simulated median with 1,024 sessions
from 1,230 to 1,183 ms.

## The rules at bfa1273

| Step | The client |
|---|---|
| Send | Signs numbered requests of commands that form a hash chain, and sends them to the current leader. |
| Stamp | Signs into each request when it was made, in sixteenths of a round: the last certified round that it saw, plus the time since. A block thus states how long its commands waited. A client that has seen no certificate for 16 rounds sets no stamp. |
| Acknowledge | Accepts a Merkle path from its session's head to a block whose child, of the next round, is certified. The head implies each earlier request. |
| Read | Accepts results that lead to the results root in a certified header. If no node has them any more, it repeats the get. |
| Take over a session | Starts at sequence 1. A certified head that is not in its own chain proves that none of its requests can commit, so it signs them again on that head. No command runs twice. |
| Share replies | Sessions that name the same group in their messages, as those of one region of the load generator do, get one acknowledgement and one set of results for all of them. The library names no group, because any session may join one and receive its replies. |
| Change leader | Sends its unacknowledged requests, up to its send limit, to the leader that a verified certificate of a higher view names. The sessions of a process share this knowledge. |
| Find a leader after a timeout | Subscribes to view changes at the baseline leaders of the next three views. The first correct one announces its own view. |
| Retry | After a retry interval with no progress, sends its oldest request to the next baseline leader and to one more node. If blocks are certified meanwhile, it suspects censorship and sends to four times as many nodes each time, up to 128 nodes or 2 MiB, so that their guards see the request. |
| Back off | After a refusal, such as `overloaded`, waits a quarter of a round and sends again. |

Each session has a window of unacknowledged requests. Together the windows hold three blocks of the
largest batch limit, and at most 2,048 requests, because each new leader checks every signature in them.
Within the nodes' mempool quota, a window always holds the mean load of five rounds, one base
timeout or eight round trips, whichever is longest. Requests beyond it wait as an index into the schedule,
so a backlog takes no memory.
