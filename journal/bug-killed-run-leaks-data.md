# A killed run left its nodes' data

Found by a model's independent test of the campaigns.

**Symptom.** After SIGHUP or SIGKILL the data stayed in `live.data_directory`, also after a resumption.

**Cause.** Only the runner's clean-up deleted it, and SIGHUP had no handler.

**Fix.** SIGHUP acts like SIGTERM. The fork server deletes the data when its owner dies. A run also locks its data
directory, and the next one deletes those whose lock is free, which covers a power loss. With Ray only the last applies,
because a lost agent's data must survive for its replacement.

**Test.** `tests/runtime/launcher/test_data_locks.py`

**Cost.** None.
