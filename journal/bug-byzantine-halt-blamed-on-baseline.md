# A halt by a silent and a crashed node was a `baseline_defect`

**Found by** a model's independent test of the guard and the verdict.

**Symptom.** With one of four nodes silent and one crashed, the control "could not carry the load ... while it had a quorum".

**Cause.** The overload test skipped times with more than f stopped nodes, but did not count Byzantine ones.

**Fix.** It counts them during their windows. More than f Byzantine nodes still make an overload `inconclusive` by their own rule.

**Test.** `test_halt_by_a_byzantine_and_a_crashed_node_is_no_baseline_defect`

**Cost.** A real overload that shows only in such times is not reported.
