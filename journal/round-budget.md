# A round's cost by kind of work, and programs that outlive a round

## Problem

A simulated round of 500 nodes on a LAN took 11 to 14 ms with its checks, against an estimated limit of 1.5. Two [earlier](node-classes.md)
[attempts](command-path-cost.md) had found a flat profile. The goal was half of that time, by recorded programs that last for the whole run, or by another structural change.
**The goal is missed: the night's LAN scenarios take 6 to 7% less.** No trace digest changed.

Figures are CPU time with CPython 3.11.7 on a 32-core AMD EPYC VM, at a load average of 35 to 90. The versions of a comparison took turns on one core, every 0.2 s.
One such pair still varies by about 3%.

## The budget

These are sampled profiles of advised runs of 500 nodes, before the changes. Each sample counts once.

| Kind of work | `steady`, ms | Share | `bursts`, ms | Share |
|---|---|---|---|---|
| The kernel | 3.00 | 22% | 8.75 | 34% |
| The recorder: symbols, the environment and storing programs | 1.52 | 11% | 3.17 | 12% |
| Dispatching steps, and translating their effects | 1.13 | 8% | 1.98 | 8% |
| The followers' consensus | 1.03 | 8% | 2.20 | 9% |
| The leader's consensus | 0.70 | 5% | 0.82 | 3% |
| The guard | 0.51 | 4% | 0.55 | 2% |
| The load and the sessions | 1.18 | 9% | 1.98 | 8% |
| The mempool and the replies | 0.88 | 6% | 1.89 | 7% |
| Execution and snapshots | 0.56 | 4% | 0.62 | 2% |
| The advisor | 0.88 | 6% | 0.92 | 4% |
| Writing the trace | 0.65 | 5% | 0.75 | 3% |
| Checking the trace, and the commands | 1.25 | 9% | 1.26 | 5% |
| Collecting garbage, the start and the end | 0.38 | 3% | 0.58 | 2% |
| Total | 13.7 | | 25.5 | |

## The roofline

The limit of 1.5 ms assumed that almost no Python runs in a round. A round of `steady` executes 98,000 bytecodes in 2,600 calls. A hundred rounds call 812 different functions.

| Measurement on the busy machine | Result |
|---|---|
| A bytecode of one function in a loop; of 800 functions in turn | 16 ns; 30 ns |
| A dependent load within 256 KB; 512 KB; 1 MB; 2 MB or more | 6, 16, 128 and 180 to 200 ns |
| An instruction of the kernel's interpreter; a C loop with its loads and its store, without dispatch | About 5 ns; 2 ns |
| A round of 40 nodes and 200 commands/s | 7.8 ms |

The other cores leave a process about 0.5 MB of cache, which Python's own code and objects exceed. So even a tiny cluster pays most of the cost.

**With today's steps, the limit is about 5 ms**, so the goal was close to it. That estimate has 1.6 ms for the bytecodes on warm caches, as much for the C functions
that they call, 0.8 for the kernel, and 1 for the loops over commands and records. A lower limit needs a node that is not interpreted.

## Programs that outlive a round

If rounds, hints and blocks were operands, Python would run no follower's step and no evaluation again. It would still verify headers, decode hints, and build blocks, votes and trace
entries. In the profile, the recorder and the other code of those steps are **at most 18% of `steady` and 20% of `bursts`**. That assumes that an operand costs nothing. Two
prototypes built the parts with the most reuse. Both gave equal digests, and neither was kept.

| Prototype | Result |
|---|---|
| The timers of a round entry, the longest arithmetic of a follower, as a routine that is recorded once per run | 1.01 times the time of `steady`, and 1.02 of `bursts`. Passing 10 operands and results costs as much as recording the arithmetic. |
| Each straight sequence of instructions is keyed by its shape, with its constants as operands. After 5,000 executions, LLVM compiles it for the rest of the run. | See the next table. |

| Compiled sequences, 450 nodes | Shapes | The kernel, s | Compiling, s | The simulation |
|---|---|---|---|---|
| `steady`, 600 s, two seeds | 45 and 57 | 2.78 to 2.20; 3.18 to 2.37 | 0.9 and 1.0 | 1.02 times, twice |
| `bursts`, 500 s | 361 | 8.13 to 6.53 | 4.5 | 1.11 times |
| `withheld-data`, 360 s | 561 | 6.63 to 5.98 | 8.8 | 1.32 times |

