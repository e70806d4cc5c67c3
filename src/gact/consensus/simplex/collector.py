"""A leader's collection of the finalize votes for its block.

The collection outlasts the round, because the others continue on the QC. A node may lead again
before distant votes arrive, so it has two collections, and never replaces the older one. Otherwise
faulty nodes that vote quickly and never finalize could keep every collection from completing.
"""

from msgspec.structs import replace

from gact.consensus.leader import get_resend_interval_us
from gact.core.config import NO_NODE
from gact.core.effects import Multicast
from gact.core.environment import NEVER, Register, Timer
from gact.core.local import get_minimum
from gact.replication.messages.blocks import QuorumCertificate
from gact.replication.messages.finalization import FinalizeQuery, FinalizeVote
from gact.replication.quorum.accumulator import NO_GROUP, Accumulator
from gact.replication.quorum.statements import build_finalize_statement
from gact.replication.replica import Replica

QUERY_TIMER = Timer("finalize_query")

_GROUP = 0  # all finalize votes for a block sign one statement
_VOTES = Accumulator("first_finalize_vote"), Accumulator("second_finalize_vote")
_END_TIMES = Register("first_collection_end_us"), Register("second_collection_end_us")


def open_collection(replica: Replica, qc: QuorumCertificate) -> None:
    environment, open_qcs = replica.environment, replica.protocol_state.open_qcs
    rounds = [NEVER if item is None else item.round for item in open_qcs]
    index = rounds.index(max(rounds))
    _set_open_qc(replica, index, qc)
    environment[_END_TIMES[index]] = environment.now_us + replica.config.max_query_timeout_us
    due_us = environment.now_us + 2 * get_resend_interval_us(replica)
    environment[QUERY_TIMER] = get_minimum(environment[QUERY_TIMER], due_us)


def collect_vote(replica: Replica, vote: FinalizeVote) -> QuorumCertificate | None:
    """Return the commit QC, if `vote` completes one."""
    for index, qc in enumerate(replica.protocol_state.open_qcs):
        if qc is not None and (qc.round, qc.block_digest) == (vote.round, vote.block_digest):
            return _add_vote(replica, index, vote)
    return None


def repeat_queries(replica: Replica) -> None:
    """Ask the nodes whose votes are missing: they may have lost the QC, or skipped its round."""
    environment = replica.environment
    environment[QUERY_TIMER] = environment.now_us + 2 * get_resend_interval_us(replica)
    for index, qc in enumerate(replica.protocol_state.open_qcs):
        if qc is not None and environment.now_us >= environment[_END_TIMES[index]]:
            _set_open_qc(replica, index, None)
        elif qc is not None:
            missing_nodes = _VOTES[index].list_missing_senders(environment)
            replica.effects.append(Multicast(missing_nodes, FinalizeQuery(qc)))


def close_collections(replica: Replica, last_round: int) -> None:
    """Stop collecting for the rounds through `last_round`, whose block has a commit QC."""
    for index, qc in enumerate(replica.protocol_state.open_qcs):
        if qc is not None and qc.round <= last_round:
            _set_open_qc(replica, index, None)


def _add_vote(replica: Replica, index: int, vote: FinalizeVote) -> QuorumCertificate | None:
    environment, votes = replica.environment, _VOTES[index]

    def get_statement(_: int) -> bytes:
        return build_finalize_statement(replica.config.cluster_id, vote.round, vote.block_digest)

    if (
        votes.get_sender_group(environment) != NO_GROUP
        or not votes.add_share(replica, _GROUP, vote, get_statement)
        or environment[votes.sender_count] < replica.config.quorum
        or not (result := votes.aggregate_quorum(replica, get_statement))
    ):
        return None
    bitmaps, signature = result
    return QuorumCertificate(
        vote.round, vote.block_digest, NO_NODE, bitmaps[_GROUP], b"", signature
    )


def _set_open_qc(replica: Replica, index: int, qc: QuorumCertificate | None) -> None:
    open_qcs = list(replica.protocol_state.open_qcs)
    open_qcs[index] = qc
    replica.protocol_state = replace(replica.protocol_state, open_qcs=tuple(open_qcs))
    _VOTES[index].clear_shares(replica.environment)
    if not any(open_qcs):
        replica.environment[QUERY_TIMER] = NEVER
