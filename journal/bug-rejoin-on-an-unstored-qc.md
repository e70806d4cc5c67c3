# `recover` missed that copied nodes could rejoin on a QC that no copy had

**Found by** a model's independent review of the check for copies that were fenced in turn.

**Symptom.** At n = 6, two nodes are fenced and copied in view v. Two more stop after their votes for the first block of view v + 2, and
before its QC reaches them. That QC lets the first two rejoin and commit with the other two, but `recover` took the four copies without
`--accept-data-loss`.

**Cause.** The check counted views back from the highest certified block on the copies, which was still of view v + 1.

**Fix.** It counts from the last round that a stored certificate entered. A timeout raises the stored vote round too, so a quorum has
always reached the view before that one, and n <= 3f + 2 still needs no confirmation.

**Failed attempt.** It showed only on disks written in virtual time. On live nodes with rounds of 5 to 8 s, `down --fence` never fell
between the vote and the QC: either the early nodes did not rejoin, or `recover` refused.

**Tests.** `test_nodes_may_have_rejoined_on_a_qc_that_no_copy_has`, `test_bare_quorum_needs_no_confirmation_after_views_without_a_block`.

**Cost.** No additional reads. For n > 3f + 2, views that ended in timeouts now also count toward the confirmation.
