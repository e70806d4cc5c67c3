# Catch-up that outruns the log

## Problem

Sync was stop-and-wait: 4 MiB per round trip from one source. At a 500 ms round trip that equals a log of 8 MB/s, so
a restarted node installed 15 snapshots and stayed behind. It discarded all but eight of the proposals that reached
it meanwhile, and its sources pruned the blocks after a snapshot before it had fetched that snapshot. A source that
sent offers but no data could hold a node back for 40 s. A repeated chunk counted as no progress, so each one
took a slot of the four-chunk window until a timeout.

All figures are single simulated runs. A node has *reached the tip* when it commits a block, first committed after its
restart, within 1.5 s of the first node (4 s in "far" and "large"). The new figures include the link model's
lower priority for bulk replies and the congestion window, which also help the thin cases.

| Case | 99cec7e | Now |
|---|---|---|
| Distant: 7 nodes, 8 MB/s, 500 ms round trip, down for 20 s | after the load ended | 2.7 s |
| Overlapping: 16 nodes, 8 MB/s, 200 ms more delay each way | never | 3.8 s |
| Far: the same with 1.4 s each way | never | 15.2 s |
| Large: 4 nodes, 50 Mbit/s, 1 MB commands, empty disk | 60 s, then 25 s behind again | 36 s |
| Thin: 5 of 16 empty disks, 10 Mbit/s | 22 s; longest commit gap 41 s | 11.4 s; 4.0 s |
| 333 of 1,000 empty disks, 2.5 Gbit/s | 4.7 s; 644 snapshots | 1.3 s; 333 |
| The same at 100 Mbit/s and a twentieth of the load | 6.2 s | 3.2 s |
| Eclipse: worst lag of a correct node | 42.7 s | 1.8 s |

On four live nodes at 4 MB/s, one with 200 ms more delay each way caught up from an empty disk in 3.0 s.

## Each mechanism's own gain

Each row removes one mechanism from the final design.

| Removed | Effect | Cost of having it |
|---|---|---|
| Eight sources at once | Overlapping 3.8 to 13.3 s; far 15 to 39 s | Far fetches 75 MB of chunks instead of 60 |
| Several requests per source | Overlapping 3.8 to 8.7 s; far 15 to 25 s | Queueing at the source |
| Keeping relayed proposals whose parent is missing | Overlapping 3.8 to 5.1 s, and a later lag of 1.2 s instead of 0.5; far never reaches the tip, and fetches 501 MB of blocks instead of 30 | Memory at the lagging node |
| Leases on pruned snapshots and blocks | Overlapping 3.8 to 4.1 s; none in far and thin. They exist for a transfer that outlasts a snapshot interval. | Two more generations in a source's memory; overlapping fetches 111 MB of blocks instead of 43 |
| Sending the first request to up to three sources after a timeout | Eclipse 1.8 to 4.4 s | 20% more sync bytes there |
| Skipping advised peers that timed out | Eclipse 1.8 to 2.5 s, which is within the variation between builds (1.4 to 2.3 s) | None measured |
| Byte ranges of chunks on slow links | Thin 11.4 to 14.6 s | The lagging node copies each chunk |
| Pacing of answers | Thin is *faster* without it: 7.7 s | It is the only bound on a Byzantine requester |

## What failed

- **Byte ranges everywhere.** Each simulated node then assembled its own copy of each chunk: 4,785 MB instead of 436 MB
  when 333 nodes restarted. Ranges are now used only on links that are declared slow, or after repeated timeouts.
- **Every timeout as congestion.** On the far path the first timeouts are shorter than the round trip. They halved the
  windows and enabled ranges: 28 s instead of 15 s. An offer now gives the first round-trip sample.
- **The last response as the block size estimate.** After one empty block, a request claimed 58 heights and delivered
  one, which serialized the transfer. The estimate now falls by at most half per response.
- **Backoff alone.** With a stride of n − 1, a node asked five consecutive withholders at growing intervals, and lagged
  5.8 s. Strides now start between n/3 and 2n/3, and timeouts widen the request too.
- **An initial window of 256 KiB at any bandwidth.** At 0.8 Mbit/s, answers took 14 s and leases expired.
- Not built: a serving rate that falls when views fail. Views fail whenever a third of the nodes restart, which is when
  the rate matters most. The rate is a share of the declared bandwidth; the requester's window covers slower links.

## Uncommitted blocks

Each failed view left one full block in memory and on disk. A voter cannot discard it, because a Byzantine leader may
reveal its QC later, and then every node needs the block. So the payload is bounded at its origin: a block must be empty
after eight failed views, or above eight uncommitted ancestors. That costs one or two empty rounds after such a streak.
Empty blocks still accumulate, one or two per failed view.

## Results that depended on shared caches

