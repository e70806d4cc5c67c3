# A failed control counted as finished

Found by a model's independent test of the campaigns.

**Symptom.** The campaign exited with 0.

**Cause.** Any verdict meant finished.

**Fix.** `Verdict.is_complete` decides for running, resuming and reporting.

**Test.** `tests/campaign/test_resumption.py`

**Cost.** None.
