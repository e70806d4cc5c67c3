# Pruned results counted as changed, and `compare --by` refused keys

**Found by** a model that followed the manual as a user.

**Pruned results.** `gact replay`, `export` and `explain` exited with 1 as for changed evidence, and `gact trace` said that a file
was missing. The integrity check lists pruned files as mismatches, and only `gact check` asked about pruning first. The commands now
verify what remains, and then exit with 2 and name `gact prune`. `test_check_verifies_what_pruning_kept` shows it.

**`--by guard.level`** found no pair. The runs were grouped by the labels of their advisor and policy, which hold the key's value.
For such a key, the design's other settings now replace its label. `advisor.argv` stays refused, because its values would be
printed. `test_key_of_the_guard_or_the_advisor_is_a_design` shows it.

**A shared error** of six experiments was printed 12 times, because each message started with its job's id. The summary now groups
them without it, and the progress refers to the first. `test_night_of_failed_jobs_names_their_error_once` shows it.

**Cost.** None.
