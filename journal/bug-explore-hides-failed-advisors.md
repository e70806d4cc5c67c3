# `explore` counted schedules with a dead advisor as clean

**Found by** a model's independent test of the lab's tools.

**Symptom.** An advisor that raised at its first call gave "0 with a violation, 0 with harm only" and exit status 0.

**Cause.** Only failed promises and harms were read, so a failed advisor and every `inconclusive` verdict looked like a pass.

**Fix.** A failed advisor is a stored finding and gives exit status 3. The last line counts inconclusive schedules. `run` and `campaign`
already report failed advisors, and `search` runs only scripted ones.

**Cost.** Each schedule without a control now computes a summary besides its checks (not measured).

**Test.** `test_failed_advisor_is_a_finding` and `test_inconclusive_schedules_are_counted`.

The remaining case is in bug-explore-counts-stalls-as-clean.md.
