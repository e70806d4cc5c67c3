# The advisor's share of a simulated round

## Problem

With the compiled kernel, a node cost about 1 µs per round, but its report to the advisor cost 10 µs:
the host rebuilt a `Decision` for each report, and looped over the nodes in Python to build the
observation, to estimate, and to route hints. That was half of a fault-free round at 1,000 nodes.

All figures are CPU time per 400 ms of virtual time inside `AdviceHost`, which includes the kernel's
delivery to the mailboxes. The runs are 16 pairs of a night scenario and an advisor, at 7, 150 and
1,000 nodes, for 180 s with the fault windows divided by ten, at 1,000 commands/s. The machine had a
load of 15 to 26 on 32 cores, and equal runs differed by up to 40%.

## Roofline

At 1,000 nodes a round reads 112 KB of reports, updates and scans a table of 360 KB, and writes 32 KB
of deliveries: about 0.05 ms at 10 GB/s. The Python that runs once per call adds to it. In a tight
loop with one distinct decision per round, the path without the mailboxes takes 0.10 ms at 7 nodes
and 0.145 ms at 1,000.

## Result

| Milliseconds per round | 7 nodes | 150 nodes | 1,000 nodes |
|---|---|---|---|
| `good`, no faults, before (three alternating runs) | 0.73, 0.80, 0.66 | 2.33, 2.10, 2.06 | 10.1, 10.3, 9.6 |
| `good`, no faults, after | 0.24, 0.29, 0.35 | 0.30, 0.34, 0.37 | 0.56, 0.48, 0.43 |
| All 14 scripted pairs, before | 0.50 to 2.4 | 2.0 to 4.4 | 9.7 to 25.7 |
| All 14 scripted pairs, after | 0.23 to 0.43 | 0.28 to 0.60 | 0.41 to 0.75 |

`split` and `flood` are the slowest. The trace digest, the recorded answers and the status counters
are equal before and after in all 48 runs. For that comparison the old code got the two intended
changes: a restart clears a node's view history, and a node cannot report one view twice.

## Each change's gain, at 1,000 nodes

| Change | Gain |
|---|---|
| Kernels store and aggregate the reports and queue the hints. Python summarizes each distinct decision (10 to 30 per round), and schedules once per run of reports of one call (about 3 per round). The heuristics use integer masks. These share their data types, so they were measured together. | 10 to 0.8 ms |
| Equal consecutive lines are decoded, routed and stored once. | `flood`'s excess over `malformed`: 12.8 to 0.3 ms, with the compiled queues |
| A kernel lists the distinct decisions, instead of `set(column.tolist())`. | 0.07 ms; it costs 0.01 ms at 7 nodes |
| The kernel writes the bitmap of live nodes, instead of two NumPy calls. | 0.02 ms |
| A nested function became a method: its annotations built a `typing` union in every call. | 0.03 ms |
| Answers are encoded and compressed in batches. | 0.02 ms |
| No estimator runs unless a phase reads it. | 0.05 ms, for `neutral` and its like |
| The difference of two phases' node sets is cached, and compaction leaves a short node set alone. | 0.1 ms each, for `split` |

A live report passes through the same scheduler as a matrix of one row, in 12 µs. A hint per node
costs 5 µs per line.

## External advisors, at 1,000 nodes

An observation is about 70 KB of JSON. Kernels wrote its per-node lists in 0.3 to 0.4 ms; msgspec has since
replaced them ([design-review.md](design-review.md)).

| 30 minutes at 20,000 commands/s, ms per round | gact | Supervisor | Advisor's process |
|---|---|---|---|
| `bandit.py` | 1.2 | 0.3 | 1.7 |
| `simple.js` | 1.1 | 0.3 | 0.9 |

