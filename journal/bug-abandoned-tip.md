# A node with an abandoned tip never caught up

**Found by** a model's independent test of the core, with process crashes alone.

**Symptom.** Two leaders crash in turn, so that only the second holds the QC of a block just above a snapshot's height.
The others abandon that block, take the snapshot and restart. The second leader then stays at its height for good, and
with f other nodes down the cluster halts.

**Cause.** The node asks for the child of its tip. No source has one, so each falls back to the block after the node's
committed height, which it has pruned, and offers its snapshot. The node dropped every offer whose anchor's round was
not above its tip's. Four comparisons in the download took the tip for a block of the final chain.

**Fix.** One predicate replaces them: a snapshot is needed if its anchor is neither committed nor held. If the node
holds the anchor, it asks for the blocks after it. During a transfer, blocks are requested by height, never as the
tip's child.

**Rejected.** Installing every snapshot above the committed height would download a state that the node can compute,
and would drop the anchor's descendants, for which the node may have voted.

**Tests.** `test_sync_advances_from_an_abandoned_tip_above_a_snapshot` has a tip that is the anchor's child, and one
that is its rival. The bounded model check has the schedule as `abandoned-tips`. It had missed it because no phase
ended between a view's first QC and the next proposal.

**Cost.** One more round trip in this case; none otherwise.
