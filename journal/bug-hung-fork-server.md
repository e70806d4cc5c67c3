# A campaign waited without limit for its fork server or the cache

Found by a model's independent test of the campaigns.

**Symptom.** With another command suspended during a compilation, or with its fork server stopped, a campaign never
ended, and ignored SIGTERM.

**Cause.** Both waits were blocking calls before the job's timeout started.

**Fix.** The holder of the cache's lock updates the file's time, and a waiter compiles by itself after 5 s without an
update. A fork server is killed and replaced if it is stopped for 5 s or silent for 60 s, or for 900 s during its
preload. Counting the wait against `timeout_s` was rejected: a short timeout would fail every job after an installation.

**Test.** `tests/runtime/workers/test_pool.py`, `tests/native/test_loader.py`

**Cost.** None.
