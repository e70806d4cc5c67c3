# A live advisor's first call was dated on the clock of its setup

**Found by** a model that reran an earlier test of late hints on two busy cores.

**Symptom.** In 2 of 12 runs a late hint was accepted. In the one examined, the first call had the time 6.96 s and the second 1.96 s,
so the hint seemed to precede its call. The export takes the running maximum of these times, which empties the first steps.

**Cause.** The host resets its clock when it learns of time zero. The nodes' first reports could arrive before that.

**Fix.** The host accepts connections, but reads no report until its clock has started.

**Test.** `test_report_that_precedes_time_zero_of_the_host_is_dated_after_it`.

**Cost.** The first call waits for the host's release, which was about 0.1 s later than usual in that run.
