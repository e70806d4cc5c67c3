# `recover --restore` called complete backups incomplete after a node had started in them

**Found by** a model's rerun of the known bugs' scripts.

**Symptom.** Four hosts followed 0.2.0's restore steps. Each `up` failed, and named `recover --restore`. That refused the restored data
directories as incomplete, although they were whole copies.

**Cause.** The start stored the status "old", and a restore accepted only "intact".

**Rejected.** Accepting all old data. A start also repairs a truncated log, after which it looks complete, so that would bring back
bug-truncated-backups.md.

**Fix.** With that status, `genesis` stores whether the log had its end. A later start that finds it truncated clears the field.
A restore treats old data with the field as any other backup.

**Limit.** Data that an earlier release marked as old lacks the field, and needs `accept-incomplete`.

**Tests.** `test_complete_backup_in_which_a_node_has_started_needs_no_acceptance`, `test_start_does_not_hide_that_a_backup_is_incomplete`.

**Cost.** One byte of `genesis`, within version 4.
