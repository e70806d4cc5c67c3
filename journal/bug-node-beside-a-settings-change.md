# A `gact node` that starts during `up --set` used the old settings

**Found by** a model's independent test of the fix in bug-foreground-node-keeps-refused-limits.md. The bug is older than that fix.

**Symptom.** The node keeps the previous settings until its next start. `up` exits with 3, because the node is already running, but does not
name the difference. No data is lost.

**Cause.** `gact node` reads `standing.json` without the operator's lock, and `up` stores the new settings only after it has spawned the nodes.

**Fix.** A command that changes the directory also takes a settings lock, which `up` releases once it has stored the settings. A node takes
its own lock while it holds that one. So an earlier `up` has stored its settings, and a later one finds the node and refuses to change them.

**Rejected** (reasoned). Waiting for the operator's lock. Each start would make a concurrent `up` or `recover` fail, and `up` keeps that lock while
it waits for a commit, which may need this node.

**Test.** `test_foreground_node_uses_the_settings_and_constants_of_a_running_start`.
