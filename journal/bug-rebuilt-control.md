# A rebuilt control invalidated verdicts

Found by a model's independent test of the campaigns.

**Symptom.** `check` exited with 1 for good.

**Cause.** Verdicts bind the manifest with its wall times.

**Fix.** Equal evidence keeps the original manifest, so no digest changes.

**Test.** `tests/campaign/test_resumption.py`

**Cost.** None. A repeated live control has other evidence, and remains a mismatch.
