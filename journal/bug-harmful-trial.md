# `explain` and `shrink` started from a run without the harm

**Found by** a model that tested the verdict.

**How it showed.** For a promise that failed only in a fork, `explain` said that the hints do no harm, and `shrink`
exited with 3. `shrink` also did so for an external advisor that harmed only in a replicate pair.

**Cause.** A promise's harm did not record its fork. `shrink` ran no forks for a promise, and ignored a harm's
`pair_index`.

**Fix.** The harm names its fork, and `explain` rebuilds that one. `shrink` takes the harm's pair, and runs a whole
verdict if a promise does not fail in the run alone. Naming the fork was not enough: a halted fork lasted 117 s in a
run of 45 s, and exhausted the budget that the run's length had set. The longer of the two now sets it.

**Tests.** `tests/explain/test_harmful_trials.py`.

**Cost.** Shrinking such a promise costs a verdict for each candidate.

**Not fixed.** A promise that fails only in a fork with a new or withdrawn advisor names no fork. The causes that
`explain` misses in `benchmarks/explain_causes.py` were not examined.
