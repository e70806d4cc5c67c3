# After a second restore of one backup, `gact log` showed discarded puts as current

**Found by** a model's independent test of [the previous fix](bug-log-after-restores-and-restarts.md), which introduced it.

**Symptom.** Restore a backup, put, recover, put at height 523, and restore the same backup. No warning named the heights from 513.

**Cause.** An epoch was identified by its anchor's digest, but one backup always gives the same anchor. The second restore's start counted
as a repetition of the first, and only a start limited the heights of earlier rows.

**Fix.** Anchors carry their epoch's number. A start and an epoch's first commit name it by the digest of the anchor's child, which covers
that epoch's signatures. Rows known to predate the current epoch are limited to its anchor's height, even if the node has no start in it.

**Failed attempt.** Treating the first commit as the epoch's start. With retention and old data, a node repeats that commit after later
rows of the same epoch, which were then called superseded.

**Tests.** `tests/cli/test_log_rows.py`. **Cost.** One dictionary lookup per row; not timed.
