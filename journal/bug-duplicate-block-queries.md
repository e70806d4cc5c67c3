# Duplicate block queries halt the cluster on an idle slow link

**Found by** a model's independent test of the fix in bug-stale-link-measurement.md.

**Symptom.** Of 13 live nodes, four are down, and one lacks three blocks of 1 MB behind 1 Mbit/s. They need 24 s, but commits resumed
after 109 to 137 s and 13 to 17 MB; the progress deadline is 75.6 s. Before 24f9bc0 it took 83 to 116 s.

**Cause.** Until a large response has arrived, a query times out long before its block can arrive. Each retry adds a copy to the same
link, which delays the first measurement further. In virtual time, all eight running peers send the first block.

Stopped sources were also asked again and again, and each time the link idled for 6 s.

**First fix.** A source is *unresponsive* while it has answered neither an old block query nor a later keepalive. If more are unresponsive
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

About f + 1 sources still sent the first block, so a block that needed over the largest timeout could miss the deadline.

**Test.** `tests/replication/test_sync_duplicates.py`. The expected failure at four fifths of a link's rate began to pass with its store of
4 MB, but still fails with 3 and 5 MB, so it now requires both 3 and 4 MB.

**Cost.** While no QC forms, one keepalive per unresponsive source and base timeout. With no node stopped, so that commits continue,
the first row took 137 s instead of 114 s. Of 12 loaded catch-ups, one rose from 431 to 769 s, two fell, and nine were unchanged.
A model's independent test found a further cost beyond the fault bound: with f nodes down and one more link cut, commits resumed after
106-117 s instead of 8-28 s. A wait of 30 s gave 17-20 s, but the first row 62-80 s.

## Second fix: announce the block, and measure the link

Counting silent sources cannot tell a busy link from a cut one, so that rule is gone. A source now sends a `SyncNotice` with the certified
header before a large block. While that block is late, the node asks other peers for padding, and awaits the block until the measured rate
would have carried it twice. A stopped source sends no notice, and a fast link ends the wait within a few round trips.

| Nodes, missing 1 MB blocks, Mbit/s | First fix | Second fix |
|---|---|---|
| 13, 3, 1, live | 44-76 s | 44 s |
| 7, 3, a cut link beside f stopped nodes, live | 106, 114 s | 8 s |
| 13, 3, 1, virtual time | 45-68 s | 32-45 s |
| The same with no node stopped | 137 s | 43 s |
| 13, 2, 0.5 | 69-133 s | 42-55 s |
| 7, 5, 1 | 57-76 s | 50-57 s |

The rows in virtual time precede the last of the corrections below.

**Failed attempts.** With small probes only, sources that announce a block and withhold it kept nodes behind on `wan`, where the round trip
limits a probe's rate (`test_advised_withholders_do_not_eclipse_a_node`). Probes now grow at one peer, whose round trip is subtracted; three
copies are allowed while QCs form before the first measurement; and a prompt probe never lowers the rate. Probing only peers that had
announced nothing left no peer to probe at four nodes. Awaiting only the announced heights duplicated the responses queued behind them.

**Cost.** One header and QC per large response, and about 5% of a slow link for padding. With f withholding nodes among 31 on `wan`, a correct
node's longest lag in six runs was 2.8 to 4.6 s, against 2.1 to 4.2 s. Blocks under 64 KiB get no notice, so each peer can send one copy.
A withheld block costs several round trips on any link: [a halt of up to 45 s instead of 21 s](bug-withheld-blocks-awaited.md) at 1.2 s.
