# Which gains offset a loss

## The problem

Advice with a long stall in 15% of the trials, and a gain in the others, was often `unharmed`. The [earlier remedy](tail-and-timed-harms.md) tested one tail:
the forks in which either arm is materially worse than the median of both. It had four holes.

- In wide noise, ordinary gains lie above that median too. A stall of 14 s in 15% of the forks, against controls around 3 s, was cleared in 99% of the cases.
- The bound of 15% on the surplus was a t bound of values that are nearly all 0. It cleared one loss in 16 trials, whose exact 90% bound is 22%.
- Only a screened trial selected a difference. Forks that ran for another statistic could show the stall many times without effect.
- A pooled finding, and runs without forks, counted all gains against all losses.

## The rule

Each loss has a *tail*: the losses that are at least as bad, and the gains in which the control is not materially better than that loss. Any tail can confirm, and all
must clear. The tail of the mildest loss replaces the overall sign test. A tail's gains reach further down than its losses, which keeps the sign test conservative,
and keeps a timeout of 1.004 times the baseline from owning every long stall. That slack pays for testing several tails: false alarms did not rise.

Forks clear a tail if the 90% bound of √P(loss) − √P(gain) is below 0.225. The square root makes the error independent of the counts, and without gains the constant
allows a loss in 5% of the forks. A loss against every control has no gain at all. Any other has at least one, since a control was as bad. Before the last fork, a tail's
losses may also exceed 1.1 times its gains only by one in 20 forks.

## The options

Each family is 128 generated pairs of gaps, of which nine screen. Cells count only selected differences, from 1,500 harmless and 600 harmful draws. A *stall* adds 2.5 s to
0.9 s in either arm, and *wide* noise is log-normal around 3 s. Harmless columns have the mean number of forks, and harmful ones the percentage cleared.

| Early clearing, for each tail | 6% stalls | 20% stalls | Wide | 20% stalls, and 2.8 s more in 25% | Wide, and 2.8 s more in 50% | Wide, 14 s in 15% beside gains | 3.9 s in 15% beside gains | 6 s in 15% beside gains; 3% of controls 4.4 s |
|---|---|---|---|---|---|---|---|---|
| Before, with one tail | 33 | 42 | 49 | 13 | 3 | 100 | 32 | 46 |
| Likelihood bound, P(loss) − P(gain) < 15% | 33 | 42 | 48 | 11 | 2 | 13 | 3 | 32 |
| The same, < 20% | 26 | 28 | 32 | 23 | 4 | 22 | 3 | 53 |
| P(loss) − 1.5 P(gain) < 10% | 40 | 40 | 39 | 14 | 3 | 9 | 3 | 18 |
| The same, and < 5% against every control | 40 | 40 | 41 | 12 | 3 | 7 | 0 | 18 |
| Square roots, < 0.225 | 40 | 33 | 36 | 14 | 5 | 7 | 0 | 21 |
| The same, and a 99.8% bound of the mean | 40 | 33 | 38 | 13 | 3 | 7 | 0 | 21 |
| 99.5%, and one gain for a control as bad; other draws | 39 | 31 | 37 | 12 | 4 | 9 | 0 | 20 |
| **Chosen:** the same, and the limit of one in 20 | 40 | 34 | 40 | 11 | 3 | 9 | 0 | 17 |

So the bound of 15% was sound for frequent stalls in both arms, and too weak for rare ones. The stricter bound of the mean uses the magnitudes that the counts ignore.

What it costs: stalls in 6% of both arms take 40 forks instead of 34. A loss against every control takes 86 forks instead of 20, unless a later control is as bad. A steady
factor of 1.35 in wide noise, whose mean is below the threshold, is cleared in 9% instead of 6%. In the last column, some control has about the same stall.

### Real values

I tuned on those families, and expected a quarter fewer forks. That was wrong: most real differences are rare stalls in both arms. The next table resamples the forks of 182
differences from a fifth of the learned night, 16 times each. The arms are swapped at random, so that the advice is harmless. A *common* harm makes a fork just materially worse
than both of its values, and an *uncommon* one than every control. Cells have the percentages confirmed and cleared, and the mean number of forks.

