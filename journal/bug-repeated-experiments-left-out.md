# `compare --by` dropped repeated experiments and their harms

**Found by** a model's independent test of the analysis commands.

**Symptom.** Of two nights of one campaign, only the first directory counted.

**Cause.** Runs were indexed by their settings, and the first one won.

**Fix.** The index includes the repetition. A directory that is named twice is read once.

**Test.** `test_repeated_experiments_are_pooled_in_any_order`.

**Cost.** Equal simulated results are counted twice. Intervals do not narrow, because a seed remains one observation.
