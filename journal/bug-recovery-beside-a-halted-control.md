# Recovery was `unharmed` beside a control that had halted

**Found by** a model that fixed the deadline of `progress` under rolling restarts.

**How it showed.** Both arms halted from 2 s to the end. Liveness was `baseline_defect`, but recovery was `unharmed`,
although no catch-up ended in either arm.

**Cause.** Recovery has no promise of its own, so only an overloaded control made it a `baseline_defect`.

**Fix.** A control that fails `progress` does that too, if there are recoveries to compare.

**Test.** `test_control_that_fails_progress_is_no_standard_for_recovery`.

**Cost.** A harm to recovery beside such a control is still listed, but the status is `baseline_defect`, as for liveness.
