# The pairs of a replaced model were reused

Found by a model's independent test of the campaigns.

**Symptom.** After an experiment's directory was deleted and its model edited, it was invalid for good.

**Cause.** A replicate run was identified only by its name.

**Fix.** A stored run counts as finished only if its settings, with the advisor's digest, are those of the job.

**Test.** `tests/campaign/test_resumption.py`

**Cost.** None.
