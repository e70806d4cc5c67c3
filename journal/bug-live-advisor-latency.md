# A built-in advisor was faster live than simulated

**Found by** a model's independent test of the verdict.

**Symptom.** With a latency of 700 ms, the advisor answered every 400 ms round live, and the two runtimes gave opposite
verdicts.

**Cause.** Live, the latency counted from the observation, even if the call had waited for the previous answer.

**Fix.** It counts from the call's start, as in the simulator and for external advisors.

**Test.** `test_latency_of_a_waiting_call_counts_from_its_start` in tests/advisors/hosting/test_host.py.

**Cost.** None.
