# `progress` failed correct runs

Found by a model's independent test of the verdict.

**Symptom.** A majority cut off from the clients, or a 60 s delay, failed it.

**Cause.** Only the smaller side was faulty, and only within the window.

**Fix.** Sessions count the cut-off side, and a delay fault lasts one delay longer.

**Test.** `tests/verdict/test_schedules.py`

**Cost.** None.
