# `check --set` changed more than its key, and missed the forks

**Found by** a model that tested the verdict's tools.

**How it showed.** After `max_replicate_count` was raised from 1 to 4, `--set` of a default value turned `harmed` into
`inconclusive`. Another `progress_deadline_ms` applied to the runs, but not to their forks.

**Cause.** The assignments were applied to the `[verdict]` table of the run's manifest, which has the limits before the
extension. `check_fork` read its own manifest.

**Fix.** They apply to the stored verdict's table, and the forks and trials of a recheck get their run's thresholds.

**Tests.** The end of `test_unfinished_extension_is_no_finished_experiment`, and
`test_other_progress_deadline_applies_to_forks_and_trials`.

**Cost.** None.
