# `shrink` could not repeat a promise that failed in a replicate

**Found by** a model's independent test of the lab's tools.

**Symptom.** For a simulated result, `shrink` said that `progress` does not recur, and blamed live timing.

**Cause.** The finding came from the merged promises, but the specification from the first pair.

**Fix.** It starts from the first run that failed. For an external advisor it records that run, so `advisor.source` may name a run's directory.

**Cost.** It reads the replicates' summaries (not measured).

**Test.** `test_promise_that_fails_only_in_a_replicate_recurs`.
