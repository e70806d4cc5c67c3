"""A follower's part in striping: it verifies, relays and decodes pieces.

A signature only shows that the leader sent a piece. A decoded payload counts only if it matches
the header's digest, so pieces of an inconsistent encoding are no worse than withheld ones.
"""

from gact.core.config import NO_NODE
from gact.core.effects import Relay
from gact.core.environment import NEVER
from gact.core.local import flag_different, flag_less, get_maximum, look_up, select_value
from gact.crypto.hashing import hash_fields
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.payloads import Piece
from gact.replication.payloads import lateness
from gact.replication.payloads.piece_collections import (
    COLLECTIONS,
    OWN_PIECES,
    WAS_PACKED,
    ZONE_SENT_US,
    Collection,
    list_repair_rounds,
    set_repair_time,
    update_loss,
)
from gact.replication.payloads.reed_solomon import MAX_PIECE_COUNT
from gact.replication.payloads.stripe_layout import (
    OPEN_ROUND_COUNT,
    REPAIR_ROUND_COUNT,
    StripeLayout,
)
from gact.replication.payloads.stripe_plans import MAX_EXPANSION
from gact.replication.quorum.statements import build_piece_statement
from gact.replication.replica import Replica

_PADDING_BYTES = 64  # per piece


def collect_piece(replica: Replica, piece: Piece) -> Proposal | None:
    """Return the unverified proposal, if this piece of an open round completes it.

    The header is verified. If the pieces encode no requests, the proposal has none.
    A piece of a committed round is relayed, but not stored.
    """
    environment, header, shared = replica.environment, piece.header, replica.shared
    if not _has_legal_fields(piece, shared.relay_tree.stripe_layout.stripe_count):
        return None
    layout, node = shared.relay_tree.get_layout(header, piece.is_packed), environment.node_id
    collection = COLLECTIONS[header.round % OPEN_ROUND_COUNT]
    is_root = 1 - flag_different(environment.sender, header.proposer)
    relay = select_value(is_root, node, environment.sender)
    bit, key = look_up(layout.stripe_bits, relay), _compute_key(piece)
    sent_bits = _compute_sent_bits(layout, piece)
    # A faulty leader can find headers of different rounds with equal keys.
    is_first = bool(
        flag_different(environment[collection.key], key)
        + flag_different(environment[collection.round], header.round)
    )
    held_bits = 0 if is_first else environment[collection.held_bits]
    if bit & sent_bits <= bit & held_bits:
        return None
    if is_first and environment[collection.round] >= header.round:
        return None
    index = layout.get_index(look_up(layout.stripes, relay), header.proposer)
    digest = shared.piece_coder.hash_data(piece.data, index)
    statement = build_piece_statement(replica.config.cluster_id, piece, digest)
    if not shared.scheme.verify(header.proposer, statement, piece.signature):
        return None
    if is_first:
        _open_collection(replica, collection, piece, key)
    held_bits = environment[collection.held_bits] = held_bits + bit
    environment[collection.arrival_us] = environment.now_us
    missing_count = environment[collection.missing_count] - 1
    environment[collection.missing_count] = missing_count
    is_incomplete = missing_count > 0
    is_completing = not is_incomplete and missing_count == 0
    is_foreign = flag_different(bit, look_up(layout.stripe_bits, node))
    # A query would make the simulator record the long steps of a first or completing piece twice.
    if is_first or is_completing or not is_foreign:
        environment[collection.has_own_piece] += 1 - is_foreign
        _relay_piece(replica, layout, piece, 1 - is_foreign, is_root)
        relay = select_value(is_foreign, relay, node)
    _count_piece(replica, collection, piece, relay, sent_bits)
    is_uncommitted = header.round > replica.tree.committed.round
    if is_uncommitted and (is_incomplete or is_completing):
        shared.piece_coder.store_piece(environment, piece, index)
    if not is_completing:
        return None
    set_repair_time(replica, collection, NEVER)
    lateness.record_last_piece(replica, header)
    if not is_uncommitted:
        return None
    has_parity = flag_less(
        (2 << layout.get_stripe(piece.data_count - 1, header.proposer)) - 1, held_bits
    )
    proposal = shared.piece_coder.join_pieces(environment, piece, has_parity, replica.effects)
    shared.piece_coder.clear_pieces(environment, header.round)
    return proposal or Proposal(header, ())


