"""What a node must learn after a restart before it votes.

A disk that was rolled back together with its signing record looks like an intact one, so the node
may have voted in view w and forgotten it. A quorum signed that vote's entry certificate, so one of
the answers to its query comes from a correct node in view h >= w - 1. Abstaining through view
h + 1 therefore rules out a second vote. In a large cluster, `restart_poll` gathers the answers.

That argument counts the node's own answer. If a QC shows a vote that the disk lacks, the answer is
known to be false, so the node signs and answers nothing until a quorum of the others has answered.
It also continues once each other node has answered or said that it cannot: no one knows more.
"""

from msgspec.structs import replace

from gact.consensus import safety_rules
from gact.consensus.restart import notices
from gact.consensus.restart import poll as restart_poll
from gact.core.effects import MarkRejoined, Multicast, Persist, TraceEvent
from gact.core.environment import NEVER, Register, Table, Timer
from gact.core.local import read_exact
from gact.crypto.bitmaps import has_node
from gact.crypto.hashing import hash_fields
from gact.replication.messages.restart import LostDiskNotice, LostDiskQuery, PollQuery, RestartQuery
from gact.replication.replica import Replica, RestartState

MAX_DIRECT_NODE_COUNT = 32
"""A node of a larger cluster asks collectors, and its peers only after _POLL_ATTEMPT_COUNT."""
_POLL_ATTEMPT_COUNT = 12
_COLLECTORS_PER_ATTEMPT = 2

QUERY_TIMER = Timer("restart_query")
_HAS_ANSWERED = Table("has_answered_restart_query")
_HAS_LOST_DISK = Table("has_reported_lost_disk")
_ANSWER_COUNT = Register("restart_answer_count")
_ATTEMPT_COUNT = Register("restart_attempt_count")


def begin_query(replica: Replica, nonce: bytes, has_lost_disk: bool, signed_round: int) -> None:
    """The node abstains at least through `signed_round`, whatever the answers say."""
    replica.restart = RestartState(
        nonce,
        signed_round,
        has_lost_disk,
        is_caught_up=False,
        is_rejoined=False,
        stored_vote_round=None if has_lost_disk else replica.safety.voted_round,
    )
    replica.safety = safety_rules.suspend_voting(replica.safety)
    _reset_answers(replica)
    send_query(replica)


def _reset_answers(replica: Replica) -> None:
    environment = replica.environment
    environment.clear_table(_HAS_ANSWERED)
    environment.store_value(_HAS_ANSWERED, environment.node_id, 1)
    # The node itself counts only if it still has its disk.
    environment[_ANSWER_COUNT] = int(replica.restart.may_sign)


