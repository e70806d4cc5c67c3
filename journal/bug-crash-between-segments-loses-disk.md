# A crash between two segments during a catch-up made an intact disk "damaged"

**Found by** a model's independent test of node storage under faults.

**Symptom.** A restarted node was killed, or its disk filled, just before it created a segment. Its next start called that segment missing,
so with f other nodes down the cluster halted.

**Cause.** bug-missing-last-segment.md assumed that the log has the checkpoint's vote round. An abstention raises that round without a record.

**Fix.** That of bug-complete-backup-refused.md: a segment is ended only after the next exists, so no crash reaches the check.

**Limit.** Data that an earlier release left in that state still counts as a lost disk, because it equals data without its last segment.

**Test.** `test_log_has_its_end_after_a_kill_at_each_step_between_segments`. **Cost.** None beyond that fix.
