# Catch-up waited forever for an abandoned block

**Found by** `gact explore --seed 9404 --set cluster.protocol=simplex --set guard.level=full`, in schedule 198. **Fixed.** It applies to both protocols.

**Symptom.** At a round trip of 1.7 s, one of seven nodes committed nothing in the last 410 s of a run, and `progress` failed.

**Cause.** The node had listed a certified block, which the others then abandoned and pruned. Its rival has the same height, so the node saw no gap in its list. A refused
block left the list only if no other source had a query for it. But a new source is probed once per base timeout, so with a longer round trip, or with silent sources,
one always had.

**Fix.** After any refusal of a block, the next listing starts from the tip, so that the source names the branch. That run's longest lag fell from 403 s to 26 s. In 59 other seeds
of the schedule, the longest lags and commit gaps did not change.

| Option, not built | Why not |
|---|---|
| Count only sources that have delivered data | A faulty source could send the abandoned block slowly, and so keep the node from listing its rival. |
| Drop the block at each refusal | Each lagging or faulty source would interrupt a transfer for a round trip. |
| Link the listed blocks by digest instead of height | It needs a later block, which a stalled cluster does not have. |

**Test.** `test_sync_passes_a_listed_block_that_was_abandoned`. The earlier code fails it at its round trip of 4 s, but not at 1.4 to 3.2 s, where the queries leave a pause.
