"""When a node concludes that a peer may have another log.

It does so only on proof that more than f nodes are faulty: what it has verified contradicts one of
these invariants, whoever has sent it and however late. journal/conflict-rule.md proves them.

1. The committed blocks form one chain.
2. A block that is certified after the round of a commit's proof extends the committed block.
3. A node holds each block above its tip that it has voted for, unless it abstains in that round.
4. At most f nodes say that they have stopped or were rolled back.
"""

from collections.abc import Sequence
from typing import NoReturn

from msgspec.structs import replace

from gact.core.effects import Broadcast, TraceEvent
from gact.core.environment import Environment, Register, Slot, Table
from gact.core.local import read_exact
from gact.crypto.bitmaps import has_node
from gact.replication.block_tree import BlockTree
from gact.replication.messages.blocks import Header, QuorumCertificate
from gact.replication.messages.restart import LostDiskQuery
from gact.replication.messages.sync import SnapshotOffer
from gact.replication.protocol import ConsensusProtocol
from gact.replication.replica import Replica

FORGOTTEN_VOTE = "forgot its vote"
"""In each finding, also of version 0.4.0, of a node that may have run since a rollback."""

HAS_SHARED_KEY = Register("has_shared_key")
"""Set by an equivocating node, whose other instances vote with its key."""


START_NONCE: Slot[bytes] = Slot("start_nonce", b"")  # of the first restart query
STOPPED_COUNT = Register("stopped_node_count")
_HAS_STOPPED = Table("has_stopped_at_conflict")
_IS_ROLLED_BACK = Table("has_reported_rollback")


class ConflictFoundError(Exception):
    """Ends the node's step, and stops the node. `finding` continues the words "the node"."""

    def __init__(self, finding: str) -> None:
        super().__init__(finding)
        self.finding = finding


def report_commit_conflict(replica: Replica, height: int) -> NoReturn:
    """Invariant 1 or 2 is violated, which proves that agreement is too."""
    replica.effects.append(TraceEvent("commit_conflict", height))
    raise ConflictFoundError(f"and a peer have committed different logs up to height {height}")


def contradicts_log(tree: BlockTree, offer: SnapshotOffer) -> bool:
    """Return whether the anchor of `offer`, if that is valid, violates invariant 1.

    Along one log, the round grows at least as fast as the height, and no session's head recedes.
    """
    blocks = (tree.committed.header, tree.committed.heads), (offer.anchor, offer.heads)
    (lower, lower_heads), (higher, higher_heads) = sorted(blocks, key=lambda item: item[0].height)
    if lower.height == higher.height:
        return lower.digest != higher.digest
    return higher.round - lower.round < higher.height - lower.height or any(
        head.sequence >= later_head.sequence and head != later_head
        for head, later_head in zip(lower_heads, higher_heads, strict=False)
    )


def has_conflict(tree: BlockTree, certified: Sequence[Header], protocol: ConsensusProtocol) -> bool:
    """Return whether the verified chain `certified` violates invariant 1 or 2."""
    first, proof_round = certified[0], _get_proof_round(tree)
    later_heights = [item.height for item in certified if item.round > proof_round]
    if later_heights and later_heights[0] <= tree.committed.height:
        return True
    parent = tree.get_commit(first.height - 1)
    if parent is None or parent.proposal.header.digest == first.parent_qc.block_digest:
        return False
    return bool(later_heights) or any(
        protocol.proves_commit(item, first.height - 1) for item in certified
    )


def _get_proof_round(tree: BlockTree) -> int:
    """A snapshot's anchor may have been committed as an ancestor, after a rival was certified."""
    if tree.commit_proof is None and tree.checkpoint is not None:
        return tree.checkpoint.offer.qc.round
    return tree.committed.round


def check_own_vote(replica: Replica) -> None:
    """Check the highest QC of a rejoined node. Any other may fetch what it has forgotten."""
    if replica.restart.is_rejoined and _has_forgotten_vote(replica, replica.entry.high_qc):
        _report_forgotten_vote(replica.entry.high_qc)


def check_snapshot(replica: Replica, offer: SnapshotOffer) -> None:
    """Check invariants 3 and 4 before the verified `offer`, whose anchor is missing, is fetched.

    A rolled-back node cannot tell whether it has committed anything since the rollback. That takes
    a quorum of such nodes, so the snapshot may replace its log unless f others are faulty too.
    """
    environment, state = replica.environment, replica.restart
    for qc in (replica.entry.high_qc, offer.qc):
        if not state.has_lost_disk and _has_forgotten_vote(replica, qc):
            if state.nonce is None and qc.round > state.hold_round:
                _report_forgotten_vote(qc)
            if not state.is_suspect and has_voted_since_checkpoint(replica):
                replica.restart = replace(state, is_suspect=True)
                add_rolled_back_node(environment, environment.node_id)
                replica.effects.append(Broadcast(LostDiskQuery(environment.load_slot(START_NONCE))))
                check_fault_count(replica)


def has_voted_since_checkpoint(replica: Replica) -> bool:
    """The voters of a log's last QC have, so a snapshot takes no last copy from another node."""
    return replica.safety.locked_round >= max(replica.tree.history[0].proposal.header.round, 1)


def _has_forgotten_vote(replica: Replica, qc: QuorumCertificate) -> bool:
    tree, environment = replica.tree, replica.environment
    return (
        qc.round > tree.tip.round
        and tree.find_block(qc.block_digest) is None
        and has_node(qc.voters, read_exact(environment.node_id))
        and not environment[HAS_SHARED_KEY]
    )


def _report_forgotten_vote(qc: QuorumCertificate) -> NoReturn:
    raise ConflictFoundError(
        f"{FORGOTTEN_VOTE} of round {qc.round}, and then met a quorum that had not reached that "
        "round, so it and a peer may have committed different logs"
    )


def add_stopped_node(environment: Environment, node: int) -> None:
    environment[STOPPED_COUNT] += 1 - environment.load_value(_HAS_STOPPED, node)
    environment.store_value(_HAS_STOPPED, node, 1)


def add_rolled_back_node(environment: Environment, node: int) -> None:
    environment.store_value(_IS_ROLLED_BACK, node, 1)


def check_fault_count(replica: Replica) -> None:
    """Rollbacks count only while a snapshot may replace what this node committed after its own."""
    environment, f = replica.environment, replica.config.f
    if replica.restart.is_suspect:
        is_faulty = environment.read_table(_HAS_STOPPED) | environment.read_table(_IS_ROLLED_BACK)
        if is_faulty.sum() > f:
            raise ConflictFoundError(
                f"{FORGOTTEN_VOTE} while f = {f} peers were rolled back or stopped too, so a "
                "peer's snapshot may lack commands that they have committed since"
            )
    elif environment[STOPPED_COUNT] > f:
        raise ConflictFoundError(f"was told of a conflict between logs by more than f = {f} peers")
