# Pooling crashes on a recovery that only replicate pairs compare

**Found by** a model's independent test of [the comparison of single recoveries](bug-offset-recovery-means.md), which caused it. No release has it.

**Symptom.** A campaign of three seeds, with a fault that ends just after the load, fails with `StatisticsError` and writes no report.
If other seeds have that recovery, there is no crash, but an undecided difference can be pooled to `unharmed`.

**Cause.** Under risky advice, a replicate pair screens a recovery even if the first pair cannot compare it. Pooling read only the pairs
of the differences that are also in the first pair's `statistics`.

**Fix.** Pooling reads the pairs of every difference. Such a difference has at least the pair that screened it, so no sample is empty.

**Test.** `test_pooling_includes_a_recovery_that_only_replicates_compare` in `tests/verdict/test_recovery_means.py`

**Cost.** None, by reasoning.
