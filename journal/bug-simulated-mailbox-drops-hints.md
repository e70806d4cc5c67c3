# The simulator dropped hints below the rate limit

**Found by** a model's independent test of the guard.

**Symptom.** With five hints a call and a latency of 600 ms, 145 of 345 answers lacked rows, and superseded hints were
accepted.

**Cause.** Hints occupied the mailbox before their arrival time. The count of dropped hints waited for an empty mailbox,
and the checker allowed that lag.

**Fix.** The simulated mailbox grows as needed, and counts of omitted lines have arrival times like hints. The guard
applies `rate` to what has arrived. With the feature `timed-omissions`, the checker allows no lag.

**Test.** `test_evaluation_accounts_for_whole_answers_of_a_slow_advisor` in tests/runtime/sim/test_advice.py.

**Cost.** A flood has 16 rows per call and node instead of 8.
