# `up` on a running cluster of 99cec7e made its disks unusable

**Found by** a model's independent test of the operator's commands.

**Symptom.** `up` exited with 0. After the next `down`, each node refused its data for votes that its signing record lacked.

**Cause.** The upgrade wrote signing records from the data of running nodes, which never update one.

**Fix.** It refuses while a node that needs a record runs.

**Failed attempt.** Testing the node's lock first. A foreground node holds its own lock during the upgrade, and would release it by that test.

**Test.** `tests/standing/test_upgrade_while_running.py`. **Cost.** One connection attempt per such node, once per directory.
