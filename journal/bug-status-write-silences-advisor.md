# One failed status write silenced the advisor

**Found by** a model's independent test of request histories under faults.

**Symptom.** After a few seconds of a full disk, the advisor's host stayed alive but never answered again.

**Cause.** The write raised between the start of a call and the scheduling of its answer, so the caller stayed busy.
The link's server took the `OSError` for a lost connection.

**Fix.** An interim status is optional, and is retried every 2 s. An experiment's logs of answers and observations had
the same flaw; a failure to write them now ends the host, which voids the run.

**Test.** `test_advice_continues_while_the_status_cannot_be_written` in tests/advisors/hosting/test_host.py.

**Cost.** None.
