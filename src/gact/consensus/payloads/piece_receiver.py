"""A follower's part in striping: it verifies, relays and collects pieces, and fetches missing ones.

A signature only shows that the leader sent a piece. A decoded payload counts only if it matches
the header's digest, so pieces of an inconsistent encoding are no worse than withheld ones.
"""

from collections.abc import Sequence
from typing import NamedTuple

from gact.consensus.effects import Resend
from gact.consensus.messages import Piece, PieceQuery, Proposal
from gact.consensus.payloads import server
from gact.consensus.payloads.reed_solomon import MAX_PIECE_COUNT
from gact.consensus.payloads.stripe_layout import OPEN_ROUND_COUNT
from gact.consensus.quorum.statements import build_piece_statement
from gact.consensus.replica import Replica
from gact.core.config import NO_NODE
from gact.core.effects import Relay
from gact.core.environment import (
    LONG_AGO,
    NEVER,
    Environment,
    MessageTable,
    Register,
    Routine,
    RoutineResult,
    Table,
    Timer,
)
from gact.core.local import (
    flag_different,
    flag_less,
    get_maximum,
    get_minimum,
    look_up,
    read_exact,
    select_value,
)
from gact.crypto.hashing import hash_fields

REPAIR_TIMER = Timer("piece_repair")
OWN_PIECES = MessageTable("own_pieces", OPEN_ROUND_COUNT)  # of the node's stripe, by round
ZONE_SENT_US = Register("zone_sent_us", LONG_AGO)  # when the roots of this zone last had pieces
MAX_EXPANSION = 6  # of `sent_count` over `data_count`

_PIECE_REPAIR_COUNT, _MAX_REPAIR_COUNT = 2, 8  # the later ones ask for a whole copy
_MAX_QUERY_COUNT = 8  # per repair
_QUERIES_PER_PIECE = 3  # with f faulty relays, about a third of the queries get an answer
_PADDING_BYTES = 64  # per piece
_LOSS_SCALE = 1 << 12
_MAX_LOSS = _LOSS_SCALE * 5 // 9  # with f faulty nodes, among the roots and among the relays
_LOSS_RISE_DIVISOR, _LOSS_DECAY_DIVISOR = 2, 16

_LOSS = Register("piece_loss")  # the recent fraction of pieces that the node's relays did not bring
_ANSWERED_ROUNDS = Table("answered_piece_round")  # the highest, by requester
_STRIPE_SELECTION = Routine("stripe_selection", has_mailbox=False)


class _Collection(NamedTuple):
    """The registers of one open round."""

    key: Register  # identifies the header and the encoding
    round: Register
    leader: Register
    held_bits: Register  # by stripe
    missing_count: Register  # negative once the node has more pieces than it needs
    relayed_count: Register  # of the first attempt's pieces that came without a query
    arrival_us: Register  # of the latest piece
    sent_count: Register
    sent_bits: Register  # by stripe
    idle_us: Register  # without a new piece, until the node fetches
    repair_count: Register
    repair_us: Register


_COLLECTIONS = tuple(
    _Collection(
        *[
            Register(f"piece_{name}_{index}", NEVER if name == "repair_us" else 0)
            for name in _Collection._fields
        ]
    )
    for index in range(OPEN_ROUND_COUNT)
)


