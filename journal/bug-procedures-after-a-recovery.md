# The guide's procedures used epoch 0's paths

**Found by** a model's independent test of the operator's tools.

**Symptom.** After a recovery, the documented backup and restore succeeded and restored nothing. A replacement host kept other
nodes' old disks, which a later `recover` counted as intact; it reported no loss and lost a put.

**Cause.** The guide named `nodes/` and `keys/*.signed`, and `recover` counted every data directory that it found locally.

**Fix.** `gact cluster paths` prints the current directories, and the guide's commands cover every epoch. A disk counts toward
the quorum only if its host's nodes have run in that directory, which `status/` shows. Scripts with the old steps delete
`keys/N.signed`; a later epoch keeps that file, and `up` refuses to start without it if epoch 0's data is present, or if the
node's data came with a copy.

**Rejected.** Deciding by the machine's addresses: on loopback, or with `--from`, they say nothing.

**Tests.** `test_guide_restores_a_backup_of_any_epoch`, `test_recovery_counts_no_disk_that_was_copied_with_a_directory`.

**Cost.** Other hosts' disks must be named with `--from`, and not merged into the local directory.
