# `recover` kept an abandoned history beside disks that looked lagging

**Found by** a model's review of the fix in bug-upgrade-step-keeps-abandoned-log.md.

**Symptom.** After a restore by 0.2.0, one host kept a higher, abandoned chain. Its checkpoint hid the fork, so
`recover --accept-data-loss` took the other disks for lagging, and dropped their later puts.

**Cause.** Disks that no stored block links to the highest chain counted as lagging unless a QC showed that they had forgotten a vote. The
blocks that could prove either case are deleted.

**Failed attempts.** The chain's holders had to show that it was not abandoned: more than n − q of them had signing records, which the old
restore deleted, or one had a record and data of version 4. Neither shows it. A start by 0.2.0 rebuilds the record without a peer, and one
`up` without a quorum upgrades the data. Copies of hosts from before the restore have records too, which the fixing model found.

**Fix.** `cluster.json` has `has_single_history`, which only the creation of an epoch by this release sets. Earlier releases refuse that
file, so they cannot have restored within the epoch. In any other epoch, an unlinked disk counts as lagging only if more than n − q intact,
current disks hold the chain, so that each quorum includes one. Otherwise `recover` refuses, and lists both groups of directories for
`--restore`. The inferences from records and data versions are deleted.

**Test.** `tests/standing/test_hidden_abandoned_history.py`.

**Cost.** Reasoned: until its first recovery, an upgraded cluster with a node that lags behind the checkpoint needs `--restore` if at most
n − q up-to-date disks are intact and current. On several hosts, only fenced copies count.
