# A partition that omitted some nodes counted as a time without a quorum

**Found by** a model's independent test of the guard and the verdict.

**Symptom.** With two of seven nodes down and one link cut, the log showed fail-overs of 4,380 and 3,049 ms. The verdict had 1,148 and
1,036 ms, and called liveness `unharmed`.

**Cause.** All groups but the largest counted as stopped. A node in no group reaches everybody, and can lead a quorum.

**Fix.** A time is an outage only if no running node has links to a quorum. Nodes that are `silent` or sign invalidly do not count toward it.
The overload test, which such a partition also blinded, uses the same rule. The deadlines still need at most f faulty nodes.

**Test.** `test_outage_is_a_time_in_which_no_node_reaches_a_quorum`

**Cost.** One matrix of links per suspected outage with a partition.