- A QC below the tip was ignored, so a node did not commit what it implied, could not check the next block's execution
  digests, and abstained. Simulated nodes voted anyway, on another node's cached check. Every QC now commits, and each
  voter compares the digests itself. Misses of the certificate cache no longer cost virtual time.
- A block held one state, so a restored node continued from the other nodes' state. Executions are now keyed by the
  snapshot that the state descends from, and by whether it was restored. A restored state is executed separately for
  one snapshot interval, and is shared again only if its next snapshot is equal.

## Canonical frames

A relay forwards the received bytes, and its replay encodes the message. Comparing lengths is not enough, because an
omitted default can offset a wide integer. The receiver encodes the message and compares the bytes: 0.6 µs for a vote,
0.06 ms for a 590 kB block and 1.2 ms for 8 MB with a warm allocator, and five times that for blocks with a cold one.
A reused buffer gained nothing once the allocator was warm.

## A source that was selected forever

One of 100,000 explored schedules left a node of four at height 0 for 600 s. Each retry drew a multiple of the selection's
period, so the same Byzantine source got the lowest heights every time. Making the selection pseudorandom would only have made
that unlikely. Sources are now activated in the order of their failure counts.

The probe for a faster source had the same flaw. It was due at every timeout, took the only inactive source, which had just timed out,
and was served first. Leaving out that source would not stop two silent ones from taking turns. A failure now postpones the probe, so
the active sources get the abandoned heights.

## A thin link at the lagging node

A node with 30 Mbit/s of ingress, of which the load takes 8, needed up to 46 s for at most 30 MB. Its messages showed two causes:

- It fetched the current round's payload, which it could not use, from ten peers. One 2.6 MB block occupied the link for 7 s.
- Each source had its own window and timeout, but all responses queue at one link. Queries timed out behind each other, and
  were repeated.

Now a node that lacks more than the parent fetches no payload, and `sync_window.py` limits all sources together. Cells are seconds
until the node is at the tip, for seeds 1 to 4.

| Case | 66a7e1c | Now |
|---|---|---|
| 30 Mbit/s, down for 60 s | 10.0, 38.8, 45.7, 28.3 | 7.7, 12.1, 8.4, 12.4 |
| The same on `wan` | 24.8, 13.4, 16.5, 10.1 | 12.5, 13.2, 13.1, 8.6 |
| 3 Mbit/s, a tenth of the load | 58.5, 48.4, 55.2, 40.7 | 30.3, 43.3, 31.8, 41.2 |
| Overlapping | 3.6, 3.7, 3.6, 3.3 | 3.3, 3.5, 3.7, 3.3 |
| Far | 15.7, 15.4, 13.3, 15.5 | 15.4, 15.4, 15.0, 15.2 |
| Thin, declared | 10.7, 11.6, 11.1, 10.6 | 11.3, 9.8, 11.2, 10.4 |
| Thin, undeclared | 9.8, 8.9, 7.5, 7.4 | 6.9, 8.2, 6.5, 6.4 |

The two changes were not measured apart. What failed on the way:

- **An initial window of 8 MiB at any distance** slowed "overlapping" to 5.7 s. The window is now a rate, times a target that grows
  with the round trip.
- **Every slow response as queueing.** If the sources are the thin links, that leaves one query in flight. The target now includes
  the time that a paced source needs for such a response.
- **Lowering the rate at every silent timeout, and a transfer time in the first query's timeout,** let withholders lengthen the
  timeouts: the eclipsed nodes' worst lag rose from 2.8 to 3.7 s over eight seeds. It is now 2.7 s.

## The rules at bfa1273

A node that holds a QC without its block asks one source for a gap of up to eight rounds, and then two. If neither
attempt advances it, or the gap is longer, it fetches certified blocks from up to eight sources at once. It keeps the
proposals that reach it meanwhile, so it fetches only the gap. A source that has pruned the blocks offers its snapshot
instead. The node then fetches the blocks after the snapshot and each distinct chunk, which it checks against the digest
in a certified header. On slow links it fetches chunks in byte ranges.

Each source has a window of requested bytes, from 32 KiB to 8 MiB. The window doubles each round trip, and halves while
answers queue for more than a sixteenth of `base_timeout_ms`. All sources also share one window, which follows the measured
rate of the node's own link, and a query's timeout allows for the bytes requested before it. The queries of a source that
times out or sends invalid data go to other sources. After a base timeout without such a failure, a new source is tried in
place of the slowest.

A node prunes its blocks once a header that carries the snapshot's digest is certified. It retains a pruned snapshot and
its blocks if a peer asked for them in the last four base timeouts. The fetching node moves to a newer snapshot when no
source delivers the older one, or at a deadline that starts at eight base timeouts and doubles. It reuses unchanged
chunks.

A source serves members round-robin at half of `network.bandwidth_mbit_per_s`, at most 256 MB/s, and at a quarter of
that rate while it leads. One member gets at most half of the rate.
