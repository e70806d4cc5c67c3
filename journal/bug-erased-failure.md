# Adding controls erased a failed promise

Found by a model's independent test of the campaigns.

**Symptom.** A run whose trace was deleted was repeated, and passed.

**Cause.** It counted as damaged.

**Fix.** An advised run with a verdict is never repeated; its bound summary is used.

**Test.** `tests/campaign/test_resumption.py`

**Cost.** Without that summary, the experiment is an error row.

A second independent test erased the failure with a deleted trace and a damaged `verdict.json`, because only a readable verdict protected
the run. A damaged one now does too, and is rebuilt from the run's summary (`test_damaged_verdict_repeats_no_run_whose_trace_was_deleted`).

A third independent test did so with a damaged `verdict.json` and a damaged manifest, and removed a harm by deleting the traces of the
replicate pairs: the protection needed a readable manifest, and covered only `advised/`. Now the file's existence suffices, also for advised
replicates and live controls. Manifests are restored from the summaries, and damaged advised evidence is reported
(`test_damaged_verdict_repeats_no_advised_run` and the three tests after it).
