# A late sync response stopped a correct node for good

**Found by** a model that tested the core of 0.4.0.

**Symptom.** After partitions and delays within f, a node reported a fork, exited, and refused each restart. The simulator printed
`agreement FAILED`.

**Cause.** The node took each certified block of a later round than its committed one for a descendant. That holds for a directly committed
block. A snapshot's anchor can be committed as an ancestor, after a rival was certified. Any member could send that rival.

**Fix.** For an anchor, the bound is the round of the snapshot's QC (conflict-rule.md). A false finding of 0.4.0 names a height of at most
its checkpoint's plus one, so a start drops such a finding. A true one of that form is dropped too. The node then finds it again if its
peers still have the evidence, and otherwise keeps the log that a snapshot replaces.

**Tests.** `test_late_rival_of_a_snapshots_anchor_stops_no_node`; `test_schedules_catch_a_node_that_takes_an_anchor_for_directly_committed`
plants the old bound. `test_only_a_conflict_that_0_4_0_may_have_invented_is_dropped`.

**Wrong guess.** The first schedules replayed every old response, and never reached the bug in Jolteon at n = 4: those responses filled the gap,
so the node needed no snapshot.

**Cost.** None measured.