| Rule | Harmless | Common, 15% | Common, 25% | Uncommon, 10% | Uncommon, 15% |
|---|---|---|---|---|---|
| Before | 0.2 / 97 / 40 | 53 / 19 / 94 | 92 / 3 / 69 | 27 / 40 / 90 | 62 / 15 / 92 |
| Square roots alone; half as many draws | 0.1 / 98 / 39 | 48 / 25 / 91 | 90 / 5 / 71 | 71 / 6 / 103 | 97 / 2 / 79 |
| **Chosen** | 0.2 / 97 / 43 | 47 / 21 / 95 | 89 / 4 / 71 | 71 / 6 / 103 | 97 / 2 / 79 |

The square roots alone cleared more common harms, so the limit of one in 20 was added. **The rule takes 6% more forks than before on real noise.** It confirms fewer common harms,
because the earlier tail had an exact cut, which could separate a stall from a control's slightly shorter one. The same limit at the last fork left 4% of harmless noise open, not 3%.

Over 500 other settings, with linear, likelihood and square-root boundaries, lie on one curve: 38, 32 and 27 forks clear 21, 29 and 37% of the common harms of 15%. Twice
as many looks moved along that curve. So no stopping rule that I found saves forks without clearing more harms.

### Real experiments

`rare-stall-beside-gains` and `rare-mild-stall-beside-gains` of `benchmarks/verdict_errors.py` ran on eight new seeds each, the second with 3.9 s, before the limit of one in 20.
`harmed` rose from 7 to 12, and `unharmed` fell from 8 to 4. Three of those four had no stall in their eight screened forks. The fourth was not material against a control of 2.4 s.

### Rejected

- **Omitting the selection from the bound.** It saves 5 to 10 forks, but clears the stall of 3.9 s in 8 to 36%.
- **An unpaired test of exceedances.** With as many controls as forks, k exceedances have a probability of about 2^-k, as the top tail has. More control forks would help,
  but a verdict must not depend on those that other advisors happened to request.
- **Offsetting only by a control within 10%.** Advice with an immaterially longer timeout could then never be cleared.

## Pairs, and forks that do not screen

Pairs are too few for a bound. Any pair that is twice the worst control now leaves the difference open, where only the selection did. A loss against every control needs
four further pairs, not two: two miss a loss of 30% of the runs half the time.

Among twelve or more forks, an unscreened loss selects its statistic if it is twice the worst control, if two exceed every control, or if its tail has a probability below 2%.

## Promises of the guard

A failed `envelope` or `fallback` belonged to no dimension. The exit status and the headline showed it, but `verdict.json` and `results.parquet` had three `unharmed`. Both
now count toward liveness, as `budget` does; safety stays the promise that all answers are right. A failed `trace` means that advice may have acted unchecked, so no dimension is `unharmed`.

## A stall that moves

Random leaders with 1.01 times the timeout, without a guard, were `harmed` in one seed under 20 s of jitter. In 200 plain pairs, the longest gap had 39 losses to 39 gains over the
whole run, 15 to 29 in the episode of the start, and 16 to 4 in that of the end. The end's surplus is real, but the advice is neutral over the run. This was not changed:
if one episode's gains could offset another's losses, advice that helps at each start and stalls each end would be `unharmed`.

## Results on new seeds

All ran at 31 nodes, and at e46c3b79 unless they say otherwise.

| Experiments | Result |
|---|---|
| 111 placebos of `verdict_errors.py`, in six short scenarios, mostly the four without flapping | 0 `harmed`, which bounds the rate only to 3%. 2 `inconclusive`, both with random leaders; one took 652 forks. |
| Its 28 planted harms, at 32933ec4 | 27 `harmed`. The mild stall beside gains was cleared, in a seed whose controls stalled as long in 2 of 20 forks. One steady harm took 1,025 forks. |
| Advice that turns harmful late; a learner; a reaction to a failed view; a growing backlog; short timeouts under 120 faults | 15 of 15 `harmed` |
| A long timeout at three crashes, with the budget | 3 of 3 `harmed`, with no harm listed for a later episode |
| A mild reaction to a failed view | 3 of 3 `unharmed` |
| A placebo under 120 faults | One `unharmed` and one `inconclusive`; a third was stopped unfinished |
| Bounds of nine trials, with losses in 14% and 36% of all trials | They held in 60 of 60 experiments. Without a loss the bound is 28%, so only the 30 with 36% could fail. |
