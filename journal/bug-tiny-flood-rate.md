# A tiny flood rate ended the run

Found by a model's independent test of the verdicts.

**Symptom.** `rate_per_s = 1e-15` raised OverflowError.

**Cause.** The interval did not fit in a 64-bit timer.

**Fix.** The interval is capped far above the length of any run.

**Test.** `tests/faults/test_flood_rates.py`

**Cost.** None.
