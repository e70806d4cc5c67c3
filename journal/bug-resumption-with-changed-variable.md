# A resumption mixed two values of an advisor's variable

Suspected by a model's review, and reproduced by the model that fixed it.

- **Symptom.** A campaign was interrupted with `LIMIT=5000` and resumed with `LIMIT=1`. It reported one advisor as harmful on 3 of 4 seeds.
- **Cause.** Only the names in `advisor.environment` were part of an experiment's identity.
- **Fix.** `advisor-variables.json` has a salted HMAC of each value, whose key is in the user's state directory. `campaign` and `run` refuse a changed value that a stored advised run used. A rotated credential cannot be told from a changed setting by its value, so the usual names of credentials are exempt and never digested, and `GACT_IGNORE_VARIABLES` exempts others.
- **Rejected.** A plain or salted hash lets the reader of a result guess a short secret. Repeating the runs would lose results at each rotation. Refusing without the key would stop a resumption on another machine, so that only warns.
- **Test.** `tests/campaign/test_changed_variables.py`
- **Cost.** Reasoned: a credential with an unusual name needs that variable after a rotation. The value is not verified without the key, or if only a Ray host has it.
