"""Queries for the pieces that a node's relays did not bring, and their answers."""

from collections.abc import Iterable, Sequence

from gact.core.config import NO_NODE
from gact.core.effects import Relay
from gact.core.environment import NEVER, Environment, Register, Routine, RoutineResult, Table
from gact.core.local import (
    flag_different,
    flag_less,
    look_up,
    select_value,
)
from gact.replication.effects import Resend
from gact.replication.messages.payloads import PieceQuery
from gact.replication.payloads import server
from gact.replication.payloads.lateness import get_overdue_round
from gact.replication.payloads.piece_collections import (
    COLLECTIONS,
    OWN_PIECES,
    Collection,
    is_round_open,
    list_repair_rounds,
    record_stalled_round,
    set_repair_time,
    update_repair_timer,
)
from gact.replication.payloads.stripe_layout import (
    OPEN_ROUND_COUNT,
    REPAIR_ROUND_COUNT,
    StripeLayout,
)
from gact.replication.payloads.stripe_plans import MIN_EXPANSION_LIMIT, MIN_STRIPE_COUNT
from gact.replication.replica import Replica

_ROOTS = -1
_ATTEMPTS = (0, False), (1, False), (0, True), (_ROOTS, False), (1, True)
"""The rank of the neighboring group that each asks, and whether it asks for a whole copy."""

_MAX_LATE_ROUND_COUNT = 8  # a node that awaits pieces for longer asks for no whole copy
_MAX_QUERY_COUNT = 8  # per repair
_QUERIES_PER_PIECE = 3  # with f faulty relays, about a third of the queries get an answer
_REMOTE_TIMEOUT_COUNT = 2  # how long a zone is suspected
_MAX_FAILURE_COUNT, _RETRY_ROUND_COUNT = 5, 64  # repairs pause between these counts of rounds
_ROUND_BIT_COUNT = 60 // REPAIR_ROUND_COUNT

_FAILURE_COUNT = Register("unrepaired_round_count")  # consecutive ones
_PAUSE_EXPIRY = Register("repair_pause_expiry_us")
_REMOTE_EXPIRY = Register("remote_repair_expiry_us")
_ANSWERED_ROUNDS = Table("answered_piece_rounds")  # by requester; the low bits of each recent one
_STRIPE_SELECTION = Routine("stripe_selection", has_mailbox=False)


def request_pieces(replica: Replica) -> None:
    """For each round whose pieces have stopped arriving, ask the relays of another group."""
    environment = replica.environment
    for round_number in list_repair_rounds(replica):
        collection = COLLECTIONS[round_number % OPEN_ROUND_COUNT]
        if environment.now_us >= environment[collection.repair_us]:
            environment[collection.repair_us] = _repair_round(replica, collection, round_number)
    update_repair_timer(replica)


def resume_repair(replica: Replica, round_number: int) -> None:
    """The round is certified, so other nodes have the striped payload that this one lacks."""
    environment, collection = replica.environment, COLLECTIONS[round_number % OPEN_ROUND_COUNT]
    _record_outcome(replica, _lacks_payload(replica, list_repair_rounds(replica)[0]))
    time_us = environment[collection.repair_us]
    set_repair_time(
        replica, collection, select_value(flag_less(time_us, NEVER), time_us, environment.now_us)
    )


def _record_outcome(replica: Replica, has_failed: bool) -> None:
    """If repairs keep failing, the node's own link is slow, and their answers only add to it."""
    environment = replica.environment
    count = environment[_FAILURE_COUNT] = environment[_FAILURE_COUNT] + 1 if has_failed else 0
    is_paused = flag_less(_MAX_FAILURE_COUNT, count % _RETRY_ROUND_COUNT)
    environment[_PAUSE_EXPIRY] = is_paused * (environment.now_us + replica.config.base_timeout_us)


def _repair_round(replica: Replica, collection: Collection, round_number: int) -> int:
    """Send the queries that are due, and return the time of the next ones."""
    environment, layout = replica.environment, replica.shared.relay_tree.stripe_layout
    has_remote_copy = _may_ask_other_zone(replica, round_number)
    if not _lacks_payload(replica, round_number) or environment.now_us < environment[_PAUSE_EXPIRY]:
        return NEVER
    if len(layout.groups) == 1 and get_overdue_round(replica) < replica.entry.high_qc.round:
        return NEVER  # only its own relays could answer, whose pieces are merely late
    if environment[collection.round] != round_number:
        if has_remote_copy:  # the first answer tells which other stripes the leader has used
            _suspect_zone(replica)
            count = min(MIN_STRIPE_COUNT, layout.stripe_count)
            query = PieceQuery(round_number, is_whole=False)
            _send_queries(
                replica, layout, query, _get_neighbor_group(replica, 0), range(count), count
            )
        return NEVER
    idle_us = environment[collection.idle_us]
    if environment.now_us < (due_us := environment[collection.arrival_us] + idle_us):
        return due_us
    count, max_count = int(environment[collection.repair_count]), len(_ATTEMPTS) << has_remote_copy
    if count >= max_count:
        return NEVER
    # Under CUBIC, pieces also pause between two flights.
    if count == 1 and replica.config.congestion_control != "cubic":
        record_stalled_round(environment, collection)
    if count == len(_ATTEMPTS):
        _suspect_zone(replica)
    _send_attempt(replica, collection, round_number, count % len(_ATTEMPTS))
    environment[collection.repair_count] = count + 1
    due_us = environment.now_us + idle_us + _flag_remote(replica) * replica.config.max_round_trip_us
    return due_us if count + 1 < max_count else NEVER


