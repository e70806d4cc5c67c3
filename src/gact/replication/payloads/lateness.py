"""How late a node's proposals have recently been, and so how long a missing one is worth awaiting.

A fetched copy of a proposal that is only late loads the link that delays it, and the next ones
become later still. journal/catch-up.md has the measurements.
"""

from gact.core.environment import Register
from gact.core.local import flag_less, get_maximum, select_value
from gact.core.views import SPAN_ROUND_COUNT
from gact.replication.messages.blocks import Header
from gact.replication.payloads.piece_collections import COLLECTIONS
from gact.replication.payloads.stripe_layout import OPEN_ROUND_COUNT
from gact.replication.replica import Replica

_SLOW_LINK_TIMEOUT_COUNT, _LATE_PIECES_TIMEOUT_COUNT = 10, 5  # how long each is remembered
_LATE_PIECES_FACTOR = 4

SOURCE_RATE = Register("source_bytes_per_s")  # of catch-up's fastest source
_SLOW_LINK_EXPIRY = Register("slow_link_expiry_us")
_AWAITED_ROUND_COUNT = Register("late_piece_round_count")
_LATE_PIECES_EXPIRY = Register("late_pieces_expiry_us")


def mark_slow_link(replica: Replica, flag: int) -> None:
    """If `flag` is 1, data has just queued on the node's link."""
    environment = replica.environment
    expiry_us = environment.now_us + _SLOW_LINK_TIMEOUT_COUNT * replica.config.max_query_timeout_us
    environment[_SLOW_LINK_EXPIRY] = select_value(flag, expiry_us, environment[_SLOW_LINK_EXPIRY])


def flag_slow_link(replica: Replica) -> int:
    return flag_less(replica.environment.now_us, replica.environment[_SLOW_LINK_EXPIRY])


def estimate_transit_us(replica: Replica, header: Header) -> int:
    """Return the payload's time on one connection if the node's link is slow, or else 0.

    A connection gets about the same share of the link as one of catch-up's sources.
    """
    bytes_per_s = get_maximum(replica.environment[SOURCE_RATE], 1)
    return flag_slow_link(replica) * 1_000_000 * header.payload_bytes // bytes_per_s


def record_last_piece(replica: Replica, header: Header) -> None:
    """Note if the pieces were still arriving when a later round was certified."""
    environment, round_count = replica.environment, replica.entry.high_qc.round - header.round
    awaited_count = min(_LATE_PIECES_FACTOR * round_count, OPEN_ROUND_COUNT - 1)
    if round_count > 0 and awaited_count >= _get_awaited_round_count(replica):
        duration_us = _LATE_PIECES_TIMEOUT_COUNT * replica.config.max_query_timeout_us
        environment[_LATE_PIECES_EXPIRY] = environment.now_us + duration_us
        environment[_AWAITED_ROUND_COUNT] = awaited_count


def get_overdue_round(replica: Replica) -> int:
    """Return the highest certified round whose pieces the node no longer expects.

    After two failed views it expects none, because the quorum may need it.
    """
    entry = replica.entry
    if entry.round - entry.high_qc.round > 2 * replica.config.views.round_count:
        return entry.high_qc.round
    round_number = entry.high_qc.round - _get_awaited_round_count(replica)
    return get_maximum(round_number, _find_stalled_round(replica))


def _find_stalled_round(replica: Replica) -> int:
    """Return the last round of the first gap if its pieces have stopped arriving, or else 0.

    A later payload has overtaken them, so they are probably withheld and not just late.
    """
    environment, orphans = replica.environment, replica.orphans.certified
    last_round, arrival_us = orphans[0].parent_qc.round if orphans else 0, 0
    for round_number in range(replica.tree.tip.round + 1, last_round + 1)[-SPAN_ROUND_COUNT:]:
        collection = COLLECTIONS[round_number % OPEN_ROUND_COUNT]
        arrival_us = get_maximum(arrival_us, environment[collection.arrival_us])
    # On a long path, pieces are as far apart as they are late.
    pause_us = _get_awaited_round_count(replica) * replica.config.round_interval_us // 2
    due_us = arrival_us + get_maximum(replica.config.base_timeout_us // 2, pause_us)
    return last_round * flag_less(due_us, environment.now_us)


def _get_awaited_round_count(replica: Replica) -> int:
    environment = replica.environment
    is_recent = flag_less(environment.now_us, environment[_LATE_PIECES_EXPIRY])
    return is_recent * environment[_AWAITED_ROUND_COUNT]
