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

## The first results, and a wrong verdict

At 313b519, 22 of 8,600 null draws were `harmed` (0.26%) and 580 of 588 real harms were found. But 13 of the 22 were in `full-load-flapping`, which is
2.2% of its draws. One of its 54 controls had collapsed by itself, to a mean latency of 9.3 s against 1.5 s. Drawn as the advised arm of the screening
pair it was `settled` (10 draws), and in a replicate pair `rare` (3).

The collapse was a defect of the baseline timeout, which [timeout-schedule.md](timeout-schedule.md#flapping-networks) describes. It is gone, but a harsher
network still causes one, and a researcher's own baseline may too. So the rule had to be right for controls with heavy tails.

| Option | Why not, or the result |
|---|---|
| More controls | An event of probability p meets the screened run and none of m controls with probability p(1 - p)^m. Keeping that below 0.5% for every p needs 73 controls. |
| Two extreme advised runs and no such control, in 16 more pairs | By the same kind of calculation, 1.4% at p = 0.07. |
| A counterfactual from a fork before the event | Any change of timing can remove a collapse, so it needs several pairs of forks. It is a new kind of job, and impossible live. Not built. |
| **Evidence in the trace** | It costs no run. On the same stored pools and draws, 0 of 600 are `harmed` instead of 13, which are now `inconclusive`. |

I had written that no rule can call `rare-stall` a harm and excuse the same event when the baseline caused it. That is true only of rules that see just the
statistics. The budget checker already measures the time that each use of advice provably cost a node, so it now runs under weakened guards too. A run's
advice is *suspect* if that deficit exceeds what an enforced budget allows: its capacity and one round of the largest baseline timeout, 8 s by default.
`settled` and `rare` need suspect advice in the extreme run. `rare-stall` waits 28 s beyond the baseline timeout.

- The meter gives a lower bound. A miss therefore costs only pairs or an `inconclusive` verdict: an extreme value is still never cleared. So a single
  extreme run under the full guard is now mostly `inconclusive`, and so is a rare censorship of commands that never commit, which the meter does not see.
- A timeout of 1 ms stops all commits and is charged 1 ms a round. A timeout below the envelope is therefore suspect too.
- The first bound was three base timeouts. A placebo of 0.995 timeouts is charged the whole wait of a failed round, which can reach that under the full guard.
- A drawn control has no advice, so it is never suspect, and those two results cannot fail in the null draws. `false_alarms.py` therefore also prints the
  draws with this rule bypassed.

### The remaining false alarms, and `inconclusive`

With many faulty leaders, the leader order alone moves a phase's mean latency by a factor of two to four. In 8 to 10% of the null draws, eight pairs are then
material on average and not significant. That is the right answer for such data, and the false alarms of `forged-messages` are the t test's own level.
These rows are 8,400 null draws from 14 pools of the seven noisiest scenarios. `chance_values` was left out, and a harm is marginal as above.

| Levels, early and final | Null `harmed`: all; worst scenario | Null `inconclusive` | Null: pairs each | Marginal `harmed` |
|---|---|---|---|---|
| **0.1%, 1%** | 0.19%; 0.33% | 5.8% | 2.13 | 70.7% |
| 0.1%, 0.5% | 0.11%; 0.25% | 5.9% | 2.13 | 67.6% |
| 0.05%, 0.3% | 0.05%; 0.11% | 5.9% | 2.13 | 65.1% |
| 0.1%, 0.5%, and one immaterial pair clears | 0.10%; 0.17% | 3.6% | 1.33 | 63.3% |

Every scenario is within 0.5%, and lower levels only lose harms, so the levels stay. The remedy for `inconclusive` is `max_replicate_count`. In
`full-load-collapsing`, 16 pairs took it from 8.3% to 3.5% and the marginal harms from 65% to 80%, for 41% more pairs. The default stays 8, because every
outlier runs all pairs.

## The cost of pairs

A pair ends one minimal phase, 15 base timeouts, after the last phase that a screened statistic depends on. The length follows from the screening pair
alone, so pairs can still start together, and experiments with equal lengths share their controls. A statistic of the whole run, a rate trace, or other
phases in the shorter run make it full. The values in the tested phases equal those of a full pair.

The gain is small, because a stall that is material in its phase usually sets a maximum of the whole run too.
In null draws from the night's scenarios it saves 10% of the pairs' simulated time: 40% in `disk-failures`, 7% in `region-outages`, and at most 3% in the
others. That is about 1.5% of a night, less any controls that experiments with different lengths no longer share.

Not adopted:

- Clearing on one pair saves 38% of the pairs and loses 4 points of the marginal harms, as the table above shows. One pair bounds nothing: a harm that half of
  the leader orders show would be cleared half of the time.
- Forks save nothing. The arms differ from the first hint, and replicates from time zero.
- Testing a maximum of the whole run on a prefix tests another statistic, which can be material where the whole run's is not.

## Results on fresh seeds

The rules were fixed before these seeds were run, at acbacb0. The commands are `false_alarms.py` and `missed_harms.py` with `--first-seed 3001`. The night's
scenarios have one seed, the `short-` ones four and the others two. Each pool has 18 controls, and gives 200 null draws that use all of them. Draws from one
pool are an unbiased sample, but the 40 pools, not the 8,000 draws, bound the precision. A pool's 9 advised runs have timeouts within 0.5% of the baseline;
six of the night's scenarios were run without them, for lack of CPU time.

| Scenario | Draws | Screened | `harmed` | `inconclusive` | Timeouts: count, screened, `inconclusive` |
|---|---|---|---|---|---|
| Night: `steady`, `bursts` | 400 | 0 | 0 | 0 | 18, 0, 0 |
| Night: `leader-failures` | 200 | 6% | 0 | 0 | 9, 0, 0 |
| Night: `fifth-crashed` | 200 | 57% | 1 | 0 | 9, 1, 0 |
| Night: `disk-failures` | 200 | 49% | 0 | 0 | |
| Night: `region-outages` | 200 | 16% | 0 | 0 | |
| Night: `silent-nodes` | 200 | 23% | 0 | 0 | |
| Night: `byzantine-leaders` | 200 | 18% | 0 | 0 | |
| Night: `forged-messages` | 200 | 49% | 0 | 7.5% | |
| Night: `withheld-data` | 200 | 39% | 0 | 0 | |
| `flapping` | 400 | 9% | 0 | 0 | 18, 0, 0 |
| `flapping-silent` | 400 | 79% | 1 | 10% | 18, 4, 0 |
| `periodic-bursts` | 400 | 22% | 0 | 0 | 18, 0, 0 |
| `short-crash` | 800 | 38% | 3 | 2.0% | 36, 0, 0 |
| `short-forgery` | 800 | 51% | 4 | 6.8% | 36, 0, 0 |
| `short-silence` | 800 | 34% | 1 | 0.6% | 36, 0, 0 |
| `rolling-restarts` | 400 | 51% | 0 | 1.8% | 18, 0, 0 |
| `lossy-network`, `full-load-bursts` | 800 | 0 | 0 | 0 | 36, 0, 0 |
| `full-load-flapping` | 400 | 28% | 0 | 0 | 18, 1, 0 |
| `full-load-crashes` | 400 | 63% | 0 | 0.5% | 18, 0, 0 |
| `full-load-collapsing` | 400 | 43% | 0 | 8.2% | 18, 9, 1 |
| All | 8,000 | 33% | 10 (0.13%) | 2.2% | 306, 15, 1; none `harmed` |

With the rule on suspect advice bypassed, 12 are `harmed`; both further ones are in `short-forgery`.

Real harms: 580 of 580 experiments in 20 scenarios were `harmed`, with 4.4 pairs each. They cover the mean, the tail, stalls, one session, one node and
recovery. Two further scenarios crash nodes for a few seconds under a long timeout, so that only some leader orders meet a crashed leader:

| Scenario | Experiments | Screened | `harmed` | `inconclusive` |
|---|---|---|---|---|
| A timeout of 30 s: a rare harm | 29 | 11 | 11 | 0 |
| A timeout of 6 s: no real harm with this seed | 29 | 7 | 0 | 1 |

With the seed of 313b519, the reference pairs made 8 experiments of the second row a real harm, and all 8 were missed: six showed nothing at screening, and
two were cleared by pairs that met no crashed leader. The rules have not changed in that respect.

- **The night**, at c42c205: 18 of 400 experiments were screened, and all were cleared. They used 41 pairs, which with shared controls are 74 runs beside the
  night's 500. At b38a09e: 21 screened and cleared, 48 pairs, 88 runs. None was `inconclusive`. Both precede the pairs that end early.
- **Workers and interruptions.** A campaign of 8 experiments with 28 pairs, 16 of which ended early, gave equal verdicts with 1 and with 32 workers, and after
  its runner was killed twice among the pairs. Two had a Python advisor that draws random numbers.
- **Live.** A timeout of 6 s, with a leader crash among 4 nodes, was confirmed by 4 live pairs under the default thresholds: fail-over 7.5 against 2.8 s.
- **The demo** first had loosened thresholds and no pairs, because a restarted node could lead and fail one more view, and two live pairs took 90 s. Now its
  crash is in the middle of a view, and the guard rejects the bad advice outright, so the defaults need no pair. From a fresh clone on two idle cores it
  takes 118 to 127 s, against 151 to 163 s at a43a6ce; both include about 25 s of installation. Part of that gain is faster compilation. Adding simulated
  experiments was rejected: the simulator's kernel takes about as long to compile as all live ones together.
- **Size.** I expected `verdict/` to shrink, and it grew from 1,453 to 1,559 lines. The stored differences, the layout and length of pairs, the check of
  malformed advisors and the rule on suspect advice are new.
