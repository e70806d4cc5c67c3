# A resumption on another host recorded an unverified variable

**Found by** a model's independent test of the check of `advisor.environment`, which caused it.

**Symptom.** After one resumption with a wrong value and without the key, the original value was refused as changed, and the wrong one
passed without a warning. So it was after a resumption with `GACT_IGNORE_VARIABLES`. Conversely, a user's digest of a value that no run
had used survived another user's runs, and refused their value.

**Cause.** Every start recorded all current values under the user's own keys, whether or not stored runs had used other values.

**Fix.** A value is recorded only while no stored advised run has used its variable, and then replaces the digests under all keys.

**Test.** In tests/campaign/test_changed_variables.py, `test_original_value_resumes_after_a_failure_on_another_host` and the two after it.

**Cost.** Reasoned: a user without the key is warned at every resumption, and a change between two of that user's resumptions is not
refused. `GACT_IGNORE_VARIABLES` is needed at every resumption with the changed value.
