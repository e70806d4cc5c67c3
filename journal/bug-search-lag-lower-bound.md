# A search confirmed a ratio of two lower bounds of a lag

**Found by** a model's independent test of the research tools.

**Symptom.** With a node that lagged to the end of both arms, `gact search --objective max_node_lag_ms` confirmed a harm ratio
of 4.09, which reflected only the lengths of the runs.

**Cause.** The fix in bug-search-recovery-lower-bound.md covered only recovery times. The search ignored `is_node_lag_open`
and `is_commit_gap_open`.

**Fix.** `is_comparable` applies to both objectives too.

**Test.** `test_lag_that_outlasts_the_control_confirms_nothing`,
`test_lower_bound_of_a_lag_or_gap_counts_only_if_it_decides_the_order`

**Cost** (reasoned). A search exits with 2 if that time is not comparable in any trial, or on one confirmation seed.
