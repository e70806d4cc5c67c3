# A holder of session 0's key gets the heads of other sessions (no bug)

**Found by** the [audit of 0.4.0](audit-of-0.4.0.md), and traced by a model that tested the clients.

A load generator's sessions form a reply group, whose acknowledgement is addressed to its lowest session. A session's newest connection replaces its earlier
one. So whoever connects with the generator's own key for session 0 is that session, and gets the group's heads: 194 in one run, without sending anything.
The key of session 15 got none. In a standing cluster, a client beside three busy ones got none either, whichever group it named, because library clients have no group.

Only the generator holds those keys. It retried and lost nothing, with a p99 latency of 2.0 s instead of 1.3 s. 0.3.0 was not run again.
