"""Queries for the pieces that a node's relays did not bring, and their answers."""

from collections.abc import Sequence

from gact.core.config import NO_NODE
from gact.core.effects import Relay
from gact.core.environment import NEVER, Environment, Routine, RoutineResult, Table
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
    update_repair_timer,
)
from gact.replication.payloads.stripe_layout import OPEN_ROUND_COUNT, REPAIR_ROUND_COUNT
from gact.replication.replica import Replica

_PIECE_REPAIR_COUNT, _MAX_REPAIR_COUNT = 2, 4  # the later ones ask for a whole copy
_MAX_LATE_ROUND_COUNT = 8  # a node that awaits pieces for longer asks for no whole copy
_MAX_QUERY_COUNT = 8  # per repair
_QUERIES_PER_PIECE = 3  # with f faulty relays, about a third of the queries get an answer

_ANSWERED_ROUNDS = Table("answered_piece_round")  # the highest, by requester
_STRIPE_SELECTION = Routine("stripe_selection", has_mailbox=False)


def request_pieces(replica: Replica) -> None:
    """For each round whose pieces have stopped arriving, ask the relays of another group."""
    environment = replica.environment
    for round_number in list_repair_rounds(replica):
        collection = COLLECTIONS[round_number % OPEN_ROUND_COUNT]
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
        environment[collection.repair_us] = due_us
    update_repair_timer(replica)


def _lacks_payload(replica: Replica, round_number: int) -> bool:
    held = [block.round for block in replica.tree.blocks]
    held += [orphan.round for orphan in replica.orphans.orphans]
    return (
        is_round_open(replica, round_number)
        and round_number > replica.tree.tip.round
        and round_number not in held
    )


def _send_queries(replica: Replica, collection: Collection, round_number: int) -> None:
    environment, relay_tree = replica.environment, replica.shared.relay_tree
    layout, node = relay_tree.stripe_layout, environment.node_id
    attempt = environment[collection.repair_count]
    query = PieceQuery(round_number, is_whole=bool(attempt >= _PIECE_REPAIR_COUNT))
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
        leader = environment[collection.leader]
        groups = look_up(layout.group_indexes, node), look_up(layout.group_indexes, leader)
        replica.effects.append(
            relay_tree.build_optional_send(1 - flag_different(*groups), leader, query)
        )
    relays, indexes = layout.list_neighbors(node, attempt, stripes)
    for rank, index in enumerate(indexes):
        replica.effects.append(Relay(relays, index, index + flag_less(rank, count), NO_NODE, query))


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
    """Send the piece of this node's stripe, unless the requester has got it or a later one."""
    environment, layout = replica.environment, replica.shared.relay_tree.stripe_layout
    position, requester = query.round % OPEN_ROUND_COUNT, environment.sender
    if query.round <= 0 or query.round not in list_repair_rounds(replica):
        return
    if query.is_whole:
        server.send_round_payload(replica, query.round)
        return
    collection, bit = COLLECTIONS[position], look_up(layout.stripe_bits, environment.node_id)
    is_due = environment[collection.held_bits] & bit
    is_due *= 1 - flag_different(environment[collection.round], query.round)
    if is_due * flag_less(environment.load_value(_ANSWERED_ROUNDS, requester), query.round):
        environment.store_value(_ANSWERED_ROUNDS, requester, query.round)
        replica.effects.append(Resend(requester, OWN_PIECES, query.round % REPAIR_ROUND_COUNT))
