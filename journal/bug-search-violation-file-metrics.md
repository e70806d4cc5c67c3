# A search's violation file ran plug-in metrics on a shortened trial

**Found by** a model's independent test of the research tools.

**Symptom.** With a plug-in metric that needs the full duration, `gact run violations/X.toml` exited with 3 and showed no
failed promise.

**Cause.** The fix in bug-plugin-metrics-in-search.md removed the metrics from the search's runs, but not from these files.

**Fix.** The files omit `plugins.metrics`. `worst.toml` keeps them.

**Test.** `test_violation_file_has_checkers_but_no_metric`

**Cost.** None (reasoned).
