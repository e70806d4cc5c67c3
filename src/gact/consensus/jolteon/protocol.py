"""The two-chain rule: a block commits when its child of the very next round is certified."""

from gact.consensus.jolteon import handover
from gact.consensus.protocol import RoundProtocol
from gact.replication.block_tree import BlockTree, CommitProof
from gact.replication.blocks import Block
from gact.replication.messages.blocks import Header, QuorumCertificate
from gact.replication.quorum.certificates import Verifier
from gact.replication.replica import Replica
from gact.state.digests import ExecutionDigests


class Jolteon(RoundProtocol):
    def announce_qc(self, replica: Replica, qc: QuorumCertificate) -> None:
        if replica.config.views.ends_view(qc.round):
            handover.hand_over(replica)
        else:
            handover.announce_slow_qc(replica)

    def find_commit(
        self, tree: BlockTree, block: Block, qc: QuorumCertificate
    ) -> tuple[Block, CommitProof] | None:
        parent = tree.find_block(block.parent_digest) if _commits_parent(block.header) else None
        return None if parent is None else (parent, (block.header, qc))

    def get_child_execution(
        self, tree: BlockTree, parent: Block, commit_qc: QuorumCertificate | None = None
    ) -> ExecutionDigests | None:
        if not _commits_parent(parent.header):
            return parent.header.execution
        commit = tree.get_commit(parent.height - 1)
        if commit is None or commit.proposal.header.digest != parent.parent_digest:
            return None
        return commit.execution

    def proves_commit(self, header: Header, height: int) -> bool:
        return height < header.height and _commits_parent(header)

    def is_valid_proof(self, verifier: Verifier, header: Header, proof: CommitProof) -> bool:
        child, qc = proof
        return (
            child.round == header.round + 1
            and child.parent_qc.block_digest == header.digest
            and verifier.is_certified(child, qc)
        )


def _commits_parent(header: Header) -> bool:
    return header.round == header.parent_qc.round + 1


PROTOCOL = Jolteon()
