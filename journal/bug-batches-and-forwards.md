# Faulty input in batched submits and forwards

A review of [batches](submission-batches.md) and [home nodes](home-nodes.md) found three bugs in the node. Each was found by reading, and then reproduced.

## Forged submits took quadratic time

The mempool admits a step's submits in one pass, and verifies the admitted signatures afterwards. Each forgery restarted that pass. That was cheap while a
step had one submit and verification stopped at the first invalid signature. Batches and the tables' common inversion each removed one of those conditions.

| 255 submits with one forged request, and one with 1,024 | CPU time |
|---|---|
| Before batches | 0.02 s |
| One pass per forgery | 6.8 to 7.5 s |
| After the first forgery, one submit at a time (chosen) | 0.12 to 0.20 s |

Marking all forged requests of the first pass would not suffice. The pass skips duplicates, so each further pass could reveal one more.

## A forward could exceed the frame limit

A home sends up to three blocks' worth of requests, and split them only by count. A receiver closes the connection at about two blocks.
With blocks of 8 MiB, one forward had 24 MB against a limit of 17.8 MB. A forward now has at most one block's worth.

## A former owner's request could cut a session's queue

A request replaces the held ones from its sequence on, so that a session's new owner displaces the old one. Only the session could send it, until nodes
forwarded requests. A faulty node that kept 400 requests of a dead owner raised the new owner's longest latency from 1.6 to 8 s, in a load of 10 s.

A request above the tip's successor must now extend its held predecessor, and the latency stays at 1.6 s. Our first version also checked predecessors
at or below the tip. We dropped that, because a home does not resend those, so a stale one would have made the leader refuse a correct forward.

A former owner's request is still admitted where the node holds no predecessor. The current owner's next retry replaces it.