def collect_piece(replica: Replica, piece: Piece) -> Proposal | None:
    """Return the unverified proposal, if this piece completes it. Its header is verified.

    If the pieces encode no requests, the proposal has none.
    """
    environment, header, shared = replica.environment, piece.header, replica.shared
    layout, node = shared.relay_tree.stripe_layout, environment.node_id
    if not _is_open(replica, header.round) or not _has_legal_fields(piece, layout.stripe_count):
        return None
    collection = _COLLECTIONS[header.round % OPEN_ROUND_COUNT]
    is_root = 1 - flag_different(environment.sender, header.proposer)
    relay = select_value(is_root, node, environment.sender)
    bit, key = look_up(layout.stripe_bits, relay), _compute_key(piece)
    sent_bits = _compute_sent_bits(replica, piece)
    if not bit * (sent_bits // get_maximum(bit, 1) % 2):
        return None
    is_first = bool(environment[collection.key] != key)
    if is_first and environment[collection.round] >= header.round:
        return None
    if not is_first and environment[collection.held_bits] // bit % 2:
        return None
    index = layout.get_index(look_up(layout.stripes, relay), header.proposer)
    digest = shared.piece_coder.hash_data(piece.data, index)
    statement = build_piece_statement(replica.config.cluster_id, piece, digest)
    if not shared.scheme.verify(header.proposer, statement, piece.signature):
        return None
    if is_first:
        _open_collection(replica, collection, piece, key)
    environment[collection.held_bits] += bit
    environment[collection.missing_count] -= 1
    environment[collection.arrival_us] = environment.now_us
    if bit == look_up(layout.stripe_bits, node):
        _relay_piece(replica, piece, is_root)
        relay = node
    if piece.attempt:
        environment[collection.sent_bits] = get_maximum(
            environment[collection.sent_bits], sent_bits
        )
    else:
        groups = look_up(layout.group_indexes, relay), look_up(layout.group_indexes, node)
        is_fetched = flag_different(*groups) * get_minimum(environment[collection.repair_count], 1)
        environment[collection.relayed_count] += 1 - is_fetched
    if environment[collection.missing_count] < 0:
        return None
    shared.piece_coder.store_piece(environment, piece, index)
    if environment[collection.missing_count]:
        return None
    proposal = shared.piece_coder.join_pieces(environment, piece, replica.effects)
    shared.piece_coder.clear_pieces(environment, header.round)
    _set_repair_time(environment, collection, NEVER)
    return proposal or Proposal(header, ())


def _is_open(replica: Replica, round_number: int) -> bool:
    """The pieces of a view that has failed would only delay the next one."""
    entry = replica.entry
    has_failed = entry.high_qc.round < round_number < entry.round
    return entry.round - OPEN_ROUND_COUNT < round_number <= entry.round and not has_failed


def _has_legal_fields(piece: Piece, stripe_count: int) -> bool:
    """They bound what a faulty leader makes others relay, as a multiple of its payload.

    A request's encoding is less than twice its `size_bytes`.
    """
    data_count, max_bytes = piece.data_count, 2 * piece.header.payload_bytes
    return (
        1 <= data_count <= piece.sent_count < stripe_count
        and piece.sent_count <= MAX_EXPANSION * data_count
        and 0 <= piece.attempt < 1 << 8
        and 0 < len(piece.data) <= max_bytes // data_count + _PADDING_BYTES
    )


def _compute_key(piece: Piece) -> int:
    """The exact fields keep pieces that cannot be decoded together apart, whatever the digests."""
    prefix = int.from_bytes(hash_fields(piece.header.digest, piece.sent_count)[:3], "little")
    return (len(piece.data) * MAX_PIECE_COUNT + piece.data_count << 24 | prefix) * 2 + 1


def _compute_sent_bits(replica: Replica, piece: Piece) -> int:
    layout, leader = replica.shared.relay_tree.stripe_layout, piece.header.proposer
    count = min(
        piece.sent_count + min(piece.attempt, 1) * piece.data_count, layout.stripe_count - 1
    )
    return (2 << layout.get_stripe(count - 1, leader)) - 1 & ~layout.stripe_bits[leader]


def _open_collection(replica: Replica, collection: _Collection, piece: Piece, key: int) -> None:
    environment, header, relay_tree = replica.environment, piece.header, replica.shared.relay_tree
    _update_loss(
        environment, environment[collection.relayed_count], environment[collection.sent_count]
    )
    replica.shared.piece_coder.clear_pieces(environment, header.round)
    last_stripe = relay_tree.stripe_layout.get_stripe(piece.sent_count - 1, header.proposer)
    stripe_us = relay_tree.planner.estimate_stripe_us(len(piece.data), last_stripe)
    # A slow link delivers pieces at intervals of their time on it.
    link_us = 1_000_000 * len(piece.data) // replica.config.egress_bytes_per_s
    idle_us = max((replica.config.fetch_delay_us + stripe_us) // 2, 2 * link_us)
    environment[collection.key], environment[collection.round] = key, header.round
    environment[collection.leader] = header.proposer
    zone_indexes = relay_tree.stripe_layout.zone_indexes
    is_remote = flag_different(
        look_up(zone_indexes, environment.node_id), zone_indexes[header.proposer]
    )
    environment[ZONE_SENT_US] = select_value(
        is_remote, environment[ZONE_SENT_US], environment.now_us
    )
    environment[collection.held_bits] = environment[collection.relayed_count] = 0
    environment[collection.missing_count] = piece.data_count
    environment[collection.sent_count] = piece.sent_count
    environment[collection.sent_bits] = _compute_sent_bits(replica, piece)
    environment[collection.idle_us], environment[collection.repair_count] = idle_us, 0
    _set_repair_time(environment, collection, environment.now_us + idle_us)


def _relay_piece(replica: Replica, piece: Piece, is_root: int) -> None:
    environment, layout = replica.environment, replica.shared.relay_tree.stripe_layout
    environment.retain_message(OWN_PIECES, piece.header.round % OPEN_ROUND_COUNT)
    relays, start, stop = layout.get_relays(environment.node_id)
    receivers = layout.get_receivers(environment.node_id, piece.header.parent_qc.voters)
    replica.effects += (
        Relay(relays, start, select_value(is_root, stop, start), NO_NODE, piece),
        Relay(*receivers, piece.header.proposer, piece),
    )


def _update_loss(environment: Environment, relayed_count: int, sent_count: int) -> None:
    """Account for the round that leaves its collection. Its late pieces have arrived by now."""
    lost_count = get_maximum(sent_count - relayed_count, 0)
    change = _LOSS_SCALE * lost_count // get_maximum(sent_count, 1) - environment[_LOSS]
    divisor = select_value(flag_less(0, change), _LOSS_RISE_DIVISOR, _LOSS_DECAY_DIVISOR)
    environment[_LOSS] += change // divisor


def record_reported_loss(environment: Environment) -> None:
    """A leader gets no pieces, so its neighbors' queries are its only sign of a loss."""
    environment[_LOSS] += (_MAX_LOSS - environment[_LOSS]) // 3


def read_loss_fraction(environment: Environment) -> float:
    return min(read_exact(environment[_LOSS]), _MAX_LOSS) / _LOSS_SCALE


def _set_repair_time(environment: Environment, collection: _Collection, time_us: int) -> None:
    environment[collection.repair_us] = time_us
    for other in _COLLECTIONS:
        if other is not collection:
            time_us = get_minimum(time_us, environment[other.repair_us])
    environment[REPAIR_TIMER] = time_us


def request_pieces(replica: Replica) -> None:
    """For each round whose pieces have stopped arriving, ask the relays of another group."""
    environment, entry_round = replica.environment, replica.entry.round
    for round_number in range(entry_round - OPEN_ROUND_COUNT + 1, entry_round + 1):
        collection = _COLLECTIONS[round_number % OPEN_ROUND_COUNT]
        if environment.now_us < environment[collection.repair_us]:
            continue
        idle_us = environment[collection.idle_us]
        due_us = environment[collection.arrival_us] + idle_us
        if (
            not _lacks_payload(replica, round_number)
            or environment[collection.round] != round_number
        ):
            due_us = NEVER
        elif environment.now_us >= due_us:
            _send_queries(replica, collection, round_number)
            count = environment[collection.repair_count] = environment[collection.repair_count] + 1
            is_last = 1 - flag_less(count, _MAX_REPAIR_COUNT)
            due_us = select_value(is_last, NEVER, environment.now_us + idle_us)
        _set_repair_time(environment, collection, due_us)


def _lacks_payload(replica: Replica, round_number: int) -> bool:
    held = [block.round for block in replica.tree.blocks]
    held += [orphan.round for orphan in replica.orphans.orphans]
    return (
        _is_open(replica, round_number)
        and round_number > replica.tree.tip.round
        and round_number not in held
    )


def _send_queries(replica: Replica, collection: _Collection, round_number: int) -> None:
    environment, relay_tree = replica.environment, replica.shared.relay_tree
    layout, node = relay_tree.stripe_layout, environment.node_id
    attempt = environment[collection.repair_count]
    query = PieceQuery(round_number, is_whole=bool(attempt >= _PIECE_REPAIR_COUNT))
    if query.is_whole:
        count, stripes = 1, [look_up(layout.stripes, node) % layout.stripe_count]
    else:
        bits = environment[collection.sent_bits], environment[collection.held_bits]
        arguments = *bits, _QUERIES_PER_PIECE * environment[collection.missing_count], attempt
        _, (count, *stripes), _ = environment.call_routine(
            _STRIPE_SELECTION, _select_stripes, None, arguments
        )
        leader = environment[collection.leader]
        groups = look_up(layout.group_indexes, node), look_up(layout.group_indexes, leader)
        replica.effects.append(
            relay_tree.build_optional_send(1 - flag_different(*groups), leader, query)
        )
    for rank, stripe in enumerate(stripes):
        relays, index = layout.get_neighbor(node, attempt, stripe)
        replica.effects.append(Relay(relays, index, index + flag_less(rank, count), NO_NODE, query))


def _select_stripes(
    state: None, item: None, arguments: Sequence[int], environment: Environment
) -> RoutineResult:
    """Return a count, and then that many stripes that were sent and are not held.

    The attempts start at alternate ends. As a routine, the simulator records this loop only once.
    """
    sent_bits, held_bits, max_count, attempt = arguments
    max_count, count, packed = get_minimum(max_count, _MAX_QUERY_COUNT), 0, 0
    for offset in range(MAX_PIECE_COUNT):
        stripe = select_value(attempt % 2, MAX_PIECE_COUNT - 1 - offset, offset)
        bit = look_up(_BITS, stripe)
        is_selected = (
            sent_bits // bit % 2 * (1 - held_bits // bit % 2) * flag_less(count, max_count)
        )
        packed = select_value(is_selected, packed * MAX_PIECE_COUNT + stripe, packed)
        count += is_selected
    stripes = [
        packed // MAX_PIECE_COUNT**index % MAX_PIECE_COUNT for index in range(_MAX_QUERY_COUNT)
    ]
    return state, None, (count, *stripes), ()


_BITS = tuple(1 << stripe for stripe in range(MAX_PIECE_COUNT))


def handle_query(replica: Replica, query: PieceQuery) -> None:
    """Send the piece of this node's stripe, unless the requester has got it or a later one."""
    environment, layout = replica.environment, replica.shared.relay_tree.stripe_layout
    position, requester = query.round % OPEN_ROUND_COUNT, environment.sender
    if not 0 < query.round <= replica.entry.round:
        return
    if query.is_whole:
        server.send_round_payload(replica, query.round)
        return
    collection, bit = _COLLECTIONS[position], look_up(layout.stripe_bits, environment.node_id)
    is_due = flag_less(0, bit) * (environment[collection.held_bits] // get_maximum(bit, 1) % 2)
    is_due *= 1 - flag_different(environment[collection.round], query.round)
    if is_due * flag_less(environment.load_value(_ANSWERED_ROUNDS, requester), query.round):
        environment.store_value(_ANSWERED_ROUNDS, requester, query.round)
        replica.effects.append(Resend(requester, OWN_PIECES, position))
