# `gact confirm` rejected a harm without the advice, and lost live violations

**Found by** a model that tested the verdict's tools, with the simulator in place of the live runs.

**How it showed.** If the advisor crashed in the live runs, their nodes fell back, no pair lost, and the harm was
`rejected`. If the harm was a failed promise and it failed live too, the exit status was 0. That failure was stored only
through the values of valid pairs, so an invalid control or an interruption lost it, and the next `confirm` deleted its runs.

**Cause.** `confirm/trials.py` had its own list of what invalidates a run, which lacked the advisor. It also removed the
harm's own promise from `failed_promises`.

**Fix.** It uses the verdict's `list_distortions` and `describe_advisor_failure`. As in a verdict, a loss counts although
the advisor failed, and its absence does not. `failed_promises` has every promise. After an error, and before it replaces
earlier runs, `confirm` reads the promises of the finished runs themselves.

**Tests.** `test_live_runs_whose_advisor_died_reject_no_harm` and
`test_promise_that_fails_live_is_kept_whatever_its_control_does`. Both simulate the live runs.

**Cost.** `confirmation.json` has format version 2. Reading version 1 adds the harm's promise if a live pair failed it.
