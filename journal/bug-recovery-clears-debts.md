# `recover` cleared the cost budgets' debts

**Found by** a model's independent test of the operator's tools.

**Symptom.** After `down`, `recover` and `up`, a node with a debt of 2 s used advised leaders at once, and lost another 2.2 s.

**Cause.** The debts are in the signing record, and each epoch started with a new one.

**Fix.** A node's first record of an epoch gets the debts of its record of the previous epoch, on one host and at `--first-start`. If that
record is unreadable, the node assumes a debt, as a replacement host does.

**Test.** `tests/standing/test_recovered_debts.py`.

**Cost.** Reasoned: a node that is recovered or restored without its record withholds the budgeted uses of advice, by default for 80 minutes.
