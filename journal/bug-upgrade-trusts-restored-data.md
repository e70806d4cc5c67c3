# After an upgrade, restored data could count as intact, or revive an abandoned log

**Found by** a model's independent test of upgrades.

**Symptoms.** A copy for a replacement host that was stored under 99cec7e repeated the migration of signing records, so old data
counted as intact and a put was lost. Separately, a cluster that 0.2.0 had returned to a backup still has two valid histories in one
epoch. Restoring one node from a backup of the abandoned one replaced the log on all nodes.

**Causes.** The migration depended on the version of `standing.json` alone. A start accepted data that was any distance ahead of its
signing record.

**Fixes.** The migration also needs data of version 1, and a node that has run in this directory. A start refuses data of an earlier
release with more than four votes that its signing record lacks; a crash explains at most two.

**Limit.** Without the signing record, nothing tells the two histories apart. One `recover` after the upgrade voids the abandoned one.

**Tests.** `test_old_settings_do_not_make_restored_data_intact`, `test_earlier_data_far_ahead_of_the_record_is_refused_and_unchanged`.

**Failed attempts.** `recover` at first looked for other hosts' data versions in its own directory, and so counted none of their disks
(`test_copies_of_the_first_release_count_without_signing_records`). Refusing such data of any version also stopped a node whose signing record alone was restored, which is harmless.

**Cost.** At an upgrade, that node does not start either.
