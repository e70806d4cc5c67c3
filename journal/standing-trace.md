# The trace of a standing cluster

## Problem
A node kept two journals of 4 MiB and overwrote the older one. Legal hints padded to 16 kB erased 93 rounds
in 20 s, and nothing said so. Each query also converted all journals to an archive first.

## Padding
| Option | Result |
|---|---|
| Compress only | Random whitespace keeps at least one bit per byte, so 2 kB per hint. |
| Store a digest and a prefix | The checkers could no longer derive the verdict of a long hint. |
| Canonical JSON in the trace | Leaves repeated ids and long illegal lists, and the replay inputs. |
| Shorten the hint before delivery, keeping its verdict | Chosen: the guard, the trace and replay see the same bytes. |

With eight legal hints per round for 23 s, a node's journal took 175 bytes per row without padding, and 179 with
16 kB of random whitespace per hint. Hints of up to 256 bytes stay as written, so that is what one line can still waste.

## Storage
The first design had a header in each part, with its ranges. A month at the default pace is over 5,000 parts per node,
and a query would have opened all of them. Appending to one large file needs a repair step after a crash. So the
ranges are in the file names, and a journal's name has its first evaluation index. Sealing is then a write, a rename and
an unlink, each of which can be repeated, and a missing file shows as a gap in the names.

| Measure, 4 nodes with good advice | Value |
|---|---|
| A journal of 1 MiB (1,258 evaluations) as a part | 183 kB, or 146 bytes per evaluation |
| Sealing, in a thread of the node | 33 to 38 ms of CPU per 600 kB |
| `gact trace --rounds 100-200` with 5,200 parts per node (links to one real part) | 1.0 s; 0.7 s on a trace of 23 s |

The journal size depends on the node id, so that the nodes of a host do not seal together. Parts are per node, so a block's
digests are stored once per node. Merging across nodes would save that, but needs a process that outlives them.

## The rules at a10a56b5

`gact trace` and `gact log` read the traces of this host's nodes. These lack the commands, so `--commands` and replays
are refused. `gact log` keeps the rows that a restore has discarded, and names them in a warning.

In a standing cluster, faults' windows count from the `up` that started the cluster or changed its settings.
