# Uniform arrivals offered the wrong rate

Found by a model's independent test of the verdict.

**Symptom.** With `arrivals = "uniform"` and 4,096 sessions, a load of 3,000 commands offered 2,358 or 4,096.

**Cause.** Every session started after half a gap, so all counts were rounded alike, and equal sessions sent at the same instant.

**Fix.** Successive sessions are one golden ratio of a gap apart, which keeps the total near the rate at all times. The checkers rebuild
commands from the seed, so the clients' evidence has version 3, and earlier versions are rebuilt without the phases.

**Test.** `test_uniform_arrivals_of_many_sessions_offer_the_rate_in_each_second` in `tests/load/test_workload.py`

**Cost.** An experiment with uniform arrivals and several sessions has another load than in 0.2.0.
