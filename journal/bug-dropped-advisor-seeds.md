# A comparison dropped advisor seeds

Found by a model's independent test of the verdict.

**Symptom.** It showed harm in 0 of 1 instead of 2 of 4.

**Cause.** The key of a run omitted `advisor.seed`.

**Fix.** The key has it.

**Test.** `tests/report/test_designs.py`

**Cost.** None.
