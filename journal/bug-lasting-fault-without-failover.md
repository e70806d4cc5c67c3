# A fault that outlasted the run had no fail-over

**Found by** a model's independent test of the guard and the verdict.

**Symptom.** A leader's crash from 25 s to 40 s gave recovery `harmed`, with 4,211 against 2,211 ms. The same crash until 1,000 s gave `unharmed`.

**Cause.** The fail-over belonged to the recovery, which exists only after a fault's end.

**Fix.** A fault that begins under load has a row with only its fail-over. One that is present from the start has none, because no
working leader is replaced.

**Regressions of the first fix.** A fault that ended in only one of the runs raised a TypeError. A lasting delay of 1 ms halved the mean
fail-over and hid a crash's harm, so such a fault now enters a mean with others only if it stalls a run. Pooling took a fail-over that
never ended for a measurement, so a halt with such a time or a lasting fault now leaves recovery `inconclusive` too.

**Test.** `test_fault_that_outlasts_the_run_has_only_a_failover`, `tests/verdict/test_schedules.py`

**Cost.** Replicate pairs for a recovery time of such an experiment are not shortened.
