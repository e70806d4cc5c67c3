# A restore dropped the state with which its epoch began

**Found by** a model that tested backups of 0.4.0.

**Symptom.** After a recovery, a backup's `checkpoint` was damaged. With `accept-incomplete`, the restore started an empty cluster, although the backup's
log and the epoch's initial checkpoint were intact.

**Cause.** `recover` starts from the epoch's initial state, but `--restore` started from an empty one.

**Fix.** A restore adds the initial state of the backups' epoch, which is verified like any disk.

**Test.** `test_accepted_backup_without_its_checkpoint_keeps_the_initial_state_of_its_epoch`.
