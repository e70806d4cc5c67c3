# Ray's hosts refused the user's own plug-ins

Found by a model's independent test of operations.

- **Symptom.** `explain --ray`, a run of one's own result, and the second campaign of a process failed for lack of consent.
- **Cause.** Only `GACT_TRUST_PLUGINS` was sent, once for each connection. Stored and later consent was not.
- **Fix.** Each job and each agent receives the variable, with its plug-ins' digest if the runner has consent for it. Ray's `runtime_env` is no longer used.
- **Tests.** `tests/plugins/test_ray.py` now has only the stored consent. `test_only_given_consent_is_sent` covers other code.
- **Cost.** 65 bytes for each digest and job.
