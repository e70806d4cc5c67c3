# The command path

## Problem

Once the simulator computes each distinct step only once, commands dominate a round. A default block
has 8,000 commands in 64 runs and causes about 40 replies. It cost 13 to 15 ms (`block-cost.md`), and
the goal was 4 ms for the simulation and the check together. After compiling the inner loops
(`native-kernels.md`), about 4.3 ms remained in the simulation and 1.3 ms in the check.

## Roofline

| Operation | µs |
|---|---|
| BLAKE3 of 8,100 B; of 8,192 B; of 3 kB; of 1 MiB | 6.1; 2.4; 3.0; 225 |
| Encode and hash one run | 6.8 to 8.1 |
| BLAKE3 output of 6.3 kB; of 25 kB; of 400 kB | 2.1; 6.3; 84 |
| A Merkle node; a simulated signature; a kernel call | 0.94; 0.75; 0.95 |

A run is just too short to fill eight SIMD lanes, and the formats fix what is hashed. Generating and
hashing 64 runs in both the client and the checker takes 1.3 ms. Results and copies bring the
roofline to 2 ms.

## Method

On the shared 32-core VM, equivalent runs on different cores took 6.0 and 8.8 s. Versions that run at the
same time on one core mostly agree within 0.3%, so each row was measured that way, on one to three
cores. Figures are CPU seconds for 240 or 300 s of the night's `steady` scenario with 150 nodes, and
are comparable only within a row. All versions gave the same trace digest.

## Kept

| Change | Part | Before | After | Own gain |
|---|---|---|---|---|
| The checker uses the clients' digests, and generates a span's values in one call | Check | 1.48 | 1.19 | 20% |
| A run remembers that its length columns were checked | Simulation | 6.92, 6.93 | 6.80, 6.75 | 2.2% |
| The router and the cost model sum a submit's size in one pass | Simulation | 6.80, 6.75 | 6.66, 6.65 | 1.8% |
| Workers set `glibc.malloc.hugetlb=1` | Simulation | 7.63, 6.60 | 7.36, 6.31 | 3.9% |
| `MADV_COLLAPSE` on the heap and on Python's arenas | Simulation | 7.63, 6.60 | 7.36, 6.39 | 3.4% |
| The last two together | Simulation | 7.63, 6.60 | 7.23, 6.19 | 5.7% |

The row for `MADV_COLLAPSE` includes 0.3 s of copying, which a longer run amortizes. Runs under 300 s
skip it. Huge pages added at most 4 MB.

**The clients' digests.** Each session keeps a hash chain over the digests of its own runs that were
acknowledged as heads, and records the final 32 bytes. The checker computes the same chain from the
log. If they are equal, each of those log digests is one that the client signed, and needs no second
hash. The checker still hashes a session's first span, every 16th block and each span that ends at
no acknowledged head. If the chains differ, or the evidence has none, it hashes everything and so
finds the first wrong block. It always executes every command and compares every accepted read.

## Not kept

| Attempt | Before | After | Outcome |
|---|---|---|---|
| One column check for all runs of a tick | 6.22, 5.91, 6.18 | 6.20, 5.90, 6.17 | no gain |
| Generate the runs of all sessions before signing any | 6.22, 5.91, 6.18 | 6.22, 5.99, 6.19 | no gain |
| A round's replies share one certificate check, and skip the router's send step | 6.22, 5.91, 6.18 | 6.21, 5.93, 6.20 | no gain |
| Result windows share append-only lists (`41679ac`) | 6.76, 6.74 | 6.80, 6.75 | no gain, for the second time |
| The same, and the store reads values without concatenating them (`41679ac`) | 6.92, 6.93 | 6.92, 6.93 | no gain |
| No concatenation, with 2 million keys and sizes up to 4 kB | 9.81 | 9.70 | 1%, for a dependence on CPython's object layout |
| `malloc` without trimming | 6.92, 7.58 | 6.91, 7.57 | no gain |
| `PYTHONMALLOC=malloc`, to put objects on huge pages | 6.57, 7.15 | 7.23, 7.72 | 9% slower |

The sampled profile had put the concatenation at 3.0% and the result windows at 2.5%. As in
`block-cost.md`, the likely cause is that those lines paid for cache misses, which moved to the next
access. The gain from huge pages supports that.

Batching was expected to gain most. But each run keeps its own digest, signature, arrival time and
mempool entry, and each reply its own proof and arrival time. A batch with the same results therefore
saves only calls, and collecting its columns costs as much as they did. One columnar object per
tick would have to change the protocol's messages, and was not built.

## Result

These are the CPU seconds of a 30-minute arm with 150 nodes, in three pairs at a load average of about 50.

| Part | `5149719` | `1025b01` | Gain |
|---|---|---|---|
| Simulation | 39.3, 39.8, 45.7 | 36.7, 36.6, 41.7 | 8% |
| All checks | 5.6, 5.5, 6.1 | 4.5, 3.9, 3.9 | 29% |

The arm takes 40.5 to 45.6 s, against a goal of 22 s. Two runs that were not pinned took 38.5 and
43.0 s. An idle machine was not measured.

## Where the time goes

These are ms per block from timers around each stage, at a load average of 50, when a whole round
took 9.9 ms.

| Stage | ms |
|---|---|
| Generate, hash and sign 64 runs | 1.45 |
| Route and transmit them | 0.48 |
| Admit them to the mempool | 0.65 |
| Select and validate the block | 0.26 |
| Execute it, with results and snapshots | 1.15 |
| Build and verify 40 replies | 0.83 |
| The `validity` check | 0.65 |

The path is half of a round. Hashing is its largest single line, at 3.9% of an arm. Arms with one
seed could share their runs' digests, for an estimated 0.4 ms. That was not built, because a digest
would no longer come from the bytes that the client sent.

`request-tables.md` describes the redesign that replaced this path, and with it the clients' digests.
