# A harmless fault hides another's slower fail-over

**Found by** a model's independent test of the verdict.

**Symptom.** A crash's fail-over of 4,010 against 2,010 ms is a harm to recovery. Beside a delay of 1 ms that ends, recovery is `unharmed`.
Liveness is `harmed` in both.

**Cause.** Each recovery time is compared as a mean over all faults, against a fixed margin.

**Fix.** A mean covers only the recoveries whose times differ materially, in either direction. This holds for all four recovery times.
A mean that was material before stays material, because only immaterial times leave it.

**Rejected.** Omitting only the faults without a stall leaves the dilution by faults that stall both arms equally. A mean per entry leaves
that by the entry's other occurrences. Comparing the worst recovery biases the t test against harmless advice.

**Limit.** A materially faster recovery still offsets a slower one of the same table in the mean. That hid a harm again, until
[each recovery was also compared on its own](bug-offset-recovery-means.md).

**Test.** `tests/verdict/test_recovery_means.py`

**Cost.** Measured on 400 draws of `benchmarks/false_alarms.py`, from `flapping*`, `periodic-bursts` and `rolling-restarts`, which have many
recoveries. Two were `harmed`, before and after. `inconclusive` rose from 11 to 14 for ordinary advice, and from 28 to 55 for risky advice.
