# The write-ahead log

## Torn tail or damage
A checksum cannot say whether an invalid frame was synced. "Damaged if a valid frame follows" is wrong
both ways: unsynced pages reach the disk in any order, so a power loss of all nodes could mark them all
damaged and none could rejoin; and damage to the last record would be truncated. So a marker follows each
sync. It holds a per-disk nonce, because otherwise a client could put a marker's bytes in a value. The
marker also lets the live `power_loss` fault find the synced length without a side file.

Two errors in the first version:
- "A closed segment ends in a sync marker" accepted a segment cut at an earlier sync. The test that
  truncates each file at every byte found it (offset 279). Segments now have an end marker.
- A repaired inner segment would have been reported as damaged again after the node rejoined.

## Appending or reusing segments
`python -m benchmarks.write_ahead_log`: µs per round of 512 KiB on ext4, three alternating repeats, on a
shared 32-core VM (load average 24 to 140). CPU excludes the kernel's journal thread.

| Raw write and fdatasync, 4 writers | CPU | Wall |
|---|---|---|
| Append | 399, 807, 356 | 3019, 3017, 3965 |
| Reuse | 158, 162, 147 | 1416, 1404, 1891 |
| Append, direct I/O | 176, 195, 213 | 2851, 2948, 4798 |
| Reuse, direct I/O | 100, 87, 112 | 1249, 733, 1664 |

Direct I/O alone halves the CPU; reuse alone halves both.

| Whole store | Writers | CPU | Wall |
|---|---|---|---|
| Buffered append (commit 27802ea) | 4 | 923, 864, 899 | 6808, 6718, 5611 |
| Reuse, direct I/O (commit fc56b77, chosen) | 4 | 731, 610, 754 | 4149, 3213, 3948 |
| Buffered append | 32 | 905, 827, 1056 | 15659, 17677, 30156 |
| Reuse, direct I/O | 32 | 791, 708, 881 | 14817, 11896, 21748 |

The first measurement of buffered append was 1352, 2601 and 1920 µs of CPU, and suggested a gain of two
times. The alternating comparison shows 20% of the CPU and 25 to 40% of the wall time.

The cost of reuse: old frames follow the new ones, so markers carry the segment index. If a torn write
ends exactly at an old frame, replaced records reappear. They are lower bounds and old proposals, which
recovery tolerates; a test produces this case.

Rejected: direct I/O for the aligned middle of each frame and the page cache for its ends, which needs no
format change. With 48 writers: CPU 1158, 1124, 1121 against 1220, 1231, 1188, and more wall time
(20310, 20266, 26024 against 18313, 18175, 19792).

## Remaining gap
Encoding and the checksum take 130 µs. glibc returns each freed frame to the kernel, which costs 120 page
faults a round: with an mmap threshold of 4 MiB and a trim threshold of 8 MiB the store took 474, 528 and
518 µs (2 writers) against 846, 756 and 876 (4 writers). The rest is the copy to aligned memory, the
marker's own write, and the file operations of rotation and checkpoints.

## Simulated disk
Two appends and a sync of shared records, 1,000 nodes, including the one shared encoding and rotation:
1.50, 1.84 and 1.67 µs per node-round; 1.87, 2.10 and 1.89 with checkpoints. The frame is cached on the
record only for simulated disks: on a live node the cache would double the memory of the retained blocks.

## The rules at bfa1273

A checkpoint is written to a temporary file, synced and renamed, and the directory is synced. Only
then are the segments that it replaces reused or removed; a segment with a proposal above the
snapshot's height stays. The write runs in the background, delayed by up to 4 s according to the
node's id, so that nodes on one disk do not write together.

After each sync the store appends a *sync marker*. An invalid frame that a marker follows was
therefore synced, and is damage. One that no marker follows is a torn tail. Markers hold a random
value that is private to the disk, so a stored value cannot imitate one.

| Found at start | Status | Action |
|---|---|---|
| Nothing wrong, or a torn tail | `intact` | Truncate the tail |
| An invalid synced frame, checkpoint or `genesis`; a missing or shortened earlier segment | `damaged` | Store the status, then drop the rest of the affected file |
| No `genesis` | `empty` | Store the status |
| Rounds below those of the signing record | `old` | Store the status |
| Another node's or cluster's directory or signing record | | Exit with status 2; change nothing |
| A later format version (the directory has 1 to 3, the record 1) | | Exit with status 4; change nothing |

The node logs each finding with its file and offset. A status other than `intact` lasts across restarts
until the node has fetched the state from its peers and rejoined; until then it does not vote.
A directory of an earlier format gets the current version at its first start. Recovery syncs what it returns, and may be interrupted at any write. A failed write, a failed sync
or a full disk stops the node.

Two other losses also appear as `old`: a removed or shortened last segment, and damage to the last
synced records when a power loss also took their marker. A rollback goes undetected only if the
signing record was rolled back or lost with it. Such a node counts toward f until it has rejoined;
see the restart protocol.

`MemoryDirectory` implements the same file interface. A power loss reverts each unsynced write,
truncation, creation, rename and removal. Files hold references to real encoded frames, which all
nodes share, and nodes that recover the same frame share one decoded record. It does not model
block padding or the old bytes of a reused segment; the tests in `tests/storage/` cover those.
The signing record is a value in memory, and each write of it takes one more drawn fsync latency.

## The rules at a10a56b5

`genesis` identifies the cluster and the node, `checkpoint` holds the latest certified snapshot, and log segments of
about 4 MiB hold proposals and voting state. A record has a 4-byte length, a 12-byte BLAKE3 checksum and a MessagePack
body. The checksum has a key, from the disk's nonce and the segment's index in the segment's first record, so the old
bytes of a reused file are never read as records. Segments of versions 1 to 3 have no key. A segment's first record is
synced before the previous segment is ended, so a killed node's log never looks like a copy without its last segment. A
vote costs one `fdatasync` of the log and one of the signing record, which has two checksummed slots that are
overwritten in turn. The simulator runs the same code on a `MemoryDirectory`.

`cluster.json` has `has_single_history`, which is false if 0.2.0 or earlier created the epoch, and so may have restored
a backup within it. `gact cluster recover` stores the last kept blocks of each ancestor epoch in
`epochs/E/kept-blocks.json`, of format 1. A standing cluster's trace has an `epoch` event before each commit. `gact log`
finds the superseded rows from both.

A starting node upgrades an earlier format. Its repair of a torn tail hides a truncation, so the `genesis` of old data
states whether its log was complete, which `recover --restore` requires.
