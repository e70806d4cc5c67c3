# A window from warm connections failed the views of new leaders

**Found by** `gact explore --seed 9403 --set guard.level=full`, in schedule 1,308. **Fixed.**

**Symptom.** With a round trip of 3 s under CUBIC and one of five nodes down, commits stopped for 85 s. The deadline was 80.4 s.

**Cause.** The capacity condition allowed 13 kB, but late in a view warm connections carry 110 kB in one round trip, so the window grew to 221 kB. A new leader's cold connections
need more than the largest timeout for that. The window falls only when a second leader confirms a failure, and a dead leader's views confirm nothing. An oversized block also delays
the next view on its connections. The deadline has room for few such views.

**Fix.** From the second failed view without a commit until the next commit, the window is at most the payload of the capacity condition. That is the size for which progress is
promised. It is 1.8 MB on the night's `wan`, and does not bind on `lan`.

| Case | Before | After |
|---|---|---|
| The reduced schedule, 60 seeds: runs that fail `progress` | 3 | 0 |
| Its longest commit gap, median and maximum | 59 s, 106 s | 47 s, 80 s |
| Its mean latency, under overload | 208 s | 220 s |
| The [rolling restart](rolling-restart.md) of 150 nodes, seeds 941 to 946: longest gaps, s | 12.1, 16.2, 11.7, 11.9, 15.8, 15.6 | 13.0, 16.6, 11.5, 15.0, 13.4, 15.5 |
| Its mean latency | 37 to 47 s | 24 to 53 s |

A permanent limit was not tried: it would cut this schedule's blocks to a tenth. A limit in the proposer would be missing from the trace, against which each full block is checked.

**Tests.** `tests/explore/warm_window_on_cold_connections.toml`, and `test_window_meets_the_capacity_condition_from_two_failed_views_until_a_commit`.
