# Where the learned night's time goes

## The question

Does `examples/learned-night.toml` end within an hour on 32 cores that run nothing else, in 64 GB of memory, and what do the cores
wait for? The development machine is shared, at a load of 45 to 55, so it cannot answer that. One borrowed 32-core machine does.

**It does not.** Two attempts were stopped, after 14 and 9 minutes, because the machine's 23 GB of free disk ran out. Neither is a
measurement of the whole night. Both started with the costliest experiments.

## First attempt, at the first version of stored checkpoints

The scheduler started each control with its longest advised run, so all 40 runs of the 50M model came first. After 14 minutes four
verdicts existed. The other three advisors of 47 controls had not started, and so 12 GB of checkpoints waited for them. The cores were
idle 10 to 23% of the time, because 66 runs waited for three replicas. A control and all its advised runs now start together.

## Second attempt, with that order

CPU seconds of a finished simulation with its first forks, without its checks or its model. The budgets are 70 for a control, and 130 for
an advised run.

| Scenario, nodes | Control | Advised | First forks | Later trials per advised run, so far |
|---|---|---|---|---|
| `steady`, 500 | 54 | 85 to 93 | 0 | 0 |
| `steady`, 700 | 61 | 94 to 104 | 0 | 0 |
| `fifth-crashed`, 1,000 | 147 | 185 to 187 | 9 | 20 to 32 |
| `withheld-data`, 1,000 | 162 | 218 to 242 | 22 | 16 to 31 |
| `forged-messages`, 500 | 171 to 182 | 217 to 249 | 20 | 0 to 51 |
| `forged-messages`, 1,000 | 237 | 318 to 337 | 20 | 36 |

Only the six `steady` experiments had a verdict. Finished runs had taken 7,069 CPU-s and finished trials 2,698, and 22 of the 37 running jobs were trials.

## What stands in the way

- **Trials.** Every finished run with a fault had differences to decide. The WAN is noisy near its [capacity](every-vote-needed.md), so
  differences of both signs are material, and only an upper bound clears them. The campaign's estimate of 63 minutes omits most of them.
- **Runs with faults** cost twice their budget. At these rates the first pairs alone need about an hour.
- **Spilled snapshots.** Three jobs failed on the full disk and were retried, two of them `region-outages` at 1,000 nodes. One such run held 1.1 GB
  of spilled snapshots when sampled, and 47 runs held 7 GB in the first attempt.
- **Waiting for the model.** While first runs dominated, the cores were idle 11 to 16% of the time. A run with an unbatched model is scheduled as
  a whole core, but computes 65 to 80% of the time. Its calls pass one server process, which used 59% of a core. With trials running, 3 to 4% were idle.
- The first minute is nearly serial: advisor trials and pilots.

Memory peaked near 40 GB.

## On Ray, with lost hosts

**The questions.** The scripted night now takes 45 minutes on 32 cores, so the learned one cannot end within an hour there. Do the runner and the
model's replicas keep up with 192 cores, do two lost hosts change a digest, and what are the night's total CPU time and verdicts? Four Ray hosts on one
machine gave equal digests, but cannot load the runner. 24 borrowed hosts of 8 cores and a runner answer this. Twelve of them then run 1,000 live nodes,
whose copies of the log no single disk can take.

**The whole night, at dfe52d0d, was stopped after 11 minutes with 45 verdicts.** Its results would have needed about 17 GB beside 3 GB of checkpoints, and the runner had 24 GB.
Ray had also spilled 5 GB of the jobs' inputs there, because I had limited its object store to 2 GB, and it refuses new objects on a disk that is 95% full. The campaign estimated 26
to 28 minutes in all, against the target of 15. The runner used up to half of its 8 cores. Two hosts were destroyed, and their 24 jobs were retried. Two of those runs were repeated on
one machine, with equal digests.

**A fifth of it, at 27a2ac06,** has one case of 150 nodes and one of 700 in each scenario. It had 80 cores for four minutes, and then 176.

It was stopped after 16 minutes, with 61 of 80 verdicts and 12 GB on disk.

| Measure | Value | Target |
|---|---|---|
| A control with its first forks, mean of 20 | 114 CPU-s | 70 |
| An advised run, without its model, mean of 80 | 148 CPU-s | 130 |
| The p99 of the two controls without faults | At most 2.1 s | 5 s |
| `harmed`, `inconclusive` and `baseline_defect` among the 61 | 12, 4 and 0 | At most 5% `inconclusive` |
| Pairs of forks, and replicate pairs, of the 61 | 5,002 and 48 | |

The first runs of the whole night would take about 20 core-hours of the hour's 32. **Trials are what stands in the way:** the finished experiments had 82 pairs of forks each, against 44 in the scripted
night, and the 19 open ones had up to 427 later forks so far. They include all of `forged-messages`. The finished verdicts are the easier ones, so their shares are no estimate for the night.

