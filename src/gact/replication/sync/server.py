"""The rate limits on a node's answers to sync queries.

Members are served round-robin, with half of the node's bandwidth, or an eighth while it leads. One
member gets at most half of that rate.
"""

from collections.abc import Mapping

from gact.core.effects import Send
from gact.core.environment import NEVER, Register, Slot, Table, Timer
from gact.core.local import get_maximum, get_minimum, look_up, read_exact
from gact.replication.messages.sync import (
    HEADER_BYTES,
    BlockQuery,
    ChunkResponse,
    SyncQuery,
    SyncResponse,
)
from gact.replication.replica import Replica
from gact.replication.sync.answers import Answer, Query, answer_query, renew_item_lease
from gact.replication.sync.state import MAX_QUERY_COUNT

_MAX_BYTES_PER_S = 256_000_000  # encoding and hashing this takes a quarter of the node's core
_MIN_WORK_US, _ENCODED_BYTES_PER_US = 200, 1_000  # likewise, for a step and for a copy
_EGRESS_DIVISOR = 2
_LEADER_DIVISOR = 4
_MEMBER_DIVISOR = 2
_BURST_US = 10_000
_OFFER_ENTRY_BYTES = 40

ANSWER_TIMER = Timer("sync_answer")
# The unanswered queries of each member, the least recently served member first.
_QUEUES: Slot[Mapping[int, tuple[Query, ...]]] = Slot("sync_queues", {})
_FREE_TIME = Register("sync_free_us")  # when the earlier answers are paid for
_MEMBER_FREE_TIMES = Table("sync_member_free_us")


def serve_query(replica: Replica, query: Query) -> None:
    environment = replica.environment
    if replica.restart.has_lost_disk:
        return
    if not isinstance(query, SyncQuery) and not query.size_bytes:
        renew_item_lease(replica, query)
        return
    is_idle = environment[ANSWER_TIMER] == NEVER
    if is_idle and _get_due_us(replica, environment.sender) <= environment.now_us:
        _send_answer(replica, environment.sender, query)
        return
    queues, sender = dict(environment.load_slot(_QUEUES)), read_exact(environment.sender)
    queues[sender] = (*queues.get(sender, ()), query)[-MAX_QUERY_COUNT:]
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


def _get_due_us(replica: Replica, member: int) -> int:
    member_free_us = replica.environment.load_value(_MEMBER_FREE_TIMES, member)
    return get_maximum(replica.environment[_FREE_TIME], member_free_us) - _BURST_US


def _send_answer(replica: Replica, member: int, query: Query) -> None:
    environment, answer = replica.environment, answer_query(replica, query)
    replica.effects.append(Send(member, answer))
    rates = replica.config.node_bytes_per_s
    rate = look_up(rates, environment.node_id) if rates else replica.config.egress_bytes_per_s
    rate = get_minimum(rate // _EGRESS_DIVISOR, _MAX_BYTES_PER_S)
    if environment.node_id == replica.entry.leader:
        rate //= _LEADER_DIVISOR
    cost_us = _estimate_size_bytes(answer) * 1_000_000 // get_maximum(rate, 1)
    cost_us = get_maximum(cost_us, _estimate_work_us(replica, query, answer))
    environment[_FREE_TIME] = get_maximum(environment[_FREE_TIME], environment.now_us) + cost_us
    start_us = get_maximum(environment.load_value(_MEMBER_FREE_TIMES, member), environment.now_us)
    environment.store_value(_MEMBER_FREE_TIMES, member, start_us + cost_us * _MEMBER_DIVISOR)


def _estimate_work_us(replica: Replica, query: Query, answer: Answer) -> int:
    """A range of a payload needs the encoding of whole requests, up to one at each end."""
    if not (isinstance(query, BlockQuery) and isinstance(answer, ChunkResponse)):
        return _MIN_WORK_US
    encoded_bytes = min(answer.total_bytes, 2 * replica.config.max_run_bytes)
    return _MIN_WORK_US + encoded_bytes // _ENCODED_BYTES_PER_US


def _estimate_size_bytes(answer: Answer) -> int:
    if isinstance(answer, SyncResponse):
        return max(answer.size_bytes, HEADER_BYTES)
    if isinstance(answer, ChunkResponse):
        return max(len(answer.chunk), HEADER_BYTES)
    return 2 * HEADER_BYTES + _OFFER_ENTRY_BYTES * (len(answer.heads) + len(answer.chunk_digests))
