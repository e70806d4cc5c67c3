# A repeated `up` exited with 0 before a restored node had rejoined

**Found by** a model that tested the operator's tools of 0.4.0.

**Symptom.** A node's data was restored from a backup, and its volume stalled during the start. The first `up` exited with 3, and the second with 0. The
operator then replaced the next disk, as documented, and the cluster halted with two lost disks.

**Cause.** A backup says that it is intact until the node's start has compared it with the signing record. `up` took a running node that had not got
that far for an intact one that lags, and waited only 3 s for it.

**Fix.** A running node counts as possibly lost until its process has published a status, which follows that comparison.

**Test.** `test_start_waits_for_a_running_node_that_has_not_read_its_disk`.
