# A killed run left its nodes' data

Found by a model's independent test of the campaigns.

**Symptom.** After SIGHUP or SIGKILL the data stayed in `live.data_directory`, also after a resumption.

**Cause.** Only the runner's clean-up deleted it, and SIGHUP had no handler.

**Fix.** SIGHUP acts like SIGTERM. The fork server deletes the data when its owner dies. A run also locks its data
directory, and the next one deletes those whose lock is free, which covers a power loss. With Ray only the last applies,
because a lost agent's data must survive for its replacement.

**Test.** `tests/runtime/launcher/test_data_locks.py`

**Cost.** None.

**With Ray.** The data thus stayed until the next run on that cluster, if there was one. A small process on the runner's host now waits for
the runner's death, and deletes it through Ray (`test_hosts_delete_the_data_of_a_killed_runner`). If that host or the head is lost too, the
data still waits for the next run with the same head address.
