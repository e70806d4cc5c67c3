# A plug-in metric was dropped without consent

Found by a model's independent test of the inputs.

**Symptom.** On another user's machine, `gact check` printed `unharmed` for a result that was `harmed` in a plug-in metric,
and stored that if `verdict.json` was missing or damaged.

**Cause.** Without consent a checker became `not_checked`, but a metric just had no value, so nothing was compared.

**Fix.** A run's summary records the missing consent. A metric then makes liveness `inconclusive` at best, with the
digest in the reason. `check` stores nothing while any plug-in lacks consent: a stored `inconclusive` would never be
replaced, and a rebuilt verdict would also lack the failures of checkers and rules. `replay` already refuses.

**Test.** `test_a_metric_without_consent_softens_no_verdict` in `tests/plugins/test_plugins.py`

**Cost.** Rebuilding the verdict or the time series of someone else's results needs consent to their plug-ins.
