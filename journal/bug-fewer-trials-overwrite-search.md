# A smaller `--trials` replaced a finished search

Found by a model that followed up the leads of a review.

**Symptom.** `search.json` and `worst.toml` of 16 trials were replaced by those of one.

**Cause.** The number of trials is not part of a search's identity, so that it can be raised.

**Fix.** A number below that of the finished search is refused. An interrupted repetition also no longer shortens
`trials.parquet`.

**Test.** `tests/search/test_runner.py`

**Cost.** None.
