# Someone else's standing cluster started its unconfined advisor

**Found by** a model's review of the fix in bug-plugin-consent-from-result.md.

**Symptom.** `gact cluster up` on a foreign directory ran an advisor with `sandbox = false`. With `--set advisor.seed=2`,
it also stored consent.

**Cause.** Consent was checked only when an experiment file was loaded.

**Fix.** The advisor's host checks it, and stores it once given. Without it the advisor is `not_started`, `up` prints the
digest, and the nodes run in baseline mode. An override of that advisor is refused, because it is tried at once. Consent
covers the copy's digest, so every start now compares `copy.json` with that digest; a copy that was replaced together
with its index used to run.

**Rejected.** Refusing `up` would let an advisor keep the nodes of an upgraded cluster or a replacement host down. No mark
in the directory can tell the operator's own copy from a stranger's, because the stranger writes the mark too.

**Test.** `test_foreign_cluster_runs_without_its_advisor_until_consent` in tests/advisors/hosting/test_consent.py;
`test_copy_that_was_replaced_with_its_index_does_not_start`.

**Cost.** Each further host, and each upgraded cluster, needs the digest once for an unconfined advisor.
