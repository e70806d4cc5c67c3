# Chance differences in short faults hide another's slower fail-over

**Found by** a model's independent test of [the earlier fix](bug-diluted-recovery-means.md).

**Symptom.** An advised timeout of 6 s makes a leader crash's fail-over 4,009 against 2,009 ms, and recovery is `harmed`. With six later
crashes of 1 s, the fail-over is the same, but recovery is `unharmed`.

**Cause.** Only the means of a table were compared. The advice shifts later views, so a short crash meets a leader in one arm only. Those
differences are material in either direction, so they stay in the mean, and offset the steady one.

**Fix.** If a table has several recoveries, each time of each occurrence is a statistic too. It is screened and cleared like any other, so
`unharmed` holds for each recovery. The means stay, because they show a harm that meets another fault in each run.

Many statistics must not add false harms. Only the advised run stalls in at most a quarter of harmless pairs, and a t test takes exact
agreement for certainty, so r recoveries need 4 + ⌈log₄ r⌉ pairs, also at the limit. A single recovery is never `rare` or `settled`, and
pooling does not confirm it. Nor does it count in the Bonferroni divisor of the other statistics. These rules were not tuned.

**Rejected.** A mean for each entry has the same offset among the occurrences of a rolling fault or a periodic burst.

**Limit.** Where the pairs do not suffice, as with the 4 of a live run, such a harm is `inconclusive`. A delay that is material on average
neither for one recovery nor in the mean is below the thresholds.

**Test.** `tests/verdict/test_recovery_means.py`. The first script gives `harmed` with the seeds 1 to 4.

**Cost.** Measured with `benchmarks/false_alarms.py --first-seed 9401 --seeds 1`: 4,400 draws from the same runs, before and after.

| Harmless advice that counts as | `harmed`, in both | `inconclusive` | Replicate pairs |
|---|---|---|---|
| Ordinary | 7 | 98, then 117 | 1.45, then 1.60 |
| Suspect | 7 | 122, then 146 | 1.47, then 1.62 |
| Risky | 5 | 324, then 449 | 7.63 |
| Risky, with overruns | 12 | 775, then 947 | 7.63 |

The largest rise is that of risky advice in `full-load-flapping`, from 15% to 60% `inconclusive`. `benchmarks/missed_harms.py --first-seed
9401` finds all 580 steady harms. `verdict.json` has up to four more statistics for each recovery.
