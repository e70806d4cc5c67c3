# One rule on episodes, forked from each arm's own run

The numbers of trials, the stratum's other leaders and the test of timed advice have [changed since](sequential-trials.md).

## The problem

At 3562ee88 the verdict guessed which advice was *suspect*, *risky* or *reactive*, and repeated whole runs eight times for it. Those pairs were
over half of a night's CPU. At 150 nodes they found a harm that needs a crashed leader in only 38 to 50% of the experiments. An `unharmed` had no bound.

## Prototypes

- One replicate of all of a scenario's episodes cost 7 to 15 times less than a whole pair. In the leader orders in which a faulty node leads, it found
  the rare harms every time, for a third of the CPU.
- Stand-alone episodes missed advice that starts at 250 s, and invented a harm where the budget had been spent. Forks got both right.
- An equal leader order in both arms cut the standard deviation threefold.
- An anytime-valid sign test left 55 to 90% inconclusive, and the mean latency of a shortened window 80%. Episodes therefore compare only maximums
  and recovery times.
- Stopping once a bound was reached violated it in 17% of simulated findings. Bounds therefore use only the screened trials, whose number is fixed.

## Choices at a10a56b5

The section on independent forks, below, replaces the parts on later trials and on what is lost.

**Where a fork runs.** `SimRun.fork` shares the schedule and its caches between copies, so a new leader order would leak into the run itself. Each fork is
a child process instead. That costs about 40 ms of page faults beside 250 ms for 15 simulated seconds at 150 nodes, and a test shows that the run's
trace does not change.

**Later trials.** A stored checkpoint would need a pickled simulation, which has generators, closures and compiled code; it was not built. Letting the
advised run add forks at once would make it wait for its control, and the control fork for the worst case. So further trials come from replicate pairs,
which repeat the prefix and fork only the open episodes. That costs CPU, and buys something that checkpoints cannot: **another past**. The forks of one
run inherit its place in the view, its backoff and its backlog. If those differ between the arms by chance, every fork repeats the difference. A harm
must therefore repeat over pairs, and forks only sharpen each pair's value. `test_confirmation.py` has the worst case, in which all forks of a run are equal.

**The stratum.** The order is constructed and not searched for: a faulty node gets a reserved view, where leader advice cannot replace it. Two additions
came from tests that the old rule passed. An advisor that reacts to a failed view needs a second one, so the node leads again 7 to 12 base timeouts
later. A restarted leader ends its view at once, so in a short fault it also gets the earliest view.

**How many.** Two forks per episode are too few for a harm that does not depend on the leader. The table is a Monte Carlo test of the rule alone: a stall
that is 2 s longer, or 28 s in the last row, in a fraction p of the trials. The old rule's figures are those of 2, or 1, of its 9 runs meeting it.

| p | 3562ee88 `harmed` | 5 trials screened, then up to 80 | 9 screened, then up to 144 |
|---|---|---|---|
| 0.5 | 98% | 96% | 99.5% |
| 0.25 | 70% | 63% | 92% |
| 0.1 | 23% | 4% | 34% |
| 0.1, extreme | 61% | 44% | 61% |
| 0, with geometric noise in both arms | | 0.2%; 1.7% `inconclusive` | 0.2%; 1.0% `inconclusive` |

The right column is the rule. A scenario with more than two sampled starts has fewer forks for each, down to four.

**Which episodes.** The first design forked only starts and ends, and called faults similar if their kind and number of nodes were equal. Planted harms
showed two gaps, in which the whole pair was the only trial. At 31 nodes, on three seeds each:

| Harm | 3562ee88 `harmed` | First design | Now |
|---|---|---|---|
| A timeout of 6 s from 40 to 62 s, while one node is down from 15 to 95 s | 2 of 3 | `unharmed` in 2 of 2 | 3 of 3 |
| A timeout of 6 s, and delays of 5 ms, 9 s and 5 ms on one node each | 2 of 3 | `unharmed` in 1 of 1 | 3 of 3 |

Similar now means equal settings, and a long fault of few nodes has interior episodes. Those have only the stratum: the run's own peaks in so many
windows would differ by chance whenever the arms are in different views. Together they add 3% to the forked time of the night's scenarios. Beyond 16
interior episodes, or 450 s, the sample has gaps again.

**Which trials screen.** Only the first pairs do, apart from extreme values. In a disturbed run some statistic differs in nearly every pair, so screening
all of them would never end.

**What went wrong on the way.**

- Four extreme trials including the screened one gave 0.8% false alarms for a baseline that collapses in 30% of its runs. They must be further ones.
- Five pairs with a surplus of losses gave 0.55 to 0.6% if all forks of a run are equal. Requiring six found only 68% of the harms with p = 0.25.
  Five now suffice after the last pair, and only if no pair loses in all its trials.
