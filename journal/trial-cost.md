# What a trial costs, and why a campaign ended on few cores

## The serial tail

Half of the short night [used 14 of 32 cores](where-the-time-goes.md) and did not end in 900 s. Four of its experiments at 150 nodes, on six workers,
showed that nothing hangs. They ended after 823 s, and for the last 230 s only two to six jobs ran. Three things were serial:

| Cause | Remedy |
|---|---|
| A replicate pair started only after the previous one and its trials. The next request could change its duration or seed, so few were started in advance. | The rule keeps both for a batch of pairs, and idle cores start the batch. Speculative pairs leave a quarter of the cores to trials and verdicts, which no longer preempt them. |
| Trials were one job if their checkpoint was over 40 s away, or if their advisor had to repeat its calls. | A job's size follows from its setup and from the idle cores. With idle cores it has half as much work as setup, at least. Without, it has four times as much, or 256 simulated seconds. |
| A sampled replay waited for the last trial, and then repeated the run and every trial in one process: 168 s on average. | It starts when its run ends, and omits the later trials. One fork of each time starts from the checkpoint, so it still finds a checkpoint that does not continue its run. |

With these, the shorter forks below and a [rule](sequential-trials.md) that asks for fewer trials, the four experiments took 511 s and 2,640 CPU-s, against 3,940.
That is one run each, at different loads. `gact run` did all of this in one process, and now uses the same division in a worker pool: 311 trials and three
pairs took 551 CPU-s in 150 s on eight cores.

Options that were not built:

- **Several forks at once in one job** would restore once. But a job's cores would be fixed at its start, and a Python advisor's branches share one pipe. The first
  forks of a run are therefore still serial; they are about a quarter of its time.
- **Accepting a pair that is longer than requested** would discard nothing, but the verdict would then depend on the number of cores.

The first division counted forks, and put 16 into a job. A span's fork is twenty times as long as an episode's, so it now counts simulated seconds.

## One trial

I expected half of a trial to be overhead. It was a third on `lan`, and a tenth on `wan`. CPU seconds per trial at 150 nodes, at a load of about 50:

| Part | `leader-failures`, start | `withheld-data`, end |
|---|---|---|
| Simulated seconds, and steps in Python | 15.8; 839 | 30.2; 4,398 |
| Restoring, divided among 6 and 4 trials | 0.06 | 0.08 |
| The delay, with most of the page faults | 0.30 | 0.56 |
| The rest of the simulation | 0.43 | 1.64 |
| Process, trace and manifest | 0.07 | 0.10 |
| Checks and measurement | 0.05 | 0.04 |

A profile whose timer was the count of page faults found two defects. Every fork rebuilt the key-value table, which a checkpoint omits, and imported `numpy.ma`.
A checkpoint now precedes its forks by one second, so the parent has warmed whatever a round needs. That also covers caches that are added later.

The rest is the simulation, so only fewer simulated seconds help:

- A fork of an end began 7 views before it, so that a faulty node could lead a reserved view. Without such a stratum it now begins 4 views before.
- It began 5 views earlier still, so that silent leaders are probed. That is omitted if no active disturbance can silence a node.
- An outage of up to 30 base timeouts is one episode. Its end's forks had inherited the stalled view, and fell back to replicate pairs.

Eight trials from a checkpoint, three alternating runs, before and after these changes alone, at a load of 30 to 90:

| Episode | Simulated seconds | CPU-s per trial, before | After |
|---|---|---|---|
| `leader-failures`, start | 15.7 | 0.70, 0.79, 0.82 | 0.61, 0.67, 0.69 |
| `leader-failures`, end | 28.8, now 22.5 | 1.05, 1.13, 1.16 | 0.98, 0.99, 1.06 |
| `withheld-data`, start | 18.2 | 1.26, 1.37, 1.42 | 1.33, 1.44, 1.48 |
| `withheld-data`, end | 30.2, now 15.7 | 1.79, 1.96, 2.01 | 1.03, 1.07, 1.17 |

**The target of half is missed**, except nearly for the ends on `wan`. What was considered and left:

| Option | Why not |
|---|---|
| Restoring in place, without `fork` | Loading takes 0.25 to 0.4 s, and a fork's remaining 13,000 page faults about 0.1 s. |
| One process that runs the delay for all forks of an episode | It would save about 15% of a start, but all forks would share that process's accidents. |
| Ending when the statistics are settled | They are maximums over a window, so none is settled before its end. The drain takes about 1 s. |
| Fewer checks or files | Together they are under a tenth, and `gact check` reads them. |

## Trials of the learned night

A fifth of that night, at 692fc0cb, spent 46,400 CPU-s on about 15,500 forks. At 150 nodes one took 0.7 to 3.4 CPU-s, for 16 to 35 simulated seconds. Two profiles were
flat: no function had more than 7%, and restoring took 0.7 s for a whole job. The cost is therefore the number of forks, which the [rule](sequential-trials.md) sets.

| Change | Gain by itself |
|---|---|
| No forks with new seeds for a repeatable `BatchAdvisor` whose first state is equal for all of them | 16 advised forks of most experiments: about 7% of that night's forks, by count |
| A fork's manifest without indentation | About 12 of a fork's 165 kB at 150 nodes |
| Not adopted: higher `malloc` thresholds | None: 87,000 page faults in a fork with and without |
| Not adopted: `glibc.malloc.hugetlb=1` | 30 to 60% fewer page faults, but 0 and 7% of the CPU time, in one run of two episodes |

An advised fork keeps 157 kB at 150 nodes and 576 kB at 700, and an advised run 8.6 and 39 MB. Both follow the simulated rounds, because each node's hint is traced. The
fifth had 8.7 GB with 63 of its 80 verdicts, so the whole night does not fit into 40 GB.

## Disk

A checkpoint of the learned night at 700 nodes has 223 MB, mostly two snapshots and the blocks between them. Their values come from one pool.

| Zstandard level 1 with a window of | MB | Compressing, s |
|---|---|---|
| Its default | 13.8 | 0.29 |
| 16 MiB, chosen | 9.2 | 0.28 |
| 64 MiB | 7.4 | 0.50 |
| 128 MiB, with long-distance matching | 6.4 | 1.14 |

Finished runs may keep a quarter of the free disk in checkpoints, and at most 8 GiB. Beyond that, those closest to their predecessor are deleted. No run stores one
with under 2 GiB free.

The results were the larger part, which I had not expected. An advised run of 420 s at 500 nodes kept 3.7 MB of trace and 2.9 MB of answers, and a fork 0.43 MB. The
answers were JSON whose numbers change little between rounds. As differences they take 1.9 MB, and are written faster. Level 9 alone gave 2.3 MB for four times the CPU.
The trace's hints, 2.1 MB, would shrink to about 1.6 MB in the same way; that was not built.

## The model server

A run whose model is not batched counted as a whole core, though 11 to 16% of the cores were idle while calls passed the server. Each call now counts 4 ms
of waiting, which that share implies. One server process used 59% of a core, and a faster simulator would saturate it, so a host has one for every eight
cores, and divides its models among them.

Four local Ray hosts ran two experiments with a `BatchAdvisor` and 16 later trials each. One was killed during an advised run, and one during trials. Every
trial started from a checkpoint, since the runner stores those, and digests, differences and bounds equalled those of a local campaign.

## The estimate of trials

The ratios of `campaign/estimates/replicates.py` were guessed from a few experiments. With them, the dry run of the [whole scripted night](where-the-time-goes.md#the-whole-night-after-shorter-and-fewer-trials)
was 15% below its time and 12% below its disk space, so they were kept.
