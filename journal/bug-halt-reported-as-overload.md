# A halt by selective sending was an overload

**Found by** a model, as the remainder of [another fix](bug-byzantine-halt-blamed-on-baseline.md).

**Symptom.** With one of four nodes crashed, a `selective-send` node or a partition that omits a node stops commits. The control "could
not carry the load", which made earlier harms `inconclusive`.

**Cause.** The schedule still allows a quorum, so the overload test counted the commands of the halt.

**Fix.** While more than f nodes are faulty, the test skips each commit gap above 5T, and each stall that lasts until that interval ends.
Shorter stalls count, because an overloaded cluster fails views too.

**Test.** `test_halt_by_selective_sending_excuses_no_earlier_harm` and `test_halt_by_a_partition_that_omits_a_node_is_no_overload`

**Cost.** Measured on 30 simulated schedules: all 9 false overloads disappeared. A real overload is not reported if such halts cover
nearly the whole run, as with crashes; that was so in 8 of the 10 overloaded runs.
