# `gact explain` measured another commit gap than the verdict

Found by a model's independent test of the tools.

**Symptom.** After a fault that took the quorum, the verdict's `max_commit_gap_ms` was 13,782, and the explanation's 782.

**Cause.** The whole run's gap includes outages, but the trials omitted them, and the verdict gave it the window of the longest gap with a quorum.

**Fix.** Trials omit outages only for a phase's gap. A run's summary stores the start of its longest gap, which gives the window.

**Test.** `test_commit_gap_of_the_whole_run_includes_the_time_without_a_quorum` in `tests/explain/test_runner.py`

**Cost.** None. A stored verdict keeps its window until it is recomputed.
