# `explore` counted schedules with a dead advisor as clean

**Found by** a model's independent test of the lab's tools.

**Symptom.** An advisor that raised at its first call gave "0 with a violation, 0 with harm only" and exit status 0.

**Cause.** Only failed promises and harms were read, so a failed advisor and every `inconclusive` verdict looked like a pass.

**Fix.** A failed advisor is a stored finding and gives exit status 3. The last line counts inconclusive schedules. `run` and `campaign`
already report failed advisors, and `search` runs only scripted ones.

**Cost.** Each schedule without a control now computes a summary besides its checks (not measured).

**Test.** `test_failed_advisor_is_a_finding` and `test_inconclusive_schedules_are_counted`.

**Still open.** A model's independent test of the fix found that under a weakened guard, a failed `progress` in both arms counts as clean:
`search.py` removes that only finding. `test_stall_of_both_arms_under_a_weakened_guard_is_not_clean` is expected to fail.