def _may_ask_other_zone(replica: Replica, round_number: int) -> bool:
    """While the slowest links are full, a missing piece is late, and a second copy adds to that."""
    relay_tree, qc = replica.shared.relay_tree, replica.entry.high_qc
    payload_bytes = replica.tree.committed.header.payload_bytes
    return (
        len(relay_tree.stripe_layout.zones) > 1
        and round_number <= qc.round
        and relay_tree.planner.limit_expansion(payload_bytes, qc.voters) > MIN_EXPANSION_LIMIT
    )


def _suspect_zone(replica: Replica) -> None:
    """Neither its relays nor its neighbors deliver a certified payload, so ask another zone."""
    duration_us = _REMOTE_TIMEOUT_COUNT * replica.config.base_timeout_us
    replica.environment[_REMOTE_EXPIRY] = replica.environment.now_us + duration_us


def _flag_remote(replica: Replica) -> int:
    return flag_less(replica.environment.now_us, replica.environment[_REMOTE_EXPIRY])


def _lacks_payload(replica: Replica, round_number: int) -> bool:
    held = [block.round for block in replica.tree.blocks]
    held += [orphan.round for orphan in replica.orphans.orphans]
    return (
        is_round_open(replica, round_number)
        and round_number > replica.tree.tip.round
        and round_number not in held
    )


def _send_attempt(
    replica: Replica, collection: Collection, round_number: int, attempt: int
) -> None:
    environment, relay_tree = replica.environment, replica.shared.relay_tree
    # A packed layout is that of the latest header too, because their QCs agree.
    layout = relay_tree.get_layout(
        replica.pacemaker.header, bool(environment[collection.is_packed])
    )
    node = environment.node_id
    (rank, is_whole), leader = _ATTEMPTS[attempt], environment[collection.leader]
    query = PieceQuery(round_number, is_whole)
    if query.is_whole:
        # The relays of its own stripe send the node pieces, which would queue behind the copy.
        stripes = [(look_up(layout.stripes, node) + 1) % layout.stripe_count]
        count = flag_less(
            replica.entry.high_qc.round - _MAX_LATE_ROUND_COUNT, get_overdue_round(replica)
        )
    else:
        bits = environment[collection.sent_bits], environment[collection.held_bits]
        arguments = *bits, _QUERIES_PER_PIECE * environment[collection.missing_count], attempt
        _, (count, *stripes), _ = environment.call_routine(
            _STRIPE_SELECTION, _select_stripes, None, arguments
        )
        groups = look_up(layout.group_indexes, node), look_up(layout.group_indexes, leader)
        replica.effects.append(
            relay_tree.build_optional_send(1 - flag_different(*groups), leader, query)
        )
    if rank == _ROOTS:
        group_index = look_up(layout.zone_indexes, leader)
    else:
        group_index = _get_neighbor_group(replica, rank)
    _send_queries(replica, layout, query, group_index, stripes, count)


def _get_neighbor_group(replica: Replica, rank: int) -> int:
    layout, node = replica.shared.relay_tree.stripe_layout, replica.environment.node_id
    rank += _flag_remote(replica) * look_up(layout.remote_ranks, node)
    return layout.get_neighbor_group(node, rank)


def _send_queries(
    replica: Replica,
    layout: StripeLayout,
    query: PieceQuery,
    group_index: int,
    stripes: Iterable[int],
    count: int,
) -> None:
    """Ask the relays of the first `count` of `stripes` in that group."""
    relays, indexes = layout.list_group_relays(group_index, stripes)
    for position, index in enumerate(indexes):
        stop = index + flag_less(position, count)
        replica.effects.append(Relay(relays, index, stop, NO_NODE, query))


def _select_stripes(
    state: None, item: None, arguments: Sequence[int], environment: Environment
) -> RoutineResult:
    """Return a count, and then that many stripes that were sent and are not held.

    The attempts start at alternate ends. As a routine, the simulator records each path once.
    """
    sent_bits, held_bits, max_count, attempt = arguments
    missing_bits, is_descending = sent_bits - (sent_bits & held_bits), bool(attempt % 2)
    stripes: list[int] = []
    while len(stripes) < _MAX_QUERY_COUNT and len(stripes) < max_count and missing_bits:
        stripe = (missing_bits if is_descending else missing_bits & -missing_bits).bit_length() - 1
        missing_bits -= 1 << stripe
        stripes.insert(0, stripe)
    return state, None, (len(stripes), *stripes, *[0] * (_MAX_QUERY_COUNT - len(stripes))), ()


def handle_query(replica: Replica, query: PieceQuery) -> None:
    """Send the piece of this node's stripe, unless the requester has got it."""
    environment = replica.environment
    position, requester = query.round % OPEN_ROUND_COUNT, environment.sender
    if query.round <= 0 or query.round not in list_repair_rounds(replica):
        return
    if query.is_whole:
        server.send_round_payload(replica, query.round)
        return
    collection = COLLECTIONS[position]
    is_due = environment[collection.has_own_piece]
    is_due *= 1 - flag_different(environment[collection.round], query.round)
    shift, mask = _ROUND_BIT_COUNT * (query.round % REPAIR_ROUND_COUNT), (1 << _ROUND_BIT_COUNT) - 1
    answered = environment.load_value(_ANSWERED_ROUNDS, requester)
    change = (query.round % mask + 1 << shift) - (answered & mask << shift)
    if is_due * flag_different(change, 0):
        environment.store_value(_ANSWERED_ROUNDS, requester, answered + change)
        replica.effects.append(Resend(requester, OWN_PIECES, query.round % REPAIR_ROUND_COUNT))
