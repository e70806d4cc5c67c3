# A fail-over took 0 ms

**Found by** a model's independent test, as a lead.

**Symptom.** A partition into equal `groups`, and a crash that began with it, had a `failover_ms` of 0 or of about
700 ms, depending on the partition's start within a round.

**Cause.** A commit that was in flight ended the fail-over. It fell into the time without a quorum, which is omitted.

**Fix.** The fail-over ends at the next commit with a quorum, like the other recovery times.

**Test.** tests/checks/test_failover.py.

**Cost.** None.