Even without the compilation, machine code saves only 2 to 6% of a run. The kernel waits for memory more than it dispatches. The shapes of a WAN probably multiply because each open
round of pieces has its own registers. The prototype also needed a second definition of each instruction, and addresses that a checkpoint cannot store.

## Kept

Each ratio is the mean of eight seeds of `steady` at 500 nodes, with its checks, and then the range.

| Change | Ratio |
|---|---|
| Steps use the kernel's words through memoryviews. Compiled loops group a quorum's signers, merge the window rows and size the mailboxes. A collection costs what was allocated. | 0.953; 0.93 to 0.99 |
| The guard's routine derives the binding and signal timeouts once. A message with one copy is not recorded at its first occurrence. A step evaluates no annotations. | 0.990; 0.96 to 1.02 |
| Compiled loops sum the modelled shares. | 0.989; 0.96 to 1.03 |
| Together | 0.933; 0.89 to 0.97 |

A NumPy call such as `max`, `sum` or `unpackbits` costs 20 to 50 µs if it runs once per round. That is where most of the gain came from.

Two changes matter elsewhere. The advisor `flood` had its one line decoded a thousand times a round; its run now takes 0.79 times as long, in one pair. The kernels' cache keys need
no `pathlib`, which saves 0.01 to 0.1 s per process.

The next table has the time after the first three changes as a multiple of that before. Each scenario ran at a fifth of its length with its checks, at 150, 500 and 700 nodes,
on a fresh seed each. All 48 pairs had equal digests and equal counts of checks.

| Scenario | Control | With `good` |
|---|---|---|
| `steady` | 0.93, 0.93, 0.94 | 0.95, 0.93, 0.94 |
| `leader-failures` | 0.97, 0.92, 0.93 | 0.94, 0.91, 0.94 |
| `fifth-crashed` | 0.97, 0.99, 0.99 | 0.93, 0.93, 0.86 |
| `silent-nodes` | 0.91, 0.94, 0.94 | 0.93, 0.92, 0.92 |
| `byzantine-leaders` | 0.97, 0.92, 0.96 | 0.94, 0.96, 0.97 |
| `forged-messages` | 0.94, 0.93, 0.91 | 0.93, 0.96, 0.93 |
| `disk-failures` | 0.94, 0.95, 0.93 | 0.94, 0.93, 0.93 |
| The seven together | 0.94 | 0.93 |
| `bursts`, on a WAN | 0.97, 0.94, 0.98 | 0.96, 0.96, 0.99 |

## Not kept

Each was one to four pairs, so a gain below 3% would not show. From the registers on, ratios are those of the kernel alone.

| Attempt | Result |
|---|---|
| Before each kind of step, prefetch the code objects, constants, globals and types that it used earlier | 2% less than with the same wrappers and no prefetch, which cost 5% |
| Fill the holes of Python's heap after the start, and freeze it | 1.02 times |
| Collect objects every 1.6 or 12 s instead of 4 | 1.03 and 1.01 times |
| Do not collapse the heap into huge pages | 0.98 times in a run of 300 s, so they gain nothing measurable here |
| Registers by column, without a prefetch | The kernel takes 1.06 to 1.18 times |
| An odd stride of registers, with the union of each input's lines and more of the process prefetched | 1.01 to 1.07 times |
| Sample the lines of registers in every 16th step | 0.98 times |
| Load the next instruction before the store; loop over adjacent loads and stores; prefetch a whole bucket | 1.03 to 1.12; 0.98 to 1.07; 0.97 to 1.09 times |
| Remove dead and repeated instructions when a program is linked | Not built: they are at most 9% of a program |

## Wrong guesses

- Single pairs put the kept changes at 5%, 7% and 4%, or 15% together. Eight seeds in rotated order gave half of that.
- The cold misses were expected in the interpreter's static objects, which a prefetch could reach. They are probably spread over C code, instances and arrays too.
- Batching the side work promised much. But the trace and the checks already run in batches, and the advisor, the sessions and execution feed the next round. What could wait is an
  estimated 0.4 ms, of which batches might save half.

## What is left

| Idea | Estimated gain |
|---|---|
| Symbols and registers as compiled methods on CPython's C interface | 5%, for code that can crash the process |
| The guard's stored debts and traced balances as flags | 2% under faults, where they cause 0.6 to 1.4 further evaluations a round |
| Fewer NumPy calls in the sessions and the mempool | 3 to 4% |
| Several simulations of one process that take each kind of step together | Up to 20%, with a new scheduler |
