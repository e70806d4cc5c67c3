# An advisor lost its consent while it was disabled

**Found by** a model's independent test of the operator's tools.

**Symptom.** With `sandbox = false`, `cluster up --advisor python` after `up --advisor none` exited with status 2, and asked for
consent to the operator's own advisor.

**Cause.** Consent covers the stored `kind`, and was stored only when an external advisor was copied or started.

**Fix.** Settings of another kind get consent if the user derives them by overrides from settings that are confined or have consent,
or gives them to a cluster on the command line or in a file outside any result.
Disabling someone else's unconfined advisor grants nothing.

A model's independent test of that fix found that `up --advisor python` then ran the working directory's file of the same name: a
disabled advisor kept `directory = "."`. A cluster now resolves the directory whenever the user names a program or its directory; the first
version missed the latter.

**Rejected.** Computing the digest with the overriding `kind` misses a permission that was added while the advisor was disabled.
Granting consent whenever the user's own file is loaded did not work: a disabled advisor keeps `directory = "."`, so the digest covered the
working directory instead of the cluster's.

**Test.** `test_disabling_the_advisor_of_a_cluster_neither_revokes_nor_grants_consent`,
`test_new_clusters_disabled_advisor_has_consent_unless_a_result_names_it`, `test_disabled_advisor_keeps_the_directory_of_its_program` and
`test_relative_directory_of_a_disabled_advisor_is_resolved_at_once`

**Cost.** Reasoned: one empty file in the state directory for each such table.
