# Forks compared the recoveries of two different nodes

**Found by** a model that tested the verdict.

**How it showed.** Random nominees change who leads, so `nodes = "leader"` crashed a node with a slow link in the
advised run, and a fast one in the control. Twelve of 12 forks of the fault's end lost, and confirmed a harm. Whole
pairs had 6 losses and 9 gains in 24.

**Cause.** `are_forks_independent` looked only for a stall or a lag before the fork.

**Fix.** Forks that start within a fault of the leader are dependent, so their loss must recur in replicate pairs,
each of which selects the nodes anew. That holds even if both arms selected the same node: advice can slow one node's
catch-up, and speed up another's. A fault with `follow_leader` selects again within the fork. A `random:` node set
belongs to the seed, like the rest of the schedule, and only further seeds vary it.

**Test.** `test_node_that_a_leader_fault_selected_is_no_harm`.

**Cost.** A real harm at the end of such a fault needs at least four pairs. The case above is cleared after two.

**Not fixed.** If the advised run selects the faster node, a harm at the end may cause no loss in any screened trial.
The bound of that episode is conditional on the runs' past, and says so.
