# A harmless fault hides another's slower fail-over (open)

**Found by** a model's independent test of the verdict.

**Symptom.** A crash's fail-over of 4,010 against 2,010 ms is a harm to recovery. Beside a delay of 1 ms that ends, recovery is `unharmed`.
Liveness is `harmed` in both.

**Cause.** Each recovery time is compared as a mean over all faults, against a fixed margin.

**Fix.** None was tried. A mean per entry of `[[faults]]`, or over the faults that stall a run, should suffice. Either changes the
error rates, so it needs a run of `benchmarks/false_alarms.py`.

**Test.** `test_harmless_fault_that_ends_hides_no_slower_failover` is expected to fail.
