# A silent source halted the cluster after a slow link had become fast

**Found by** a model's independent test of the fix in bug-catch-up-under-load.md.

**Symptom.** A node lags behind a loaded link of 1 Mbit/s. The link becomes fast, and another node stops, so the quorum needs the
lagging one. Live, with a largest timeout of 2 s, 4 of 12 runs missed the progress deadline of 26.4 s, with gaps of 40 to 59 s.

**Causes and fixes.** The download kept its measurements of the slow link. It now counts as *stalled* once it has seen no new QC for
one ordinary timeout, 6 s by default.

| Cause | Fix |
|---|---|
| The stopped source held its queries for 30 s, and they filled the common window. | While stalled, queries older than the ordinary timeout leave the window. Other sources get the remaining work first, and then copies. |
| It counted as delivering, which delayed the move to an offered snapshot. | While stalled, only a response within the ordinary timeout counts. |
| Correct sources held queries that a connection's reset had lost. | A keepalive follows them. If its empty response arrives first, they are reassigned. |
| Duplicates postponed block queries, also on an idle link. | Nothing is postponed while stalled. |
| With a largest timeout below two base timeouts, one wait alone could exceed the deadline. | It is at most five failed views. |

In virtual time, over 108 cases with 4 and 7 nodes, the longest gap fell from 87 to 25 s. Live, none of 24 runs misses the
deadline, and the longest gap is 15 s.

**Failed attempts.** Ignoring only the link's delay once the round was old changed nothing: the timeout from `large_bytes_per_s`
remained, and rounds keep advancing by timeout certificates. The first fix of the table alone left gaps of 65 s, and the first two of 35 s.
Trusting a keepalive's order while QCs form failed `test_block_that_needs_longer_than_any_timeout_is_awaited`, whose network reorders.

**Still open.** If the link stays slow, the node first receives what its peers have queued. With 1 MB blocks at 80% of 0.7 or 1 Mbit/s,
the mean gaps were 67 to 168 s, against 72 to 230 s before. With 200 kB blocks at 1.1 Mbit/s they were 6 s at 4 nodes and 48 s at 7,
against 15 and 168 s. In a model of the link, dropping proposals on a connection with a backlog of 6 s shortened these by at most a
quarter, and made two catch-ups at 4 nodes miss their limit. [The rewrite](catch-up.md#the-rewrite-ranges-under-one-window) has fixed it.

**Test.** `test_cluster_commits_after_a_slow_link_becomes_fast_and_a_source_stops`.

**Cost.** While no QC forms, the last missing blocks can cross a slow link once per source.
