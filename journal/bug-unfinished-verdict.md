# `check` and `replay` hid a harm

Found by a model's independent test of the campaigns.

**Symptom.** After an interruption, `harmed` became a final `inconclusive`.

**Cause.** Both stored a verdict that still needed pairs.

**Fix.** They store none. Runs of other code cannot be resumed, so their verdict is still rebuilt.

**Test.** `tests/campaign/test_resumption.py`

**Cost.** `check` exits with 3 on an unfinished experiment.
