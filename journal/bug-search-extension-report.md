# The report mixed a finished search with its interrupted extension

Found by a model's reading of the code.

**Symptom.** The conclusion and the count of failed promises were those of 18 trials, while the chart and the table had 24.

**Cause.** An extension rewrites trials.parquet after each generation, and search.json only at its end.

**Fix.** The page shows the summary's trials, and states the number of further ones and of their failed promises.

**Test.** `test_report_separates_the_trials_of_an_interrupted_extension`

**Cost.** None.
