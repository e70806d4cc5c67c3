# A recovery time that only replicate pairs have is never screened

**Found by** a model's independent test of the verdict.

**Symptom.** A crash ends 2 s after the load, and the first pair ends before that. In the replicate pairs that outlast the crash,
`first_commit_ms` is 2,798 against 798 ms. The advice is risky, but recovery is `unharmed`, without a difference.

**Cause.** A replicate pair screened only the statistics that the first pair has.

**Fix.** Under risky advice, every recovery time of every pair screens. Such a difference is evidence for its dimension, and
`gact explain --metric` accepts it.

**Test.** `test_risky_advice_screens_a_mean_that_the_first_pair_lacks` in `tests/verdict/test_recovery_means.py`

**Cost.** By reasoning: such a difference is `inconclusive` if too few pairs have the time.
