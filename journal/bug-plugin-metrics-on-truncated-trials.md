# `explain` ran plug-in metrics on truncated trials

**Found by** a model's independent test of the research tools.

**Symptom.** `gact explain --metric drain_ms` exited with status 3, because a valid plug-in metric that reads the second fault raised
`IndexError`.

**Cause.** A trial ends soon after the harm. Measuring it with the checkers also ran the plug-in metrics, whose values were unused.
bug-plugins-on-shortened-pairs.md has the same mistake.

**Fix.** Plug-in metrics run only if one of them is explained, and its trials cover the whole run. The results of plug-in checkers, which
may fail on such a trial, were never read.

**Test.** `test_plugin_metric_does_not_run_on_a_truncated_trial`

**Cost.** None (reasoned).
