# A crash in a fork abandoned its run

**Found by** a model that tested the verdict, with an injected exception.

**How it showed.** `gact explore --harm` ended with exit status 3 and stored no finding. The run that the fork came from
was abandoned too, with any violation in it.

**Cause.** The child's exception became a `RunError` in the middle of the parent's run, and `explore` takes a `RunError`
for a failure of the host.

**Fix.** A fork that fails three times raises `ForkError`. Its run names it in the manifest and continues. The verdict
requests it again as a trial, whose failure is an error of that job. If nothing requests it, the verdict is
`inconclusive` and quotes the error. `explore` stores the error beside the violations of the finished runs.

**A wrong guess.** The first fix left the request to the screening, which asks for missing forks only if nothing else explains
an `inconclusive`. The failed fork itself was such a reason, so a briefly full disk made the verdict `inconclusive` for good.

**Tests.** `test_crash_in_a_fork_is_a_finding_beside_the_violation_of_its_run`, with and without an advisor, and
`test_fork_that_failed_with_its_run_is_repeated_as_a_trial`.

**Cost.** A deterministic crash is computed three times in the run, and three times in each attempt of its trial.
