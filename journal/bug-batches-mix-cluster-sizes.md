# A batch mixed cluster sizes, and a dependence on the batch went unnoticed

**Found by** models that tested advisors and campaigns.

**How it showed.** A model that pads its per-node inputs answered 1,514 ms beside a larger cluster and 1,900 ms alone, with no warning. One that
stacks them raised in each mixed batch, and was loaded 54 times. A stored `is_repeatable = true` survived a larger `max_batch_size`.

**Cause.** A replica pool had one queue for all sizes. The trial compares the calls of only one run, and was skipped if the key was set.

**Fix.** A batch takes only calls of its first call's size, and waits only for runs of that size. A stored `true` is tested again. The pool also
repeats one call alone after the 1st, 2nd, 4th, 8th, 16th and every 32nd shared batch. After one different reply, every run that the pool answers is
marked as not repeatable. This finds a dependence on an input that is constant within a run, such as the load. It is a sample, so a rare
dependence can still pass. A schedule per run was rejected: every fork is a new, short run, so it would have tripled the model's work.

**Tests.** `tests/advisors/batching/test_pool.py` and `test_stored_result_of_the_batch_test_is_tested_again`.

**Cost.** One more batch in 32, emptier batches in a campaign of many sizes, and a trial for each `gact run` of a stored `BatchAdvisor`.
