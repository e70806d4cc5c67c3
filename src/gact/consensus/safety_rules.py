"""The voting rules. Agreement rests on this module, which sees no advice.

Each rule returns the next state, the signed message, and the record that must be synced before
that message leaves the node.
"""

from msgspec.structs import replace

from gact.core.config import NO_NODE
from gact.core.environment import Signer
from gact.replication.blocks import Block
from gact.replication.messages.blocks import Certificates, Header
from gact.replication.messages.rounds import Timeout, TimeoutSignal, Vote
from gact.replication.quorum.certificates import RoundEntry
from gact.replication.quorum.statements import (
    build_header_statement,
    build_signal_statement,
    build_timeout_statement,
    build_vote_statement,
    sign_statement,
)
from gact.replication.records import SafetyRecord
from gact.replication.safety_state import SafetyState


class SigningRefusedError(Exception):
    def __init__(self, rule: str, round_number: int, bound_round: int) -> None:
        super().__init__(f"{rule}: round {round_number} against round {bound_round}")
        self.rule = rule
        self.round = round_number
        self.bound_round = bound_round


def restore_record(state: SafetyState, record: SafetyRecord) -> SafetyState:
    return replace(
        state.give_up_rounds(record.voted_round),
        proposed_round=max(state.proposed_round, record.proposed_round),
        locked_round=max(state.locked_round, record.certificates.high_qc.round),
    )


def suspend_voting(state: SafetyState) -> SafetyState:
    return replace(state, is_suspended=True)


def resume_after(state: SafetyState, round_number: int) -> SafetyState:
    """Allow votes and proposals again, in rounds above `round_number` only."""
    state = leave_round(state, round_number).give_up_rounds(round_number)
    return replace(state, is_suspended=False)


def leave_round(state: SafetyState, round_number: int) -> SafetyState:
    """A node never proposes in a round that it has left. So a past leader equals its followers."""
    return replace(state, proposed_round=max(state.proposed_round, round_number))


# 1. The node has not proposed in this round or a later one.
def sign_header(
    state: SafetyState, signer: Signer, cluster_id: bytes, header: Header
) -> tuple[SafetyState, Header, SafetyRecord]:
    if not state.may_propose(header.round):
        raise SigningRefusedError("proposed_round", header.round, state.proposed_round)
    state = replace(state, proposed_round=header.round)
    header = replace(header, signature=signer.sign(build_header_statement(cluster_id, header)))
    return state, header, state.build_record(Certificates(header.parent_qc, header.entry_tc))


# 1. The node has neither voted in nor given up this round or a later one.
# 2. The parent QC is of the previous round, or at least as high as each QC that the entry TC
#    reports. (`Verifier` has checked that one of the two certificates enters the round.)
def sign_vote(
    state: SafetyState, signer: Signer, cluster_id: bytes, block: Block, is_endorsing: bool
) -> tuple[SafetyState, Vote, SafetyRecord]:
    header = block.header
    if block.round <= state.voted_round or state.is_suspended:
        raise SigningRefusedError("voted_round", block.round, state.voted_round)
    if header.entry_tc is not None:
        _check_lock(header.parent_qc.round, header.entry_tc.groups[-1][0])
    locked_round = max(state.locked_round, header.parent_qc.round)
    state = replace(state, voted_round=block.round, locked_round=locked_round)
    nominee = header.nominee if is_endorsing else NO_NODE
    statement = build_vote_statement(cluster_id, block.round, block.digest, nominee)
    vote = Vote(block.round, block.digest, nominee, *sign_statement(signer, statement))
    return state, vote, state.build_record(Certificates(header.parent_qc, header.entry_tc))


# 1. The reported QC is at least as high as the parent QC of each block that got a vote.
# 2. The node never votes again in this view.
def sign_timeout(
    state: SafetyState, signer: Signer, cluster_id: bytes, entry: RoundEntry
) -> tuple[SafetyState, Timeout, SafetyRecord]:
    _check_lock(entry.high_qc.round, state.locked_round)
    last_round = entry.last_round
    state = state.give_up_rounds(last_round)
    statement = build_timeout_statement(cluster_id, last_round, entry.high_qc.round)
    timeout = Timeout(last_round, entry.certificates, *sign_statement(signer, statement))
    return state, timeout, state.build_record(entry.certificates)


# No condition: a signal never counts toward a TC, so the node keeps its vote.
def sign_signal(signer: Signer, cluster_id: bytes, entry: RoundEntry) -> TimeoutSignal:
    statement = build_signal_statement(cluster_id, entry.round)
    return TimeoutSignal(entry.round, entry.certificates, *sign_statement(signer, statement))


def _check_lock(qc_round: int, locked_round: int) -> None:
    if qc_round < locked_round:
        raise SigningRefusedError("locked_round", qc_round, locked_round)
