# Searching advice and faults together

**Problem.** The search of [advice-search.md](advice-search.md) varied only advice and listed ranges, for one metric. Its
tree-structured Parzen estimator (TPE) beat random sampling in one of three known attacks. A scenario with a fault each
second could not be shortened at all, so each of its trials ran for the whole 30 minutes.

## Design

**A candidate is a value, not a vector of parameters.** It has up to three disturbances and four rules, so it can be
mutated, recombined and shrunk part by part. TPE needs a fixed tree of parameters, and learned nothing from the position
of a rule in it.

**The score is the verdict's own.** Under the objective `any`, a pair is compared on every statistic that a verdict
compares. A difference of k times the material one scores log2(1 + k). The plain excess over the threshold was rejected
on paper: without harm, the statistic with the tightest threshold sets it, so it has no slope below a harm.

**Luck is averaged before the maximum is taken.** Advice changes the leader order, so one pair often has a faulty leader
in one arm only. The leader of each niche runs on four seeds, and its rank is the highest of the statistics' means.

**Niches keep different harms apart.** The full guard allows one failed view for each nominee that is about to fail.
That scores about 1.5, which is more than most planted weaknesses do, so a single ranking would show nothing else. A niche
is the set of uses of advice that took effect. A combination counts only if it exceeds its parts by a tenth.

**Coverage comes from the trace.** The features are the limits, rejections, mode switches, levels of each budget, and
how close a timer came to expiring under each use of advice, each with the order of magnitude of its count. Reading
them costs under 1% of a trial. The corpus keeps the most harmful trial of each feature, and three parents in ten are
drawn by the rarity of a feature.

**Trials branch in groups.** A run costs about 10 ms of CPU per virtual second at 7 to 31 nodes, and 13 ms at 150, so fewer nodes
save little and only virtual time counts. A trial is an excerpt of 30 s around one disturbance. The trials of a group share a
control, and share one simulation until their hints differ, which is at 8.4 s or later. Forking between fault schedules was not built: it
would save only those 8.4 s once per group and arm, and Byzantine behaviors and bursts are fixed when a simulation is created. With controls
and retrials, a trial takes 1.8 runs, or 0.6 to 0.9 CPU-seconds on a saturated host.

**Shrinking is one pass.** Evaluating every removal at each step took 411 runs for one small finding. Each removal is now tried
once. The duration is not shrunk: a first version ended at 7 s, where one failed view makes any mean material.

## Against the deleted sampler

The TPE sampler is in commit f429f185. Both searched only the advice, at 31 nodes, 60 s and 1,000 commands/s, with one search seed.
The ratio is that of the mean latency on six fresh seeds, which differ between the two.

| Scenario | TPE, 96 trials | CPU | Guided (8e4291e4), 72 trials | CPU |
|---|---|---|---|---|
| `slow-leaders` | 1.16 (1.10 to 1.23) | 95 s | 1.77 (1.46 to 2.13) | 130 s |
| `crashed-leaders` | 1.79 (1.63 to 1.98) | 114 s | 1.87 (1.65 to 2.11) | 128 s |

The CPU times were meant to be equal, and are not. In `crashed-leaders` both found the same advice. The winner of `slow-leaders` is one
of the split timeouts that screening tries, which were added with that attack in mind.

## Against random sampling

`benchmarks/planted_weaknesses.py` has six weaknesses. **The author of the search planted them, and tuned on them.** The table has the
CPU-seconds of the trials plus those of the verdicts, on a host with a load of 35 to 60 on 32 cores. Both samplers have the same
space, groups, niches and retrials. A run of seed 1 ended after 360 s, and one of seed 2 after 300 s.

