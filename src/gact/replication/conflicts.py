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

from gact.core.effects import Broadcast, Send, TraceEvent
from gact.core.environment import NEVER, Environment, Register, Slot, Table
from gact.core.local import get_minimum, read_exact
from gact.crypto.bitmaps import has_node
from gact.replication.block_tree import BlockTree
from gact.replication.messages.blocks import Header, Proposal, QuorumCertificate
from gact.replication.messages.restart import RollbackAnswer, RollbackQuery
from gact.replication.messages.sync import SnapshotOffer
from gact.replication.protocol import ConsensusProtocol
from gact.replication.records import RecoveredState, SafetyRecord
from gact.replication.replica import Replica

FORGOTTEN_VOTE = "forgot its vote"
"""In each finding, also of version 0.4.0, of a node that may have run since a rollback."""

HAS_SHARED_KEY = Register("has_shared_key")
"""Set by an equivocating node, whose other instances vote with its key."""


STOPPED_COUNT = Register("stopped_node_count")
_HAS_STOPPED = Table("has_stopped_at_conflict")
_START_NONCE: Slot[bytes] = Slot("start_nonce", b"")
_ANSWERS = Table("rollback_answer")  # each peer's latest, or 0
_HOLDS_CHAIN, _LACKS_CHAIN, _IS_ROLLED_BACK = 1, 2, 3
# The round of the parent of the first block that the node has voted for since a fetched snapshot.
_FIRST_LOCK_ROUND = Register("first_lock_round")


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


def record_restart(replica: Replica, recovered: RecoveredState, nonce: bytes) -> None:
    """The disk does not say whether its checkpoint was fetched, so only later votes count."""
    replica.environment.store_slot(_START_NONCE, nonce)
    votes = {
        (item.voted_round, item.certificates.high_qc.block_digest)
        for item in recovered.records
        if isinstance(item, SafetyRecord)
    }
    headers = (item.header for item in recovered.records if isinstance(item, Proposal))
    lock_rounds = [
        header.parent_qc.round
        for header in headers
        if header.round > _get_checkpoint_round(replica)
        and (header.round, header.parent_qc.block_digest) in votes
    ]
    replica.environment[_FIRST_LOCK_ROUND] = min(lock_rounds, default=NEVER)


def record_vote(environment: Environment, lock_round: int) -> None:
    environment[_FIRST_LOCK_ROUND] = get_minimum(environment[_FIRST_LOCK_ROUND], lock_round)


def clear_votes(environment: Environment) -> None:
    environment[_FIRST_LOCK_ROUND] = NEVER


def has_voted_since_checkpoint(replica: Replica) -> bool:
    """The voters of a log's last QC have, so a snapshot takes no last copy from another node."""
    is_recent = replica.safety.locked_round >= max(_get_checkpoint_round(replica), 1)
    return is_recent and bool(replica.environment[_FIRST_LOCK_ROUND] != NEVER)


def _get_checkpoint_round(replica: Replica) -> int:
    return replica.tree.history[0].proposal.header.round


def may_fetch_snapshot(replica: Replica, offer: SnapshotOffer) -> bool:
    """Check invariant 3 for the verified `offer`, whose anchor is missing.

    A rolled-back node cannot tell whether a quorum has committed on its log since the rollback.
    It asks, and keeps that log until a node of every quorum holds the other chain by its own votes.
    """
    environment, state = replica.environment, replica.restart
    for qc in (replica.entry.high_qc, offer.qc):
        if not state.has_lost_disk and _has_forgotten_vote(replica, qc):
            if state.nonce is None and qc.round > state.hold_round:
                _report_forgotten_vote(qc)
            if has_voted_since_checkpoint(replica):
                replica.restart = replace(state, is_suspect=True)
    if not _is_waiting(replica):
        return True
    nonce = environment.load_slot(_START_NONCE)
    query = RollbackQuery(nonce, replica.entry.certificates, offer.anchor.round)
    replica.effects.append(Broadcast(query))
    check_fault_count(replica)
    return False


def _is_waiting(replica: Replica) -> bool:
    if not replica.restart.is_suspect:
        return False
    answers = replica.environment.read_table(_ANSWERS)
    return bool((answers == _HOLDS_CHAIN).sum() < replica.config.blocking_count)


def answer_query(replica: Replica, query: RollbackQuery) -> None:
    """The caller has adopted the certificates of `query`."""
    state = replica.restart
    is_rolled_back = not state.has_lost_disk and (
        state.is_rolled_back
        or state.is_suspect
        or _has_forgotten_vote(replica, replica.entry.high_qc)
    )
    # A vote for an uncertified block shows nothing: a node of either history can cast it.
    tip_round = replica.tree.tip.round
    is_linked = bool(replica.environment[_FIRST_LOCK_ROUND] < tip_round) and not state.has_lost_disk
    if is_rolled_back:
        value = _IS_ROLLED_BACK
    elif not is_linked or tip_round < query.snapshot_round:
        value = _LACKS_CHAIN
    elif tip_round >= query.certificates.high_qc.round:
        value = _HOLDS_CHAIN
    else:
        return  # it is still fetching, and will be asked again
    replica.effects.append(Send(replica.environment.sender, RollbackAnswer(query.nonce, value)))


def record_answer(replica: Replica, answer: RollbackAnswer) -> None:
    environment = replica.environment
    is_legal = answer.status in (_HOLDS_CHAIN, _LACKS_CHAIN, _IS_ROLLED_BACK)
    if is_legal and _is_waiting(replica) and answer.nonce == environment.load_slot(_START_NONCE):
        environment.store_value(_ANSWERS, environment.sender, answer.status)
        check_fault_count(replica)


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


def check_fault_count(replica: Replica) -> None:
    """Check invariant 4. Rollbacks count only once a quorum is known to lack the other chain."""
    environment, config = replica.environment, replica.config
    if _is_waiting(replica):
        answers = environment.read_table(_ANSWERS)
        is_faulty = (answers == _IS_ROLLED_BACK) | (environment.read_table(_HAS_STOPPED) == 1)
        is_faulty[read_exact(environment.node_id)] = True
        lacks_chain = is_faulty | (answers == _LACKS_CHAIN)
        if is_faulty.sum() > config.f and lacks_chain.sum() >= config.quorum:
            raise ConflictFoundError(
                f"{FORGOTTEN_VOTE}, and a quorum lacks the log that has it, so a peer's snapshot "
                "may lack commands that this quorum has committed"
            )
    if environment[STOPPED_COUNT] > config.f:
        raise ConflictFoundError(
            f"was told of a conflict between logs by more than f = {config.f} peers"
        )
