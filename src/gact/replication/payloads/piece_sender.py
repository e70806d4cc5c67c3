"""The leader's part in striping: it encodes and signs the pieces, and sends each to its roots."""

from collections.abc import Sequence
from itertools import product

from msgspec.structs import replace

from gact.core.effects import Multicast, TraceEvent
from gact.core.environment import Environment, Register, Table
from gact.core.local import flag_different, look_up, read_exact
from gact.core.record_cache import RecordCache
from gact.core.tcp_model import IDLE_TIMEOUT_US
from gact.crypto.bitmaps import has_node
from gact.replication import sources
from gact.replication.messages.blocks import Header, Proposal
from gact.replication.messages.payloads import Piece, PieceQuery
from gact.replication.payloads import piece_collections
from gact.replication.payloads.stripe_layout import StripeLayout
from gact.replication.payloads.stripe_plans import StripePlan
from gact.replication.quorum.statements import build_piece_statement
from gact.replication.replica import Replica
from gact.replication.shared import SharedWork

_COMMIT_ROUND_COUNT = 2  # without faults, a node's last committed block is at most this old

PIECE_ORIGINS = RecordCache[tuple[Proposal, int]]("origin")
"""The proposal and the index of a piece that this process has encoded, for a replay's recording."""

_MAX_ATTEMPT = 2
_SMOOTHED_BLOCK_COUNT = 8
_FAULTY_LOSS_FRACTION = 1 / 3
_ADVISED_ROOT_DIVISOR = 4
_DATA_COUNT, _SENT_COUNT = Register("sent_data_count"), Register("sent_piece_count")
_IS_PACKED = Register("is_sent_layout_packed")
_ROUND, _ATTEMPT = Register("striped_round"), Register("piece_attempt")
_HAS_QUERIED, _QUERY_COUNT = (
    Table("has_queried_piece"),
    Register("piece_query_count"),
)  # per attempt


def send_pieces(replica: Replica, proposal: Proposal) -> None:
    environment, header = replica.environment, proposal.header
    is_idle = bool(
        environment.now_us - environment[piece_collections.ZONE_SENT_US] > IDLE_TIMEOUT_US
    )
    environment[piece_collections.ZONE_SENT_US] = environment.now_us
    relay_tree, voters = replica.shared.relay_tree, header.parent_qc.voters
    earlier_voters = replica.tree.tip.header.parent_qc.voters
    is_packed = relay_tree.stripe_layout.names_running_nodes(
        header.proposer, voters, earlier_voters, bool(environment[piece_collections.WAS_PACKED])
    )
    environment[piece_collections.WAS_PACKED] = int(is_packed)
    planner = relay_tree.get_planner(header, is_packed)
    layout = planner.layout
    loss_fraction = piece_collections.read_loss_fraction(environment, is_packed)
    # Whatever made the last view fail may affect the relays too, unless they have just signed.
    if count_uncommitted_views(replica) and not is_packed:
        loss_fraction = max(loss_fraction, _FAULTY_LOSS_FRACTION)
    size_bytes = header.payload_bytes if is_idle else _smooth_size(replica, header.payload_bytes)
    expansion = planner.limit_expansion(size_bytes, voters)
    plan = planner.select_plan(size_bytes, header.proposer, loss_fraction, is_idle, expansion)
    environment[_DATA_COUNT], environment[_SENT_COUNT], environment[_IS_PACKED] = map(int, plan)
    environment[_ROUND] = header.round
    _begin_attempt(environment, 0)
    roots = layout.list_roots(header.proposer, range(plan.sent_count))
    roots += _select_second_roots(replica, header, layout, [layout.stripes[root] for root in roots])
    replica.effects += build_transmissions(replica.shared, environment, proposal, plan, 0, roots)


