# The upgrade step for an old restore could keep the abandoned history

**Found by** a model's independent test of upgrades.

**Symptom.** 0.2.0 had restored staggered backups, and the host with the latest one had not started since. `recover` called the three
current disks stale, and with `--accept-data-loss` kept that host's abandoned log.

**Cause.** The changelog said that any `recover` voids the abandoned history. It keeps the highest chain, which may be that one.

**Fix.** The step now leaves out nodes that have not committed with the others since the restore, and `recover` names them before it asks for the
confirmation. At first it missed a late host that had started; in a proven conflict it now names the disks of the chain that it would keep.

**Rejected.** Preferring the quorum's chain. The abandoned checkpoint is above it in round and height, so nothing proves a conflict. Three
rolled-back hosts beside one current disk without its record give the same files, and there the higher chain is the right one.

**Test.** `test_recovery_names_unrecorded_data_that_is_ahead_of_the_other_disks`,
`test_recovery_names_the_disks_of_the_kept_history_in_a_conflict`. **Cost.** None.
