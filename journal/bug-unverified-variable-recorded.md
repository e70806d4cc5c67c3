# A resumption on another host records an unverified variable (open)

**Found by** a model's independent test of the check of `advisor.environment`, which caused it.

**Symptom.** After one resumption with a wrong value and without the key, the original value is refused as changed.

**Cause.** `store_variables` records values that `require_equal_variables` could not verify.

**Fix.** None was tried; skipping those names should suffice. The check stays, because mixing two advisors silently was worse.

**Test.** `test_original_value_resumes_after_a_failure_on_another_host` is expected to fail.
