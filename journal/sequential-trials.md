# How many trials a difference gets

## The problem

On the [night](where-the-time-goes.md), 27,152 later forks and 222 replicate runs cost 60,780 CPU-s, and 21 of 400 verdicts were `inconclusive`. Two WAN
scenarios had over half of the forks. Eight of their experiments, at 150 nodes and full load, were recorded with all their trials, and showed four causes.

- **Noise of both signs.** At the onset of `withhold-payload`, the longest gap of a control's fork lies between 1.2 and 8.1 s. A quarter of the trials are material
  losses by chance, and a quarter are gains. Clearing needed an upper bound of 15% on the surplus of losses, which takes about 60 such trials for each statistic.
- **Real harms below the threshold of the mean.** `good` had 26 losses and 7 gains in 64 forks there, and 44 and 9 in 128 under packet loss. They take 50 to 100
  trials under any rule that keeps its level.
- **One stall in a long disturbance.** A gap of 3.6 s against 1.8 s, anywhere in 300 s, took up to eight pairs of 1,040 s each. The first control had been lucky,
  and all four advisors shared it.
- **Forks inside an outage.** They inherit each run's stalled view, so 16 of 16 lost by chance, and pairs of 1,560 s followed.

I expected to remove the noise at its source, with random numbers keyed by view and node. The corpus speaks against it, so it was not built. With `eclipse`, which
keeps the leaders, the arms' gaps already agree: 3.0 and 3.0 s, 3.2 and 3.6 s, 1.3 and 1.4 s. With `good` they do not, because it nominates other leaders, and the
gap depends on which of them are faulty. No common draw removes that.

## When to stop

The rules ran on generated gaps, 5,000 times each, with five screened trials and two selected episodes. A *stall* adds 2.5 s to 0.9 s, in either arm. *Wide* noise is
log-normal around 3 s, with the corpus's spread. A harm adds 2.8 s with probability p. A cell has the percentage confirmed, the percentage left open, and the mean
number of further forks of a selected difference.

| Early clearing | 6% stalls | 20% stalls | Wide | No noise, p = 0.25 | 20% stalls, p = 0.25 | Wide, p = 0.5 | Wide, 1.35 times |
|---|---|---|---|---|---|---|---|
| Before: surplus bound 15%, at 16, 32, 64 and 128 | 0.0 / 0 / 28 | 0.2 / 2 / 54 | 0.1 / 2 / 61 | 75 / 0 / 54 | 55 / 25 / 104 | 93 / 2 / 76 | 64 / 24 / 102 |
| The same at 12, 20, 28, 37 and so on | 0.0 / 0 / 25 | 0.2 / 1 / 41 | 0.1 / 2 / 47 | 75 / 0 / 43 | 57 / 22 / 89 | 93 / 2 / 60 | 66 / 21 / 87 |
| Bound 20%, and few unbalanced losses | 0.0 / 0 / 16 | 0.2 / 1 / 26 | 0.1 / 1 / 33 | 72 / 0 / 41 | 54 / 16 / 80 | 92 / 2 / 59 | 64 / 17 / 82 |
| Bound 25%, and few unbalanced losses | 0.0 / 0 / 15 | 0.2 / 0 / 21 | 0.1 / 1 / 24 | 72 / 0 / 41 | 49 / 12 / 70 | 90 / 1 / 57 | 60 / 12 / 73 |
| No bound, a surplus of at most one in 12 | 0.0 / 0 / 14 | 0.2 / 0 / 20 | 0.1 / 1 / 20 | 72 / 0 / 41 | 45 / 13 / 65 | 85 / 1 / 53 | 56 / 12 / 67 |

The last rule takes a third of the forks, and I chose it first. On the corpus it cleared two real harms after 12 forks, at 4 losses to 4 gains and at 3 to 2. They
later reached 26 to 7 and 14 to 2. The third rule confirms both at 49, with half the forks. But it clears harms that were left open before: 30% instead of 20% in the fifth
column, and 19% instead of 12% in the last. That is more wrong answers for less CPU time, so **the bound is 15% again, with the count of unbalanced losses**. In 500 further draws of the fifth
column, bounds of 20, 17 and 15% cleared 118, 80 and 59 harms, and harmless noise took 24, 27 and 32 forks. Of 2,000 harmless log-normal ones, 41 stay open with 20%, and 65 with 15%. The other measurements of this entry, and the nights at d051b19d and dfe52d0d, had 20%.

