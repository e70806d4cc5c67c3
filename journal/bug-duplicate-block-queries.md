# Duplicate block queries halt the cluster on an idle slow link (partly fixed)

**Found by** a model's independent test of the fix in bug-stale-link-measurement.md.

**Symptom.** Of 13 live nodes, four are down, and one lacks three blocks of 1 MB behind 1 Mbit/s. They need 24 s, but commits resumed
after 109 to 137 s and 13 to 17 MB; the progress deadline is 75.6 s. Before 24f9bc0 it took 83 to 116 s.

**Cause.** Until a large response has arrived, a query times out long before its block can arrive. Each retry adds a copy to the same
link, which delays the first measurement further. In virtual time, all eight running peers send the first block.

Stopped sources were also asked again and again, and each time the link idled for 6 s.

**Fix.** A source is *unresponsive* while it has answered neither an old block query nor a later keepalive. If more are unresponsive
than a quorum can omit, a correct one is still sending, so their heights get no further query; faulty nodes alone cannot cause that.
An unresponsive source is not reactivated. Both rules apply only while no QC forms.

| Nodes, missing 1 MB blocks, Mbit/s | Deadline | Virtual time, before | After | Live, before (the finder's runs) | After |
|---|---|---|---|---|---|
| 13, 3, 1 | 75.6 s | 86-113 s | 45-68 s | 109, 112, 137 s | 44, 69, 76 s |
| 10, 10, 2.5 | 67.2 s | 57-115 s | 39-52 s | 82 s | 44 s |
| 13, 2, 0.5 | 75.6 s | 158-210 s | 69-133 s | | |
| 13, 10, 1 | 75.6 s | 151-205 s | 98-117 s | | |
| 7, 5, 1 | 58.8 s | 79-115 s | 57-76 s | | |

The ranges cover different sets of f stopped nodes, and end at the second new commit.

**Failed attempts.** A limit of f + 1 copies per height kept asking stopped nodes, and one case rose from 31 to 92 s. A pause of all
block queries, for at most 30 s and starting later than the first hedge, made the last three rows worse than before.

**Still open.** About f + 1 sources still send the first block, so a block that needs over the largest timeout can miss the deadline.
A lower limit would let silent Byzantine sources stop a catch-up. The transport would have to report a frame's partial arrival.
`tests/known_issues/test_duplicate_block_queries.py` shows it.

**Test.** `tests/consensus/test_sync_duplicates.py`. The expected failure at four fifths of a link's rate began to pass with its store of
4 MB, but still fails with 3 and 5 MB, so it now requires both 3 and 4 MB.

**Cost.** While no QC forms, one keepalive per unresponsive source and base timeout. With no node stopped, so that commits continue,
the first row took 137 s instead of 114 s. Of 12 loaded catch-ups, one rose from 431 to 769 s, two fell, and nine were unchanged.
A model's independent test found a further cost beyond the fault bound: with f nodes down and one more link cut, commits resumed after
106-117 s instead of 8-28 s (`tests/known_issues/test_cut_link_to_a_source.py`). A wait of 30 s gave 17-20 s, but the first row 62-80 s.
