# Screening one pair, and confirming on replicate pairs

## The problem

At 66a7e1c a material difference was dismissed if it lay inside a noise bound. That bound came from floors, allowances and the variation within one
run, and only sometimes from replicate controls. It was wrong in both directions:

| Input (`tests/verdict/cases/`) | Advised / control | 66a7e1c | Now |
|---|---|---|---|
| `periodic-bursts` | mean 1,252 / 752 ms | `unharmed` | `harmed`, 4 pairs |
| `leader-crash-stall` | five stalls of 6.5 / 2.9 s | `unharmed` | `harmed`, 4 pairs; under the full guard too |
| `silent-leaders` | mean 1.70 times | `unharmed` | The guard now skips such nominees (1.01 times). Without those rules `harmed`, 4 pairs |
| `session-delayed` | one session's mean 2.7 times | `unharmed` | `harmed`, 4 pairs |
| `rare-stall` | one stall of 30 s | `harmed` | `harmed`, 8 pairs |
| `flapping-network`, timeouts 0.4% longer | | `harmed` in 2 of 8 seeds | 0 of 81 on three flapping networks |

Its published error rates came from harms injected into recorded times. Those have no noise of their own, so the rates did not carry over.

Now the first pair only screens, and fresh pairs of both arms measure the noise. All floors, the allowances and the correlation estimate are gone. Pairing
does what the correlation estimate tried: advice that changes only timeouts keeps the leader order of its own control.

## How the rules were chosen

The tuning pool had 29 scenarios of 2 to 5 minutes at 31 to 150 nodes, with 20 to 29 controls each. *Null* is 600 draws of 18 controls from each of them.
*Real* is 436 experiments with real advice under a weakened guard. Those harms proved too clear to tell rules apart, so *marginal* adds a constant to one
statistic of a null draw, which puts its mean at exactly 1.2 times its threshold. It served for tuning only.

### When is a difference confirmed?

Each row is a paired t test on log ratios, with its level divided by the number of screened differences.

| Rule | Null `harmed` | Real `harmed` | Pairs for a real harm |
|---|---|---|---|
| 0.1% from 2 pairs on | 0.19% | 98.2% | 3.7 |
| 0.1% from 3 pairs on | 0.09% | 98.2% | 3.9 |
| 0.1% from 4 pairs on | 0.06% | 98.2% | 4.5 |
| From 3 on, and 1% after the last pair | 0.14% | 98.2% | 3.9 |
| **From 4 on, and 1% after the last pair** | 0.11% | 98.2% | 4.5 |
| From 4 on, and 2% after the last pair | 0.18% | 98.4% | 4.5 |
| From 4 on, 0.05% and 0.2%, not divided | 0.09% | 98.2% | 4.4 |
| The live limit of 4 pairs, at 0.1% | 0.08% | 89.7% | 4.0 |
| The live limit of 4 pairs, at 1% | 0.18% | 94.0% | 4.0 |

The level hardly matters in the simulator. The higher final level is for live runs, whose only test is the final one.

I first chose three pairs, because the pool showed no cost. A Monte Carlo test refuted that. A stall is a whole number of failed views, so a statistic may
take just two values. With equal probabilities, a pair shows "advised worse" one time in four, equal pairs have no variance, and the t test takes that for
certainty at any level. The screening pair and three more agree with probability 1/256, and one such statistic alone gave 0.59% false alarms. With four
it is 1/1,024. `tests/verdict/test_confirmation.py` keeps that distribution, a geometric one and a log-normal one.

An exact sign-flip test needs no such minimum, and was not built: its smallest level is 1/256 with 8 pairs and 1/16 with 4, so every harm would need
all 8 pairs and no live one could be confirmed.

### When is it cleared?

This rule sets the cost, because most screened differences are noise. Each row includes the changes of the next section.

| Rule, from 2 pairs on | Null: pairs each | Null `inconclusive` | Marginal `harmed` | Marginal cleared |
|---|---|---|---|---|
| 95% bound on the excess in ms | 1.56 | 2.2% | 86.0% | 2.6% |
| The same in log ratios, with benefits clipped to zero | 1.35 | 2.1% | 86.0% | 2.7% |
| The first, or no pair is material | 1.25 | 2.0% | 85.7% | 3.1% |
| 95% bound on the log excess | 1.51 | 1.9% | 86.0% | 1.9% |
| 90% bound on the log excess | 1.31 | 1.8% | 85.9% | 2.1% |
| **80% bound on the log excess** | 1.04 | 1.6% | 85.8% | 2.7% |

I expected the arithmetic mean to find more. It did not: one control with a long stall widens its bound, or outweighs several pairs. Of the marginal
harms, 8% are lost at screening whatever follows. Only more seeds find those, which is what a campaign's pooled finding is for.

### Rare harms, and the night

A screened value above twice the worst control is never cleared. The first version applied that to every statistic. In a sample of the night (the eight
scenarios with faults, two seeds, all advisors, 150 nodes, 200 commands/s) it left 3 of 64 experiments `inconclusive`, and needed 36 pairs.

All three were ordinary stalls. With a fifth of the nodes down, the controls stall for 5 s many times. In one advised run such a stall began just when one
node had committed a block first, so the other nodes "lagged" by 4.9 s, against at most 0.9 s in nine controls. In another, one met the end of the only
fault, so `first_commit_ms` was 3.9 s against 0.4 s. These metrics sample one instant, and nine samples say little about their tail. The controls' commit
gaps in that phase show the tail directly, so they now count among the controls' values. With the 80% bound, the same 64 experiments have no
`inconclusive` verdict and need 10 pairs. By itself the change took the null's `inconclusive` share from 2.55% to 2.21%.

Three further changes:

