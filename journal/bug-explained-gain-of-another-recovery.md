# `gact explain --metric` names one recovery's gain, and explains another's

**Found by** a model's independent test of [the comparison of single recoveries](bug-offset-recovery-means.md), which caused it. No release has it.

**Symptom.** In a rolling restart, the explanation names occurrence 3, but its trials measure occurrence 1.

**Cause.** Without a screened difference, the subject was the statistic with the largest ratio, which could now be a single recovery.
The trials of a gain take their subject for a mean, and measure the largest absolute gain of its table.

**Fix.** A single recovery is a subject only if it was screened. It is then a loss, whose trials measure the recovery in its window.

**Test.** `test_explanation_of_a_gain_names_the_mean` in `tests/verdict/test_recovery_means.py`

**Cost.** None, by reasoning.
