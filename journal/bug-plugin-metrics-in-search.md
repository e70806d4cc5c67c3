# A search ran plug-in metrics on shortened trials

**Found by** a model's independent test of the research tools.

**Symptom.** With `duration_s = 120` and a valid metric of the requests after 100 s, `gact search` exited with status 3.

**Cause.** Each trial, shortened to 90 s, ran the plug-in metrics, although no objective reads them.

**Fix.** A search measures its runs without plug-in metrics. Plug-in checkers still run, and `worst.toml` keeps the metrics.

**Test.** `test_search_runs_checkers_but_no_metric`

**Cost.** None (reasoned).
