# `compare --by policy` hid a policy under which nothing commits

**Found by** a model's independent test of the analysis commands.

**Symptom.** A baseline that failed `progress` in one scenario had "failed promises: none", and was "better" on eight
metrics.

**Cause.** An experiment whose control collapsed counts as untested, and was left out. But the control runs the policy's
baseline.

**Fix.** Such an experiment is compared unless both sides share the control, also between two campaigns. Failed promises
come from every experiment.

**Test.** `test_collapse_of_a_policy_is_compared`, `test_failed_promise_of_an_untested_experiment_is_listed`.

**Cost.** Scenarios that overload every policy now enter the pooled contrast, as lower bounds.
