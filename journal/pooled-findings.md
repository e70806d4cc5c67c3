# Pooling a campaign's seeds

**Problem.** A campaign listed 400 verdicts and no answer per scenario and advisor. An experiment
without enough replicate pairs, as live ones often are, stays `inconclusive` even if ten seeds agree.

## What is a seed's sample?

The plan was one sample per seed from the screening pair alone, because replicate pairs exist only
where that pair was material, and stop early. Both rules were measured with
`benchmarks/pooled_findings.py`, on the stored runs of 15 placebo scenarios and 18 scenarios with
hostile advice. Each placebo cell is of 7,500 drawn findings, and each other cell of 3,600.

| Share of findings | Sample | 3 seeds | 4 seeds | 4 + 3 + 2 seeds at three sizes |
|---|---|---|---|---|
| Placebo, harmed by the t tests | Screening pair | 0.27% | 0.13% | 0.31% |
| | All pairs | 0 | 0 | 0 |
| Placebo, `inconclusive` | Screening pair | 1.9% | 2.4% | 6.1% |
| | All pairs | 0.3% | 0.1% | 2.7% |
| Hostile, harmed by the t tests | Screening pair | 69% | 77% | 82% |
| | All pairs | 77% | 80% | 82% |

With screening pairs alone, `short-crash` had 2.0% false harms at three seeds, twice the nominal rate.
Stalls last whole numbers of views, so three seeds can agree exactly, which a t test takes for
certainty. Each of those experiments had already run pairs that cleared the difference, and the rule
ignored them.

All pairs are used. The expected price was power: only seeds that were high get further pairs, so the
mean is biased downward. The t tests found more instead, because the pairs reduce each sample's
variance. The bias shows only in harms that no experiment found, which fell from 0.33% to 0.03% of the
hostile findings. The pooled test itself has one look, at all seeds.

## On fresh runs

The chosen rule then ran on new seeds: 42 pools of 20 placebo scenarios, and 22 hostile scenarios.

| Share of findings | 3 seeds | 4 seeds | 4 + 3 + 2 seeds |
|---|---|---|---|
| Placebo, harmed by the t tests (8,400 each) | 0 | 0 | 0 |
| Placebo, harmed because an experiment is | 0.68% | 0.81% | 1.79% |
| Placebo, `inconclusive` | 1.4% | 2.0% | 8.0% |
| Hostile, harmed (4,400 each) | 94% | 95% | 95% |
| The same with `max_replicate_count = 0`, by an experiment | 3% | 4% | 5% |
| The same, by the finding | 71% | 86% | 96% |

Every miss in the fourth row is in the two scenarios whose harm is rare. Pooling adds almost nothing to
experiments that have eight pairs, and replaces the pairs where they are too expensive.

A finding must not hide a harmed experiment, so it inherits the false alarms of all its experiments.
Most are in `full-load-flapping` (6.8% at three seeds), and none is in the nine scenarios of the night
that were drawn. Most `inconclusive` findings of the last column come from the size with two seeds,
which shows its experiments' verdicts.

The draws of one pool reuse its 18 controls, and replicates stand in for seeds. They are therefore far
fewer independent samples than their number suggests, and lack the variation between loads.

## Smaller decisions

- **Node counts** are tested apart as well as together. Eight unaffected seeds at one size make a cost of
  40% at another immaterial on average.
- **Stall time** is 0 in a quiet control, so a geometric mean of ratios would depend on its floor. Its
  effect is a ratio of sums.
- **A policy's best and worst advice** once covered only advice that another policy had faced too, for
  fairness. In the guard study that was one rejected advisor, so the full guard showed 0% for both.
  It now covers all advice, and the paired comparison is beside it.

## The rules at bfa1273

A finding covers one scenario, advisor, guard policy and runtime. It takes every statistic that the
verdict compares, and averages all pairs of runs with one seed into one sample. The first
matching row gives the status of a dimension.

| Condition | Status |
|---|---|
| An experiment is `harmed`. | `harmed` |
| A statistic is material on average, and a t test on its log ratios shows it above zero. The tests of one finding share an error probability of 1%. | `harmed` |
| An experiment has a `baseline_defect`. | `baseline_defect` |
| Fewer than three seeds have valid measurements. Verdicts of earlier versions have none. | The worst of the experiments' verdicts |
| An experiment has an `outlier`, or an `undecided` difference that is material on average over the seeds. | `inconclusive` |
| Otherwise | `unharmed` |

The rules apply to all seeds and to each node count, and the finding has the worst result. A harm at
one size is therefore not diluted by the others.

An effect compares each advised run with its own control. It is the geometric mean of the ratios,
shown with the geometric means of both runs. In a ratio, a time counts as at least 1 ms and a throughput
as at least 0.01 commands/s. Stall time is often 0, so its effect is the ratio of the arithmetic means.
For view changes it is the mean difference.

The experiments of a group that have the same seed share their load, so they are averaged into one
sample. The interval is Student's t at 95% over those samples, with no correction for the number of
groups and metrics, so confirm a marginal cost on new seeds.

## The rules at a10a56b5

The report opens with the *findings*, each of which pools the seeds of one scenario, advisor, policy and runtime. A
finding is `harmed` if one of its experiments is, or if a statistic is material on average and a t test confirms it at
1%, over all sizes or at one. With fewer than three seeds, it is the worst verdict. That test includes the further
trials, whereas an effect has only each experiment's first pair. Pooling can settle an undecided difference, but never
confirms the time of a single recovery. An experiment that is `inconclusive` for another reason, such as a failed
advisor or a saturated host, keeps its finding from `unharmed`. Each finding states a bound on the probability of a
loss.

An *effect* is the geometric mean of the ratios of advised runs to their controls. For stall time, which is often 0, it
is the ratio of the arithmetic means, and for view changes their difference. Its 95% interval treats each seed as one
sample, and is not corrected for the number of comparisons, so confirm a marginal cost on new seeds. The longest
fail-over and catch-up cover only the faults for which both compared runs have that time. Between campaigns whose
`faults`, `byzantine` or `load.bursts` differ, `gact compare` takes each advised run's own longest time.
