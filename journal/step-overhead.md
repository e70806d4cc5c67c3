# The cost of a step in Python

## Problem

At `bfa1273`, the steps that Python executes took half of a simulated run (`round-cost.md`), and the goal was a quarter off the whole run. **These changes gained
about 7%**, and more with WAN jitter and Byzantine nodes. No trace digest changed.

## Method

Times are CPU ms per 400 ms round of one arm with its checks, with two versions in turns on one core of a 32-core VM at a load average of 35 to 65. Equal versions
differed by up to 2%. The *suite* is the night's ten scenarios, each with one of its advisors and 150 to 700 nodes, at a sixth of their length. Bytecodes were counted
with `sys.settrace`.

## What limits a step

A round of `steady` at 500 nodes executed 79,000 bytecodes in its steps, and half of them were the simulator's: symbols, the environment, translation and storing programs.
Removing 18,000, nearly all from that half, gained 3.5% of a run. That is about 20 ns each, where the average bytecode took 45.

The rest is probably cache misses; the VM has no performance counters to confirm it. A round entry takes 300 µs at its first execution in a round, and 80 to 110 µs when
another node repeats it at once. The commands and the kernel are not the cause: with 16 nodes and 500 commands/s, the followers' guard took 627 µs, against 670 with 500
nodes and the full load. A round runs hundreds of functions once or twice each. So shortening a function that runs often gains its warm cost only, and it gains most where
many classes repeat a step.

## Each change

| Change | Run | Ratio |
|---|---|---|
| An unrecorded step writes its registers in place; a step stops recording at its first exact read; a flag is one instruction; votes are recorded at first sight; nodes share the certified tree; relays are selected by bitmaps | The suite at a tenth of its length | 0.965 |
| Nodes share the observation; a tree hashes without its history; a tape frees its words at once; the mempool copies its rows once; a timer skips closed behaviors | `steady`; `bursts` | 0.97; 1.01 |
| Both rows together (`233b237`) | The suite | 0.934; 0.92 to 0.97 by scenario |
| A fetch's retry reads the table of unresponsive peers before it writes it, and looks up a peer's membership | WAN jitter with withholders, 1,000 nodes | 0.95 |
| The guard queries a backlog's value only if it raises the bound on the batch limit | Equivocation; `withheld-data` | 0.98; 1.00 |

The changes within a row were not measured apart.

The caches of trees and observations made a live node's steps 2 to 5% slower, because a node never hits them. They are now the simulator's alone, and a round on plain
integers takes as long as before: 659, 509 and 486 µs against 661, 512 and 489.

## What failed

| Attempt | Run | Ratio |
|---|---|---|
| Free a reply or a client's input as soon as it is handled | `steady`; `bursts` | 1.03; 1.02 |
| Collect every 1.6 s instead of 4 | The same | 1.06; 1.03 |
| Aggregate a quorum with fewer NumPy calls, in two ways | `steady` at 500; 1,000 nodes, simulation only | 1.01; 0.99 |

Four guesses were wrong.

- `compress` over `map(type, words)` was to find a leaf's symbols faster than a comprehension. It takes 67 ns a word, and was reverted.
- The sampled profile gave `aggregate_quorum` 2% of a run, and both rewrites left it there.
- NumPy's buffer protocol looked costly, at hundreds of array arguments a round. It takes 45 ns more than a `memoryview`.
- A step's frames might straddle two of CPython's 16 kB stack chunks, and so map and unmap one at each call. They reach 8 kB.

## Not built

| Idea | Estimated gain | Why not |
|---|---|---|
| One step for the 21 inputs of clients that a WAN leader gets in a round | 6 to 8% on a WAN | It delays replies and refusals, so it changes the model. |
| Symbols and registers as a native type | 4%; 12% with WAN jitter | A CPython type would have to be written in LLVM's IR. |
| Programs that depend on the input alone, for late votes and replayed messages | 1%; more in `forged-messages` | The protocol would need a filter that reads no state. |
| Programs of the guard and of followers that outlive a round | At most 15% | Hints, trace entries and the block tree would have to become tables first. |

## Against `66a7e1c`

These are ratios at `62bcbb4`, which has the other changes of that time too, with one pair of runs each and without imports.

| Arms | Ratio |
|---|---|
| The suite | 0.53 on average; from 0.49 (`disk-failures`) to 0.61 (`withheld-data`) |
| WAN jitter with withholders, 1,000 nodes, 120 s, seeds 1, 21 and 22 | 0.43, 0.47, 0.57 |
| Equivocation, 100 nodes, 200 s, the same seeds | 0.44, 0.47, 0.44 |

With `simulator.memoize` on and off, that commit gave equal traces and client records for each night scenario at 150 nodes and 30 s. So did 700 explored schedules
on the commits that led to it.

## What remains

In the suite, steps are still half of a run: the guard 11%, the blocks' execution 5%, the client service 5%, translation and storing programs 7%, and the rest consensus
and the environment. No function has more than 1.5% to itself.
