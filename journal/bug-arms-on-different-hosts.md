# Live runs on different hosts were compared

Found by a model's review, as a lead.

**Symptom.** By reading: a host that joins or leaves Ray between the arms changes the nodes' placement, and the
difference was attributed to the advice.

**Cause.** Each run selects the hosts that are alive at its start, and the verdict ignored them.

**Fix.** The manifest records each host's nodes and cores. If they differ between runs, liveness and recovery are
inconclusive. Addresses are not compared, because a resumed Slurm job gets other machines.

**Test.** `tests/verdict/test_experiment.py`

**Cost.** None.
