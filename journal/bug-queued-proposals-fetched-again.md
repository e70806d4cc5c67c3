# A node stayed at height 0 behind 1.5 Mbit/s

**Found by** a model's independent test of the fix in bug-catch-up-under-load.md.

**Symptom.** With 200 kB put every 2 s and a store of 10 MB, a live node with an empty disk was at height 0 after 470 s.

**Cause.** Of the link's 178 kB/s, proposals took 100, and the client's own requests to the node 41. The node still fetched proposals
that were queued for up to 25 s on another connection. Postponing block queries only limited these duplicates to a share of the link,
which was about half of the rest, and the queue never drained.

**Fix.** On a slow link, each duplicate lengthens the time for which a block must have been missing before it is requested, as TCP's
reordering window does. Older blocks are never postponed. A source that has sent only small responses no longer disproves a slow link,
and a queued proposal that advances the tip keeps the measurement valid.

A snapshot's lease of 8 s also expired while a response queued, or while other sources had the window. A keepalive every 6 s now
renews it at each source.

**Failed attempts.** Limits of 30 and 60 s for that time: at 7 nodes, one leader proposes most of the load, and its connection lagged
by 200 s. The limit is now the time of a full send queue.

**Result.** The live node rejoins after 370 s, at about the free bandwidth; the finder allowed 360 s.
In virtual time, 23 of 27 loaded catch-ups end within three times what the free bandwidth allows; before, 19 did.

**Second fix.** Two cases with 7 nodes, at 67% and 80% of 1 Mbit/s, committed but stayed hundreds of blocks behind. In the one that was traced, the measurement
expired while the lowest missing proposal was still queued; the node then fetched a snapshot, which lengthened that queue.
Renewing the measurement at each late proposal ended only one of them. There were two further causes:

- A response that overtook the queued proposal did not count as a duplicate. A late proposal now sets the wait to twice its own delay.
- The node kept only the eight newest uncertified orphans, so it discarded a late proposal on arrival. It now keeps 128 within the same bytes.

Of 24 catch-ups in virtual time at 67% to 80% of 1 or 1.1 Mbit/s, four had not ended after 800 s. With bug-duplicate-block-queries.md's notices,
eleven had not; with more orphans, six; with both changes, all ended within 350 s (`test_node_catches_up_under_a_load_of_four_fifths_of_its_link`).
Removing the count of duplicates in exchange failed `test_catch_up_uses_a_third_of_the_free_bandwidth`.

**Tests.** `test_catch_up_awaits_proposals_that_queue_on_one_connection`, `test_leases_outlast_responses_that_queue_on_a_slow_link`.
`test_slow_transfer_is_restarted_with_longer_deadlines_until_it_finishes` now drops keepalives, because with them its transfer never restarts.

**Cost.** On a link that was measured as slow, a lost proposal can wait 60 s for its query, instead of 30 s, while the cluster commits
without the node. A snapshot transfer sends one small query per source and 6 s.
The wait is bounded only by the time of 16 MiB, 84 s at 1.6 Mbit/s. After the second fix, [a withholder caused lags of 98 s](bug-withheld-blocks-awaited.md).

## Third fix: proposals behind the first chunks

Once the round after a TC was no longer paced, the 3 MB case at four fifths of 1 Mbit/s took 404 s instead of 321 s, against a limit of 360 s.
The link was full throughout, and each wasted MB cost 40 s. The first chunks occupied five connections for 47 s, and proposals queued
behind them. The wait for missing proposals rose only after a duplicate or a late proposal had arrived, so 4.6 MB of blocks were fetched.

A chunk that takes longer than the longest query timeout now raises that wait to its own latency. One source can raise it no more than a
duplicate block of the chunk's size would. Virtual seconds by store size, one deterministic run each:

| Variant | 2 MB | 2.5 | 3 | 3.2 | 3.5 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|---|
| Before | 252 | 315 | 404 | 342 | 238 | 268 | 371 | 297 |
| **A late chunk raises the wait** | 252 | 225 | 298 | 298 | 238 | 268 | 280 | 297 |
| No query for blocks newer than an unanswered chunk query | 252 | 240 | 329 | 342 | 238 | 268 | 371 | 297 |
| Both | 252 | 240 | 268 | 298 | 238 | 268 | 280 | 297 |
| Any chunk raises the wait, up to the link's estimated delay | 299 | | 419 | 420 | | 268 | 235 | 297 |
| Small ranges until the first large response | 238 | 360 | 449 | 406 | 344 | 359 | 475 | over 600 |

The second rule adds too little for its code. The link's delay is still estimated as 0 when the first chunks arrive. Small ranges caused
up to 3.7 MB more chunk traffic.

Twelve other cases (cluster seeds 2 and 3; 3, 4.5 and 7 MB; 1 and 1.2 Mbit/s) take 3,157 s together instead of 3,475 s. Seven are faster,
four equal, and one is slower (404 s against 384 s). The test's limit does not hold for every seed: 3 MB at 1 Mbit/s takes 496 s with
seed 3, and took 537 s before. Not measured live.
