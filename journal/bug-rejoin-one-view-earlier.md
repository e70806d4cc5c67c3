# `recover` missed that a replacement could rejoin one view earlier

**Found by** a model's independent test of the fix in bug-rejoin-on-an-unstored-qc.md.

**Symptom.** At n = 6, a leader's host lost its outbound link at a view boundary, and was fenced, copied and replaced. A second
host was fenced in the next view. `recover` took both copies without a confirmation, and lost a put that the others had committed.

**Cause.** A replacement counts two views from its peers' view, which can be one below that of its own last vote.

**Fix.** With at most 2(n − q) intact disks, only those that voted in the last entered view count as stopped together.

**Test.** `test_nodes_may_have_rejoined_on_a_qc_that_no_copy_has` with the offset 1.

**Cost.** For n > 3f + 2, a bare quorum that was stopped across a view boundary needs `--accept-data-loss`.

**Replaced.** A model's independent test lost a put in the same way at n = 4. See bug-copies-fenced-in-turn.md.
