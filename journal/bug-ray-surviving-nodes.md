# The nodes of a lost Ray host survived its return

Found by a model's independent test of Ray.

**Symptom.** The new nodes exited with "already running" and were recorded as crashed for good, while the old ones ran unsupervised.

**Cause.** Ray can declare a host dead before its raylet ends, and the new agent assumed that the old processes were gone.

**Fix.** A new agent kills the process group of each node that still holds its lock in the run's directory.

**Test.** `test_agent_ends_the_nodes_of_the_agent_that_it_replaces`

**Cost.** None. The recorded `power_loss` still starts at the last contact, although such nodes ran until the return.
