# Data without its last log segment counted as intact

**Found by** a model's independent test of upgrades, as a lead. The fixing model reproduced it.

**Symptoms.** `recover --restore` called such a backup intact, and restored an earlier state than the backup's. A start and a plain
`recover` normally notice the loss through the signing record, but did not if the node's last write was a checkpoint.

**Cause.** A segment is ended before the next is created, so a crash can also leave an ended last segment. A checkpoint has the
latest rounds without their blocks, and so satisfied the signing record.

**Fixes.** Data is damaged if its last segment is ended and its log's votes stop before the checkpoint's. A restore has no signing record,
so it counts no backup with an ended last segment as intact, and refuses unless another one is.

**Rejected.** Calling every ended last segment damaged: all nodes end their segments in the same round, so a power loss could halt the cluster.

**Limits.** bug-truncated-backups.md extends the rule for restores. A log that retains no safety record is not compared with its checkpoint.

**Tests.** `test_incomplete_backup_needs_an_acceptance`, `test_checkpoint_does_not_hide_a_missing_last_segment`.

**Cost.** Since bug-complete-backup-refused.md, only earlier releases leave an ended last segment. To restore only a backup that was taken after such a crash, the operator creates the empty file that the message names.
