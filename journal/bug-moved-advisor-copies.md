# An advisor's copy was not found after its directory had moved

**Found by** a model's independent test of the lab's tools, and one of the operator's.

**Symptom.** `shrink` failed on a moved result of a `recorded` advisor. So did `up --advisor python` on a cluster that had moved after `--advisor none`.

**Cause.** `shrink` used the manifest's absolute path, and `rebase_copy` skipped an advisor whose current kind has no files.

**Fix.** Both rebase any copy that has a digest.

**Cost.** None (reasoned).

**Test.** `test_moved_result_of_a_recorded_advisor_recurs` and `test_copy_of_a_disabled_advisor_moves_with_its_directory`.
