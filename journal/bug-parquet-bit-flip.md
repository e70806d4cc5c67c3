# A flipped bit in a Parquet file aborted `gact report`

Found by a model's review of earlier fixes.

**Symptom.** Without `series.json`, Polars tried to allocate 2 EiB, and the process ended with SIGABRT.

**Cause.** Files without a digest, and a search's `trials.parquet`, were decoded in the command's process.

**Fix.** A worker decodes them first. If it fails or dies, the file is damaged.

**Test.** `tests/runtime/workers/test_polars_calls.py`, `tests/search/test_runner.py`

**Cost.** About 0.5 s per experiment with a verdict of format 1, and per search report.
