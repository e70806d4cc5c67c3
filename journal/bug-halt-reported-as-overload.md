# A halt by selective sending was an overload

**Found by** a model, as the remainder of [another fix](bug-byzantine-halt-blamed-on-baseline.md).

**Symptom.** With one of four nodes crashed, a `selective-send` node or a partition that omits a node stops commits. The control "could
not carry the load", which made earlier harms `inconclusive`.

**Cause.** The schedule still allows a quorum, so the overload test counted the commands of the halt.

**Fix.** The test skips a stall that lasts until the end of an interval with more than f faulty nodes.

**Failed attempt.** Also skipping each earlier gap above 5T hid a real overload of a cluster that committed now and then.

**Test.** `test_halt_by_selective_sending_excuses_no_earlier_harm` and `test_halt_by_a_partition_that_omits_a_node_is_no_overload`

**Cost.** Measured on 20 simulated schedules: all 6 false overloads disappeared. Of 8 real ones, 6 are still reported. The other 2 runs
halt for good within their first 5T, which leaves no evidence, as after crashes.
