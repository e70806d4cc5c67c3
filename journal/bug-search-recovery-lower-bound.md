# A search took a control's lower bound for its recovery time

**Found by** a model's independent test of the research tools.

**Symptom.** With a fault that ended 0.95 s after the load, `gact search --objective first_commit_ms` confirmed a harm ratio of
5.35. The true ratio is 1.00: the control had drained and ended 50 ms after the fault, before its next commit.

**Cause.** A search's results stored a lower bound like a measured time. The fix in bug-search-unmeasured-recovery.md had
repeated only half of the verdict's rule.

**Fix.** The results keep the recoveries themselves, and the search calls the verdict's `iterate_recovery_pairs` and
`is_comparable`.

**Test.** `test_lower_bound_of_the_control_confirms_nothing`, `test_lower_bound_counts_only_if_it_decides_the_order`

**Cost** (reasoned). About 400 bytes per disturbance in each cached result. A search in which the control never recovers, and
the advised run does not recover sooner, exits with 2.
