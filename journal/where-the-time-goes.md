# Where the night's time goes

## The question

How long does `examples/night.toml` take at full size on 32 cores that run nothing else, and what do the cores wait for? The
development machine has 32 cores too, but shared them with other work: a night there reached 99 of 400 experiments in 18
minutes, at a load of 70, which measures the neighbors. One borrowed 32-core machine answers it.

## The whole night, at eb67d9ce

It was stopped after 42 minutes, with 90 of 400 verdicts and an estimated 53% of the work. 3562ee88 needs 27 minutes for all.
The scheduler starts the costliest experiments, so these are not a random sample. The cores computed 94% of the time since boot
(90% user, 4% system), were idle 6%, which includes the start-up, and waited for the disk 0.07%. Nothing is sent between
machines. The only remedy is therefore less work.

CPU seconds of the simulations that had finished after 41 minutes, with their forks and without their checks:

| Scenario | Per control | Per advised run | First runs, total | Replicate runs | Their total |
|---|---|---|---|---|---|
| `region-outages` | 348 | 435 | 13,306 | 22 | 10,718 |
| `withheld-data` | 156 | 197 | 5,675 | 183 | 19,019 |
| `bursts` | 135 | 152 | 2,063 | 0 | 0 |
| `forged-messages` | 68 | 101 | 1,586 | 44 | 3,571 |
| The six other LAN scenarios | 24 to 60 | 37 to 71 | 3,327 | 200 | 6,053 |

- Replicates took 60% of the time. 49 of the 90 verdicts needed some, and 31 needed five or more. Each repeats its run up to
  the episode, which in `region-outages` is the last one, at 1,500 s.
- The three WAN scenarios took 78%. In one sample of the running `region-outages` jobs, over half were between 500 and 700 s, where one
  region loses 2% of its packets. Its nodes probably lag under CUBIC and fetch all the time; that was not profiled.
- The expectation was that episodes would remove most replicates. They added them, because forks find real differences at a
  fault's onset that the old rule never saw, and all forks of one run share its past.

## A fifth of the night, at f19e91b4

80 full-length experiments, the ten scenarios at 150 and 750 nodes, by `benchmarks/night.py` on the same machine. It was stopped
after 2,396 s with 79 verdicts; the last experiment was in its final replicate pairs. That is 69,600 CPU-s, or 119 experiments
an hour, against 12,170 CPU-s that 3562ee88 took on another machine: 5.7 times as much, from one run each.

| Phase | Half finished, s | 90% | Last | Simulation, CPU-s | Checks, s |
|---|---|---|---|---|---|
| Controls | 218 | 546 | 706 | 1,814 | 88 |
| Advised runs | 292 | 622 | 780 | 8,688 | 471 |
| Replicates | 942 | 1,844 | 2,389 | 48,096 | 1,718 |
| Verdicts | 545 | 862 | over 2,396 | | |

The quantiles of the runs counted each fork as a run; the script now omits forks. About 8,800 CPU-s are in no row, and probably
belong to replays and cancelled replicates.

| Period | Computing | Waiting for the disk | Idle |
|---|---|---|---|
| Until 90% of the runs' CPU time, 1,989 s | 99.0% | 0.07% | 0.8% |
| The tail, 407 s | 53.5% | 0.06% | 46.3% |

- **The limit.** At an estimated 1.5 ms for a round of 500 nodes, 100 runs of 4,500 rounds need 675 CPU-s, or 21 s on 32 cores.
  The first pairs alone took 16 times that, and everything 100 times.
- **Why the last were last: more work.** 35 verdicts needed replicates, and 24 needed five or more. The four `withheld-data`
  experiments at 750 nodes and two of `region-outages` ran alone for the second half.
- **Replicates are wasted.** `withheld-data` finished 88 advised replicate runs, though its eight experiments can use at most 64.
  Idle cores run pairs in advance, and a pair's name has a digest of its forks. Runs with one index and several digests were
  in progress at once, so a changed request apparently discards them, and experiments rarely share a control's replicate.
- **What to do first:** fork later pairs from stored checkpoints, so that no prefix repeats and a request cannot outdate a run.
  Then the cost of a WAN round ([its profile](wan-round-cost.md)).

12 experiments were `harmed` and 6 `inconclusive`, all in liveness. Safety and recovery were never harmed.

## The whole night, at 6d568bd6

Trials now start from [checkpoints](checkpoints.md), and [catch-up](catch-up.md) is rewritten. `benchmarks/night.py` ran once on a borrowed 32-core
machine, and finished in **3,437 s: 419 experiments an hour**, with 29.1 core-hours, 23 GB of resident memory and 11.6 GB of results. 3562ee88 needs about
14 core-hours on such a machine, so this is still twice as much.

**The limit.** At an estimated 1.5 ms for a round of 500 nodes, 500 runs of 4,500 rounds need 3,400 CPU-s. With 35% for trials, that is 142 s on 32 cores.
The night took 24 times as long.

