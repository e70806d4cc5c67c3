# The checker of Simplex passed a premature commit

**Found by** a model's independent reading of the checker. **Fixed.**

**Symptom.** A node that committed on a QC, or one finalize vote short of a quorum, passed `agreement` whenever the block got its quorum later.
Without faults every block does. The checker also skipped each height at which any node had begun from a snapshot.

**Fix.** A finalize vote's record now has the time of its release. A block's first commit must follow the quorum of that block or of a descendant.
If an evaluation shows that a node's log ended in the block, the commit must follow the block's own quorum. Only the node whose log ends in a snapshot is exempt.

| Option | Why not |
|---|---|
| No times: a vote counts unless its sender had already committed the block | It catches the commit on a QC, but not a missing last vote. |
| The time of the sender's previous evaluation | It omits the sync before the vote, and is on the node's drifting clock. |

**Limits.** A vote that has left its sender may not have arrived, so a commit that is early by less than the network's delay passes. Across live hosts
the checker allows 200 ms for the error of their clocks.

**Test.** `commit-on-a-punctual-qc` and `commit-without-the-last-finalize-vote` in `tests/defects/test_simplex.py`.
