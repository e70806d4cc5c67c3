"""What Simplex keeps in `ReplicaState.protocol_state`."""

from msgspec import Struct

from gact.replication.messages.blocks import QuorumCertificate


class SimplexState(Struct, frozen=True, cache_hash=True, gc=False):
    # collector: QCs of this node's blocks, for which it is collecting finalize votes
    open_qcs: tuple[QuorumCertificate | None, ...] = (None, None)
    # commits: the highest verified commit QC whose block is not yet certified in the tree
    pending_commit_qc: QuorumCertificate | None = None
