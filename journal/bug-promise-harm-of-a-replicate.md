# A promise that failed only in a replicate was described by the first run

**Found by** a model's review of the report.

**Symptom.** The harm's `advice_in_force` and the end of its window came from the first advised run, which `gact explain`
would also have examined.

**Cause.** Only measured harms set `pair_index`.

**Fix.** A failed promise's harm takes all of these from the first run that failed it.

**Test.** tests/verdict/test_replicate_failures.py.

**Cost.** None.
