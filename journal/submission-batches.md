# One step for many submits

## Problem

A round of the learned night had 81 steps for submits, each about 60 µs of Python: large ones differ by over 1 ms in their time on the
link, so they arrived one by one. With their framework, they were a sixth of a round.

## Design

A submit is now an ordinary simulated message, with its own time on the links and on the node's processor. It then waits in the node's
*inbox*, and one step gets all that wait. That step comes before each of the node's timers, and every proposal starts at a timer, so
no block misses a request. Otherwise a submit waits for 1 ms if it asks for an answer. A continuation waits for a quarter of a round.

A live node does the same, in `node/submit_inbox.py`. A guard thus sees a backlog that lacks up to a quarter of a round's requests, and
the refusal of a continuation, or its redirect, comes later. Above 200 sessions, the wait for an answer is 5 µs per session.

The first version overlooked a censor with `delay_ms`, whose delay starts at the step and so grew by up to a round. A test of the guard
found it, because leader advice was in force less often. Such a node now gets each submit at once.

| Option | Why not |
|---|---|
| Widen the window in which messages that were sent together are merged | Each request would arrive later by half of that window, and some would miss a block |
| Admit requests in the simulator's kernel | The kernel would have the protocol's rules, and the live node a second copy of them |
| One compiled call per submit | 81 returns to Python cost an estimated 0.8 ms, as much as the remaining steps |
| A home node for each client | It adds a hop, and so more messages; the steps for the leader's pulls would remain |

## Result

A round of the learned night has 12 such steps. [The gains](command-path-cost.md) are 7 to 11% on a WAN.

On a LAN, a wait of a whole round left 1.5 steps of 4.5, and gained 2 to 3%. It was withdrawn, because it raised the ratio in the test of
`stretch-timeout` from 1.496 to 1.508, past its limit of 1.5. That ratio has a random part of the same size: the attack shrinks the window
to one request, and the recovery doubles from whichever request that is. The LAN figures below are with that longer wait.

The night's scenarios, six times compressed, were run with `good`, with these waits and without any. Mean latencies in ms:

| Scenario | With | Without |
|---|---|---|
| `disk-failures`, `silent-nodes`, `fifth-crashed` | 710, 660, 670 | 710, 660, 670 |
| `leader-failures`, `byzantine-leaders`, `bursts` | 692, 933, 1,171 | 690, 936, 1,159 |
| `forged-messages`, mean of seven seeds | 1,054 | 1,059 |
| `withheld-data`, mean of five | 1,639 | 1,629 |
| `region-outages`, mean of five | 1,733 | 1,697 |

Single runs of the last three differ by up to 11% in either direction, because other views fail.

## The rules at 87b7b85d

Simulated clients take no time. A node gets their streamed requests in batches, which no proposal misses.