def send_query(replica: Replica) -> None:
    environment, config, nonce = replica.environment, replica.config, replica.restart.nonce
    if nonce is None:
        raise RuntimeError("QUERY_TIMER expired without an open restart query")
    attempt, node_id = int(environment[_ATTEMPT_COUNT]), read_exact(environment.node_id)
    environment[_ATTEMPT_COUNT] = attempt + 1
    environment[QUERY_TIMER] = environment.now_us + max(1_000, config.base_timeout_us // 2)
    offsets = range(config.node_count)
    if config.node_count > MAX_DIRECT_NODE_COUNT:
        start = attempt * _COLLECTORS_PER_ATTEMPT % restart_poll.COLLECTOR_COUNT
        collectors = restart_poll.list_collectors(replica.shared.schedule)
        collectors = collectors[start : start + _COLLECTORS_PER_ATTEMPT]
        replica.effects.append(Multicast(tuple(collectors), PollQuery(nonce)))
        # All collectors may be faulty. The window bounds the load if the cause is a lack of quorum.
        start = (attempt - _POLL_ATTEMPT_COUNT) * MAX_DIRECT_NODE_COUNT
        offsets = range(max(start, 0), start + MAX_DIRECT_NODE_COUNT)
    has_answered = environment.read_table(_HAS_ANSWERED)
    window = [(node_id + offset) % config.node_count for offset in offsets]
    if peers := tuple(peer for peer in window if not has_answered[peer]):
        replica.effects.append(Multicast(peers, RestartQuery(nonce)))
        if replica.restart.is_rolled_back:
            replica.effects.append(Multicast(peers, LostDiskQuery(nonce)))


def record_answer(replica: Replica, nonce: bytes) -> None:
    """Count an answer whose certificates the caller has adopted."""
    environment, state = replica.environment, replica.restart
    if nonce != state.nonce or environment.load_value(_HAS_ANSWERED, environment.sender):
        return
    environment.store_value(_HAS_ANSWERED, environment.sender, 1)
    environment[_ANSWER_COUNT] += 1
    if _has_enough_answers(replica):
        finish_query(replica, replica.entry.view)


def record_lost_disk(replica: Replica, notice: LostDiskNotice) -> None:
    if notice.nonce == replica.restart.nonce and replica.restart.is_rolled_back:
        replica.environment.store_value(_HAS_LOST_DISK, replica.environment.sender, 1)
        if _has_enough_answers(replica):
            finish_query(replica, replica.entry.view)


def _has_enough_answers(replica: Replica) -> bool:
    environment = replica.environment
    return environment[_ANSWER_COUNT] >= replica.config.quorum or (
        replica.restart.is_rolled_back
        and all(environment.read_table(_HAS_ANSWERED) | environment.read_table(_HAS_LOST_DISK))
    )


def finish_query(replica: Replica, max_view: int) -> None:
    """A quorum has answered, and none of them was in a later view than `max_view`."""
    state = replica.restart
    replica.environment[QUERY_TIMER] = NEVER
    hold_round = max(state.hold_round, replica.config.views.get_last_round(max_view + 1))
    replica.restart = replace(
        state, nonce=None, hold_round=hold_round, stored_vote_round=None, is_rolled_back=False
    )
    if not state.has_lost_disk:
        replica.safety = safety_rules.resume_after(replica.safety, hold_round)
    update_progress(replica)


def _detect_rollback(replica: Replica, nonce: bytes) -> None:
    """Each vote is synced before it leaves, and an epoch's first disk covers its initial QC."""
    environment, state, qc = replica.environment, replica.restart, replica.entry.high_qc
    if state.stored_vote_round is None or qc.round <= state.stored_vote_round:
        return
    if has_node(qc.voters, read_exact(environment.node_id)):
        # The answers so far may be from restored nodes that had not seen this QC yet.
        nonce = hash_fields("repeated restart query", nonce)
        replica.restart = replace(state, nonce=nonce, stored_vote_round=None, is_rolled_back=True)
        _reset_answers(replica)


def update_progress(replica: Replica) -> None:
    state, tree, entry = replica.restart, replica.tree, replica.entry
    if state.nonce is not None:
        _detect_rollback(replica, state.nonce)
        return
    notices.schedule_notice(replica)
    if state.is_rejoined or tree.tip.round < entry.high_qc.round:
        return
    # A view's first round can follow a TC that its signers never stored. A lost disk waits for the
    # second, or `gact cluster recover` could not rule out that a fenced node has rejoined.
    if tree.tip.round > state.hold_round + int(state.has_lost_disk):
        # This comes first, so that the stored rounds are not behind the signing record.
        replica.safety = safety_rules.resume_after(replica.safety, state.hold_round)
        replica.effects.append(Persist(replica.safety.build_record(entry.certificates), sync=True))
        if state.has_lost_disk:
            replica.effects.append(MarkRejoined())
        replica.effects.append(TraceEvent("rejoined", entry.round))
        replica.restart = RestartState()
    elif not state.has_lost_disk:
        replica.restart = replace(state, is_caught_up=True)
    if replica.restart.is_caught_up and not state.is_caught_up:
        replica.effects.append(TraceEvent("caught_up", tree.committed.height))
