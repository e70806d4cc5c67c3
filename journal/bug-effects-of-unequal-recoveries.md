# Pooled effects compared unequal recoveries, and hid a control's lower bound

**Found by** a model's independent test of the research tools. The two mistakes in `compare DIR_A DIR_B` were found by reading.

**Symptom.** With a fault that ended after the control had, the effect on `catch_up_ms` was 1.72, although the common recovery
was equal. With controls that ended before they caught up, it was 10.5, and `effects.parquet` showed no lower bound.

**Cause.** Each run was reduced to its longest recovery time separately, also in `compare`. The table, the figure's CSV file and
the comparison of two campaigns counted only the advised runs' lower bounds.

**Fix.** Effects pair the recoveries with the verdict's `iterate_recovery_pairs`. Both files have `control_open_count`, and
`compare` marks an effect with such a control as an upper bound. Dropping those recoveries, as a verdict does, was rejected:
the longest catch-up would then omit one that never ended in either run.

**Test.** `tests/report/test_recovery_effects.py`

**Cost** (reasoned). One more column in both files, and `open_counts` in each effect of `compare --json`.
