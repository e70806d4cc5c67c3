# Snapshots of large states

## Problem

With 10 million keys, four live nodes and 100,000 commands/s, each snapshot stopped commits for 2.4 to 4.3 s, and the
simulator showed 0.4 s. The block that took a snapshot copied and hashed all 700 MB, because its own digests named it.

| Work on 10 million keys, in one process | Time |
|---|---|
| Hashing the values | 0.11 s |
| Copying them, in key order; from scattered locations | 0.59 s; 1.29 s |
| Copying the 320 MB of rows to new memory | 1.27 s |

The wrong guess was that hashing matters. The first touch of new memory does: up to 4 ms per MB on this VM.

## Options

| Option | Verdict |
|---|---|
| A faster copy in the same block | The bound is 0.3 s without page faults, and grows with the state. |
| A digest that is updated with each put | Uniform keys touch every chunk in each block, so it needs a tree per key, and a new transfer format. |
| `fork`, and copy in the child | Each page that a put touches is copied: all rows within two blocks. The simulator could not run it. |
| Copy the value locations at the snapshot's block | 120 MB of new memory in one block, up to 0.5 s. |
| Save a key's location at its first put, and name the snapshot some blocks later | Chosen. |

## Design

A snapshot with up to 16 MiB of columns is taken at once, and keeps format 2. A larger one freezes the table. Each later
block then copies 8 MiB plus twice its payload, so the log grows by at most half of the snapshot meanwhile. The block
that completes it is the first whose digests name it. Until then they name the previous one, which format 3 stores, so
that a node which restores the snapshot computes the same digests.

The result does not depend on when a chunk is copied. A live node therefore copies ahead after each vote, one chunk per
iteration of its event loop, and its blocks find their share done. Nothing is written before a quorum has certified the
snapshot, so a crash loses only the copying.

Blocks whose `snapshot_version` is 2 still take each snapshot at once, so stored blocks keep their digests.

The table's growth paused nodes too. Rows and keys now grow by `mremap`. Larger slots are cleared and filled over many
blocks, while the old ones fill from a third to at most a half.

One pause remains proportional to the state: the last chunk points the unchanged keys into the new snapshot.
Another sums the values' sizes at its start. No step of a node took more than 0.11 s of CPU, which was the one that
freed the previous generation.

## Result

Four live nodes, 100,000 commands/s with uniform keys, on a 32-core VM with a load average of 40 to 90. Each row is one run.

| Case | Longest commit gap | Mean latency | p99 |
|---|---|---|---|
| Before: 10 million preloaded keys, 20 s | 2,933 ms | 1,845 ms | 3,768 ms |
| The same keys for 300 s, with two snapshots | 978 ms | 753 ms | 1,070 ms |
| The same for 280 s, without the heap trim | 586 ms | 795 ms | 1,086 ms |
| No preload, growing to about 12 million keys in 140 s | 543 ms | 789 ms | 1,061 ms |
| The simulator, 10 million keys, 300 s | 425 ms | 648 ms | 844 ms |

The first 20 s run after the change had a gap of 896 ms and a p99 of 4,231 ms, while its nodes waited for CPU.

The gap of 978 ms was a surprise: `malloc_trim` took 0.46 to 0.72 s to return the 2 GB that a checkpoint had freed, and
the next interval needed them again. A node whose snapshot has more than 64 chunks no longer trims.

The simulator is 18% below the live mean and 22% below the p99. It runs the same delayed naming and charges the
checkpoint's write. It does not charge the copying, which a live node does while it is idle, so it is optimistic about
a node without idle time.

## The cost for small states

Old and new code shared one core, and executed 8,000 commands a block on 100,000 keys. The first version took 8 to 13%
longer. One copy for values that are adjacent in the previous snapshot made snapshots as fast as before. Summing the
values' sizes at the snapshot, instead of at each put, left -1 to +3% at the default skew, and +6% at Zipf 0.8. That
is at most 17 µs per block at the default skew. A whole simulation was not timed.
