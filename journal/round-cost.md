# The cost of a round after both redesigns

The goal was half the CPU time of `66a7e1c` for one arm, and 0.6 times its wall time for a night. Both were missed. The changes and their own gains are in
`request-tables.md`, `control-steps.md`, `guard-step.md` and `byzantine-steps.md`. This file has the comparison of `9f26bcb` as a whole, alternately on a
32-core machine that ran nothing else, on seeds that nothing was tuned on.

## A shortened night

It has two cases per scenario, with 150 and 750 nodes: 80 full-length experiments, 20 controls, 4 replays and the report.

| Pair | Wall time, s | Ratio | CPU time, s | Ratio |
|---|---|---|---|---|
| 1, on a contended host | 412 to 267 | 0.65 | 10,133 to 7,035 | 0.69 |
| 2 | 277 to 187 | 0.67 | 7,963 to 5,224 | 0.66 |
| 3 | 270 to 207 | 0.77 | 7,674 to 5,775 | 0.75 |

The new verdict added 18 replicate runs to the 100, and the old one none. Without them the CPU ratio would be about 0.6, by their count. The whole night took
782 s and 6.7 core-hours with 88 replicate runs, on another machine, on which `66a7e1c` was not timed.

## One arm

These are 720 s of each night scenario with `good`, three runs each, start-up included.

| Arms | Ratio of the medians | Goal |
|---|---|---|
| Ten scenarios at 150 nodes | 0.53 on average; 0.48 to 0.61 | 0.5; each at most 0.65 |
| The same at 1,000 nodes | 0.60; 0.54 to 0.66 | The same |
| WAN jitter with Byzantine nodes, 480 s | 0.53 | 0.5 |
| Equivocation | 0.50 | 0.5 |
| A Python advisor | 0.52 | 0.7 |

## Where the time goes

A sampled profile of `steady`, `bursts` and `withheld-data` at 500 nodes, shortly before the last changes, averaged 10.2 ms a round on a busy machine.

| Part | ms |
|---|---|
| Steps in Python, with their translation, block execution and the guard | 5.1 |
| The kernel | 1.6 |
| Clients | 0.9 |
| The trace, and freeing objects | 0.6 |
| The advisor | 0.5 |
| Checks | 0.7 |

The profile is flat below those rows. Each round still records a header, a proposal, certificates and three votes anew, at 170 to 600 µs each, because their
programs contain the round's objects. Programs that outlive a round for followers' steps were not tried; `control-steps.md` estimates their gain at 0.7 ms at most. On a WAN the leader
also admits 21 inputs a round. At 1,000 nodes the ratio is worse because the kernel and the trace, which grow with the nodes, gained little.

`make demo` from a fresh clone on two cores took 185 s with 20 other cores busy: 31 s to install, about 40 s to compile, and the rest for its live runs.
Compiling a live run's kernels together before its first job, instead of in each process that needs them, removed most of the serial compilation.

Raising glibc's `mmap` and trim thresholds gained nothing (14.7 against 14.2 ms a round), and the trace's encoding had no part above 0.1 ms.
