# A plug-in metric gave a false harm

Found by a model's independent test of the inputs.

**Symptom.** Any value above a control's 0 was material.

**Cause.** The threshold omitted the documented 1.

**Fix.** The factor applies after adding 1.

**Test.** `tests/verdict/test_confirmation.py`

**Cost.** A small fraction must be scaled to be compared.
