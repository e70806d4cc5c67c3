# Home nodes, or uploads to each leader

## Problem

Nodes forwarded no request. Each client followed the leaders and sent every one its backlog. A slow upload therefore waited until its
receiver led, hundreds of clients filled thin links with retries and redirects, and [one leader had to receive](many-sessions.md) 6,350
submits a second. A home node had been rejected twice, by argument only.

## The design that was built

A submit can ask its node to forward the session's requests. The node sends what is above its tip to the leader, and on a WAN also to
the next one. It sends a part unasked and offers the rest, which the leader grants with the sessions' offers. The home acknowledges, so
the session needs no redirects.

## Measurements

The nights' load of 16 sessions, simulated for 120 s with seeds 1 to 3. Both designs ran at the same time. Setting
`MIN_HOME_SESSION_COUNT` in `load/shards.py` to 1 gives the column of homes.

| | To each leader | Homes for all |
|---|---|---|
| `lan`, 150 nodes: mean and p99, ms | 638 to 639, 833 to 834 | 1,112 to 1,120, 1,605 to 1,606 |
| Its CPU seconds | 2.2, 2.6, 1.5 | 3.3, 3.2, 3.3 |
| The learned night's `wan`, 150 nodes: mean, ms | 1,409, 1,405, 1,408 | 1,474, 1,459, 1,490 |
| Its p99, ms | 4,818, 4,008, 4,104 | 4,722, 3,599, 4,060 |
| Its CPU seconds | 4.6, 3.8, 4.6 | 12.4, 12.7, 13.5 |
| `faulty-leaders` with f censors of 100 nodes: p99, s | 3.1, 3.2, 3.2 | 13.9, 6.8, 6.5 |
| Its fallbacks for `session-omitted` | 67, 67, 134 | 67, 0, 0 |
| Its fallbacks for `pending-too-old` | 0 | 2, 6, 4 |

On a LAN a home learns of a commit from the next proposal, almost a round after the leader. In the simulator each home is one more node
whose steps cannot be shared. A censoring home hides the session from all blocks, so the guards miss `session-omitted`.

The cases that failed, with four nodes unless stated:

| | To each leader | With forwarding |
|---|---|---|
| 4,096 sessions, live | 56% committed | All, with a p99 of 1.8 s |
| 4,096 sessions, 150 simulated nodes on `wan`: p99 | 2.9 s | 2.6 s |
| An upload of 63 s, 31 nodes | Misses the deadline of 85.5 s | Meets it |
| 500 first puts on undeclared links of 0.25 Mbit/s | Nothing commits (measured live) | Under 60 s in virtual time |
| 100 first puts on declared links of 50 kbit/s | 70 to 80 s | 50 to 60 s |
| A put across an outage of 27 s among 512 clients | Times out at 60 s | Is answered |
| Bursts, and cancelled gets | Fail | Fail: their causes are in the client, and have [their](bug-periodic-bursts.md) [own](bug-cancelled-gets-starve-small-gets.md) fixes |

## Decision

Neither design wins, so the clients use both. Commit `5ef6dae5`, on the branch `direct-many-sessions`, has the best version without forwarding.

- A load of under 256 sessions, and a library client, send to the leader.
- A granted upload is forwarded if it may outlast the view.
- A library client that backs off takes a home at its second retry. It returns at the next acknowledgement, or after 60 s while many
  clients are active.
- A load of 256 or more sessions has a home for each process and region. With under 16 nodes, a failed one's sessions move to three others.

A home is replaced after two retry intervals of silence, after six blocks with room that omit an overdue session, or after eight intervals.
A client among many waits for 12 to 25 s instead, unless its connection has closed.

## What was deleted, and what was not

Forwarding replaced the retry limiter, the probes for lost connections, and the uploads to the leader of a future view with their pauses.

Reply pacing stays: without it, the 100 puts above took 120 s. Load notices stay, because only they tell a client among hundreds from a
lone one, which must not back off. Grant overcommit was not tried without. **The clients' path has grown**, from 3,496 lines at `3562ee88`
to about 4,300, counting `client/`, the nodes' client service and the load's homes. Homes for all would delete about 250 of them, at the costs above.

## What failed

| Attempt | Outcome |
|---|---|
| Replace a home whenever a session has waited for 3 s | On a busy host all groups moved at once, again and again: 11,000 handshakes and a p99 of 4.3 s. A probe now tells a running home from a dead one |
| Wait 12 s for any home that answers | A censoring home gave a p99 of 27 s. The rule of six blocks halved that |
| Forward as much unasked as the sessions may send | With 5% loss, megabytes waited on the connections between nodes, and later blocks behind them. 2 of 120 explored schedules stalled for 110 s. A node now forwards three congestion windows, and an eighth as much per failed view |
| Only ever try the next candidate | If the first f were faulty, 301 nodes failed `progress`: no acknowledgement for 243 s. After three failed homes in one wait, a group now follows every leader until that wait ends |
| Count a session's wait from its last acknowledgement | A home that censored one session was never replaced, because each retry's copy committed one request. Latency reached 177 s. The oldest request now counts |
| Homes from 128 sessions on | With 200 sessions on overloaded links of 0.2 Mbit/s, commits stopped for 25 s instead of 13. With 300 they still stop for 20 s instead of 11, because one home receives everything |
