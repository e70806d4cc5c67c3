# `down --fence` exited with 0 while the nodes ran

**Found by** a model's independent test of upgrades.

**Symptom.** In a second container with the same volume, `status` said "stopped", and `down --fence` wrote fences. A put was acknowledged afterwards.

**Cause.** `find_process` returned the same value for a free lock and for a holder without a visible pid.

**Fix.** It raises an error for such a holder, so `status`, `down` and `up` exit with 3. Hosts that share a directory also share the
services' locks, so those are still skipped.

**Test.** `test_invisible_nodes_are_not_taken_for_stopped`. **Cost.** None.
