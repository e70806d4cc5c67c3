# A restore skipped a backup that it could not read

**Found by** a model that tested backups of 0.4.0.

**Symptom.** Hosts took turns to copy their data into one directory. The last copy had an acknowledged put, but its volume returned errors, or its
directory was still empty. `recover --restore` exited with 0, and `get` returned no value. With one file in that directory, it was refused.

**Cause.** The search for data directories ignored each error of `os.walk`, and counted a directory only if it could list a node's file there.

**Fix.** The search also returns each path that may have been a node's data: a directory that it cannot list, an entry that it cannot follow, and
a directory with a node's name that has neither data nor subdirectories. A restore refuses them, and changes nothing. `lost+found` is exempt, since only
root can read it. Data directories beside a `cluster.json` were skipped too, and are now found.

A model that tested this fix found that a copy with only `lost+found/` still passed, as a directory with a subdirectory. That one and `replaced/` no longer count.
An empty directory with another name, such as an unmounted `host3/`, is still skipped, because nothing marks it as a backup.

`recover --from` needs no such rule, because a disk that it misses only lowers its count of intact ones.

**Tests.** `test_restore_skips_no_backup_that_it_cannot_read` and `test_restore_finds_data_beside_a_membership_file_and_below_numbers`.
