"""The commit rule: a block and its ancestors commit on a quorum of finalize votes for it."""

from msgspec.structs import replace

from gact.consensus.simplex import collector
from gact.core.effects import Broadcast
from gact.replication import chain
from gact.replication.messages.blocks import QuorumCertificate
from gact.replication.messages.finalization import Finalization, FinalizeVote
from gact.replication.replica import Replica


def handle_vote(replica: Replica, vote: FinalizeVote) -> None:
    if (commit_qc := collector.collect_vote(replica, vote)) is not None:
        replica.effects.append(Broadcast(Finalization(commit_qc)))
        adopt_commit_qc(replica, commit_qc)


def handle_finalization(replica: Replica, finalization: Finalization) -> None:
    commit_qc = finalization.commit_qc
    is_new = commit_qc.round > replica.tree.committed.round
    if is_new and replica.shared.verifier.is_valid_commit_qc(commit_qc):
        adopt_commit_qc(replica, commit_qc)


def adopt_commit_qc(replica: Replica, commit_qc: QuorumCertificate) -> None:
    """Commit the block of the verified `commit_qc`, now or once the tip has reached it."""
    collector.close_collections(replica, commit_qc.round)
    pending = replica.protocol_state.pending_commit_qc
    if not _try_commit(replica, commit_qc) and (pending is None or commit_qc.round > pending.round):
        replica.protocol_state = replace(replica.protocol_state, pending_commit_qc=commit_qc)


def retry_pending_commit(replica: Replica) -> None:
    pending = replica.protocol_state.pending_commit_qc
    if pending is not None and _try_commit(replica, pending):
        replica.protocol_state = replace(replica.protocol_state, pending_commit_qc=None)


def _try_commit(replica: Replica, commit_qc: QuorumCertificate) -> bool:
    """Return whether the log has reached the round of `commit_qc`."""
    tree = replica.tree
    if commit_qc.round <= tree.committed.round:
        return True
    block = tree.find_block(commit_qc.block_digest)
    if block is None or block.round > tree.tip.round:
        return False
    chain.commit_block(replica, block, (block.header, commit_qc))
    return True