Before, gact's part was 13.5 ms. The advisor's part is mostly parsing. One observation took 1.66 ms
with `json`, 1.10 ms with the cycle collector off, 0.94 ms with msgspec, and 0.40 ms with both. The
worker does both, which took the two child processes from 3.1 to 3.4 ms per round to 2.3 to 2.5 in
the 180 s runs. The supervisor checks the limits every 50 ms, so its part follows the wall time.

## What failed, and what is left

- The wrong guess was that the fixed cost would be about 0.1 ms. It is, in a loop; inside a run the
  same code takes 2.5 to 3 times as long. Each line runs once per round, between milliseconds of other
  work, so cold caches are the likely cause. No part is above a fifth of the total: at 1,000 nodes the
  aggregation takes 0.08 ms, the scripted advisor 0.08, the summaries 0.08 and the delivery 0.06.
- A pipe of 256 KB, which takes an observation in one write, gained nothing measurable in three
  alternating runs (1.06 to 1.20 ms against 1.13 to 1.18), and was removed.
- Unsigned division and an uninitialized buffer in the JSON kernels gained 0.02 to 0.08 ms, which is
  within the noise.
- Parsing `observation.nodes` on first use would spare most Python advisors most of their parsing. It
  was not built: an observation is a `dict`, and a library that reads one through the C API would see
  the unparsed value.
- `flood` has 17 deliveries per node, each with a trace row: 0.25 ms. A delivery with a count would
  remove that, and change the trace format.

## The rules at bfa1273

Hints are not merged: a node uses its last accepted one. A node gets a call's hints only once it has
reported that round or timeout itself, so a lagging node gets none.

Every line is accounted for. A node judges `guard.max_hint_count` hints per evaluation, and traces
the number of its other lines as `excess_count`. gact decodes 2 × `guard.max_hint_count` ×
`node_count` lines per call, and at least 1,024; further lines count at every node. In
`status.json`, `hint_count` is the number of all lines, and `undelivered_count` is the number that
reached the nodes only as a count, or named no node.

The advisor answers one call at a time. While it is busy, only the newest observation waits, in
both runtimes; `skipped_call_count` counts the others.

The answers
are JSON lines, compressed with Zstandard. The file ends with a BLAKE3 digest, so any changed bit is
reported. Format version 3 stores consecutive equal lines once, with their count. Version 2, and
version 1, which has no digest, still open.

## The rules at a10a56b5

- gact itself sets two keys. `call_delay_ms` is the wait from the round's entry to the call, which does not count toward
  the advice deadline. `call_age_ms` is the time from the observation to the delivery, if it exceeds a round interval or
  the answer missed the deadline. A higher age that the hint itself states is kept.

Each hint that gact reads gets a row in the trace of its nodes. These limits per call bound what an advisor can cost. A
*throttled* advisor is busy: it gets no call, and its further hints wait. If the run ends meanwhile, no node evaluates
the rest, and `gact trace` reports the gap.

| Limit | Beyond it |
|---|---|
| 2 × `guard.max_hint_count` × `node_count` lines, and at least 1,024; each term of a `nodes` string counts as one, and a hint with arrays as one per node | The advisor is throttled, and so many lines are read per round interval, or per 100 ms if that is longer. |
| 16 KiB × `node_count` of output, and at least 1 MiB | The same |
| 16 KiB for a hint, and 512 bytes more per node if it has arrays | All nodes reject it. |
| 2 × `guard.max_hint_count` hints for a node | The node rejects the others by `rate`, in a packed record that `gact trace` expands. |
| 8 KiB of such records for a node, or 256 KiB of text without repeats in one: about a thousand similar hints | The advisor is throttled, and each further interval brings one record, with at least one hint. |
| 16,000 bytes of hints that exceed 256 bytes and have a list outside its envelope or a redundant `nodes` | A hint is shortened to a form with the same verdict, and the trace has the line's length and digest. |

A line above 256 bytes loses its whitespace and repeated keys, and a malformed one is shortened to 256 bytes. The log of
answers has the same forms.
