# `up` exited with 0 beside a dead node

**Found by** a model's independent test of the operator's tools.

**Symptom.** A node whose data had been deleted died during `up`, which reported four running nodes. The next disk's replacement
halted the cluster.

**Cause.** The wait dropped nodes without a pid, and `up` learns the exits of its own children only.

**Fix.** `up` ends by checking each node's process. It first restarts a running node whose `genesis` is gone.

**Tests.** `test_up_fails_if_a_node_of_an_earlier_command_dies`, `test_up_restarts_a_node_whose_data_directory_was_removed`. No cost.
