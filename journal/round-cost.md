# The cost of a round after both redesigns

The goal was half the CPU time of `66a7e1c` for one arm, and 0.6 times its wall time for a night. An arm takes 0.49 times at 150 nodes, which meets the goal, and 0.55
at 1,000, which misses it. A shortened night takes 0.52 to 0.70 times, with a median of 0.64: a miss too. The changes and their own gains are in `request-tables.md`,
`control-steps.md`, `guard-step.md`, `byzantine-steps.md` and `step-overhead.md`.

`wan-round-cost.md` continues this entry.

This file compares whole commits with `66a7e1c`, alternately, three times each, on a 32-core AMD EPYC VM that ran nothing else, with CPython 3.11.7 and compiled kernels
in the cache. Each pair has seeds of its own, the same for both commits, that nothing was tuned on. The VM's speed varied by 30% between pairs, so ratios are within a pair.

## A shortened night

It is `examples/night.toml` with two cases per scenario, 150 and 750 nodes, run by `benchmarks/night.py`: 80 full-length experiments, 20 controls, 4 replays and the
report. The seeds count up from 842101, 842201 and 842301. Each cell goes from `66a7e1c` to `3c11862`.

| Pair | Wall time, s | Ratio | CPU time, s | Ratio | Replicate runs | CPU time of the 80 advised arms, s | Ratio | Retained, MB |
|---|---|---|---|---|---|---|---|---|
| 1 | 332 to 212 | 0.64 | 9,350 to 5,784 | 0.62 | 0 to 16 | 6,580 to 3,305 | 0.50 | 766 to 700 |
| 2 | 335 to 174 | 0.52 | 9,437 to 5,150 | 0.55 | 1 to 4 | 6,595 to 3,426 | 0.52 | 776 to 631 |
| 3 | 307 to 214 | 0.70 | 8,822 to 6,027 | 0.68 | 0 to 24 | 6,291 to 3,118 | 0.50 | 768 to 755 |

The advised arms cost half in each pair, and the night's ratio follows the number of replicate runs, which the new verdict requests far more often. The table counts those
that a verdict used; idle cores run others in advance, and their CPU time is included. Retained bytes per run, over arms and replicates, fell from 7.7 to 6.0 or 6.1 MB.

Every experiment finished, and every promise held. At `3c11862` all 240 verdicts are `unharmed`, and the 12 that used replicate pairs needed two or three. `66a7e1c` agrees,
except that it finds harm to recovery in `withheld-data` with `eclipse` at 750 nodes and seed 842220, from one replicate of the control. That difference was not
investigated. Recovery is `not_checked` in `steady`, which has no faults.

## The whole night

At `66a7e1c` it took 1,256 s and 10.74 core-hours on the development machine's 32 idle cores. At `91d765b` it took 636 s and 5.40 core-hours there, two hours later:
0.51 and 0.50 times, which meets the goal. Each is one run. It needed 13 replicate pairs (26 runs), retained 3.2 GB instead of 3.8, and had no `harmed` or `inconclusive`
verdict. Its trace digests and verdicts equal those of two nights over Ray.

## One arm

Each arm is one `gact run --runtime sim --no-control` with `good`, for 1,800 s unless stated. CPU time includes start-up and all checks. 29 arms ran at once, and no promise
failed. Each ratio is the median over the pairs, from `66a7e1c` to `4c398fb`, which lacks the last changes of `step-overhead.md`.

| Arms | Ratio | Goal |
|---|---|---|
| Ten scenarios at 150 nodes | 0.49 on average; 0.46 to 0.53 | 0.5; each at most 0.65 |
| The same at 1,000 nodes | **0.55**; 0.46 to 0.60 | The same |
| WAN: 1,000 nodes, 10 ms of jitter, 0.2% loss, a fifth of the nodes withhold payloads; 900 s | 0.49 | 0.5, at 1,800 s |
| Equivocation: 100 nodes on a WAN with 5 ms of jitter, f of them equivocate | 0.46 | 0.5 |
| Large state: `steady` with 2 million keys, Zipf exponent 0.8, and 80% of commands with 64 B, 15% with 512 B and 5% with 4 kB | 0.34 | 0.7 |
| `steady` with 256 sessions; 900 s | 0.20 | 0.7 |
| `fifth-crashed` with its Python advisor | 0.52 | 0.7 |

In *Snapshots*, a fifth of 150 nodes on a WAN return after 150 s and download a state of 60 MB. Peak RSS was 386, 392 and 392 MiB, against 622, 748 and 795. The goal is twice
the state plus 500 MB. With one such node it is 371 to 376 MiB, against 377 to 381.

These are the CPU seconds of every run. The seeds count up from 731101, 731201 and 731301. In pairs 2 and 3 the VM's cores waited for the host for 4 to 6% of their CPU time.

