# A restored live manifest counted as another run

Found by a model's independent test of the resumption.

**Symptom.** After a resumption had restored a live run's manifest, `campaign`, `check` and `replay` exited with 1 for good.

**Cause.** Decoding turned the integers of `resources` into floats, so the summary's copy had another digest.

**Fix.** They stay integers.

**Test.** `test_manifest_of_a_live_run_is_restored_exactly`

**Cost.** None.
