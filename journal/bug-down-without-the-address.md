# `down` stopped nothing on a host that had lost its address

**Found by** a model's independent test of the core.

**Symptom.** `down` and `down --fence` exited with 2, "this machine is not a host of the cluster", while its nodes ran.

**Cause.** A host's nodes were selected by its current addresses alone.

**Fix.** An address also counts if one of its nodes runs here. With none running, the message names `--host`.

**Test.** `test_down_stops_the_nodes_of_a_host_that_has_lost_its_address`. **Cost.** One lock query per node.