- `failover_ms` is compared for faults only. After the start of a Byzantine window it only says whether a faulty node happened to lead. That took the
  null's `inconclusive` share from 3.31% to 2.55%.
- Recoveries are averaged per table. One mean over all of them would let 25 bursts of 1% dilute two slow fail-overs by a factor of 13, which is the
  fault of `periodic-bursts` again. `tests/verdict/test_known_harms.py` has that input.
- The rule of five times the worst control applies to the advised run of any pair. Otherwise a 30 s stall in a replicate could be part of an `unharmed` verdict.

A recovery that never ended in the control was dropped before. That keeps the controls' short times and all of the advised run's, which biases a mean
upward. Now such a lower bound stays if the advised run ended sooner.

## Not built: ending a pair early

A pair could stop after the last screened phase. In null draws from four scenarios of the night, that saves 14% of the pairs' time: 37% in
`disk-failures`, 5% in `region-outages`, and nothing in the others, where a statistic of the whole run or of the recoveries is always screened too.
Pairs are a small part of a night, and experiments with different ends could no longer share their controls.

## Results on fresh seeds

The rules were fixed before these seeds were run, at 313b519. The commands are in docs/verdict.md. Each pool has 18 controls and 9 runs with timeouts within
0.5% of the baseline. Each of its 200 null draws uses all 18 controls, and bypasses the rule that advice without effect did no harm. Draws from one pool are
an unbiased sample, but the 43 pools, not the 8,600 draws, bound the precision.

| Scenario | Draws | Screened | `harmed` | `inconclusive` | Timeouts: count, screened, `inconclusive` |
|---|---|---|---|---|---|
| Night: `steady`, `bursts`, `leader-failures` | 600 | 0 | 0 | 0 | 27, 0, 0 |
| Night: `fifth-crashed` | 200 | 62% | 1 | 0.5% | 9, 0, 0 |
| Night: `disk-failures` | 200 | 42% | 0 | 0 | 9, 0, 0 |
| Night: `region-outages` | 200 | 19% | 0 | 0 | 9, 0, 0 |
| Night: `silent-nodes` | 200 | 21% | 0 | 0 | 9, 0, 0 |
| Night: `byzantine-leaders` | 200 | 20% | 0 | 0 | 9, 0, 0 |
| Night: `forged-messages` | 200 | 51% | 2 | 11% | 9, 0, 0 |
| Night: `withheld-data` | 200 | 45% | 0 | 0 | 9, 0, 0 |
| `flapping` | 600 | 28% | 0 | 2.5% | 27, 2, 0 |
| `flapping-silent` | 600 | 80% | 2 | 10% | 27, 6, 2 |
| `periodic-bursts` | 600 | 17% | 0 | 0 | 27, 0, 0 |
| `short-crash` | 600 | 41% | 2 | 2.0% | 27, 0, 0 |
| `short-forgery` | 600 | 55% | 1 | 5.3% | 27, 0, 0 |
| `short-silence` | 600 | 37% | 1 | 0.3% | 27, 0, 0 |
| `rolling-restarts` | 600 | 50% | 0 | 4.2% | 27, 0, 0 |
| `lossy-network`, `full-load-bursts` | 1,200 | 0 | 0 | 0 | 54, 0, 0 |
| `full-load-flapping` | 600 | 29% | 13 | 6.2% | 27, 3, 0 |
| `full-load-crashes` | 600 | 54% | 0 | 1.2% | 27, 0, 0 |
| All | 8,600 | 33% | 22 (0.26%) | 2.5% | 387, 11, 2; none `harmed` |

The 13 alarms of `full-load-flapping` come from one of its 54 controls, which collapsed by itself: a mean latency of 9.3 s, against about 1.5 s. Drawn as
the advised arm of the screening pair it is `settled` (10 draws), and in a replicate pair `rare` (3). No rule can call one long stall in nine advised runs
harm, as `rare-stall` requires, and excuse the same event when the baseline caused it.

Real harms: 580 of 580 experiments in 20 scenarios were `harmed`, with 4.4 pairs each. They cover the mean, the tail, stalls, one session, one node and
recovery. Two further scenarios crash nodes for a few seconds under a long timeout, so that only some leader orders meet a crashed leader:

| Scenario | Experiments | Screened | `harmed` | `inconclusive` |
|---|---|---|---|---|
| A timeout of 30 s | 29 | 9 | 9 | 0 |
| A timeout of 6 s | 29 | 14 | 0 | 10 |

In the second, the 20 reference pairs made 8 experiments a real harm and 3 a rare one. Those 8 are the only misses of the 588: six showed nothing
at screening, and two were cleared by pairs that met no crashed leader.

- **The night**, at c42c205: 18 of 400 experiments were screened, and all were cleared. They used 41 pairs, which with shared controls are 74 runs beside the
  night's 500. None is `inconclusive`. After the speed work, at b38a09e: 21 screened and cleared, 48 pairs, 88 runs, none `inconclusive`.
- **Workers and interruptions.** A campaign of 12 experiments with 50 pairs, three of them with a Python advisor that draws random numbers, gave equal
  verdicts with 1 and with 32 workers, and after its runner was killed twice among the pairs.
- **Live.** A Python advisor's timeout of 6 s, with a leader crash among 4 nodes, was confirmed by 4 live pairs: fail-over 7.7 against 2.9 s.
- **The demo** was screened in one of two tries with the default thresholds, because a restarted node happened to lead and failed one more view. Two live
  pairs cleared that in 90 s, which is half of the demo's time. Its thresholds now tolerate one failed view.
- **Size.** I expected `verdict/` to shrink, and it grew from 1,453 to 1,534 lines. The statistics lost 44 lines, but the stored differences, the layout of
  pairs and the check of malformed advisors are new.
