# The advisors' trials and live runs ignored the deadline

**Found by** a model that tested the campaigns.

**How it showed.** With `--deadline 15s` and a model that loads for 10 s at each of four sizes, the report came after 46 s.
A campaign of live runs started runs that could not end in time.

**Cause.** Only the supervisor had the deadline, and the trials precede it. It also limited the jobs' durations only once a
simulated job had shown the host's speed, which a live run does not depend on.

**Fix.** The trials stop at the deadline, and their experiments stay pending. A live run's estimate is compared with the
remaining time from the start, without the simulator's slowdown.

**Tests.** `test_deadline_stops_the_trial_of_an_advisor` and `test_live_run_that_would_end_too_late_does_not_start`.

**Not covered.** A resumption first verifies the stored results and advisors, and a campaign first copies its advisors.
Neither step is interrupted.