The bound alone would clear two losses in 20 noiseless trials, and found p = 0.1 half as often. The count of unbalanced losses prevents that. The table has one in 12;
the code has one in 16, which is stricter. An earlier look's clearing stands unless later forks contradict it, since the statistics of an episode share their forks.

Rejected:

- **One sign for all statistics of an episode.** `good` under packet loss has 44 to 9 in the latency and 3 to 10 in the gap, which would partly cancel.
- **A t test of the magnitudes to confirm sooner.** It would turn a steady immaterial shift beside chance stalls into a harm.
- **Clearing pairs without the mean's upper bound.** It cut wide noise from 5.2 to 3.7 pairs, but cleared 74% instead of 64% of a harm with p = 0.5.

Pairs keep their bound. A few losing pairs no longer block clearing if some control is as bad as each of them, which changed no column by more than 0.7 points. A
stall in a disturbance is no outlier if a control has one as long in any disturbance.

## Forks of a span instead of pairs

A loss in the middle of a disturbance lay in no episode, so each of its trials repeated the run from time zero, and a whole-run maximum also to the end. A *span*
covers two consecutive episodes and the time between them. It forks at the first one, which has a checkpoint. In the corpus, a trial of the gap in `selective-send`
is 310 s instead of 1,040 s, and one of the node lag under packet loss 210 s instead of 1,800 s.

Spans are never screened, because they would add a noisy maximum for each stretch. One is followed only if a loss of the run or of a phase would vanish if the arms
were equal in it. Its forks are long, so the rule of pairs tests them: two can clear, four can confirm, and eight are the limit. Pairs remain for a loss that the forks
may have inherited, for an outlier that no fork repeats, for totals that no span accounts for, and before the first episode and after the last.

What is lost: a span's fork redraws the advisor's random numbers. A mild loss that a single draw caused is now cleared, as it is in an episode, where a pair with the
same seed had repeated it. An outlier still gets that pair.

The end of an outage of up to 30 base timeouts now belongs to the episode of its start, so no fork begins inside the stall.

## Undelayed forks

