# An outlier was cleared

Found by a model's independent test of the verdict.

**Symptom.** A value 3.8 times the worst control's was `unharmed`.

**Cause.** The base timeout was added to both values.

**Fix.** An outlier is twice every control's value, and material against each.

**Test.** `tests/verdict/test_confirmation.py`

**Cost.** More pairs and more `inconclusive` verdicts; not measured.
