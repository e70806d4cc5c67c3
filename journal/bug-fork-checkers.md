# Forks ran four checkers

**Found by** a model that compared the checks of a fork with those of a run.

**How it showed.** A node that sent both a timeout and a finalize vote passed, if it did so only in a fork. Any plug-in
rule switched off a fork's whole envelope check.

**Cause.** A fork's trace begins in the middle of its run, and most checkers count from time zero.

**Fix.** The checkers of quorums and commit rules already excuse nodes whose records are lost. A fork treats every node
as such for the rounds before its own leader order, and so needs no special case in them. It also checks the syncs of
proposals and timeouts, and the limits of accepted hints. With plug-in rules, it skips only those rules.

**Test.** `tests/defects/test_forks.py` injects the defects of both protocols' tables into forks, and lists two exemptions.

**Not fixed.** Budgets, the fallback, timers, elections and the durability of votes still need the run's past. Giving
the checkers that state would need them in the checkpoints. The defects of the guard's tests are not injected into forks.

**Cost.** Not measured; the added checkers are vectorized or read each distinct entry once.
