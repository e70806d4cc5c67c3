# The upgrade step for an old restore could keep the abandoned history

**Found by** a model's independent test of upgrades.

**Symptom.** 0.2.0 had restored staggered backups, and the host with the latest one had not started since. `recover` called the three
current disks stale, and with `--accept-data-loss` kept that host's abandoned log.

**Cause.** The changelog said that any `recover` voids the abandoned history. It keeps the highest chain, which may be that one.

**Failed attempts.** Telling the operator which nodes to leave out, and naming the disks of the kept chain: a confirmed `recover` still kept the
abandoned log. Always preferring the quorum's chain is wrong for three rolled-back hosts beside a current one.

**Fix.** Those cases differ in whether the quorum has committed something else. A committed block conflicts with the highest chain if that has
another block at its height, or if the chain's checkpoint lacks one of its requests, which the session heads show without the blocks between.
A quorum stored the history that ran last, so `recover` keeps the one that more than n - q current disks hold. If neither or both do, or if disks that
have forgotten votes cannot be linked to the chain, it refuses even with `--accept-data-loss`, and lists the directories for `--restore`.

**Missed at first.** A model's independent test of this fix ran the quorum until its rounds passed the late host's, but its heights did not. A block
now also conflicts if too few rounds lie between it and the chain. That test also had one old copy refused; f stale disks are now tolerated beside
any disk of the chain that has a signing record.

**Limit.** A late host whose log has already replaced the others' leaves only one history. For current disks that look lagging, see
bug-hidden-abandoned-history.md.

**Tests.** `tests/standing/test_scripted_histories.py`, `test_recovery_names_unrecorded_data_that_is_ahead_of_the_other_disks`.

**Cost.** 0.3 ms per recovery of the stored cluster of 66a7e1c. More than f hosts that were rolled back to before a checkpoint now need `--restore`.
