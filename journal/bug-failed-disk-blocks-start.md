# One node's failed disk kept the host's other nodes from starting

**Found by** a model that tested the operator's tools of 0.4.0.

**Symptom.** One of four nodes had its own volume, which returned EIO. The running cluster tolerated that, but after `down`, `up`
started no node.

**Cause.** A start syncs the files that the operator may have copied. It did so for all nodes in one call, and raised at the first
error. A volume that hangs blocked it without a limit.

**Fix.** Each node's data, trace and keys are synced first, in a thread of its own. A node whose sync fails, or takes longer than
`live.start_timeout_s`, is reported and not started, and no later check opens its data. `up` starts the others, and exits with 3.
An error in a shared file still stops the start.

A failed node's fence and its votes in the previous epoch still count, where they can be read. Skipping them was simpler, but
could start an epoch that lacks acknowledged commands. Only a node whose files hang is left out of those checks.

**Cost.** A hung volume delays the other nodes by `live.start_timeout_s`. A node whose newly copied data takes longer than that to
sync needs a second `up`.

**Tests.** `tests/standing/test_failed_disks.py`.
