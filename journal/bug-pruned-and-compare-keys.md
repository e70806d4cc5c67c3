# Pruned results counted as changed, and `compare --by` refused keys

**Found by** a model that followed the manual as a user.

**Pruned results.** `gact replay` printed "differs" for each deleted file and exited with 1, and `gact trace` said that a file was
missing. The integrity check lists pruned files as mismatches, and only `gact check` asked about pruning first. The commands now
verify what remains, and then exit with 2 and name `gact prune`. `test_check_verifies_what_pruning_kept` shows it.

**`--by guard.level`** found no pair. The runs were grouped by the labels of their advisor and policy, which hold the key's value.
For such a key, the design's other settings now replace its label. `advisor.argv` stays refused, because its values would be
printed. `test_key_of_the_guard_or_the_advisor_is_a_design` shows it.

**Cost.** None.
