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

## The rules at a10a56b5

Each new leader needs the sessions' backlog, and votes wait behind it on that leader's link. A session therefore sends
only a small part unasked, and *offers* the rest. The node *grants* offers for requests that it lacks, the
longest-waiting session first, and grants more as the uploads arrive. A retry repeats the offer, and not the requests.
Where slow start is costly, the next baseline leader gets the unasked part too, so that its view begins with warm
connections.

| Traffic | Bound |
|---|---|
| Unasked, from all sessions to one leader | A quarter of the base timeout on the link; at most 4 MiB or six recent blocks. Each view without a commit halves a session's share, down to 512 B. |
| Granted and in transit to one node | The same time on the link; at most two congestion windows, or one request, and a quarter more for small offers that overtake. A grant expires after the base timeout. While grants expire and rounds stay fast, the bound grows up to 16-fold. |
| Uploaded to one node and in no block | Four blocks' worth |
| One session's uploads in transit | Two, or one while its connection is seen to advance. If uploads outlast views, it also uploads to the leader of a later reserved view. |
| Retries | Their interval quadruples until those of all sessions take a quarter of the link or of 1 MiB/s, up to 40 s. If over 32 separate clients have submitted to a node within 60 s, it announces twice their number to each that knows of fewer. Until an acknowledgement at least 120 s later, they allow for that many on 64 KiB/s, but for no more than the configured sessions. A redirect ends that longer wait for a result. |
| During a backoff of over 3 s | Every 3 s, the library repeats its submit to the current and the next leader if it has no connection to them, and to one more node if it has none to either. |
| Retries of one process's sessions | 16 overdue sessions retry on time until they are acknowledged. The others take turns, 16 per retry interval, and each retries at least every 40 s. All of them resend to a new leader. |
| Announcements of a view | An eighth of the base timeout on a leader's link, and less on the others' |
| Replies to separate clients | Three quarters of the link. With over 46 sessions, a stall of two base timeouts and a round lowers that to 32 KiB/s, and each block raises it by a quarter. Beyond that, acknowledgements wait, and redirects and unasked results are omitted. |
| Read results above 8 KiB | The block's proposer sends them. Other nodes announce them, and the session fetches them from one at a time. |
| Results built for one session's queries | 8 MiB/s per node |

"The link" is the lower of the declared outgoing and incoming rates. A transfer counts as lost after two retry intervals
plus twice its time at that rate, or at the session's measured rate if that is lower. A late transfer is still accepted.

The library also watches its connections. A result that is not arriving gets at most 10 s more than its timeout at the
declared rate. A transfer that advances has no time limit, but every 20 to 60 s the library starts a second copy with
another node. After 2 s it aborts that copy, unless the copy would end in half of the first one's remaining time. It
also aborts the results of cancelled gets, and the other copies of a finished transfer. An abort resets the connection.

At exit, a `Client` works in `atexit` handlers. After them, as in a global's `__del__`, its calls raise `RunError`. So
does a call in a `__del__` that the garbage collector runs in the client's own thread.

## The rules at 87b7b85d

Each new leader needs the sessions' backlog, and votes wait behind it on that leader's link. Four rules keep that link
free. The journal has their constants.

1. **The leader controls uploads.** A session sends only a small part of its backlog unasked, and *offers* the rest. The
   node *grants* offers for requests that it lacks, the longest-waiting session first. Where slow start is costly, the
   next baseline leader and the nominee get the unasked part too, so that a view begins with warm connections.
2. **Retries are small and back off.** A retry repeats the offer, and not the requests. The interval grows with the
   number of active clients, up to 40 s.
3. **Replies are paced.** They take at most three quarters of the link, and less after a stall.
4. **A large read result is sent once.** The block's proposer sends it. Other nodes only announce it, and the session
   fetches it from one at a time.
