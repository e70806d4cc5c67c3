"""Simplex as a `ConsensusProtocol`. docs/internals/protocols.md compares it with the paper."""

from gact.consensus.handlers import HANDLERS, TIMERS
from gact.consensus.protocol import RoundProtocol
from gact.consensus.simplex import collector, commits, finalize_votes
from gact.consensus.simplex.safety_rules import SimplexSafetyState
from gact.consensus.simplex.state import SimplexState
from gact.core.effects import Broadcast
from gact.replication.block_tree import BlockTree, CommitProof
from gact.replication.blocks import Block
from gact.replication.messages.blocks import CommittingHeader, Header, QuorumCertificate
from gact.replication.messages.finalization import Finalization, FinalizeQuery, FinalizeVote
from gact.replication.protocol import Handlers, Timers
from gact.replication.quorum.certificates import RoundEntry, Verifier
from gact.replication.replica import Replica
from gact.state.digests import ExecutionDigests

_HANDLERS: Handlers = {
    **HANDLERS,
    CommittingHeader: HANDLERS[Header],
    FinalizeVote: commits.handle_vote,
    FinalizeQuery: finalize_votes.handle_query,
    Finalization: commits.handle_finalization,
}
_TIMERS: Timers = {**TIMERS, collector.QUERY_TIMER: collector.repeat_queries}


class Simplex(RoundProtocol):
    """A header carries its leader's latest commit QC, so a chain shows what it has committed."""

    handlers, timers = _HANDLERS, _TIMERS
    initial_safety, initial_state = SimplexSafetyState(), SimplexState()

    def handle_block(self, replica: Replica, block: Block) -> None:
        if (commit_qc := block.header.get_commit_qc()) is not None:
            commits.adopt_commit_qc(replica, commit_qc)

    def announce_qc(self, replica: Replica, qc: QuorumCertificate) -> None:
        replica.effects.append(Broadcast(replica.entry.certificates))
        collector.open_collection(replica, qc)
        finalize_votes.send_vote(replica, qc, replica.environment.node_id)

    def handle_entry(self, replica: Replica, previous: RoundEntry) -> None:
        finalize_votes.handle_entry(replica, previous)

    def handle_progress(self, replica: Replica) -> None:
        commits.retry_pending_commit(replica)

    def find_commit(self, tree: BlockTree, block: Block, qc: QuorumCertificate) -> None:
        """A QC commits nothing."""

    def select_commit_qc(self, tree: BlockTree, parent: Block) -> QuorumCertificate | None:
        is_new = tree.committed.height > parent.header.execution.height
        return tree.commit_proof[1] if is_new and tree.commit_proof else None

    def get_child_execution(
        self, tree: BlockTree, parent: Block, commit_qc: QuorumCertificate | None
    ) -> ExecutionDigests | None:
        if commit_qc is None:
            return parent.header.execution
        for height in range(tree.committed.height, parent.header.execution.height, -1):
            if (commit := tree.get_commit(height)) is None:
                break
            if commit.proposal.header.digest == commit_qc.block_digest:
                return commit.execution
        return None

    def proves_commit(self, header: Header, height: int) -> bool:
        return height <= header.execution.height

    def is_valid_proof(self, verifier: Verifier, header: Header, proof: CommitProof) -> bool:
        named_header, commit_qc = proof
        return (
            named_header == header
            and (commit_qc.round, commit_qc.block_digest) == (header.round, header.digest)
            and verifier.is_valid_commit_qc(commit_qc)
        )


PROTOCOL = Simplex()
