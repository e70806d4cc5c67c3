# A snapshot transfer stopped under a load of half the node's link

**Found by** a model's independent test of the core, on links whose rates the settings did not declare.

**Symptom.** A node with an empty disk stayed at height 0 behind a saturated link. On an idle link with a long round trip, it got 35 kB/s.

| Live, one run each | Before | Rejoined after |
|---|---|---|
| 10 Mbit/s, 60% load, 30 MB | Not in 360 s | 142 s |
| 1.5 Mbit/s, 44% load, 10 MB | Not in 360 s | 244 s |
| 10 Mbit/s, round trip of 2.4 s, 20 MB | Not in 360 s | 69 s |

**Causes and fixes.** A download now measures whether its own link is slow: every source that has answered, and at least two, must have
been late with a large response. One fast source disproves it, and the measurement expires after ten longest timeouts.

| Cause | Fix |
|---|---|
| A proposal that queued on the link counted as missing. Its second copy lengthened the queue, and blocks always preceded chunks. | On a slow link, each duplicate postpones block queries by eight times its transfer time. |
| Timeouts ignored that queue, so each block came from every source. | They cover twice the measured delay, up to five longest timeouts. |
| A late proposal ended the download, and the next one started without its measurements. | It is suspended and resumed while the link is slow. |
| Retries queued one chunk several times on a connection. | The source drops those copies, as it does for blocks, and the node stops waiting for them. |
| The deadline for moving to a newer snapshot blamed the source for the link. | A slow link extends it. |
| The first round-trip sample counted from a retry, so every response seemed late. | The first real sample replaces it. |
| A second TCP round trip counted as queueing, which kept ranges at 32 KiB. | A source's window allows for it. |

**Failed attempts.** Giving chunks half of the bytes installed the snapshot in the first case, but neither loaded case rejoined. In virtual time,
longer timeouts and postponed queries also left nodes hundreds of blocks behind, until the download outlived its gap. Limiting a
first query to the known gap changed little.

The new timing failed `test_nine_more_restarted_nodes_add_less_than_three_copies`: simulated nodes shared their first snapshot after a restore
only while one of them had not pruned it. Equal snapshots are now shared while any disk holds one.

**Limit.** A node at the tip of such a link still fetches some payloads twice, and lagged by up to 39 blocks in virtual time.

**Tests.** `tests/replication/test_sync_under_load.py`, `test_whole_chunk_is_not_repeated_while_it_is_in_transit`.

**Cost.** On a link that was measured as slow, a missing block can wait up to 30 s for its query, and a silent source can hold a query for 30 s.
