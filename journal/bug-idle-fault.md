# A fault without nodes or load counted as tested

Found by a model's independent test of the verdict.

**Symptom.** Recovery from a crash of no node was `unharmed`.

**Cause.** Only the fault's start time was examined.

**Fix.** A fault must affect a node, and commands must follow its start.

**Test.** `tests/verdict/test_schedules.py`

**Cost.** None.
