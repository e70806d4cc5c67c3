# Hints beyond the trace's byte limits were only counted

**Found by** a model's review of the fix in bug-untraced-hints.md.

**Symptom.** An answer of 1,500 hints gave 1,024 rows per node. Of 100 long malformed lines, only 66 were read. The
limit of 256 KiB per record was not in the manual.

**Cause.** The host read an answer to its end at once, so it had to drop what exceeded a budget per call.

**Fix.** The budgets are rates. The host reads one part of an answer per round interval, sends each node one record of
its excess per interval, and reads on only when none is left. The pipe holds the rest, and the advisor is busy. Parts
stay with their call, also in the log of answers, the `recorded` advisor and `gact export`. Live, the excess of a call
that was skipped is now sent too.

The first version reported an answer that was still throttled at the end of a live run as a hang. A run at 49 nodes showed
that; `test_throttled_answer_at_the_end_of_a_run_is_no_hang` covers it.

**Rejected.** Sending all records at once and pausing afterwards has the same mean rate, but one answer can put
megabytes into each of 1,000 mailboxes. Giving the rest of an answer to later calls is simpler, but pairs hints with
observations that the advisor never saw. A separate log in the host would not be the node's trace, nor have a bound.

**Test.** `test_every_hint_has_a_row` in tests/advisors/test_hint_counts.py;
`test_lines_beyond_the_limit_reach_each_node_in_paced_records`. Tests that asserted the counts now assert the lines.

**Cost.** A flood delays the advisor's next call, for all nodes: 100 random lines of 256 bytes take 1.6 s. The nodes are
in baseline mode meanwhile. What still waits when a run ends reaches no node, and has no row.

**The end of a run (open).** No node has applied or rejected those hints, and the trace holds only the nodes' evaluations. Three
ways to give them rows were rejected on paper. Extending the run lets an advisor change its length against the control's. Lifting
the throttle near the end removes the bound on a node's work, and the last evaluation is not known in advance. Rows from the host
would not replay from the nodes' inputs.
