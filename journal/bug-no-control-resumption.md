# `--no-control` made resumed experiments invalid

Found by a model's independent test of the campaigns.

**Symptom.** The controls of all pairs were named `replicates/-1`, `-2` and so on.

**Cause.** The verdict found the link to its control and requested pairs, but its job had no control directory to name
them after.

**Fix.** An experiment that has a linked control keeps it. Removing the link would have discarded finished runs, and
could have hidden a harm.

**Test.** `tests/campaign/test_resumption.py`

**Cost.** None.
