# Nodes that `gact node` started had no request size limit

**Found by** a model's independent test of the operator's tools.

**Symptom.** On thin links, one put of 1 MiB stopped all commits for about 100 s, if no `up` had run since `create` or an upgrade.

**Cause.** Only `up` stored `max_admitted_bytes`, and the other network constants that 0.2.0 lacked, in `cluster.json`.

**Fix.** The creation stores them, and so does `gact node`.

**Test.** `tests/standing/test_foreground_node_limits.py`. **Cost.** Reasoned: one more write of `cluster.json` per directory.
