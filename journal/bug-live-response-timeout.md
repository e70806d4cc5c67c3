# A live run ignored `response_timeout_s`

**Found by** a model's independent test of the guard.

**Symptom.** An answer that took 10 s passed a timeout of 3 s, and the verdict was `unharmed`.

**Cause.** The host compared the time only for the answer that was open at the end of the run.

**Fix.** A watchdog checks the open answer every 50 ms. The host's own delays do not count: a modelled latency, a pause
in a flood, or a suspension. An experiment keeps the failure. Ending the advisor, as the simulator does, would have
ended a standing cluster's advice after one slow answer, so the calls continue, and a standing cluster clears the state.

**Test.** `test_slow_answer_is_reported_while_the_advisor_runs` in tests/advisors/hosting/test_host.py.

**Cost.** A live run with one such answer is `inconclusive`, as the manual says.
