# A resumption ignored the damaged files of finished experiments

Found by a model's independent test of the campaigns.

**Symptom.** An empty `experiment.toml` or manifest stayed empty, and the campaign exited with 0.

**Cause.** Only unfinished verdicts had their runs verified.

**Fix.** `campaign/repairs.py` verifies every run that a verdict used. It restores manifests from the summaries,
rewrites `experiment.toml`, repairs the advisor's copy and repeats damaged controls. An advised run is never repeated,
so its damage is reported with exit status 1. A deleted file is not damage.

**Test.** `tests/campaign/test_resumption.py`

**Cost.** A resumption hashes all evidence of the campaign once.
