# `recover` kept an abandoned history beside disks that looked lagging

**Found by** a model's review of the fix in bug-upgrade-step-keeps-abandoned-log.md.

**Symptom.** After a restore by 0.2.0, one host kept a higher, abandoned chain. Its checkpoint hid the fork, so
`recover --accept-data-loss` took the other disks for lagging, and dropped their later puts.

**Cause.** Disks that no stored block links to the highest chain counted as lagging unless a QC showed that they had forgotten a vote. The
blocks that could prove either case are deleted.

**Fix.** The chain's holders must now show that it was not abandoned. Either more than n − q of them have signing records, which the old
restore deleted, or one has a record and data of version 4, whose release restores only into a new epoch. Otherwise `recover` refuses, and
lists both groups of directories for `--restore`. The first fix ignored the other disks if they had no records, so a test of it still
lost a put; now each of them counts.

**Rejected.** Relying on the missing record alone: a start by 0.2.0 rebuilds it, even without a peer.

**Open.** The evidence of version 4 assumes the upgrade step, which is to recover before the first `up`. Untried: record in each epoch
which release created it, and trust that instead of a disk's version. It would also settle bug-lost-records-taken-for-old-restore.md.

**Test.** `tests/cli/test_hidden_abandoned_history.py`.

**Cost.** One read of `genesis` per holder. If at most n − q disks of an earlier release hold the chain, and another lags behind their
checkpoint, the operator has to choose with `--restore`.
