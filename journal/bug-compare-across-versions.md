# `compare --by` credited a change of gact to the advisor

Found by a model's independent test of operations.

- **Symptom.** Two identical advisors, run by 0.2.0 and 0.3.0, differed by 33% in mean latency.
- **Cause.** The key of a pair omitted the code that ran.
- **Fix.** The key has the code digest, and the output says when it covers several versions (`version_count`, format 2 of `--json`). A policy's best and worst advice still cover all versions, since each is a ratio to its own control.
- **Test.** `test_runs_of_different_code_are_not_paired`.
- **Cost.** No additional file is read. Any edit of gact's source separates results, as it does for a resumption.