- In `withheld-data`, two losses in 100 trials kept a difference open for six pairs, and so did one pair whose 16 forks all lost. Such differences
  are now cleared. With p = 0.1, that clears 13% instead of 2.5%, and confirms as many as before.
- With a further faulty leader drawn by chance, both arms had one long gap that hid the advice's stall. The stratum now has only the chosen ones.
- Without forks, two or three losses and no gain in nine pairs were cleared, where the old rule had found a harm. They are now `inconclusive`.
- Under leader reputation, a fork's order began within the views that the nodes had already probed. A long-dead node then led unsuspected, in 13 of
  149 trials, and harmless advice was `inconclusive`. If a fault is active, a fork now starts five views before its episode's window. That adds 16% to
  the forked time of the night's scenarios.
- A fork during an outage took its view from the running nodes, of which there were none, and would have replaced the leaders of past views. This was
  found by reading.

## Cost

The target for all further trials is 35% of the first pairs' CPU, and it is missed. In `leader-failures`, `fifth-crashed` and `disk-failures`, with one
seed, four advisors each, 150 nodes and 200 commands/s, the first pairs' forks cost 48% and the replicate pairs 71%. Three of the 12 experiments
needed pairs: 2, 3, and 6 for a real harm. The Python advisor's forks covered 134 s beside its run's 1,800 s. In `withheld-data`, before rare losses
were cleared, all four advisors needed at least five pairs, which cost six times their first pairs.

I expected the forks of a run to be nearly independent. They are not: `failover_ms` lost in 8 of 8 forks of one pair, and in none of another pair's,
because each run has its own phase in the view when the fault starts. Only another pair averages that out, and it repeats the whole prefix. A random
delay of the faults in each fork would remove the dependence, and stored checkpoints would then make later trials cheap. Neither was built.

## What is lost

- One extreme run is never a harm, because nothing says any more that the advice caused it. A collapse needs its pairs, also live. The demo's harmful
  run is therefore short.
- Live runs, and advisors that cannot be copied, have whole pairs and no stratum. Their intermittent harms are mostly `inconclusive`. A live experiment
  with a disturbance takes three pairs instead of one. Stand-alone live episodes were not built.
- An advisor that draws its behavior once per run meets one draw under the full guard. Under a weakened guard that was a wrong answer: one with a
  timeout of 6 s in 40% of its runs was `unharmed`, where 3562ee88 found the harm in 4 of 4 seeds. An external advisor therefore screens nine whole
  pairs there. Confirming such a harm takes five pairs that have it, so it is often `inconclusive`.
- A fork checks `agreement` and no other promise, because the other checkers need the trace from time zero.

## Verdicts that changed

With f of 31 nodes turning silent and the budgets disabled, `faulty-leaders` nominates one before the guard has seen its silence. That costs a further
view in 25 of 69 trials, which the whole run's maximum had hidden. `split` during forged commands is `harmed` in both seeds that were tried.
Under the full guard, `faulty-leaders` is `harmed` at the start of `fifth-crashed`, with 51 losses and one gain in 110 trials.

## Independent forks, and a loss that only one run has

**Problem.** Every confirmation needed four to eight replicate pairs, and each repeated its prefix: 70% of a night's CPU. Each pair also drew a new
advisor, so one that harms in 40% of its runs was `inconclusive`, and so was a single extreme run.

**The delay.** A fork now runs without the schedule until its cluster enters a random round of the 16 between two reserved views, and the faults
follow from there. Both arms wait for the same round, so a placebo's trials are ties: none of 400 pairs of forks was material in either direction.
The forks of a run are then independent, unless it was stalled or behind when it forked. Sixteen of them confirm a steady harm without another pair.

| Option | Why not |
|---|---|
| An equal random delay in both arms | It is unbiased, but the arms stay in different views, so a placebo's trial is a coin flip. Only the end of a fault uses it, since the fault must last equally long in both. |
| A control that forks from the advised run, with its advisor silenced | It inherits the advice's earlier damage, and no advisors can share it. |
| Shifting the faults earlier | It needs room before the episode, and advice is often not yet in force there. |

A sign test on the forks decides, at 0.2% per look. On generated values, with nine screened forks:

| Probability of a loss | 3562ee88, computed | `confirmed` | Open |
|---|---|---|---|
| 0.5 | 98% | 100% | 0 |
| 0.25 | 70% | 90% | 0 |
| 0.1 | 23% | 33% | 1.5% |
| Equal arms, with a stall in 2 to 50% of their trials | | 0 to 0.24% | 0.6 to 2.5% |

