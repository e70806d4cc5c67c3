# The progress check took seven minutes for 10,000 overlapping delays

**Found by** a model's review of the test suite's durations. It was never released.

**Symptom.** An experiment of 8 s with the largest allowed number of `latency` faults took 423 s to check.

**Cause.** The fix in bug-progress-false-failures.md adds up the delays of overlapping faults. It did so in a Python loop over all
pairs of faults.

**Fix.** `checks/scanning/delays.py` sorts the faults once and selects each one's overlaps with NumPy. The work is still quadratic,
but the same experiment takes 16 s. On 20,000 random sets of faults, the old and the new code gave equal times.

**Test.** `test_the_largest_number_of_overlapping_faults_adds_up` now limits the CPU time to 120 s.

**Cost.** None.