It found a crash. A checkpoint of `forged-messages` had a `Forward` as a dictionary key, whose hash read its commands through an address that was not yet relocated. The trials of that
control failed with SIGSEGV. With a hash that follows no address, the same checkpoint gave the digest of the run's own fork.

## 1,000 live nodes with a rolling restart

Eleven of those hosts ran 1,000 nodes for 110 s at 27a2ac06, with 2,500 commands/s of 512 B and the advisor `good`. A hundred nodes crashed for 3 s every 7 s. No host was saturated, the nodes used 42
cores, every command was acknowledged, and no promise failed. Each row is one run; the simulator modelled 11 hosts of 8 cores.

| Runtime | Mean latency, ms | p99 | Longest commit gap | View changes | Longest catch-up |
|---|---|---|---|---|---|
| Live | 1,302 | 3,881 | 2,888 | 3 | 30,313 |
| Simulated | 1,231 | 5,440 | 5,511 | 8 | 9,130 |

The mean is within 5%. **The p99 is 40% too high, against a target of 35%, and real catch-up takes three times as long.** Neither cause was examined.

## The first complete runs

**The questions.** No part of the night with `forged-messages` has reached its verdicts, and 32 cores need over an hour for a fifth. Do its trials end, what do they cost, and which
differences stay open? Twelve hosts of 8 cores and a runner answer that for the same fifth. The whole night then runs once, from the release's code, with two lost hosts.

**The fifth, at 692fc0cb,** was stopped after 27 minutes with 69 of 80 verdicts, when two thirds of the cores were idle. Nothing crashed. It had used 23 core-hours and 13 GB: 46,200 CPU-s for later
trials, and 34,500 for runs, over half of them replicates. An experiment had up to 13 differences. Nearly all were noise, and took 20 to 130 forks each. The last experiments waited for the 50M model,
whose runs took up to 1,100 s for 190 CPU-s, and for replicate pairs of `forged-messages`. The whole night cannot fit on one borrowed host's disk, so it runs as five campaigns, by scenario.

## The whole night of 0.4.0

The five campaigns ran at e46c3b79 on 272 cores, each with a runner. Two hosts were destroyed after 10 minutes, and their 15 jobs were retried; their digests were not compared. Another 120 cores
joined after 35 minutes. **At the deadline of 56 minutes, 341 of the 400 had a verdict, after 180 core-hours and 70 GB.** The target is 32 core-hours and 40 GB. No job failed for good.

| Measure | Value | Target |
|---|---|---|
| A control with its first forks, mean of 100 | 134 CPU-s | 70 |
| An advised run, without its model, mean of 400 | 172 CPU-s | 130 |
| The controls without faults | All acknowledged; a p99 of at most 2.3 s | 99.9%; 5 s |
| Failed promises and `baseline_defect` among the 341 | 0 | 0 |
| `inconclusive` | 54, or 16% | 5% |
| Later trials; replicate runs | 439,800; 103,100 CPU-s | |

| Scenario | Finished, of 40 | `harmed` | `inconclusive` | Fork pairs of the finished |
|---|---|---|---|---|
| `steady` | 40 | 0 | 0 | 0 |
| `bursts` | 40 | 0 | 5 | 2,974 |
| `leader-failures` | 40 | 14 | 7 | 6,432 |
| `silent-nodes` | 40 | 0 | 4 | 3,164 |
| `withheld-data` | 39 | 1 | 11 | 7,917 |
| `byzantine-leaders` | 38 | 0 | 6 | 2,677 |
| `fifth-crashed` | 38 | 0 | 6 | 3,060 |
| `disk-failures` | 35 | 5 | 5 | 6,858 |
| `region-outages` | 24 | 1 | 8 | 4,784 |
| `forged-messages` | 7 | 1 | 2 | 1,713 |

Nineteen of the 22 harms are a longer `catch_up_ms`, under all variants of the model. In one such case at 150 nodes, the advised peers changed the mean of 20 restarts by nothing, but moved a
given node by up to 1.8 s either way. All forks restart the same node, so the harm is probably real but specific to that node. The 22 were not examined one by one.

The fifth had suggested 125 core-hours. The [deadline's order of jobs](where-the-time-goes.md#the-whole-night-of-040) and the costlier [stripes](packed-layout.md) both add to that, and were not separated.
I had expected the packed layout to make `forged-messages` cheaper to decide, but it alone took over 50 core-hours for seven verdicts. The first pairs need 20 core-hours, so only far fewer trials
could reach the hour, and [no such rule](sequential-trials.md#attempts-to-decide-the-learned-night-sooner) kept the verdicts right.
