# A recovery mean was confirmed on three pairs with default settings

- **Found by** a model's independent test of the verdict's changes.
- **Symptom.** Three of eight pairs had `first_commit_ms`. One screened, and the t test confirmed on the other two.
- **Cause.** The minimum of four pairs was waived at `max_replicate_count`, which was meant for limits below four.
- **Fix.** It is waived only if every pair that ran has the statistic. The rule for `cleared` is unchanged.
- **Test.** `test_mean_that_few_pairs_have_is_not_confirmed` in `tests/verdict/test_incomplete_samples.py`.
- **Cost** (reasoned). A real harm in a time that few pairs have is `inconclusive`.