| Phase | Count | Half finished, s | 90% | Last | CPU-s |
|---|---|---|---|---|---|
| Controls | 100 | 2,201 | 3,257 | 3,309 | 6,072 |
| Advised runs | 400 | 2,254 | 3,268 | 3,324 | 29,355 |
| Later trials | 27,152 | not recorded | | | 48,081 |
| Replicate runs | 222 | 1,952 | 3,125 | 3,363 | 12,699 |
| Sampled replays | 20 | not recorded | | | 3,371 |
| Verdicts | 400 | 2,335 | 3,271 | 3,390 | 1,100 |

The runs' rows omit about 3,300 s of checks. The first two include 9,103 CPU-s of first forks and 830 of checkpoints.

| Period | Computing | Waiting for the disk | Idle |
|---|---|---|---|
| Until 90% of the runs' CPU time, 3,112 s | 98.4% | 0.1% | 1.2% |
| The tail, 326 s | 71.1% | 0.1% | 28.8% |

Nothing is sent between machines. The last verdicts were last because they had more work: `region-outages` and `fifth-crashed` at 150 nodes started late,
being cheap by their estimates, and then needed up to seven replicate pairs in turn.

**What stands in the way.** Forks and replicates take 2.45 times the CPU of the first pairs, against a target of 0.35. Two WAN scenarios have over half of all
fork pairs, because their differences have both signs and only an upper bound clears them. The first pairs alone take 28,869 CPU-s, 8.5 times their limit, with a
[flat profile](node-classes.md).

| Scenario, 40 experiments each | `harmed` | `inconclusive` | Fork pairs | Replicate pairs |
|---|---|---|---|---|
| `byzantine-leaders` | 30 | 0 | 1,512 | 0 |
| `withheld-data` | 25 | 10 | 7,437 | 27 |
| `silent-nodes` | 21 | 1 | 1,700 | 0 |
| `fifth-crashed` | 18 | 2 | 2,280 | 3 |
| `region-outages` | 6 | 7 | 5,116 | 77 |
| `disk-failures` | 2 | 0 | 1,526 | 0 |
| `forged-messages` | 0 | 1 | 2,030 | 9 |
| `leader-failures`, `bursts`, `steady` | 0 | 0 | 1,824 | 0 |

No promise failed, and safety was never harmed. Liveness was harmed 101 times, and recovery 13 times. `faulty-leaders` has 30 of the 102 harmed experiments, `good` 21,
`adaptive-adversary` 20, `command` 10, `slow` 9, `stale` 6, and `eclipse` and `python` 3 each. These verdicts were not examined one by one. The mechanism of
those that were is in [episodes.md](episodes.md): the nominated leaders are the nodes that then fail.

## Half of the short night against 3562ee88

40 experiments, one case of each scenario, ran alternately on one idle 32-core machine. 3562ee88 took 281, 303 and 283 s, with 7,109 to 7,596 CPU-s.
6d568bd6 was stopped at 900 s in both of its runs, after 11,808 and 13,178 CPU-s. That is over 3.2 times the time and over 1.7 times the CPU. It used only
13 to 15 cores on average. A long serial tail of trials or pairs is the likely cause, but its output was lost, so a hang is not excluded.

## The whole night after shorter and fewer trials

**The question:** forks are shorter and spread over idle cores, a noisy difference needs fewer of them, and the guard bounds a failing nominee. What share do
trials have now, and is the tail gone? The development machine is shared, so one borrowed 32-core machine runs the night.

