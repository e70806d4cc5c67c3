# The kernel, and the rest of a round outside Python's steps

## Problem

At `bfa1273`, about half of a simulated round was not in the steps that Python executes. The goal was a quarter off a whole night, from both halves.
**This half gave 3% at 150 nodes and 4% at 1,000.** No part had a large gap left that a change of moderate size could close.

Figures are CPU time on a 32-core AMD EPYC VM at a load average of 50 to 70, with the versions in turns on one core. They are comparable only within a row.
Each row is one paired run. Whole-run differences below 2% are noise; a part's own timer is good to about 5%. All changes keep the trace digests.

## Where a campaign's CPU time goes

This is `perf` over a whole campaign: `fifth-crashed` at 500 nodes, with four advisors, their control and one replay, in 325 core-seconds.

| Processes | Share |
|---|---|
| The five runs with their checks, and the replay | 93.1% |
| The Python advisor and its supervisor, which 1 run in 5 had here and 1 in 30 has in the night | 3.0% |
| The runner, with the report | 1.2% |
| Fork servers, verdicts and everything else | 2.7% |

The last two rows hardly grow with the campaign. By code, CPython had 59%, compiled kernels about 19%, NumPy 8%, libc 5% and Linux 3%; clearing pages was 0.8%.
So only the rounds matter. Profiles of 26 of the night's 40 pairs of scenario and advisor showed one outlier outside the steps: `flood` triples the trace's cost.

## The roofline is the memory's latency

The same kernels at `bfa1273`, or shortly after, in µs per block of 8,000 commands:

| Kernel | In a loop | In a run |
|---|---|---|
| Sign the requests | 15 | 80 |
| Resolve the keys | 40 | 115 to 170 |
| Apply the commands | 17 | 35 to 60 |
| Draw the keys | 10 | 40 |

A round touches several times the 1 MB of the second-level cache, and the third level is shared with busy cores. A prefetch helps where loads depend on each other,
or a stream is too short to be detected. It did not help where the data already streamed.

The simulator's kernel took 2.9 µs per node and round at 500 nodes: 1.2 in the interpreter, 0.8 in the event queue and 0.4 in the effects. A follower executes 390 instructions a round.
About half of those are the guard's wait measurement, which runs once per view for 16 groups of sessions.

## Kept

| Change | Part and run | Before | After |
|---|---|---|---|
| Arrays are loaded from their table on use, not all at each call | Kernel, `steady`, 500 nodes, ms | 1.96 | 1.92 |
| Operands are resolved when a program is linked; overflow checks are single instructions; a bucket lists its events in pages, and free events are a stack; no unrolling; registers by column. These were built together. | The same | 1.92 | 1.57 |
| | Of that, the queue's share of the kernel's samples: opening buckets; allocating events | 14%; 6% | 5%; 1% |
| Registers by row, with a prefetch of the lines that the input's last step loaded, instead of by column | Kernel, `bursts` at 500; `steady` at 700 | 1.76; 1.85 | 1.63; 1.80 |
| The load generates 16 schedules and 4 chunks of a session at once | The clients' timer, `bursts`; `steady`, µs | 855; 630 | 745; 540 |
| A key's index entry and its value's location share a row | Executing a block, µs | 313; 282 | 261; 253 |
| A block's keys and lengths, and both lines of a result, are prefetched | The three kernels of that, µs | 131; 180 | 103; 134 |
| The recorder keeps its parts apart until a flush, and prefetches while it sorts them | Recording, µs | 431; 525 | 328 to 411; 415 |
| One command clears the reports, where NumPy reset a flag in every node | Processing reports, µs | 484; 488 | 454; 462 |
| `Arrays` has slots, and a loaded `KernelModule` no `__getattr__`, so CPython caches their lookups | Not measured apart | | |

Together, in ms per round of one arm with its checks, for 500 s on a fresh seed:

| Scenario and advisor | 150 nodes | 1,000 nodes | Kernel at 1,000 |
|---|---|---|---|
| `steady`, `good` | 3.82 to 3.62 | 7.11 to 6.89 | 1.66 to 1.44 |
| `leader-failures`, `stale` | 5.72 to 5.48 | 12.24 to 11.64 | 3.21 to 2.72 |
| `fifth-crashed`, `neutral` | 6.68 to 6.52 | 7.04 to 6.60 | 1.56 to 1.33 |
| `region-outages`, `split` | 8.29 to 8.10 | 13.49 to 13.04 | 2.52 to 2.13 |
| `forged-messages`, `flood` | 7.80 to 7.37 | 17.64 to 17.47 | 3.22 to 2.69 |
| `withheld-data`, `good` | 8.69 to 8.46 | 20.27 to 19.45 | 4.45 to 3.81 |

The first version of the load's batches took four chunks of every session. With hundreds of sessions, whose requests are small, that would have multiplied the generator's memory, so a batch now also has a bound on its requests.

## Not kept

| Attempt | Result |
|---|---|
| Registers by column, so that a broadcast streams through a few arrays | Slower, above all on a WAN, where Python's steps evict the columns between regions |
| Alias metadata per record field, and a flat instruction pointer | 3 to 5% of the kernel, for 60 lines on Numba's private API |
| Reading an array's address from NumPy's object instead of its buffer | About 0.5% of a run, for a dependence on that layout |
| Deferring the copies of the clients' evidence to the end of a frame | Slower: the rows are cold by then |
| Views instead of copies for a snapshot's result windows | 15 µs less to list them, and 15 more to encode them |
| Writing a snapshot's length columns in the pass that copies its values | No gain |
| Prefetching before signing, before drawing keys, and in the validity model | No gain |
| A larger `glibc.malloc.tcache_count` | No gain |
| A second optimization pass over the checkers' kernels | No gain |

Two guesses were wrong. Retained decisions were suspected of keeping their recordings alive until a collection, but a round retains only 930 blocks of memory.
And a sampled profile of 3,000 rounds made changes of 0.05 ms look like gains or losses at random; timers around the functions were needed.

## Not built

These gains are estimates from the profile.

| Design | Gain of a night | Why not |
|---|---|---|
| One flat trace per input across its routines, specialized on the registers that most nodes share | 3 to 4% | About 300 lines: deferred stores, guards, and a policy for failed guesses |
| Skipping a routine whose inputs equal those of its last call | 1 to 2% | It would serve only the wait measurement, which would have to be split |
| One program over many nodes at once | Less than the flat trace | Events must stay in order, so each node's stores and effects would still be applied one by one |
| A kernel that encodes a snapshot's result windows | 1% | A second, hand-written MessagePack encoder |
| Checks per group of nodes | Not estimated | Nodes differ in their times, which most checks read. At 1,000 nodes one kernel has a tenth of the checks' time, and no other line has 6%. |
