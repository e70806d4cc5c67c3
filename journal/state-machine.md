# The state machine: arrays or a dict

One compiled table has since replaced both tables of this entry; see `native-kernels.md`.

## Problem
Each of 1,000 live nodes executes 8,000 commands per 400 ms round, on a budget of about 12 ms of CPU
per node-round. The explorer runs 100,000 simulations whose blocks hold a few commands.

## Options
`python -m benchmarks.state_machine`: mean CPU µs per block, three alternating repeats. The 32-core
VM was shared (load average 24 to 140), so repeats differ by up to 70%.

| Workload | Dict | Arrays | `State.execute` | Lower bound |
|---|---|---|---|---|
| 8,000 commands, 100,000 keys, Zipf 1.1 | 3452, 4285, 3499 | 696, 672, 1141 | 1193, 1092, 1612 | 160, 134, 81 |
| The same, `--cold` | 4228, 4293, 4406 | 1509, 997, 1305 | 1952, 1384, 2313 | 116, 229, 136 |
| `--mixed-sizes` (24 B to 4 kB) | 5064, 4988, 4885 | 1626, 1493, 1632 | 2981, 2303, 2410 | |
| 5 million keys, Zipf 0.5 | 8204, 8699, 9484 | 3367, 3020, 2807 | 3826, 4326, 3142 | 1395, 2426, 1903 |
| 1,024 commands, 1,000 keys | 467, 503, 468 | 224, 217, 223 | | |
| 256 commands | 137, 128, 128 | 206, 210, 211 | | |
| 8 commands | 18, 18, 18 | 155, 146, 148 | 46, 44, 44 | |

The lower bound copies fixed-size values to precomputed rows, with no key lookup, hash or snapshot.

## Decision
Both: a state starts as a dict and becomes arrays at its first block above 512 commands. The first
guess for that limit was 1,024; the measured crossover is between 256 and 1,024. One test pins the
snapshot digest for both tables. It passes on Python 3.11 with numpy 2.4 and on 3.13 with numpy 2.1.

- Key ids follow first insertion, which is also a dict's order. Snapshots need no sort, and the hash
  function can be random per process.
- Variable-length ranges are copied through a view with stride 1 and an opaque item type. Two
  overlapping copies cover all lengths from w to 2w, so no index is built per byte.
- Comparing keys of one length as matrix rows, cold, alternating: 1991, 1290, 1740, 1560, 1783, 1571
  before; 1635, 1446, 1836, 1345, 1281, 1407 after. That is 10% on the mean, inside the noise. The
  profile had put the removed gathers at about a fifth of the table's time.
- Raising malloc's trim threshold gained nothing measurable here (1646, 1655, 1424).

## Remaining gap
`State.execute` is about 10 times the lower bound. The profile before the matrix change: key lookup
37%, result chains and the Merkle tree 17%, reads 10%, and no single function above 12%. It is some 150
numpy calls that each pass over a column; only a compiled loop would fuse them.

Growing the hash table and taking a snapshot are not incremental: the slowest block was 10 to 14 ms at
the default load, and 237 ms in the run with 5 million keys.

## A bound that the design lacked
A run of 1,000 gets of one 1 MiB value is 15 kB and yields 1 GB of results on every node. Results are
now cut at 8 MiB per session and block, by the same rule on all nodes.

## The rules at bfa1273

| Property | Value |
|---|---|
| Commands | `put` and `get`, in log order. A `get` sees earlier puts of its own block. |
| Key | 0 to 65,535 bytes, always compared in full |
| Value | Any size that fits in a request (`max_run_bytes`, 2 MiB by default). An empty value differs from an absent key. |
| Read results | At most 8 MiB per session and block. Later gets of that session in the block have no result. |
| Result window | A session's last 32 blocks with reads; fewer above 512 KiB, but at least 8 |

All nodes take a snapshot at the same heights: when either amount has passed since the last one.

| Amount | Threshold, with S the size of the last snapshot |
|---|---|
| Payload bytes | max(`snapshot_interval_bytes`, 2 S); the interval is 12 MiB by default |
| Blocks | `snapshot_interval_block_count` (256) × (1 + S // max(`snapshot_interval_bytes`, 1 MiB)) |

A snapshot holds the result windows and one put per key, in the order of the keys' first puts. It
is cut into chunks of at most 1 MiB, which are byte-identical on all nodes, so a lagging node can
fetch each chunk from any peer and check it against the certified digest.

## The rules at a10a56b5

A header's `snapshot_version` is 2, and never decreases along a chain. Headers of 0.2.0 and earlier lack the field,
count as version 1 and are hashed without it. Their snapshots also hold read results: a node restores and serves those,
but takes none. After an upgrade, every node takes a snapshot at the first block of version 2, whichever checkpoint it
started from. Until then, the execution digests that it computes name no snapshot.

## The rules at 87b7b85d

A snapshot consists of chunks of at most 1 MiB, which are identical on all nodes. It holds the keys, the values and one
digest of each session's read results, but no result. The interval between snapshots grows with their size.
