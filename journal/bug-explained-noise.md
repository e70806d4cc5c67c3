# `explain --metric` named a cause for a negligible difference

Found by a model's reading of the code.

**Symptom.** A mean latency of 727 against 730 ms was `explained`, with a set of hints and its percentage of the effect.

**Cause.** A difference that is no harm only had to recur with half of its own size, however small that was.

**Fix.** An effect of at most 1%, or 1 ms, is `not_reproduced`, and the summary gives both values. Harms keep their thresholds.

**Test.** `test_negligible_effect_has_no_share`

**Cost.** A real cost below 1% within the simulated window is not explained either.
