# A damaged verdict was rebuilt from new runs

Found by a model's reading of the resumption, and reproduced by the tests below.

**Symptom.** After `verdict.json` was damaged, a resumption silently stored another one if its shared live control was repeated, then or
earlier, or if its pairs were deleted together with their links. A harm could become something milder. A resumption also accepted a run
that had been exchanged for another intact one. A control that was deleted and ran again made `gact check` fail for good.

**Cause.** A run was retained only for the damaged verdict's own job, and only if it still existed. Runs were compared with their own
manifests, not with `evidence_digests`. Only a run that replaced a directory was marked as repeated.

**Fix.** Damaged verdicts are rebuilt from the summaries before any job starts. Otherwise only deterministic runs are repeated for them,
and a marked live control is refused, also by `check` and `replay`. The digest of each used run is computed from its manifest and compared.

**Rejected.** A second copy of each verdict would avoid the error rows, but the same rules are needed when both copies are damaged.

**Tests.** `test_exchanged_run_is_reported` and the four after it in `tests/campaign/test_resumption.py`

**Cost.** A verdict that is damaged after its live control was repeated is an error row until the user deletes it, even if it used the new run.
