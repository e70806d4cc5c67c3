# A deleted checkpoint, a stale acceptance, and a racing read

**Found by** a model that read the operator's tools of 0.4.0. Each was first reproduced by its test.

**A disk without its checkpoint stayed intact** while its first segment remained. After the node's own checkpoint that is right, because the log
has every block. After a fetched one, or in a later epoch, the disk counted as a copy of blocks that it could not execute. A start now finds
such a disk damaged: its log lacks a block at or below a snapshot that it names. *Failed attempt:* taking any gap for damage, as `--restore`
does. It failed 20 storage tests, whose records skip heights. Test: `test_deleted_checkpoint_is_a_loss_unless_the_log_has_every_block`.

**`accept-incomplete` travelled into later backups**, if the accepted directory became a node's data. It then accepted any later damage. A start now
removes it. Test: `test_acceptance_does_not_outlive_a_start_into_a_later_backup`.

**In an epoch of 0.2.0, `up` could refuse falsely.** It reads the disks of running nodes, and a read that overlaps a checkpoint or a new segment looks
like damage. It now repeats such a read, up to 16 times, until it agrees with the status that the node has stored. The test,
`test_crashed_node_starts_beside_peers_whose_disks_advance_during_the_check`, injects the failed reads. We did not see the race on live nodes.

**Cost.** None measured.
