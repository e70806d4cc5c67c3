# `explain` named a hint that the guard had rejected

Suspected by a model's review, and reproduced by the model that fixed it.

- **Symptom.** A small batch limit caused a harm. The explanation gave 253% of the effect to a timeout of 12 s that was never in force.
- **Cause.** A forbid rule had rejected that hint for its batch limit. The trial without that field made it acceptable. Only envelopes were considered, and not in the trials that remove whole lines.
- **Fix.** If the recorded hint with equal values that is nearest in time was rejected by a rule that reads a removed field, the trial sends those nodes an invalid hint, which is a miss as it was.
- **Rejected.** Sending the whole hint would apply removed fields whenever the trial's state makes it acceptable. Letting the guard judge the original would be exact even for values that only a trial has, but needs a second input to the decision point.
- **Test.** `tests/explain/test_forbidden_hints.py`
- **Cost.** Reasoned: one more pass over the trace's window for each fork time.
