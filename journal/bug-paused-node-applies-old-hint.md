# A paused node applied a hint from before its pause

**Found by** a model's reading of the guard, and confirmed in the simulator.

**Symptom.** A node that was paused for 16 s applied, at its first evaluation, the hint that had arrived before.

**Cause.** The rule `late` judged only the arrival.

**Fix.** A hint is also late if it has waited longer than a running node goes without an evaluation: the round's
timeout and a round interval, and then the deadline. The deadline alone would not do, since every hint of a round that
times out waits for that timeout. A first version used the envelope's largest timeout, and missed a pause of 5 s that a
model's independent test had seen. The node still holds its previous values through two misses.

**Test.** `test_paused_node_applies_no_hint_from_before_its_pause` in tests/runtime/sim/test_advice.py, and
`test_hint_expires_during_a_pause` in tests/guard/test_measurements.py.

**Cost.** One more miss after a long pause.