| Arm | Pair 1 | Pair 2 | Pair 3 | Ratio |
|---|---|---|---|---|
| `bursts`, 150 nodes | 82.1 to 42.8 | 99.2 to 53.9 | 99.8 to 51.9 | 0.52 |
| `byzantine-leaders`, 150 nodes | 67.2 to 30.6 | 79.7 to 39.6 | 84.9 to 39.6 | 0.47 |
| `disk-failures`, 150 nodes | 69.9 to 29.1 | 82.5 to 43.0 | 85.3 to 42.0 | 0.49 |
| `fifth-crashed`, 150 nodes | 67.8 to 31.6 | 80.1 to 39.0 | 83.5 to 40.1 | 0.48 |
| `forged-messages`, 150 nodes | 93.0 to 41.0 | 112.1 to 54.6 | 117.5 to 55.0 | 0.47 |
| `leader-failures`, 150 nodes | 73.2 to 33.1 | 82.0 to 40.5 | 84.8 to 41.6 | 0.49 |
| `region-outages`, 150 nodes | 80.0 to 40.9 | 101.7 to 53.8 | 106.4 to 56.3 | 0.53 |
| `silent-nodes`, 150 nodes | 73.6 to 32.4 | 87.3 to 43.8 | 90.1 to 46.5 | 0.50 |
| `steady`, 150 nodes | 70.0 to 28.6 | 78.6 to 36.4 | 80.3 to 38.7 | 0.46 |
| `withheld-data`, 150 nodes | 98.0 to 45.8 | 127.0 to 60.5 | 130.0 to 62.8 | 0.48 |
| `bursts`, 1,000 nodes | 98.1 to 55.4 | 124.5 to 74.2 | 126.0 to 72.6 | 0.58 |
| `byzantine-leaders`, 1,000 nodes | 81.7 to 41.2 | 102.4 to 59.3 | 108.2 to 59.9 | 0.55 |
| `disk-failures`, 1,000 nodes | 93.7 to 48.0 | 116.8 to 66.6 | 118.5 to 67.9 | 0.57 |
| `fifth-crashed`, 1,000 nodes | 86.2 to 45.4 | 108.3 to 61.1 | 112.4 to 64.0 | 0.56 |
| `forged-messages`, 1,000 nodes | 131.7 to 66.8 | 215.0 to 98.7 | 195.3 to 87.4 | 0.46 |
| `leader-failures`, 1,000 nodes | 85.3 to 45.5 | 104.1 to 66.1 | 111.5 to 65.2 | 0.58 |
| `region-outages`, 1,000 nodes | 130.1 to 68.9 | 165.8 to 93.0 | 168.2 to 94.8 | 0.56 |
| `silent-nodes`, 1,000 nodes | 94.3 to 49.2 | 116.6 to 69.7 | 121.5 to 67.9 | 0.56 |
| `steady`, 1,000 nodes | 79.9 to 45.2 | 100.0 to 59.8 | 103.0 to 61.6 | 0.60 |
| `withheld-data`, 1,000 nodes | 165.4 to 77.5 | 222.3 to 112.0 | 188.8 to 102.6 | 0.50 |
| WAN, 900 s, first seed | 177.0 to 86.9 | 237.9 to 114.9 | 222.8 to 113.3 | 0.49 |
| WAN, 900 s, second seed | 161.5 to 77.1 | 236.9 to 108.7 | 219.2 to 117.5 | 0.48 |
| Equivocation, first seed | 139.4 to 64.2 | 179.9 to 83.8 | 174.7 to 80.1 | 0.46 |
| Equivocation, second seed | 134.6 to 62.8 | 183.8 to 82.4 | 180.3 to 84.6 | 0.47 |
| Large state | 130.3 to 39.8 | 159.3 to 54.7 | 166.8 to 56.8 | 0.34 |
| 256 sessions, 900 s | 133.7 to 28.2 | 186.3 to 35.4 | 187.3 to 37.5 | 0.20 |
| Python advisor | 83.8 to 38.0 | 89.1 to 48.1 | 93.6 to 48.6 | 0.52 |
| Snapshots, 180 s | 21.7 to 10.2 | 24.5 to 13.2 | 27.3 to 13.7 | 0.50 |

### WAN and equivocation with all changes

This repeats two rows at `67aa0ef`, four arms at once, with seeds from 953101, 953201 and 953301. WAN was not timed at 1,800 s.

| Arm | Pair 1 | Pair 2 | Pair 3 | Ratio over both seeds |
|---|---|---|---|---|
| WAN, 900 s, first seed | 191.7 to 98.3 | 191.1 to 87.9 | 152.6 to 77.2 | 0.51; 0.45 to 0.55 |
| WAN, 900 s, second seed | 212.1 to 115.8 | 167.5 to 84.5 | 176.9 to 79.9 | |
| Equivocation, first seed | 155.3 to 80.1 | 132.9 to 62.3 | 133.8 to 59.2 | 0.48; 0.43 to 0.53 |
| Equivocation, second seed | 143.6 to 75.7 | 146.3 to 63.4 | 121.9 to 59.1 | |

The last changes' gain is below this comparison's noise. WAN is at its goal of 0.5, not clearly below it.

At 1,800 s, on one fresh seed and side by side on the busy development machine, the WAN arm took 235 CPU-s at `91d765b` against 445, or 0.53 times.

## Equality and explored schedules

At `13eef23`, `simulator.memoize` on and off gave equal results for 10,000 explored schedules and for 60 s of each night scenario. No violation occurred in 255,000
schedules since the redesigns: 100,000 at `9f26bcb`, and 155,000 on fresh seeds at commits from `37192dc` to `91d765b`. Only 5,000 of them ran at that last commit.

## The earlier comparison

This is `9f26bcb` against `66a7e1c`, on the same kind of machine. It missed both goals.

### A shortened night

It has two cases per scenario, with 150 and 750 nodes: 80 full-length experiments, 20 controls, 4 replays and the report.

| Pair | Wall time, s | Ratio | CPU time, s | Ratio |
|---|---|---|---|---|
| 1, on a contended host | 412 to 267 | 0.65 | 10,133 to 7,035 | 0.69 |
| 2 | 277 to 187 | 0.67 | 7,963 to 5,224 | 0.66 |
| 3 | 270 to 207 | 0.77 | 7,674 to 5,775 | 0.75 |

The new verdict added 18 replicate runs to the 100, and the old one none. Without them the CPU ratio would be about 0.6, by their count. The whole night took
782 s and 6.7 core-hours with 88 replicate runs, on another machine, on which `66a7e1c` was not timed.

### One arm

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
