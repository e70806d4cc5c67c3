# A repeated live control invalidated finished verdicts

Found by reading the fix for rebuilt simulated controls, which did not cover live ones.

**Symptom.** A campaign repeated a damaged shared control for its unfinished experiments. `check` and `replay` of the finished ones
then exited with 1 for good, and said that the verdict was computed from another run.

**Cause.** A live run never has the same evidence twice.

**Fix.** The campaign marks a run that replaces a damaged one. For a marked control, `check` verifies the new run, says so, and keeps
the stored verdict. Any other exchanged run is still a mismatch. Deciding the finished experiments again was rejected: it could replace a
stored harm with something milder.

**Test.** `test_repeated_live_control_leaves_finished_verdicts_checkable` in `tests/campaign/test_resumption.py`

**Cost.** The comparison with the lost control cannot be verified again.