**The whole run's maximums.** In 28 first pairs of the night's scenarios, every material maximum of a run or a phase lay in an episode. It now shares
that episode's result, if the time series agree outside it.

**The advisor's seed.** A replicate keeps it while the loss recurs. Under the full guard, eight whole pairs would add 150% to a Python advisor's calls.
Forks with a new advisor cost a tenth of that, but it has learned nothing, and could invent a harm. They only choose the seed of one real pair.

**What went wrong on the way.**

- The run's own leader order continued during the delay, and its failed view spent the budget of every fork. The delay now has its own order.
- The faulty leader's second turn was timed by a rate of rounds that counted the delay's rounds but not its time. It came after the fault, and an
  advisor that reacts to a failed view was `unharmed`.
- An episode's own stall time was a sharper test than the whole run's, and left `good` beside slow leaders undecided at 44 losses to 21 gains. It now
  includes the control's other stalls.
- In runs that ended 12 s after the fault's start, a delay moved the window past the load. The control's peak latency was 2,949 ms in forks and
  3,375 ms in whole runs, over 250 seeds, and `good` had a ratio of 1.32 instead of 1.16. Such an episode is no longer delayed.
- With the advisor's seed kept, random leaders that had met a crashed node met it in every replicate, and were `harmed` in one of three short experiments,
  though their forks had 28 losses and 27 gains. A total no longer keeps the seed if a control's fork has stalled as long.
- All forks inherit a script's position in its pattern, so a long timeout in one period of eight was `unharmed`. Such a script screens nine pairs.
- A fork's first views have its run's leaders. In a disturbance, two runs without advice that differed only by an early pause had 5 losses and no gain in
  24 forks. A stall in those views now counts as inherited. Aligning the ends of long disturbances did not reduce that noise, and was dropped.
- Following every episode at once spent 16 forks on each before the first confirmed a harm. Two at a time are followed.

## Why `good` harms at an onset

The ratio of the peak latency to the control's, in the first 8 s of a fault, at 49 nodes and over 100 seeds. Each has a standard error of 0.03 to 0.07.
These runs had the truncated load described above. A timeout of 1.004 times the baseline's gave 1.00 in every cell.

| Fault of the lowest node ids | `good`, whole runs | `good`, forks |
|---|---|---|
| f slow leaders | 1.08 | 1.08 |
| 20% crash | 0.74 | 0.77 |
| f censor a session | 1.20 | 1.32 |
| 20% withhold payloads | 1.17 | 1.34 |
| The *highest* 20% withhold payloads | 0.82 | 0.73 |

The harm is real. `good` nominates the 24 lowest ids, and `20%` and `f` are the lowest ids too. At 150 nodes, every advised leader turns faulty at the
onset, against a fifth or a third of the baseline's. The guard learns that only from the first failed view, so the cost is one view. `faulty-leaders`
does the same on purpose. A crash costs `good` less than the control, because its timeout is shorter.

## Advice for a fixed time

A Python advisor raised the timeout to 3.9 s from 17 s to 20.3 s, and the leader crashed at 20 s. Every run lost, but the delayed faults
of the forks mostly came after the advice. Recovery was `unharmed` after 176 pairs of forks, where 0.3.0 found the harm. Stopping an
external advisor's clock was not tried, because it could break a model that divides by elapsed time. Pairs now decide a loss that most
runs have and most forks lack: the case is `harmed` after 4 pairs and 8 pairs of forks. A first version counted only the forks of the
selection's pair, so each later pair that lost got forks of its own.

## The rules at a10a56b5

The mean over several recoveries covers only those whose times differ materially between the arms, in either direction.
If none does, it covers those above 0.75T in either arm, or else all.

A quorum is possible while a running node has links to q nodes that are neither stopped, `silent` nor
`invalid-signature`.

An overload only while more than f nodes are faulty is `inconclusive`, and a halt in that time is no overload.

A saturation, a full disk or a node's exit may be the advice's doing, so it gets replicate pairs if only the advised run
has one. If every advised run has one and no control does, it excuses no harm after two pairs. After four, or the last
of at least two, it is itself a harm to liveness, with the metric `overloaded_run_count`.

Of episodes with equal settings, the simulator repeats the first and the last. It samples at most 16 of those besides
the first and the last of each kind.

If few nodes are faulty, one or two forks are in the *stratum* in which one of those leads, in a reserved view if
possible. It leads again some seconds later if the fault lasts. A harm in that stratum states how often a faulty node
leads. A long fault of few nodes also has an *interior* episode every 14 base timeouts, at most 16 in a run, with forks
in that stratum only.
