# One specification gave different digests in `run` and `campaign`

**Found by** a model's independent test of the analysis commands.

**Symptom.** With scripted phases, `gact compare` reported different traces for equal inputs. The metrics were equal.

**Cause.** msgspec omits a default by identity, so a decoded `"all"` was written into the hints, and the literal was
not.

**Fix.** The scripted advisor interns its node set. Other hints are decoded from bytes, which determine their encoding.

**Test.** `test_equal_specifications_give_equal_hint_bytes`.

**Cost.** None.
