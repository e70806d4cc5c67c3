# The check for 0.2.0's restore missed one cluster, and refused another

**Found by** a model's independent test of upgrades.

**Symptoms.** After a recovery with `live.data_directory`, 0.2.0's restore exited with 0 and restored nothing. A cluster of 99cec7e that
0.2.0 had recovered was refused, because `keys/0.signed` "was deleted".

**Cause.** The check inferred from `nodes/N/` that `keys/N.signed` had existed. That directory may be elsewhere, or predate the records.

**Fix.** The record has also existed if this release has run the node in this directory. Data of version 1 implies none.

**Limit.** In those two kinds of cluster, an old restore just before the first start of this release is not noticed. It changes no current data.

**Tests.** `test_guide_restores_a_backup_of_any_epoch`, `test_first_release_needs_no_records_after_a_recovery_by_an_earlier_one`. **Cost.** None.
