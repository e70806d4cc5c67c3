# A `gact node` that starts during `up --set` uses the old settings (open)

**Found by** a model's independent test of the fix in bug-foreground-node-keeps-refused-limits.md. The bug is older than that fix.

**Symptom.** The node keeps the previous settings until its next start. `up` exits with 3, because the node is already running, but does not
name the difference. No data is lost.

**Cause.** `gact node` reads `standing.json` without the operator's lock, and `up` stores the new settings only after it has spawned the nodes.

**Fix.** None was attempted. The node could wait for that lock before it takes its own, but each start would then make a concurrent `up` or
`recover` fail.

**Test.** `tests/known_issues/test_node_beside_a_settings_change.py` is expected to fail.