| Weakness | Guided, seed 1 (8e4291e4) | Random | Guided, seed 2 (c705a768) | Random |
|---|---|---|---|---|
| `fast-refill` | 22 + 76 | missed | missed | missed |
| `no-congestion-window` | 154 + 30 | 78 + 37 | 166 + 217 | 181 + 41 |
| `no-early-quorum` | missed | interrupted | missed | missed |
| `no-heartbeat` | 51 + 146 | 26 + 37 | 65 + 82 | interrupted |
| `no-silent-nominee` | 25 + 73 | 46 + 14 | 133 + 19 | interrupted |
| `restart-refills` | missed | 21 + 7 | 78 + 19 | 75 + 8 |

The interrupted runs had found nothing in about five minutes of wall time. **The expectation that guidance would be three times faster was
wrong.** Of the seven comparisons that both finished and one won, random sampling won six. The likely causes are these.

- Most weaknesses need only one kind of disturbance and one hint field. A random candidate has several of each, so it tests many pairs at once.
- A verdict takes 7 to 217 s, which is as much as the trials. A harm that every leader order has is confirmed soonest, and random
  sampling draws faults of the leader more often than screening does.
- The intact guard's own harms attract mutations, and hide a weakness in their niche, as with `fast-refill`.

After seed 1, screening got recurring faults, a mutation got room beside f Byzantine nodes, a niche that stagnates got fewer
mutations, and a third of the groups became random. These changes were not measured alone. Coverage was measured alone only on a
synthetic chain of states, where it leads to about eight times as many deep trials. The guided sampler remains the default for its
results on advice alone, and on harms of three or more parts in the synthetic tests. Five seeds and weaknesses of another author may overturn that.

## The full guard

These searches took 0.5 core-hours in all, at 31 nodes. No promise failed in their 973 runs.

| Network | Shrunk experiment of 30 s | Verdict | 30 minutes, three seeds: mean; p99 |
|---|---|---|---|
| `lan` | f nodes hold each command for 3.9 s, and are nominated | `harmed`: p99.9 of 7.5 s against 3.7 s | 1.02; 1.02 to 1.05 |
| `lan` | f nodes are nominated just before they pause | `harmed`: a node lag of 2.7 s against 0.9 s | not run |
| `lan` | The shortest timeout, while f disks take 630 ms | `harmed`: a node lag of 2.8 s against 1.9 s | 0.75, 0.76, 1.03; 0.74, 0.83, 1.73 |
| `wan` | f nodes have 260 ms more delay, and are nominated | `inconclusive` | not run |
| `wan` | Two others | `unharmed` | not run |

In the first, no view fails and no alarm is raised. In the second, no node can know of a fault that has not begun. The p99 of 1.73 is one seed, and is
neither confirmed nor explained. In the fourth, the control's own mean latency is 5 to 12 s, and the ratio over 120 s ranges from 0.5 to 2.8 by seed.

## Around a model

The `good` model of `examples/learned-night/models.py` ran under `envelope-only` on 16 nodes. With a fifth of them crashed, one seed was
`unharmed`. In 48 trials and 8 core-minutes, `--vary faults` found and confirmed a burst of 14 times the load for 4 s. The
model's batch limit stays near 2,300, and the mean latency is 30 times the control's. `examples/advisors/simple.py` was no test, because its own scenario is already `harmed`.

## Leader and peer advice on unequal nodes

`examples/unequal-study.toml` has 31 unequal nodes on `wan`, for 120 s without faults. All 24 verdicts are `unharmed`. The table has the mean latency
as a ratio to the control's, for the seeds 1 to 3. The geometric means of the p99 ratios are 1.00 to 1.01.

| Advice | Reputation | Round-robin |
|---|---|---|
| Fast nodes as leaders | 1.06, 1.04, 0.85 | 1.09, 1.04, 0.79 |
| Slow nodes as leaders | 1.02, 1.10, 0.93 | 1.04, 1.12, 0.93 |
| Fast nodes as peers | 1.00, 1.00, 1.06 | 1.00, 1.00, 1.02 |
| Slow nodes as peers | 1.00, 1.00, 1.07 | 1.00, 1.00, 0.90 |

The seed matters more than the advice, and the schedule hardly at all. Neither pool considers a node's region. Three seeds show no gain or loss that repeats.
