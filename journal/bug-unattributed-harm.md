# Steady harms were `not_attributed`

Found by a model's independent test of the verdict.

**Symptom.** A lifted congestion window (9,639 against 3,768 ms) and hints for Byzantine nodes were `unharmed`.

**Cause.** A list of effects on correct nodes excused a difference, and missed both.

**Fix.** Every material difference under an advisor gets pairs.

**Test.** `tests/verdict/test_attribution.py`

**Cost.** Live noise under an idle advisor now costs pairs.