def _smooth_size(replica: Replica, payload_bytes: int) -> int:
    """Return the size to plan for. A stripe that recent rounds did not use would come late."""
    heights = range(replica.tree.committed.height + 1)[-_SMOOTHED_BLOCK_COUNT:]
    proposals = filter(None, map(replica.tree.get_committed_proposal, heights))
    sizes_bytes = [item.header.payload_bytes for item in proposals] or [payload_bytes]
    return min(max(sum(sizes_bytes) // len(sizes_bytes), payload_bytes // 2), 4 * payload_bytes)


def count_uncommitted_views(replica: Replica) -> int:
    """Return the views since the last committed block, but not those that a commit takes."""
    views = replica.config.views
    view_count = replica.entry.view - views.get_view(replica.tree.committed.round)
    return max(view_count - views.get_view(_COMMIT_ROUND_COUNT), 0)


def record_query(replica: Replica, query: PieceQuery) -> None:
    """Send further pieces once most of the leader's own group lack some.

    These neighbors see a loss long before the QC is overdue, and no slow start misleads them.
    The roots of a packed layout have just voted, so they are probably only busy.
    """
    environment, block = replica.environment, replica.leader.block
    if block is None or block.round != query.round or query.is_whole or environment[_IS_PACKED]:
        return
    layout, leader = replica.shared.relay_tree.stripe_layout, block.header.proposer
    group = layout.groups[layout.group_indexes[leader]]
    sender_group = look_up(layout.group_indexes, environment.sender)
    is_new = 1 - flag_different(sender_group, layout.group_indexes[leader])
    is_new *= 1 - environment.load_value(_HAS_QUERIED, environment.sender)
    if is_new and environment[_ROUND] == block.round:
        environment.store_value(_HAS_QUERIED, environment.sender, 1)
        environment[_QUERY_COUNT] += 1
        if 2 * environment[_QUERY_COUNT] >= len(group):
            resend_pieces(replica, block.proposal)


def resend_pieces(replica: Replica, proposal: Proposal) -> None:
    """Send up to `data_count` further pieces: first on unused stripes, then through other roots."""
    environment, leader = replica.environment, proposal.header.proposer
    if environment[_ROUND] != proposal.header.round:
        return
    counts = read_exact(environment[_DATA_COUNT]), read_exact(environment[_SENT_COUNT])
    plan = StripePlan(*counts, bool(environment[_IS_PACKED]))
    layout = replica.shared.relay_tree.get_layout(proposal.header, plan.is_packed)
    piece_count, attempt = layout.stripe_count - 1, read_exact(environment[_ATTEMPT]) + 1
    attempt = max(attempt, 1 if plan.sent_count < piece_count else 2)
    if attempt > _MAX_ATTEMPT:
        return
    _begin_attempt(environment, attempt)
    piece_collections.record_reported_loss(environment, plan.is_packed)
    stop = min(plan.sent_count + plan.data_count, piece_count)
    indexes = range(plan.sent_count, stop) if attempt == 1 else range(plan.data_count)
    roots = layout.list_roots(leader, indexes, attempt - 1)
    replica.effects += build_transmissions(
        replica.shared, environment, proposal, plan, attempt, roots
    )


def _begin_attempt(environment: Environment, attempt: int) -> None:
    environment[_ATTEMPT], environment[_QUERY_COUNT] = attempt, 0
    environment.clear_table(_HAS_QUERIED)


def build_transmissions(
    shared: SharedWork,
    environment: Environment,
    proposal: Proposal,
    plan: StripePlan,
    attempt: int,
    roots: Sequence[int],
) -> list[Multicast]:
    """Return the effects that send each of `roots` the signed piece of its stripe."""
    header, coder = proposal.header, shared.piece_coder
    layout = shared.relay_tree.get_layout(header, plan.is_packed)
    indexes = [layout.get_index(layout.stripes[root], header.proposer) for root in roots]
    pieces: dict[bytes, tuple[Piece, list[int]]] = {}
    for root, index, data in zip(
        roots, indexes, coder.split_payload(proposal, plan.data_count, indexes), strict=True
    ):
        if (digest := coder.hash_data(data, index)) not in pieces:
            piece = Piece(
                header, plan.data_count, plan.sent_count, attempt, data, b"", plan.is_packed
            )
            statement = build_piece_statement(shared.config.cluster_id, piece, digest)
            piece = replace(piece, signature=environment.get_signer().sign(statement))
            PIECE_ORIGINS.store_value(piece, (proposal, index))
            pieces[digest] = piece, []
        pieces[digest][1].append(root)
    return [Multicast(tuple(nodes), piece) for piece, nodes in pieces.values()]


def _select_second_roots(
    replica: Replica, header: Header, layout: StripeLayout, stripes: list[int]
) -> list[int]:
    """Return at most one further root per stripe. Each has signed the parent QC.

    Advised peers get up to a quarter of the stripes. They replace no root, so advice withholds no
    piece. A stripe whose root is absent gets the first signer among its zone's relays.
    """
    voters = header.parent_qc.voters
    first_group, *other_groups = layout.get_zone_groups(header.proposer)
    roots: dict[int, int] = {}
    for peer in replica.shared.select_members(sources.read_exact_peers(replica)):
        stripe = layout.stripes[peer]
        is_eligible = stripe in stripes and peer != first_group[stripe] and has_node(voters, peer)
        if is_eligible and len(roots) < len(stripes) // _ADVISED_ROOT_DIVISOR:
            roots.setdefault(stripe, peer)
    replica.effects += [TraceEvent("advised_peer", root) for root in roots.values()]
    is_absent = layout.find_absent_nodes(voters)
    for stripe, group in product(stripes, other_groups):
        if is_absent[first_group[stripe]] and has_node(voters, group[stripe]):
            roots.setdefault(stripe, group[stripe])
    return list(roots.values())
