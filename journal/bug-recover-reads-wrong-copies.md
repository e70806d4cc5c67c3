# `recover` claimed that nothing was lost, from the wrong copies

**Found by** a model's independent test of the operator's tools.

**Symptom.** With `nodes.old/` in a copy, or with stale backups of whole hosts, it printed "No acknowledged command is lost",
and lost one.

**Cause.** It read every directory named like a node, `epochs/N/` included, ignored conflicts below the highest checkpoint, and
took each copy for current.

**Fix.** Of a cluster directory it reads only what the nodes would open. Elsewhere, two directories of one node are refused.
Two certified blocks of one round, or a later one at a committed height, are a conflict and need `--accept-data-loss`. Data
counts as intact only beside its signing record. With copies, the summary states what they show: the commands up to the copy.

**Limit.** A copy of a stopped host equals, byte for byte, a backup that was made before the host ran again. The procedure
therefore begins with `down --fence`, and `recover` counts only copies that have the fence (bug-unfenced-backups.md).

**Tests.** `test_recovery_of_a_fenced_cluster_counts_no_earlier_copy`,
`test_recovery_counts_no_copies_that_are_older_than_a_signing_record`,
`test_recovery_counts_no_disk_that_was_copied_with_a_directory`, `test_conflict_below_the_highest_checkpoint_is_reported`.

**Cost.** `--from` with data directories alone needs the copies of `keys/` too, or the confirmation.
