# A resumption deleted runs and foreign directories

Found by a model's independent test of the campaigns.

**Symptom.** A copy without links lost all replicate runs.

**Cause.** Links decided what was in use, and every other name was deleted.

**Fix.** Verdicts and the plan's ids decide, and missing links are restored.

**Test.** `tests/campaign/test_resumption.py`

**Cost.** Unused runs behind a linked `replicates/` remain.
