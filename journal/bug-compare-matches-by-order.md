# `gact compare A B` matched variants by their order

**Found by** a model's reading of the report code.

**Symptom.** Two entries with one name, on the `lan` and `wan` presets, were exchanged in the second campaign, or one was
removed. The comparison set `lan` against `wan` and reported the difference as a change of one group.

**Cause.** Groups were matched by labels with `(variant N)`, which counts in the order of the file. Experiments with equal
names, labels and sweep values were matched by order too.

**Fix.** Among candidates with one key, `match_experiments` takes the pairs with the fewest different settings first.
Groups use it with their labels less the variant numbers.

**Not chosen.** Matching only equal settings: two nights often differ in one common setting, such as the advisor's digest.

**Test.** `test_variants_are_matched_by_settings`.

**Cost.** Quadratic in the number of entries with one name and the same labels and sweep values: 2.1 s for 1,000.
