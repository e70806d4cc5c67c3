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
