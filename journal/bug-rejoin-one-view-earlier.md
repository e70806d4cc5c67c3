# `recover` missed that a replacement could rejoin one view earlier

**Found by** a model's independent test of the fix in bug-rejoin-on-an-unstored-qc.md.

**Symptom.** At n = 6, a leader's host lost its outbound link at a view boundary, and was fenced, copied and replaced. A second
host was fenced in the next view. `recover` took both copies without a confirmation, and lost a put that the others had committed.

**Cause.** A replacement counts two views from its peers' view, which can be one below that of its own last vote.

**Fix.** With at most 2(n − q) intact disks, only those that voted in the last entered view count as stopped together.

**Test.** `test_nodes_may_have_rejoined_on_a_qc_that_no_copy_has` with the offset 1.

**Cost.** For n > 3f + 2, a bare quorum that was stopped across a view boundary needs `--accept-data-loss`.

**Open.** A model's independent test lost a put in the same way at n = 4, with three copies. The rejoined nodes had signed only TCs,
a proposal and the one QC that no copy had stored. Counting only the last view for any number of disks should close this, but would
also ask for a confirmation after some ordinary stops; it was not tried. `test_three_copies_of_different_views_need_a_confirmation`
is expected to fail.
