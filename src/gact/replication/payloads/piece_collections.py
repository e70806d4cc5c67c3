"""What a node records of the pieces of its open rounds, and the loss that it infers from them."""

from functools import cache
from typing import NamedTuple

from gact.core.environment import LONG_AGO, NEVER, Environment, MessageTable, Register, Timer
from gact.core.local import flag_less, get_maximum, get_minimum, read_exact, select_value
from gact.replication.payloads.stripe_layout import OPEN_ROUND_COUNT, REPAIR_ROUND_COUNT
from gact.replication.replica import Replica

REPAIR_TIMER = Timer("piece_repair")
OWN_PIECES = MessageTable("own_pieces", REPAIR_ROUND_COUNT + 1)
"""Those of the node's stripe, by round. The last index takes the writes that do not apply."""

ZONE_SENT_US = Register("zone_sent_us", LONG_AGO)  # when the roots of this zone last had pieces
WAS_PACKED = Register("was_layout_packed")  # in the latest round that had pieces

_LOSS_SCALE = 1 << 12
_MAX_LOSS = _LOSS_SCALE * 5 // 9  # with f faulty nodes, among the roots and among the relays
_LOSS_RISE_DIVISOR, _LOSS_DECAY_DIVISOR = 2, 16
# The recent fraction of pieces that the node's relays did not bring, by `is_packed`.
_LOSSES = Register("piece_loss"), Register("packed_piece_loss")


class Collection(NamedTuple):
    """The registers of one open round."""

    key: Register  # identifies the header and the encoding
    round: Register
    leader: Register
    is_packed: Register
    has_own_piece: Register
    held_bits: Register  # by stripe
    missing_count: Register  # negative once the node has more pieces than it needs
    relayed_count: Register  # of the first attempt's pieces that came without a query
    arrival_us: Register  # of the latest piece
    sent_count: Register
    sent_bits: Register  # by stripe
    idle_us: Register  # without a new piece, until the node fetches
    repair_count: Register
    repair_us: Register


@cache
def _get_register(name: str, position: int) -> Register:
    return Register(f"piece_{name}_{position}", NEVER if name == "repair_us" else 0)


# Rounds share the counts of lost pieces, so that `update_loss` gets them after a few rounds.
_PERIODS = dict.fromkeys(("relayed_count", "sent_count", "is_packed"), REPAIR_ROUND_COUNT)
COLLECTIONS = tuple(
    Collection(
        *[
            _get_register(name, index % _PERIODS.get(name, OPEN_ROUND_COUNT))
            for name in Collection._fields
        ]
    )
    for index in range(OPEN_ROUND_COUNT)
)


def is_round_open(replica: Replica, round_number: int) -> bool:
    """The pieces of a view that has failed would only delay the next one."""
    entry = replica.entry
    has_failed = entry.high_qc.round < round_number < entry.round
    return entry.round - OPEN_ROUND_COUNT < round_number <= entry.round and not has_failed


def list_repair_rounds(replica: Replica) -> range:
    return range(replica.entry.round - REPAIR_ROUND_COUNT + 1, replica.entry.round + 1)


def update_repair_timer(replica: Replica) -> None:
    environment, time_us = replica.environment, NEVER
    for round_number in list_repair_rounds(replica):
        collection = COLLECTIONS[round_number % OPEN_ROUND_COUNT]
        time_us = get_minimum(time_us, environment[collection.repair_us])
    environment[REPAIR_TIMER] = time_us


def set_repair_time(replica: Replica, collection: Collection, time_us: int) -> None:
    replica.environment[collection.repair_us] = time_us
    update_repair_timer(replica)


def update_loss(environment: Environment, collection: Collection) -> None:
    """Account for the round that leaves `collection`. Its late pieces have arrived by now.

    While the layout is packed, the other one would lose the pieces of f faulty nodes.
    """
    loss, is_packed = _measure_loss(environment, collection), environment[collection.is_packed]
    for register, sample in zip(
        _LOSSES, (select_value(is_packed, _MAX_LOSS, loss), is_packed * loss), strict=True
    ):
        change = sample - environment[register]
        divisor = select_value(flag_less(0, change), _LOSS_RISE_DIVISOR, _LOSS_DECAY_DIVISOR)
        environment[register] += change // divisor


def record_stalled_round(environment: Environment, collection: Collection) -> None:
    """Raise the estimate at once: `update_loss` would see this round only after further ones.

    The relays of a packed layout have just voted, so their pieces are probably only late.
    """
    loss = get_minimum(_measure_loss(environment, collection), _MAX_LOSS)
    environment[_LOSSES[False]] = get_maximum(environment[_LOSSES[False]], loss)


def _measure_loss(environment: Environment, collection: Collection) -> int:
    sent_count = environment[collection.sent_count]
    lost_count = get_maximum(sent_count - environment[collection.relayed_count], 0)
    return _LOSS_SCALE * lost_count // get_maximum(sent_count, 1)


def record_reported_loss(environment: Environment, is_packed: bool) -> None:
    """A leader gets no pieces, so the need to send more is its only sign of a loss."""
    environment[_LOSSES[is_packed]] += (_MAX_LOSS - environment[_LOSSES[is_packed]]) // 3


def read_loss_fraction(environment: Environment, is_packed: bool) -> float:
    return min(read_exact(environment[_LOSSES[is_packed]]), _MAX_LOSS) / _LOSS_SCALE
