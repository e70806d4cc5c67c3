# A later job's failure hid a failed promise

**Found by** a model that tested the campaigns.

**How it showed.** The first run failed `progress`, and the advisor did not start for a later job. The exit status was 3,
`failed_promises` was empty, and `junit.xml` had no failure. The same would have hidden `agreement`.

**Cause.** The tables knew a promise only through a verdict, and an experiment with a failed job has none. The provisional
verdict was stored only under `--deadline`, and was ignored after a failure.

**Fix.** `read_outcomes` reads the stored summaries of an unfinished experiment's runs, trials and replay, so a violation
needs no verdict. A provisional verdict with a harm is always stored, and counts after a failure too; its `unharmed`
dimensions then become `inconclusive`. If an error such as a full disk ends `gact campaign` or `gact run`, a recorded
failure still gives exit status 1, and the campaign still tries to write `junit.xml`.

**Rejected.** Storing every provisional verdict looked sufficient. But the first verdict job waits for both arms, so it
never runs if the control fails. Computing a verdict for each unfinished experiment at the end would overrun a deadline.

Storing more provisional verdicts exposed another mistake: the repairs of a resumption took them for stored ones, and so
protected the digests of runs that may be repeated. They now read only stored verdicts.

**Tests.** `test_failed_promise_outlasts_a_later_job` and `test_failed_promise_outlasts_an_error_of_a_single_run`.

**Cost.** Reading a campaign's state decodes one summary per run and trial of its unfinished experiments.

**Not covered.** A speculative pair that the finished verdict did not need is deleted, whatever it shows. Counting it would
make the result depend on the number of workers.
