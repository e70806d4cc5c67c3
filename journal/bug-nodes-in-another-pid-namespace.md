# `down --fence` exited with 0 while the nodes ran

**Found by** a model's independent test of upgrades.

**Symptom.** In a second container with the same volume, `status` said "stopped", and `down --fence` wrote fences. A put was acknowledged afterwards.

**Cause.** `find_process` returned the same value for a free lock and for a holder without a visible pid.

**Fix.** It raises an error for such a holder, so `status`, `down` and `up` exit with 3. Hosts that share a directory also share the
services' locks, so those are still skipped.

**Test.** `test_invisible_nodes_are_not_taken_for_stopped`. **Cost.** None.

**The other direction**, from a model's independent test of this fix: seen from the parent namespace, a node was "catching up" forever,
because its status file has its inner pid and the lock reports the outer one. Both are now matched through `NSpid` in `/proc`
(`test_node_in_a_child_pid_namespace_is_seen_to_catch_up`).
