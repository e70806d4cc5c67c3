# Classes of equal nodes on a WAN

## Problem

Python executes a step once per *class* of nodes with an equal state and input. On a WAN, the guard had 10 evaluations a round and the pieces 13 steps
([the profile](wan-round-cost.md)). The plan was to record both once per run, with rounds, heights and hints as operands, and to halve the cost of the control steps.
**The classes are mostly gone, but the goal is missed:** a simulation on a WAN takes 8 to 29% less, and one on a LAN the same. No trace digest changed.

## What split the classes

Counting the distinct values of each field, per round, refuted the plan's premise. The nodes' observations were nearly always equal.

| Per round, 450 nodes | Learned, advised | `bursts` | `withheld-data` | `region-outages` |
|---|---|---|---|---|
| Evaluations in Python | 9.9 | 6.8 | 14.4 | 18.1 |
| Distinct observations | 0.9 | 1.0 | 1.1 | 2.4 |
| Distinct states of the baseline controller | 5.9 | 3.3 | 5.9 | 5.9 |
| Distinct block histories | 1.1 | 1.2 | 3.0 | 4.2 |
| Pairs of a node's state and a piece | 4.9 | 3.8 | 9.9 | 28.8 |
| The same without the parameters and the mode | 2.8 | 3.4 | 4.2 | not counted |

- The controller remembers the durations of eight rounds, and each former leader has a window of its own.
- That window, the nominee and the peers were fields of the node's state, so they split each later step too.
- Of four evaluations with equal states, three belonged to the leader, its predecessor and its successor. They branched on having a backlog.

## Design

1. **Parameters are outside the state.** The numbers are registers. The rest is a `Variable`: a register with an object's id, on which only a step that reads it branches.
   The guard's result reaches it without a branch in the caller.
2. **The baseline controllers are a routine**, and their code is unchanged. The window is a local result. The trace still has it within the outcome, so a program
   writes a row with the window before the outcome's, and `window_rows.py` merges the two. A new trace format would have changed five checkers for the same gain.
3. **The records of a backlog depend on a flag**, and a call on a shared state is always recorded. The followers then use the leader's evaluation.
4. **A piece has fewer paths and instructions.** Its relay has no branch in the two long steps, those of the first and the completing piece. Symbols support `&`, `<<` and
   `bit_length`, and a load checks its own index. A piece takes 45 instructions instead of 58, and the selection of missing stripes 69 instead of 619. That selection
   also used a table, which made each collection drop all programs that were meant to last for the run.
5. **The block history is a routine**, whose sums of waits are local results.
6. **The kernel touches fewer cache lines.** A process's fields are grouped by use, an event is one line, and the timers are adjacent. A message that its receiver's
   link does not delay is not queued a second time.

The learned run now has 1.5 to 2.1 evaluations and 5.4 steps of pieces a round, and `withheld-data` 3.2 and 12.

## Each change's own gain

Figures are the CPU seconds of one simulation without its checks, with CPython 3.11.7 on a 32-core AMD EPYC VM at a load average of 30 to 55. The versions of a column
ran at the same time on one core. *Learned* is a control with the learned night's load and network. The others have `good`, and `withheld-data` is at a fifth of its length.

| Seed 4201 | Learned, 450 nodes, 100 s | `bursts`, 750, 100 s | `withheld-data`, 300, 310 s | `steady`, 450, 200 s |
|---|---|---|---|---|
| Before | 9.20 | 9.59 | 28.76 | 5.49 |
| With 1 | 9.02 | 9.57 | 26.61 | 5.54 |
| With 2 | 9.07 | 9.32 | 26.23 | 5.68 |
| With 3 and 4, which were not timed apart | 8.43 | 8.14 | 24.13 | 5.42 |
| With 5, before its sums were local | 8.42 | 8.16 | 23.37 | 5.45 |
| Ratio | 0.92 | 0.85 | 0.81 | 0.99 |
| Ratio on seed 4202 | 0.87 | 0.88 | 0.79 | 1.00 |
| Ratio on seed 4203 | 0.86 | 0.89 | 0.71 | 1.00 |

Change 6 was timed later, as the kernel's own time on three seeds: 0.91 to 0.93 times in `bursts`, 0.95 to 0.97 in *Learned* at 1,000 nodes, and 0.93 to 1.00 in `steady`.

