# A finding ignored the seed whose run was stopped

**Found by** a model that tested the campaigns.

**How it showed.** One of four seeds exceeded `timeout_s`, and the other three made the finding `unharmed`. Harmful advice
can be what prolongs a run.

**Cause.** Only a deadline marked a run as stopped, only in `progress.json` of the latest invocation, and only for the
finding's overall status. Pooling also settled the `inconclusive` of a provisional verdict, whose trials were missing.

**Fix.** `ExperimentOutcome.list_open_dimensions` is the one rule: an experiment that has started or failed keeps its finding,
and its node count, from `unharmed` in each dimension that it has not cleared. `progress.json` carries the runs that any
invocation began. A seed that never started does not count, because the order of the jobs does not depend on results.

**Test.** `test_finding_is_not_unharmed_until_its_stopped_run_has_finished`.

**Cost.** While a campaign runs, its report shows a finding as `inconclusive` as long as one of its seeds is in progress.