[Their rule has changed since](local-episodes.md#advice-for-a-fixed-time).

An external advisor's clock ignores a fork's delay, so its advice for a fixed time can miss the faults. The earlier remedy sent every loss of the run that most forks
lacked to replicate pairs. In a noisy episode that is any chance loss of a learned advisor. It also missed a timed harm that needs a faulty leader, which the run
rarely has.

| Option | Why not |
|---|---|
| Stopping the advisor's clock, as for a script | Its rounds and counters still advance, and a model that divides by elapsed time could get a harm that no run has. |
| No delay in the first fork, for every advisor | A placebo's trial becomes a coin flip, and scripts pay for it too. |

An external advisor now screens one undelayed fork in the stratum of each start. A loss in the run or in that fork gets four undelayed trials in all. Only if most of
them lose do pairs follow, because such forks share their run's position in the views. A chance loss with a probability of 0.25 passes that in 16% of the cases.

That figure assumed independence. On the learned night, two of four experiments still went to pairs. In one, a node lagged 3 s in half of all forks of both arms,
depending on the position, and the run, two of its three undelayed forks and two replicates all had it. The pairs were about to confirm a harm beside 28 balanced forks.
A loss therefore counts here only if it is also material against the value that a third of the control's forks reach. Timed advice that only makes such a common stall certain is missed.

## Doubtful verdicts, against plain pairs

| Case | Verdict before | Plain pairs, as losses to gains | Finding |
|---|---|---|---|
| `good`, 4 nodes, a crash and a partition in 20 s | `harmed`, 34 to 0 in 176 forks of the stratum | Stall time 1 to 11 in 80, and no longer gap | **A false alarm** |
| A timeout of 6 s from time zero, one of 31 nodes silent | `unharmed` | 0 to 0 in 40, under both schedules | Right. Without `leader-heartbeat`, 8 to 0 in 16, and `harmed` |
| `good`, 31 nodes, a delay that follows the leader 120 times | `unharmed`, and `inconclusive` with 43 to 18 in 136 | Longest gap 16 to 9 in 60, mean latency 18 to 20 | No mean is material |

The false alarm came from the stratum. It removed the faulty nodes from the other views of the baseline order, so that no second stall hid the first. Advised leaders
still included them, so any leader advice could only lose. Only the screened fork omits them now, and the same case has 1 loss and 2 gains in 64 forks.

In the third case the pairs agree with the forks. The longest gap is 7.5 s against 6.7 s, a log ratio of 0.075 with a standard error of 0.04, and the threshold is at
0.27. The latencies are equal or lower. A surplus of about 15% is at the limit of what 128 forks can confirm, so it remains `unharmed` or `inconclusive`.

## Forks check `progress`

A fork ended 15 base timeouts after its episode, and the deadline of `progress` is at least 25. A halt in both arms was a tie, and one in a control a gain. A fork that
has no commit at its end now runs for up to 50 more timeouts, unless its faults leave no quorum, and its commit gaps get the checker of whole runs.

## Results on new seeds

| Experiments | Result |
|---|---|
| 64 placebos, 31 nodes, four short scenarios | 63 `unharmed`, and random leaders `inconclusive` once, with 12 losses in 128 forks |
| 7 placebos, 31 nodes, the night's LAN scenarios; two more were stopped | 7 `unharmed` |
| 26 planted harms of `verdict_errors.py`, 31 nodes | 26 `harmed`. One was `inconclusive` until its scenario disabled the new rule `advised-leader-timeout` too. |
| Its 6 rare harms, 150 nodes, round-robin | 6 `harmed` |
| The same under leader reputation | 5 `harmed`. The sixth has no difference; it needs a leader that crashed 35 s earlier, which reputation skips. |
| Jitter and random nominees, 31 and 150 nodes | 6 of 6 `harmed` |
| A learner that lengthens its timeout after each failed view | `harmed` without the budget. With it, its gaps stay below the threshold: `unharmed` twice, and a slower learner `inconclusive` at a mean latency of 1.20 times. |
| The bandit of `examples/advisors` | `unharmed` |
| The longest timeout at three crashes | `harmed` at the first, and no longer gap once the budget is spent |
| Bounds of nine trials, with losses in 29% and 52% of all trials | They held in 39 of 40 experiments, and in 10 of 10 pools of four seeds |

No false alarm in 71 bounds their rate only to 4%. A 27th planted harm, a long timeout at a power loss, was `unharmed`. It had no material difference in 12 plain pairs
either, and was deleted.

`withheld-data` and `region-outages` ran with their eight advisors at 150 nodes and full load, on one new seed. Three were `harmed` and none `inconclusive`. They took 143
and 85 pairs of forks each, against the night's means of 186 and 128, and 7 replicate pairs, against 10. Trials cost 1,828 CPU-s beside 1,615 for all runs. **That is about
1.5 times fewer later trials, and the aim of three times is missed.** The simulator's WAN behavior changed in between, so the rule's own share is known only from
generated values and from the corpus, where three experiments that ended took 94, 78 and 104 pairs of forks instead of over 145, 209 and 107.

What remains:

- Harms with a surplus of 30% take 50 forks, and those with 15% take all 128.
- The end of a noisy disturbance often inherits a backlog. Its forks cannot confirm a loss, but one such episode took 86 before two pairs cleared it. A span would be an
  independent trial of it, if spans measured recoveries.
- A steady loss of the whole run waits for the forks of its episodes. Two short experiments with periodic bursts took 383 and 516 before four pairs confirmed it.

## Attempts to decide the learned night sooner

A fifth of it had 7,347 pairs of forks and 102 replicate pairs in 71 experiments. The 124 episodes with a difference took 2,598 forks if cleared, 929 if confirmed, 1,030 if left open, and
1,834 if their forks might share an accident. No attempt was kept.

| Attempt | Gain by itself | Why not |
|---|---|---|
| [Other stopping boundaries](tails.md#real-values), or twice as many looks | Up to 40% of a harmless difference's forks | Each saving clears more harms. |
| Forks that cannot confirm give way to pairs at a probability of 2%, not at significance | On generated accidents, 47 forks instead of 59, and 5% more pairs: about 3% of all trials | A harm of 15% is cleared in 35% instead of 30%, and takes 5.0 pairs instead of 2.4. |
| A level of 0.4% at the last fork | 6.8% of resampled real differences stay open, not 7.6% | False alarms on runs of faulty leaders rise from 0.55% to 0.7%. |
| The same, with 0.1% before it | 6.9% stay open, with equal false alarms | It takes 2.5% more forks, and the target of 2% is still far. |
| More control forks as a reference, shared by the advisors | Estimated: about half of the advised forks | With four advisors, the control's forks would cost more than that saves. Not built. |
| No trials for one dimension once another is harmed | Not measured | That dimension would be `inconclusive`. A harmed dimension already gets none. |

Most differences that stay open look like real harms in 10 to 15% of the trials, such as 24 losses to 6 gains in 128. Harmless ones are mostly stalls that each arm has independently in a few
percent of its forks. Only common random numbers for those stalls, or cheaper forks, would save much. The four pairs for a loss against every control add at most 8 pairs to the 102.
