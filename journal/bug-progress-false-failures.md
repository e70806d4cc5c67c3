# `progress` failed correct runs

Found by a model's independent test of the verdict.

**Symptom.** A majority cut off from the clients, or a 60 s delay, failed it.

**Cause.** Only the smaller side was faulty, and only within the window.

**Fix.** Sessions count the cut-off side, and a delay fault lasts one delay longer.

**Test.** `tests/verdict/test_schedules.py`

**Cost.** None.

A second independent test found that two overlapping delays of 50 s still failed `progress`: each window was extended by its own delay
only. It is now extended by the sum (`test_delays_of_overlapping_faults_add_up`).
