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

## The first comparison with random sampling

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

## Probes, and verdicts without forks

A second author added six weaknesses. Their known attacks showed two things. Most edits of the guard fail a promise as soon as the
rule is reached, long before they cost time. And a verdict spent most of its time on forks of differences that the search did not need.

| Change | Gain by itself, in CPU-seconds at 16 nodes |
|---|---|
| A promise that fails under advice only is the harm, and gets no retrial, fork or replicate | The verdict takes 1 to 3. Before, `fallback` and `envelope` could confirm nothing, because they belong to no dimension: `shallow-streak` was never confirmed. |
| Replicate pairs first, and forks only if those confirm nothing | `fast-refill`: 6 instead of 53. `no-heartbeat`: 7 instead of 15. A suspect that pairs do not confirm costs about 10 more. |
| 20 probes come first (`probes.py`) | The difference between the samplers below |
| A niche includes the effects of its disturbances | Not measured alone. Without it, one allowed failed view hid every harm of a Byzantine nominee. |
| One leader of each niche is repeated until it has all seeds | `no-heartbeat`: 10 and 10 of trials instead of 19 and 32, on other seeds. Equal trials had taken turns. |
| The benchmark tests its suspects after 8 trials instead of 32 | Random sampling, seed 11: 9 instead of 25, 45 instead of 46, and 26 instead of 119 |

All changes but the probes apply to both samplers. The table has the trials plus the verdicts, on a host with a load of 35 to 65.
No generation started after 100 s. **The probes were tuned on these twelve weaknesses**, with the seeds 1 and 2.

| Weakness | Guided, seed 11 | Guided, seed 12 | Random, seed 11 |
|---|---|---|---|
| `binding-extension` | 6 + 1 | 4 + 1 | 8 + 2 |
| `fast-refill` | 12 + 8 | 9 + 6 | missed |
| `free-extension` | 6 + 1 | 5 + 1 | missed |
| `large-buckets` | 6 + 2 | 5 + 2 | 7 + 2 |
| `no-budgets` | 13 + 8 | 10 + 6 | missed |
| `no-congestion-window` | 32 + 6 | 26 + 15 | 31 + 14 |
| `no-early-quorum` | 22 + 7 | 22 + 5 | missed |
| `no-heartbeat` | 10 + 6 | 10 + 6 | 14 + 12 |
| `no-load-rule` | 13 + 7 | 10 + 5 | 26 + 6 |
| `no-silent-nominee` | 22 + 119 | interrupted | missed |
| `restart-refills` | 54 + 1 | 24 + 2 | 52 + 1 |
| `shallow-streak` | 6 + 1 | 4 + 1 | 5 + 1 |

The medians of seed 11 are 20 s and 49 s, which misses the target of a third. Random sampling reaches a rule that any long timeout
reaches as soon as a probe does, and the first generation and a verdict cost at least 5 s. A restart was then added to the rule
probes, after which `restart-refills` took 8 + 1 on both seeds. `no-silent-nominee` costs one shortened view, which is barely material.

As a test of generality, 24 further edits each removed or changed one rule, limit, alarm, charge or mode switch. The probes were not
tuned on them, and failed a promise for 20. They missed free charges of `batch-limit`, `peers` and `shorter-timeout`, and a nominee for
a reserved view. The planted defects of the last two budgets in tests/defects need other settings than the defaults.

These did not work, or were not built.

- **Several disturbances in one probe.** A stretching leader and recurring restarts scored up to 2.1 under the intact guard, with
  much noise. They took the retrials and led the niches. One such probe remains, as the last.
- **Every disturbance from time 0.** Failed views then delay the streak, and a broken budget first failed its check at 21 to 28 s. Only those that
  fail no view, and crashes, start at 0.
- **Recurring crashes of the leader** scored 1.2 against 1.4 for one, and their verdict took 50 s against 15 s.
- **Pairs only if all four seeds have the harm.** Pairs also confirmed a harm that two of three seeds had, and missed one that all had.
- **A split of just enough nodes to deny a quorum** did harm on two of three seeds, and one of a majority on all.
- Shorter trials and a full covering array were not tried. Mutations still follow coverage, as before.

## Weaknesses that were kept from the tuning

Someone who had not written the search planted twelve weaknesses. Six joined `benchmarks/weaknesses/` for the tuning, and six were kept back. About 20 further edits had no attributable
harm, since a budget backs up most rules. The table has CPU-seconds at dfe52d0d for the search seeds 11 and 12, with a cap of 300 s instead of 600.

| Weakness | Guided | Random |
|---|---|---|
| `uncapped-extension` | 8, 6 | 10, not run |
| `no-fallback` | 11, 10 | 9, 6 |
| `inverted-voters` | 17, 20 | 13, 66 |
| `sticky-alarm` | 21, 21 | 39, not run |
| `no-round-time-rule` | Missed twice | Missed, not run |

The sixth disabled `recent-leader`. A later change of the guard removed its known harm, so it does not count; neither sampler found one. The four that were found break a promise. **The only one that
merely costs time was missed, and the guided sampler's median is no better than random sampling's.** These five are now in `benchmarks/weaknesses/` too.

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

With the probes, 160 trials of `any-harm.toml` and 96 of `unequal-wan.toml` took 0.4 core-hours, and failed no promise.

| Network | Shrunk experiment of 30 s | Verdict | Mean latency |
|---|---|---|---|
| `lan` | The longest timeout, while f nodes stretch it | `harmed`: a commit gap of 4.3 s against 2.6 s | 1.00 (0.87 to 1.15) over 120 s |
| `lan` | f nodes are nominated before 1 s of latency, or before their disks fill | `unharmed` | not run |
| `wan` | f nodes withhold payloads, and are nominated | `harmed`: a stall time of 10.6 s against 9.3 s | 1.11 over eight pairs of 30 s, undecided |
| `wan` | f nodes are nominated, and lose 11% of their packets | `inconclusive` without forks, and then interrupted | not run |

## Around a model

The `good` model of `examples/learned-night/models.py` ran under `envelope-only` on 16 nodes. With a fifth of them crashed, one seed was
`unharmed`. In 48 trials and 8 core-minutes, `--vary faults` found and confirmed a burst of 14 times the load for 4 s. The
model's batch limit stays near 2,300, and the mean latency is 30 times the control's. `examples/advisors/simple.py` was no test, because its own scenario is already `harmed`.
