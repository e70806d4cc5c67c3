# A search counted an unmeasured recovery time as 0 ms

**Found by** a model's independent test of the research tools.

**Symptom.** With a crash that ended after the load, `gact search --objective drain_ms` confirmed a harm ratio of 18,000.
The control had drained and ended before the fault did.

**Cause.** Each arm was reduced to its longest recovery time separately, with 0 for a missing one.

**Fix.** Each run keeps its times by disturbance, and a pair compares only those that both arms have. A search exits
with 2 if no trial has such a time, or if a confirmation seed lacks one. Refusing all faults that end after the load was
rejected, because both arms can measure the recovery from a loss of quorum that ends then.

**Test.** `tests/search/test_recoveries.py`

**Cost** (reasoned). Up to four more numbers per disturbance in each cached result. The refusal comes after the trials.
