# A campaign used the replicate runs of another version

Found by a model's independent test of operations.

- **Symptom.** A campaign gave `recovery: unharmed` alone, and `harmed` with its `replicates/` linked to that of a campaign of 0.2.0.
- **Cause.** Reuse compared only the specification. It ignored the code, and what no manifest has, such as the values of `advisor.environment`.
- **Fix.** Reuse needs an equal code digest. Behind a link, it also needs a deterministic run, or one that this campaign links. Other runs, now also controls, get a suffix. A control of other code in `controls/` is refused.
- **Rejected.** A stored digest of the variables would let a reader test guesses of a secret.
- **Tests.** `test_only_replicates_of_equal_code_are_shared`, `test_control_of_other_code_is_refused`, `test_replicates_of_an_external_advisor_are_not_shared`.
- **Cost.** The second campaign of the last test executes 4 more advised runs. Behind a link, an interruption repeats the nondeterministic replicates that no experiment has linked yet.
