# Pooling confirmed a harm from a biased sample of seeds

- **Found by** a model's independent test of the verdict's changes.
- **Symptom.** Five seeds, none harmed, gave `recovery: harmed` "over 3 seeds". The two seeds in which the advice was no
  worse were omitted.
- **Cause.** A verdict stores replicate values only for a screened difference. If the first pair lacks a recovery time,
  a seed enters the sample only if the advice was materially worse in it.
- **Fix.** The seeds whose first pair has the statistic must pass the t test too. Otherwise the finding is `inconclusive`.
- **Test.** `test_pooling_confirms_no_mean_that_the_first_pairs_lack` in `tests/verdict/test_incomplete_samples.py`.
- **Cost** (reasoned). Only an experiment confirms a harm in a time that no first pair has. No finding becomes `unharmed`.
