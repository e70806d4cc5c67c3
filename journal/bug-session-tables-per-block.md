# Each committed block kept a table of all sessions

**Found by** a model's independent test of the core.

**Symptom.** With 4,096 sessions and a 100 MB store, an idle node grew by 0.45 MiB per empty block. Under a limit of 900 MB all nodes
died at height 1,684, and again after each restart.

**Cause.** The block tree kept every executed block since the checkpoint. Each has the sessions' heads and their Merkle tree, 112 B per
session, and a block with gets has 72 B more in its state. The blocks between two snapshots grow with the store.

**Fix.** The tree's history holds only proposals and execution digests. A whole executed block stays while it anchors a snapshot, or while
a tip can still certify its execution. `recover` had the same mistake, and now holds a block only until its children are validated.
The same case stays at or below 270 MiB at height 2,651.

**Rejected.** Sharing the tables between empty blocks would leave the growth for one put per block. Counting the tables toward the
snapshot interval would change consensus.

**Tests.** `tests/replication/test_session_memory.py`.

**Cost.** `recover` builds each block's tables twice. A simulation with `simulator.memoize` still keeps one copy of every executed block
for all of its nodes, so that lagging ones need not execute it again; its nodes cannot read the extra ones.
