# `gact node` admitted requests by settings that were never stored

**Found by** a model's independent test of the clients.

**Symptom.** On links of 0.5 Mbit/s, `up --set network.bandwidth_mbit_per_s=1000` was interrupted or refused. Nodes that `gact node`
then started accepted a put of 1 MiB, and another session's small put timed out after 90 s.

**Cause.** `up` writes the derived constants to `cluster.json` before it starts the nodes, and the settings afterwards. A later `up`
derives them again, but `gact node` did so only if the size limit was missing.

**Fix.** `gact node` always derives them from the stored settings, and writes `cluster.json` if they differ.

**Test.** `test_foreground_node_discards_the_constants_of_a_refused_start`.

**Cost** (measured). Each `gact node` derives the constants once, in about 3 ms at 1,000 nodes.
