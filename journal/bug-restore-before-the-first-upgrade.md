# Data of 99cec7e that was restored just before the upgrade counted as intact

**Found by** a model's independent test of upgrades, as a lead. The fixing model reproduced it.

**Symptom.** Old data was copied into a directory of 99cec7e. `recover` reported no loss, and the first `up` gave that data signing records.

**Cause.** That release wrote no signing record, so the migration trusted any data of a node that had run in the directory.

**Fix.** Its `status/N` has the last committed height. Data whose blocks end below that height gets no record, and so is a lost disk.

**Limit.** The status file is not synced. If it is unreadable, or was restored too, this is bug-whole-directory-rollback.md.

**Test.** `test_data_restored_just_before_the_first_upgrade_is_not_intact`.

**Cost.** A node of 99cec7e that was killed while it caught up may not have stored its last commits, and rejoins as a lost disk at the upgrade.
A quorum has stored each committed block, so at most n - q nodes can be in that state.
