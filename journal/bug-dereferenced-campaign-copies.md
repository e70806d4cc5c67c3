# Copies made with `cp -rL` were incomplete or could not be resumed

Found by a model's independent test of the campaigns.

**Symptom.** With `--ray`, the verdict could not be stored. A copied experiment lacked its advisor.

**Cause.** The remote verdict job returned a link, which cannot replace a directory. `experiment.toml` named
`../../advisors/`.

**Fix.** Such a verdict job runs on the campaign's host. Each experiment links to its advisor's copy, and
`experiment.toml` names that link.

**Test.** `tests/campaign/test_resumption.py`

**Cost.** None.