At d051b19d it took **2,680 s: 537 experiments an hour**, with 22.9 core-hours, 30 GB of resident memory and 9.0 GB of results, in one run. The dry run
had said 2,266 s and 7.9 GB. The limit is about 470 s, from [5 ms a round](round-budget.md#the-roofline) and 35% for trials, so the night took 5.7 times that.

| Phase | Count | Half finished, s | 90% | Last | CPU-s | At 6d568bd6 |
|---|---|---|---|---|---|---|
| Controls | 100 | 1,631 | 2,556 | 2,624 | 6,447 | 6,072 |
| Advised runs | 400 | 1,663 | 2,575 | 2,642 | 31,011 | 29,355 |
| Later trials | 18,049 | not recorded | | | 28,416 | 48,081 |
| Replicate runs | 218 | 2,094 | 2,412 | 2,660 | 9,450 | 12,699 |
| Sampled replays | 20 | not recorded | | | 1,677 | 3,371 |
| Verdicts | 400 | 1,733 | 2,578 | 2,676 | 1,517 | 1,100 |

| Period | Computing | Waiting for the disk | Idle |
|---|---|---|---|
| Until 90% of the runs' CPU time, 2,450 s | 98.0% | 0.1% | 1.7% |
| The tail, 230 s | 81.9% | 0.1% | 18.0% |

The last verdicts needed replicate pairs, and had started late. Forks and replicates take 1.53 times the first pairs, against 2.45. **The first runs took 6% more than
before, although paired runs had shown 7% less**; the two borrowed machines were not compared, and the protocol has changed too. What stands in the way is unchanged: an
interpreted round, and the noise of two WAN scenarios, which have 53% of the fork pairs and 92% of the replicate pairs.

| Scenario, 40 experiments each | `harmed` | `inconclusive` | Fork pairs | Replicate pairs |
|---|---|---|---|---|
| `byzantine-leaders` | 26 | 0 | 1,826 | 0 |
| `fifth-crashed` | 11 | 0 | 1,175 | 4 |
| `withheld-data` | 7 | 8 | 5,495 | 62 |
| `region-outages` | 0 | 8 | 3,947 | 50 |
| `silent-nodes` | 0 | 1 | 1,013 | 0 |
| The other five | 0 | 0 | 4,339 | 6 |

`faulty-leaders` has 15 of the 44 harms, `adaptive-adversary` and `command` 8 each, `good` 6, `slow` 3, and `python` and `stale` 2 each. They were not examined one by one.

The run showed two bugs, which were fixed afterwards without a new night. The checker of `session-absent` took a snapshot's anchor for a block, and failed `envelope` in seven experiments
after nodes had caught up; that these seven have that cause is inferred from their message and time. And pooling the findings raised an exception for a span's difference without trials, so
the time omits the report and the explanations. The verdict's rule has become [stricter](sequential-trials.md#when-to-stop) since, which adds forks.

## The whole night of 0.4.0

**The question:** what are the release's time, verdicts and report at full size? The last night crashed before its report, and the rule has changed since. The development machine runs the audit and
the tests, so four borrowed hosts of 8 cores run it through Ray. One of them is also the runner.

**The night at e46c3b79 is slower than the last, and did not end.** After 47 minutes on 32 cores it had 285 verdicts. Twelve more hosts then joined, and at the deadline of 56 minutes
it had 396, with 28.5 core-hours and 11 GB. So 32 fully used cores finish at most 440 an hour, against the 537 that d051b19d reached. The report was written, and no promise failed, so
both bugs of the last night are gone.

| CPU-s | Runs with their first forks | Replicate runs | Later trials | Verdicts and replays | Trials over first pairs |
|---|---|---|---|---|---|
| d051b19d | 37,458 | 9,450 | 28,416 | 3,194 | 1.53 |
| e46c3b79 | 37,502 | 6,481 | 55,621 | 3,173 | 2.49 |

**My mistake was the deadline.** With one, every first run precedes all trials, so the checkpoints exceeded their quarter of a 24 GB disk, and trials started from earlier ones. The fork pairs
grew only from 17,795 to 20,519, while their cost doubled. That, Ray and the other hosts were not separated, so the night without a deadline is probably cheaper, and is not measured.

| Scenario, 40 experiments each | `harmed` | `inconclusive` | Unfinished | Fork pairs |
|---|---|---|---|---|
| `byzantine-leaders` | 32 | 0 | 0 | 2,413 |
| `withheld-data` | 18 | 5 | 1 | 5,617 |
| `fifth-crashed` | 9 | 3 | 0 | 1,733 |
| `region-outages` | 3 | 10 | 3 | 4,284 |
| `silent-nodes`, `forged-messages` | 0 | 4 | 0 | 3,422 |
| The other four | 0 | 0 | 0 | 3,050 |

`good` and `faulty-leaders` have 16 harms each, `adaptive-adversary` and `command` 10, `slow` 7 and `stale` 3. [Six were examined](changed-verdicts.md).

`examples/worst-case.toml` ran on five more hosts, and was stopped after 21 minutes and 7.2 core-hours. Of 69 verdicts, 29 were `harmed`: 9 in `byzantine-leaders`, all 8 of `forged-messages`,
5 each in `region-outages` and `withheld-data`, and 2 in `silent-nodes`. The first pair of `forged-messages` with seed 1082 had 1.08 times the mean latency and 1.33 times the p99. All others
were within 1.05 and 1.13.

## A third of the short night against 3562ee88

28 experiments ran alternately on one idle 32-core machine: the 150-node case of seven scenarios, with the new seeds 874000 to 874014, no stored controls and no explanations.
Checks, trials, two sampled replays and the report are included.

| Commit | CPU-s of the three runs | Wall time, s | Results, MB | `harmed` and `inconclusive` in liveness |
|---|---|---|---|---|
| 3562ee88 | 2,708; 2,617; 2,521 | 121; 108; 105 | 244 | 0 and 0 |
| e46c3b79 | 2,796; 2,687; 2,644 | 118; 113; 111 | 300 | 3 and 2 |

**The medians' ratio is 1.03 in CPU time and 1.05 in wall time, so the target of 0.4 is missed.** The runs with their first forks took about 1,810 CPU-s, and later trials 725.
No replicate pair was needed, against 16.

This subset probably flatters e46c3b79. To bound the time, it omits all cases of 750 nodes, and `region-outages`, `withheld-data` and `forged-messages`, which have the costliest
trials. `congestion_control = "none"` was not measured.
