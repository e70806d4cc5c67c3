# A halt by a silent and a crashed node was a `baseline_defect`

**Found by** a model's independent test of the guard and the verdict.

**Symptom.** With one of four nodes silent and one crashed, the control "could not carry the load ... while it had a quorum".

**Cause.** The overload test skipped times with more than f stopped nodes, but did not count Byzantine ones.

**Fix.** It skips the times without a quorum of voters. An overload that shows only while more than f nodes are faulty is reported,
and is `inconclusive`.

**Failed attempt.** Skipping all times with more than f faulty nodes hid a real overload beside a Byzantine node that still voted.

**Test.** `test_halt_by_a_byzantine_and_a_crashed_node_is_no_baseline_defect`

**Cost.** The overload test runs twice.
