# Material differences that were cleared, or never compared

Found by a model's independent tests of 3562ee88.

| Symptom | Cause | Fix |
|---|---|---|
| A node lag that was material in 7 of 9 pairs was `cleared`, with a ratio to its threshold of 0.75 to 1.33. | After the last pair, an immaterial mean cleared a difference without any bound. Pooling did the same. | Only a 90% upper bound below the threshold clears, in an experiment and over seeds. |
| With 5 of 16 nodes crashed, six of eight pairs stalled 1.6 to 2 s longer, and the verdict was `unharmed`. | The two pairs without a stall pulled the mean below the threshold. The rule for overruns did not apply, because it averaged the wait over stopped nodes too. | A surplus of material losses over material gains is never cleared. That needs no estimate of the wait. |
| A gap of 5.0 s against 3.3 s was not compared, because a later fault set the run's maximum. | Disturbed phases compared only totals. | Every phase compares its longest gap. |
| A control's lag that never ended was compared as exact unless it was the run's longest. | A summary had one flag for the run. | It has each node's open lag, and each statistic says whether it `is_censored`. |

**Cost.** More verdicts are `inconclusive`. One of them was a real loss that had been cleared: with four nodes and a crashed leader, `good`
stalls for two views instead of one in 3 of 8 pairs, and never for fewer than its control.
