"""The rate limits on a node's answers to sync queries.

Members are served round-robin, with half of the node's bandwidth, or an eighth while it leads. One
member gets at most half of that rate.
"""

from collections.abc import Mapping

from gact.core.effects import Send
from gact.core.environment import NEVER, Register, Slot, Table, Timer
from gact.core.local import get_maximum, read_exact
from gact.replication.messages.sync import (
    ChunkQuery,
    ChunkResponse,
    SnapshotOffer,
    SyncQuery,
    SyncResponse,
)
from gact.replication.replica import Replica
from gact.replication.sync.answers import answer_chunk_query, answer_sync_query, build_notice
from gact.replication.sync.source import HEADER_BYTES, MAX_QUERY_COUNT, NO_CHUNK

_MAX_BYTES_PER_S = 256_000_000  # encoding and hashing this takes a quarter of the node's core
_EGRESS_DIVISOR = 2
_LEADER_DIVISOR = 4
_MEMBER_DIVISOR = 2
_BURST_US = 10_000
_MIN_COST_BYTES = 1 << 10
_OFFER_ENTRY_BYTES = 40

_Answer = SyncResponse | ChunkResponse | SnapshotOffer | None

ANSWER_TIMER = Timer("sync_answer")
# The unanswered queries of each member, the least recently served member first.
_QUEUES: Slot[Mapping[int, tuple[SyncQuery | ChunkQuery, ...]]] = Slot("sync_queues", {})
_FREE_TIME = Register("sync_free_us")  # when the earlier answers are paid for
_MEMBER_FREE_TIMES = Table("sync_member_free_us")


def serve_query(replica: Replica, query: SyncQuery | ChunkQuery) -> None:
    environment = replica.environment
    if replica.restart.has_lost_disk:
        return
    is_idle = environment[ANSWER_TIMER] == NEVER
    if is_idle and _get_due_us(replica, environment.sender) <= environment.now_us:
        _send_answer(replica, environment.sender, query)
        return
    queues, sender = dict(environment.load_slot(_QUEUES)), read_exact(environment.sender)
    queue = [*queues.get(sender, ()), query]
    # Keepalives have their own limit, because a correct member sends them beyond MAX_QUERY_COUNT.
    same_kind = [item for item in queue if _is_keepalive(item) == _is_keepalive(query)]
    if len(same_kind) > (1 if _is_keepalive(query) else MAX_QUERY_COUNT):
        queue.remove(same_kind[0])
    queues[sender] = tuple(queue)
    environment.store_slot(_QUEUES, queues)
    send_answers(replica)


def send_answers(replica: Replica) -> None:
    environment = replica.environment
    queues = dict(environment.load_slot(_QUEUES))
    now_us = read_exact(environment.now_us)
    environment[ANSWER_TIMER] = NEVER

    def get_turn_us(member: int) -> int:
        return max(environment.load_value(_MEMBER_FREE_TIMES, member) - _BURST_US, now_us)

    while queues:
        member = min(queues, key=get_turn_us)
        if (due_us := _get_due_us(replica, member)) > now_us:
            environment[ANSWER_TIMER] = due_us
            break
        query, *others = queues.pop(member)
        if others:
            queues[member] = tuple(others)
        _send_answer(replica, member, query)
    environment.store_slot(_QUEUES, queues)


def _is_keepalive(query: SyncQuery | ChunkQuery) -> bool:
    return isinstance(query, ChunkQuery) and query.index == NO_CHUNK


def _get_due_us(replica: Replica, member: int) -> int:
    member_free_us = replica.environment.load_value(_MEMBER_FREE_TIMES, member)
    return get_maximum(replica.environment[_FREE_TIME], member_free_us) - _BURST_US


def _send_answer(replica: Replica, member: int, query: SyncQuery | ChunkQuery) -> None:
    environment = replica.environment
    answer: _Answer
    if isinstance(query, ChunkQuery):
        answer = answer_chunk_query(replica, query)
    else:
        answer = answer_sync_query(replica, query)
    if isinstance(answer, SyncResponse) and (notice := build_notice(answer)):
        replica.effects.append(Send(member, notice))
    if answer is not None:
        replica.effects.append(Send(member, answer))
    rate = min(replica.config.egress_bytes_per_s // _EGRESS_DIVISOR, _MAX_BYTES_PER_S)
    if environment.node_id == replica.entry.leader:
        rate //= _LEADER_DIVISOR
    cost_us = _estimate_size_bytes(answer) * 1_000_000 // max(1, rate)
    environment[_FREE_TIME] = get_maximum(environment[_FREE_TIME], environment.now_us) + cost_us
    start_us = get_maximum(environment.load_value(_MEMBER_FREE_TIMES, member), environment.now_us)
    environment.store_value(_MEMBER_FREE_TIMES, member, start_us + cost_us * _MEMBER_DIVISOR)


def _estimate_size_bytes(answer: _Answer) -> int:
    match answer:
        case SyncResponse():
            return sum(HEADER_BYTES + item.header.payload_bytes for item in answer.proposals)
        case ChunkResponse():
            return max(len(answer.chunk), _MIN_COST_BYTES)
        case SnapshotOffer():
            entry_count = len(answer.heads) + len(answer.chunk_digests)
            return 2 * HEADER_BYTES + _OFFER_ENTRY_BYTES * entry_count
    return _MIN_COST_BYTES
