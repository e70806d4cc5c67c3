# A Ray host that returned with fewer CPUs lost its evidence

Found by a model's independent test of Ray.

**Symptom.** After `ray start` with a smaller `--num-cpus`, the run said that the host "did not return".

**Cause.** The new agent waited for the host's bundle in the placement group, which needs all of its original CPUs.

**Fix.** It requires only the host's address, and the runner kills the agents itself.

**Test.** `test_run_survives_the_loss_of_a_host_that_every_quorum_needs[0]`

**Cost.** Such a host's CPUs are not reserved for the rest of the run.