def _count_piece(
    replica: Replica, collection: Collection, piece: Piece, relay: int, sent_bits: int
) -> None:
    """`relay` is the sender, or this node if the piece is of its own stripe."""
    environment, indexes = (
        replica.environment,
        replica.shared.relay_tree.stripe_layout.group_indexes,
    )
    if piece.attempt:
        environment[collection.sent_bits] = get_maximum(
            environment[collection.sent_bits], sent_bits
        )
    else:
        is_remote = flag_different(look_up(indexes, relay), look_up(indexes, environment.node_id))
        is_unasked = flag_less(is_remote * environment[collection.repair_count], 1)
        environment[collection.relayed_count] += is_unasked


def _has_legal_fields(piece: Piece, stripe_count: int) -> bool:
    """They bound what a faulty leader makes others relay, as a multiple of its payload.

    A request with a real signature encodes to less than twice its `size_bytes`.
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
    prefix = int.from_bytes(
        hash_fields(piece.header.digest, piece.sent_count, piece.is_packed)[:3], "little"
    )
    return (len(piece.data) * MAX_PIECE_COUNT + piece.data_count << 24 | prefix) * 2 + 1


def _compute_sent_bits(layout: StripeLayout, piece: Piece) -> int:
    leader = piece.header.proposer
    count = min(
        piece.sent_count + min(piece.attempt, 1) * piece.data_count, layout.stripe_count - 1
    )
    return (2 << layout.get_stripe(count - 1, leader)) - 1 & ~layout.stripe_bits[leader]


def _open_collection(replica: Replica, collection: Collection, piece: Piece, key: int) -> None:
    environment, header, relay_tree = replica.environment, piece.header, replica.shared.relay_tree
    update_loss(environment, collection)
    replica.shared.piece_coder.clear_pieces(environment, header.round)
    planner = relay_tree.get_planner(header, piece.is_packed)
    last_stripe = planner.layout.get_stripe(piece.sent_count - 1, header.proposer)
    stripe_us = planner.estimate_stripe_us(len(piece.data), last_stripe)
    # A slow link delivers pieces at intervals of their time on it.
    link_us = 1_000_000 * len(piece.data) // replica.config.egress_bytes_per_s
    idle_us = max((replica.config.fetch_delay_us + stripe_us) // 2, 2 * link_us)
    environment[collection.key], environment[collection.round] = key, header.round
    environment[collection.leader] = header.proposer
    environment[collection.is_packed] = environment[WAS_PACKED] = int(piece.is_packed)
    environment[collection.has_own_piece] = 0
    zone_indexes = relay_tree.stripe_layout.zone_indexes
    is_remote = flag_different(
        look_up(zone_indexes, environment.node_id), zone_indexes[header.proposer]
    )
    environment[ZONE_SENT_US] = select_value(
        is_remote, environment[ZONE_SENT_US], environment.now_us
    )
    environment[collection.relayed_count] = 0
    environment[collection.missing_count] = piece.data_count
    environment[collection.sent_count] = piece.sent_count
    environment[collection.sent_bits] = _compute_sent_bits(planner.layout, piece)
    environment[collection.idle_us], environment[collection.repair_count] = idle_us, 0
    is_repaired = header.round in list_repair_rounds(replica)
    set_repair_time(replica, collection, environment.now_us + idle_us if is_repaired else NEVER)


def _relay_piece(
    replica: Replica, layout: StripeLayout, piece: Piece, is_own: int, is_root: int
) -> None:
    """Retain and send the piece if the flag `is_own` is set, as it is with `is_root`."""
    environment, header, node = replica.environment, piece.header, replica.environment.node_id
    if header.round in list_repair_rounds(replica):
        position = select_value(is_own, header.round % REPAIR_ROUND_COUNT, REPAIR_ROUND_COUNT)
        environment.retain_message(OWN_PIECES, position)
    relays, start, count = layout.get_relays(node)
    replica.effects.append(Relay(relays, start, start + is_root * count, NO_NODE, piece))
    members, start, stop = layout.get_receivers(node, header.parent_qc.voters)
    stop = select_value(is_own, stop, start)
    replica.effects.append(Relay(members, start, stop, header.proposer, piece))
