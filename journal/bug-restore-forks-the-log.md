# A restore forked the log

**Found by** a model's independent tests of the operator's tools and of client histories.

**Symptom.** Hosts were backed up in turn and restored as the guide said. A put that was acknowledged after the restore
vanished when the last host started. Restoring one node from a later backup replaced the log on all nodes.

**Cause.** The procedure deleted the signing records but kept the keys and the cluster id. The abandoned history's
certificates stayed valid, so two histories were.

**Fix.** `recover --restore` starts a new epoch from the named backups, and nodes refuse another epoch's data. Each epoch's
directory keeps its own and the previous `cluster.json`, so a backup of any epoch can be verified. For epochs that 0.2.0 replaced,
the public keys are derived from the private ones, and the backup's certificate selects them. `down --fence` keeps a host that
reboots during the procedure from starting the old epoch. The old steps are refused, because data without a signing record is no
longer intact (bug-missing-signing-record.md).

**Rejected.** Requiring backups of one instant: nothing can check that, and later backups stay valid. Letting `up` start the
epoch: each host would start its own.

**Test.** `tests/cli/test_cluster_restore.py` runs the guide's own commands.

**Cost.** A restore on several hosts copies `epochs/E/` and `cluster.json` to every host and client.
