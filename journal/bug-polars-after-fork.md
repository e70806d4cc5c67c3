# `run_experiment` hung in a forked process

Found by a model's independent test of the clients.

**Symptom.** A `multiprocessing` worker never returned if its parent had run an experiment.

**Cause.** Polars waited for its thread pool, which a fork does not copy.

**Fix.** A process that inherited Polars writes the time series and a campaign's tables in a new worker.

**Test.** `tests/runtime/workers/test_polars_calls.py`

**Cost.** About 1 s per verdict, only in such a process.

**No bug: `load_results`.** A model's reading suspected the same hang there. It returns in such a process with 2, 400 and 10,000 rows,
and the test now calls it. The caller's own Polars queries, such as `filter`, hang there with or without gact.