The prefetch's mask wrapped around at 256 registers, and 32 open rounds of pieces need over 500. A wider mask, with a prefetch of the receiver's link, gave 0.98 times
in `bursts` and 0.95 in *Learned*, in one pair each.

## Against the budgets

These figures are of `c24666d6`, so they include the other changes of that time, above all those to the commands' path. They are CPU seconds with the checks, without forks
and without the model's process, at a load average of 38 to 63. Runs of 300 s without faults were multiplied by six. The first seed ran just before that commit.

| Learned night, 30 minutes | Budget | `1dbe57b6`, three seeds | Now |
|---|---|---|---|
| Control, 450 nodes | 70 | 132, 155, 195 | 83, 87, 124 |
| Advised, 450 nodes | 130 | 172, 179, 207 | 99, 105, 127 |
| Control, 1,000 nodes | | 249, 254, 242 | 184, 155, 144 |
| Advised, 1,000 nodes | | 282, 367, 339 | 154, 164, 229 |

The scripted night's goal was 0.3 times `3562ee88` per run, and is **missed**. In one pair each, at 450 nodes and a fifth of the length, `steady` takes 1.08 times,
`withheld-data` 1.25, `region-outages` 1.39 and `bursts` 1.53. That release had neither TCP's window nor stripes, which send a node 14 pieces a round in `bursts`.

## Why the gain is small

A repeated evaluation ran on warm caches, so it was the cheap one. The one that remains takes 500 to 700 µs, where the mean of ten had been 370. The same holds for the
leader's QC, the header and the proposal: each kind of step now runs about once a round, and pays for cold caches and branch predictors.

| Part of a learned advised round, 450 nodes | Count | ms | Limit, ms |
|---|---|---|---|
| The kernel | | 2.8 | about 1: 630 instructions and 10 events per node, all in the cache |
| The guard, with its routines | 2.1 and 8.4 | 1.7 | 0.7: its records, history and controllers stay in Python |
| Pieces | 5.4 | 1.2 | 0.5: the decoded proposal |
| Votes, with the leader's round entry and replies | 3.4 | 1.1 | 1 |
| Headers, certificates and timers | 8.5 | 1.8 | 1 |
| The trace and the collector | | 1.3 | 0.5 |

The limits are estimates. The round took 17 ms in all.

## Refuted or not kept

| Attempt | Measurement | Outcome |
|---|---|---|
| One vector operation for the followers | At 750 nodes, consecutive events share their state and input for 4 to 8 steps on a LAN, and 2 to 7 on a WAN. The interpreter is 9% of a LAN run. | Not built: only its dispatch would be shared, for at most about 4% |
| A guard that is recorded once per run | It is 9% of a LAN run at 150 nodes and 7% of a learned one. The trace's entries and the advisor's reports need Python in each round anyway. | Not built: an estimated 4 to 6%, less what the kernel would then compute per node |
| Pieces in a routine that is recorded once per run | A node gets 14 pieces a round in `bursts`. A call's 25 instructions each would cost about 1 ms at 750 nodes. | Not built: about as much as it could save |
| Under CUBIC and without recent loss, a repair waits for half or all of slow start | 6 to 10% less CPU in `bursts`, where a fault-free node sends 3.3 queries a round. The p99 rose by 0 to 11%, and the mean latency in `withheld-data` by 0 to 15%. | Not kept: it trades the protocol's latency for the simulator's time |
| A key of 32 bits for the window in `window_rows.py` | A planted defect with an unlimited window crashed the run | Replaced by the index of each distinct size |
| Flat indexes into the interpreter's code and registers | 0 to 6% of the kernel, and more in one noisy pair | Not kept: the interpreted kernel's test of bounds cannot follow them |
| `MALLOC_MMAP_MAX_=0`; `PYTHONMALLOC=malloc` | *Learned*: 20.08 to 20.10; 19.45 to 20.19 | No gain |

## What is left

- Before catch-up was rebuilt, nodes that lagged had states of their own. Without `orphans`, `retained_generations` and `full_blocks`, which few steps read, and the peers, the
  29 pairs of `region-outages` would have been 14. It now has 5.4. Each of those fields could be a `Variable`.
- A replayed or forged message is a new pair with each state. The learned `forged-messages` has 41 steps of pieces a round. A filter that reads no state would share them.
- Under faults the guard branches on which balances were charged, about once a round. Those records could depend on flags too.
