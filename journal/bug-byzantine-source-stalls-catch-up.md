# One Byzantine member kept a node from catching up

**Found by** a model that tested the core of 0.4.0, with three unchanged live nodes and a Byzantine one of its own. Once that node also stopped
voting, the quorum needed the lagging node, and the cluster halted. No built-in behavior does any of the three.

| Attack | Cause | Fix |
|---|---|---|
| A leader pads the signatures that voters do not verify, and withholds the certified block from one node. | The node rejected every correct source, because it assumed an encoding below twice `payload_bytes`. | The bound is three times. A request has at most 351 bytes of fixed fields, for which `size_bytes` counts 128. |
| A source states in each response that one byte is missing. | It always seemed to finish first, so it kept the item, whose digest was never checked. | A source that changes its stated size is rejected. A constant false size ends in a digest mismatch. |
| A member keeps listing abandoned certified blocks. | A correct source refuses such a block. Each refusal excluded that source, and was then forgotten. | A source is not asked for a refused block for one base timeout, and only its first refusal of that block excludes it. |

**Rejected.**

- Voters could refuse padded signatures. Such blocks may be stored already, and must remain fetchable.
- Ignoring unsolicited listings lowers the rate, but a solicited one can name the same blocks.
- Never excluding a source for a refusal lets a Byzantine source take each needed block first, and have it listed again.
- Never asking a source again for what it refused can leave a needed block with no source, since a correct one may only have lagged.

**What remains.** Each abandoned block still costs each source one exclusion of half a base timeout. A faulty leader gains one such block per view of its own.

**Tests.** `tests/replication/test_sync_liars.py`.
