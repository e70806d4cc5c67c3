# `recover` on a host that had missed an epoch discarded that epoch

**Found by** a model's independent test of the operator's tools.

**Symptom.** With `live.data_directory`, a host missed step 4 of one recovery, and ran the next one with fresh copies of all hosts.
It counted all disks as intact, created a second epoch 1 from epoch 0's, and lost every later put without a confirmation.

**Cause.** Such a copy's `cluster.json` names the original's data, so the search ignored it, and skipped disks of other epochs.

**Fix.** `--from` and `--restore` refuse a copy that knows an epoch of this cluster, at or after the directory's own, which the
directory does not. The sessions' keys identify the cluster, because no recovery changes them.

**Test.** `test_directory_that_missed_an_epoch_cannot_recover`.

**Cost.** None.
