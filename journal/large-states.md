# The memory of a simulation with a large state

## Problem

At `99cec7e`, four nodes with at most 400 MB of keys and values took 4.0 GB, and an arm with 2 million
keys and sizes up to 4 kB took up to 9.5 GB and 7 minutes. The goals were 1.5 GB for the first, and
twice the state plus 500 MB at a third of the time for the second.

The *small case* is 300 s of 400-byte commands on 1 million keys, with Zipf exponent 0.5. The *mix*
is 2 million keys with exponent 0.8, and 80% of commands with 64 B, 15% with 512 B and 5% with 4 kB.
Its keys and values reach about 666 MB.

## Changes

| What held the memory | Change | Measured effect |
|---|---|---|
| The table, the old snapshot and the new one | A table is its snapshot's chunks plus an overlay. An export frees the overlay shard by shard. | Not measured alone |
| The log between two snapshots, which is twice the state | Values are regenerated from the load's stream at each use (`DeferredBytes`), if the log can exceed 64 MiB. | With the first change: small case 1,288 MiB; 600 s of the mix 3,412 MB to 1,719 MiB |
| Freed overlay extents that no chunk fitted into | An extent has the allocation size of a chunk. | 600 s of the mix: 1,719 to 1,581 MiB |
| The simulation's freed heap, beside the validity model, which glibc maps separately | `malloc_trim` when the model passes 32 MiB | Full mix: the peak of 2,679 MB was in the check; the simulation's own was 1,937 MB |
| Slack in the overlay and the index | Shards of 16 chunks instead of 32; arrays grow by a quarter instead of a half. | With `malloc_trim`, the small case and its control: 1,267 to 1,168 MB. No visible gain on the mix |
| The read results of every state since the checkpoint | Those older than 32 blocks move to a temporary file. | A state of 100 MB with 90% gets: 1,797 to 582 MB, in 6.7 and 6.5 CPU-s. Full mix: 1,966 MB with its control, to 1,885 MB without |

No change alters a trace digest. Deferring values at the default load costs 6% of the simulation's
CPU time (6.92, 7.58 s before; 7.36, 8.00 s after) and saves 19 MB, so it has a threshold.

## Result

Single runs of `gact run --runtime sim --no-control`, with start-up and all checks, on a shared
32-core VM with a load average of 25 to 50:

| Case | CPU time | Peak memory | Goal |
|---|---|---|---|
| Small case | 16 s | 1,103 MB | 1,500 MB |
| Mix, 30 minutes, 150 nodes | 74 s | 1,885 MB | 140 s; 1,832 MB |

## What is left

- The mix misses its memory goal by 3%. By their sizes, the key index and the value locations take
  about 130 MB, and the log's keys and lengths 60 MB. The process starts with 107 MB.
- A restarted node runs the real restore, so it has its own table and takes its own next snapshot.
  One crash raises the small case to 1,896 MB.
- A live node keeps all read results since its checkpoint in memory. That is little at the default
  load, but grows with the state and with `load.read_fraction`.

## A failure

`DeferredBytes` pickles as `bytes`, and `copy.copy` used that too. A fork after a restart therefore
raised `AttributeError`. The test that compares digests with and without deferral found it.

The overlay and the deferred values of commands were later removed; see `request-tables.md`.

## The rules at a10a56b5

Simulated nodes share one copy of the state. Older snapshots move to temporary files, so allow twice the state's size on
disk for each snapshot interval in which nodes stop.

## The rules at 87b7b85d

Simulated nodes share one copy of the state. Snapshots that stopped nodes still need move to temporary files.
