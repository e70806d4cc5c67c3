# Duplicate block queries halt the cluster on an idle slow link (open)

**Found by** a model's independent test of the fix in bug-stale-link-measurement.md.

**Symptom.** Of 13 live nodes, four are down, and one lacks three blocks of 1 MB behind 1 Mbit/s. They need 24 s, but commits resumed
after 109 to 137 s and 13 to 17 MB; the progress deadline is 75.6 s. Before 24f9bc0 it took 83 to 116 s.

**Cause.** Until a large response has arrived, a query times out long before its block can arrive. Each retry adds a copy to the same
link, which delays the first measurement further. In virtual time, all eight running peers send the first block.

**Test.** `tests/known_issues/test_duplicate_block_queries.py`, expected to fail.
