# The fallback came after more than three rounds

**Found by** a model's independent test of the guard.

**Symptom.** A silent advisor caused the fallback at the fourth round, and one that answered every other round kept the
nodes advised. The checker passed both.

**Cause.** An accepted hint made empty evaluations within 1.25 round intervals successes, even if its own evaluation was
a miss. The checker had the same rule.

**Fix.** Every evaluation without an accepted hint is a miss. If a certificate overtook a punctual answer, the next
evaluation restores the streak and the miss window, once per up-to-date hint. The manifest's feature `strict-misses`
selects the checker's rule. A first attempt judged punctuality by the node's clock alone. A node cannot tell a leader's
early entry from a slow answer, so an overloaded advisor stayed advised; the host's `call_age_ms` now decides.

**Test.** `test_silence_causes_the_fallback_at_the_third_evaluation` and its neighbors in tests/guard/test_guard.py, and
the restored assertion of the mode in `test_false_timeouts_of_f_nodes_do_not_occupy_the_advisor`.

**Cost.** With `fallback_round_count = 1`, an overtaken answer causes a fallback.
