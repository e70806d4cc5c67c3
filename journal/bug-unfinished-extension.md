# An unfinished extension counted as finished

**Found by** a model that tested the campaigns, and for pruned nights one that followed the manual.

**How it showed.** After `verdict.max_replicate_count` was raised, a deadline or a failed job left the old verdict as
"finished", with exit status 0. `gact check` could then exit with 1. On a pruned night, a lower
`verdict.max_harm_probability` was silently ignored.

**Cause.** The resumption compared a verdict's limits with the plan's, and the tables did not. The verdict job also removed
the links to the stored verdict's pairs, to request them again one by one.

**Fix.** A verdict with other limits, or without a replay that is due, leaves its experiment pending or failed. An extension
reads its pairs where they are, and changes the links only when it stores the new verdict; a resumption restores them if it
ended in between. The new verdict keeps every failed promise and harmed dimension of the old one (`retain_findings`), which
replaces a special case for `replay`. A pruned experiment is decided again from its summaries, and is an error row if the new
limits need a trial.

**Rejected.** Keeping the old links and continuing after them is simpler, but a pair's length and seed depend on the limits,
so the result would differ from that of a new campaign. Treating a harm as final would leave its other dimensions undecided
for good. Refusing the whole resumption of a pruned night would rule out settling its `inconclusive` experiments, whose
evidence is never pruned.

**Tests.** `test_unfinished_extension_is_no_finished_experiment`, `test_extension_keeps_a_stored_harm` and
`test_pruned_experiment_is_extended_only_if_it_needs_no_trial`.

**Cost.** `progress.json` has format version 3, with one more key.
