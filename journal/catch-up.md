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

## The rewrite: ranges under one window

A block was never split, and each pair of nodes had one queue. So silence could mean a slow link, a dead source or a liar,
and the code guessed with notices, padded probes and 51 constants. It still halted in four known cases. Now:

- Messages of up to 4 KiB have their own connection. The rule is by size, so it holds for any protocol.
- A node that lacks what is asked for says so. Only silence needs a timeout.
- A *listing* has certified headers and the small payloads. Large payloads and chunks are fetched in ranges from 12 KiB, which
  fits TCP's initial window, to 4 MiB.
- The window is the bytes that all sources delivered during one range's flight, scaled to a target latency. It at least
  triples each round trip until a response is late.

A range cannot be verified by itself. A payload's digest is not a Merkle root over bytes, and stored blocks must still
verify. So one source sends an item, and a mismatch names it. Another source may continue the item, until such a mixed item
has failed once.

These are simulated catch-ups behind a link that all connections share equally. The bound is the snapshot's size over the
bandwidth that the load leaves free.

| Link, Mbit/s | Load | Snapshot, MB | Time, s | Over the bound |
|---|---|---|---|---|
| 10 | 0% | 9 | 7.4 | 1.03 |
| 10 | 60% | 9 | 19 | 1.08 |
| 4 | 67% | 6 | 39 | 1.09 |
| 1.5 | 44%, in blocks of 1 MB | 4 | 44 | 1.14 |
| 1 | 80% | 4 to 6 | 178 to 264 | 1.10 to 1.12 |
| 0.25 | 16% | 2 | 117 | 1.54 |

At 0.25 Mbit/s the headers of empty blocks take a fifth of the link, which the bound omits. The smallest window then lasts
1.6 s, so that is the supported minimum.

### Proposals that are only late

Ranges do not remove this problem: a pushed proposal is still one message, and a fetched copy delays it. Each row replaces
the one before, at a load of 80% of 1 Mbit/s.

| A missing block is awaited for | Result |
|---|---|
| Twice the lateness of recent proposals | Never caught up: the sample comes after the copy has been fetched |
| Twice its time at the best source's rate, in one queue per leader | Never caught up: several connections for chunks starved the relay's one |
| The same, and chunks pause while old proposals are queued | 2.0 to 2.9 times the bound: one relay carries the blocks of several leaders |
| The same in one queue, whose clock restarts at each arrival | 1.1 times the bound |

With 49 of 150 nodes behind 4 Mbit/s, catch-up itself took 30 s against a bound of 23. The nodes then fell behind again:

| Change, cumulative | Longest later lag, three seeds |
|---|---|
| None | over 30 s |
| On a slow link, ask one source at a time for the current payload, and lease the awaited blocks | 11 to 20 s |
| A probe fetches one range of an awaited block, because the rate was measured while a proposal blocked the link | 7 to 17 s |
| Wait twice the transit time instead of three times | 8 to 11 s |

### A region that loses packets

In `region-outages`, 200 s of 2% loss took 230 of a run's 372 CPU-s at 750 nodes. The guess was that catch-up's steps were
too expensive. In fact the region should not have been fetching. Under CUBIC a connection into it carries about 100 kB/s, so
eight sources do not match the load of 1.3 MB/s, but the stripes of four other regions do. Two rules defeated them. A node
asked its own stripe's relays for whole copies after about 250 ms, which blocked those connections for 10 s. And it dropped
pieces that were four rounds late. These are CPU-s for that window at 150 nodes:

| Version | CPU-s | Longest lag, s |
|---|---|---|
| Before | 46 | 212 |
| Ranges, with 16 open rounds and the whole copies | 107 | 224 |
| No whole copies, 16 open rounds | 28 | 133 |
| No whole copies, 32 open rounds, always awaited | 19 | 8 |
| Final: two whole copies from another stripe; the wait is four times the recent lateness; two seeds | 13 to 17 | 10 to 32 |

Always awaiting 32 rounds after one late piece let nodes lag by 18 s under `selective-send`, instead of 3 s. Without any
whole copies, 5% fewer blocks committed beside f silent nodes. Keeping 48 pruned blocks instead of 6 gained nothing reliable.

The whole run at 750 nodes now takes 111 CPU-s, of which that window takes 21, against 11 for as long without faults. Other
changes made the fault-free part a fifth cheaper meanwhile.

With the learned night's load, the window in which one region sends at 200 Mbit/s is still costly: 52 of 107 CPU-s at 150
nodes. Its relays' queues overflow, so awaited pieces are lost, and sources prune the block during the wait. Over 80 s of it:

| Variant | CPU-s | Longest lag, s |
|---|---|---|
| As it is | 14 | 21 |
| Sources keep 48 pruned blocks | 10 | 22 |
| No wait for late pieces | 15 | 5 |

### Leases

A source retains two pruned generations. The newer one used to be displaced at each checkpoint, so a member that leased
every generation kept others from finishing. Now a leased generation has a *tenure*: its snapshot's time on half of the
slowest supported link. A third generation replaces one only after that. Faulty members can thus delay a long transfer by one
tenure, but they cannot interrupt it.

### What else failed

- Filling the fastest source first. It took all of the window's growth, so no second source was ever added.
- A round trip from an offer and the *last* retry. It was too short, and the window never grew.
- Trusting the first response of a paced source. Its limiter charges after the fact, so the declared rate now caps the window.

## The rules at 87b7b85d

One window limits all pending ranges to what arrives within four round trips plus a quarter of the base timeout. A range
that times out goes to another peer. If proposals or pieces have been arriving late, the node awaits a missing one
first, because a second copy would delay the next.
