# A lost disk clears a node's budget debts

**Found by** a model's reading of the guard. **Open.**

**Symptom.** A node that restarts on an empty disk uses advice again at once, although it was in debt. Each loss of a
disk can therefore cost it up to two views' losses more than the promise `budget` allows.

**Cause.** Only the node's own disk holds its debts, and no other node can compute them.

**Options.** A node could assume the largest possible debt, two views at the envelope's largest timeout. By default, it
would then withhold all advice for 20 minutes, so that no experiment with a lost disk would test advice on that node,
and harmful advice would look harmless. That wrong verdict is worse than the bounded loss, so this was not built.

**Test.** tests/known_issues/test_lost_budget_debts.py, which is expected to fail.
