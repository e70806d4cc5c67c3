# Peaks of a rate file had no recovery

Found by a model's independent test of the verdict.

**Symptom.** The same load was `harmed` as bursts and `not_checked` as a file.

**Cause.** Only `load.bursts` gave disturbances.

**Fix.** Peaks give them too.

**Test.** `tests/verdict/test_schedules.py`

**Cost.** More statistics to screen.
