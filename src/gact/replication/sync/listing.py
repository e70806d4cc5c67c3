"""Finds the certified blocks that a node lacks.

A *listing* is a `SyncResponse` with the headers of a gap, and with the payloads that are small.
The other payloads become items, which are fetched in ranges.
"""

from collections.abc import Sequence
from operator import attrgetter

from msgspec.structs import replace

from gact.core.effects import Send
from gact.core.local import read_exact
from gact.replication import chain
from gact.replication.messages.blocks import Header
from gact.replication.messages.sync import MAX_RESPONSE_BLOCK_COUNT, SyncQuery, SyncResponse
from gact.replication.payloads import lateness
from gact.replication.sync.items import Payload
from gact.replication.sync.pool import MAX_ACTIVE_COUNT, SourcePool
from gact.replication.sync.state import Source

_MAX_COPY_COUNT = 3  # of one listing, while listings fail
_MIN_BLOCK_COUNT = 8  # a larger payload than this share of a listing is left out
_MAX_PAYLOAD_COUNT = 512
_MAX_PREFETCHED_GAP_BLOCK_COUNT = 512
_TRANSIT_FACTOR = 2  # connections get unequal shares of a link
_MAX_TRANSIT_TIMEOUT_COUNT = 10


def request_listing(pool: SourcePool, max_round: int, has_probe: bool) -> None:
    """The sources take turns, so none can keep the listings slow."""
    replica, state = pool.replica, pool.state
    active = sorted(pool.list_active(), key=attrgetter("listing_id"))
    idle = [item for item in active if not any(query.is_listing for query in item.queries)]
    count = min(1 + state.listing_failure_count, _MAX_COPY_COUNT) - len(active) + len(idle)
    count = max(count, has_probe and not state.payloads and not state.offer)
    if count <= 0 or (gap := _find_gap(pool, max_round)) is None:
        return
    top, block_count = gap
    idle = [item for item in idle if item.snapshot_height <= _get_parent(item, top).height]
    # The tip may be on an abandoned branch, so the source decides what follows it.
    first_height = 0 if top is replica.tree.tip.header else top.height + 1
    may_add = len(active) < MAX_ACTIVE_COUNT + _MAX_COPY_COUNT
    for _ in range(count):
        if (source := idle.pop(0) if idle else pool.activate_source() if may_add else None) is None:
            return
        parent, size_bytes = _get_parent(source, top), pool.compute_range_bytes(source)
        source.listing_id = pool.add_query(source, parent, 0, size_bytes)
        position = parent.digest, replica.tree.committed.height, first_height, block_count
        limits = size_bytes, source.listing_id, size_bytes // _MIN_BLOCK_COUNT
        query = SyncQuery(replica.entry.certificates, *position, *limits)
        replica.effects.append(Send(source.peer, query))
        state.has_refused_payload = False


def _get_parent(source: Source, top: Header) -> Header:
    return source.branch[1] if source.branch and source.branch[0] is top else top


def _find_gap(pool: SourcePool, max_round: int) -> tuple[Header, int] | None:
    """Return the block before the first that is neither held nor listed, and a block count.

    A round adds at most one block. A long gap waits for the snapshot that precedes it, because its
    blocks could not be committed before that, and the snapshot's lease covers them.
    """
    replica, state, top = pool.replica, pool.state, pool.get_base()
    listed = [item.header for item in state.payloads.values()]
    # Otherwise the tip, or what the node knows above it, may be on an abandoned branch.
    is_linked = state.offer or (
        listed
        and not state.has_refused_payload
        and replica.tree.find_block(listed[0].parent_qc.block_digest)
    )
    is_full = len(listed) >= _MAX_PAYLOAD_COUNT
    if is_linked and (is_full or replica.orphans.is_full(pool.config.max_block_bytes)):
        return None
    for header in sorted(
        replica.orphans.list_certified_headers() + listed, key=attrgetter("round")
    ):
        count = header.height - top.height - 1
        if header.round <= top.round:
            continue
        is_deferred = state.offer and count > _MAX_PREFETCHED_GAP_BLOCK_COUNT
        if not is_linked or (count > 0 and not is_deferred):
            break
        top = header
    else:
        count = replica.entry.high_qc.round - top.round
        if state.offer and count > _MAX_PREFETCHED_GAP_BLOCK_COUNT:
            return None
    count = min(max(count, 1), max_round - top.round, MAX_RESPONSE_BLOCK_COUNT)
    return (top, count) if count > 0 else None


def record_listing(
    pool: SourcePool, source: Source, response: SyncResponse, is_valid: bool
) -> None:
    """Account for a response after its valid blocks have been stored."""
    query, tree = source.find_query(response.query_id), pool.replica.tree
    if query is None or not isinstance(parent := query.subject, Header):
        return
    if not is_valid:
        pool.reject_source(source)
        return
    pool.record_response(source, query, response.size_bytes)
    tip, is_useful = tree.tip.header, False
    if response.proposals:
        first, last = response.proposals[0].header, response.proposals[-1].header
        is_useful = first.parent_qc.block_digest == parent.digest
        if tree.find_block(last.digest) and _get_parent(source, tip) == parent:
            # The tip is on an abandoned branch, and the source's branch has not passed it yet.
            is_useful |= parent is tip
            source.branch = (tip, last) if is_useful else None
        elif parent is tip:
            is_useful = tree.find_block(first.parent_qc.block_digest) is not None
        else:
            is_useful |= first.height <= parent.height + 1 <= last.height
    pool.state.listing_failure_count = 0 if is_useful else pool.state.listing_failure_count + 1
    if not is_useful:
        pool.deactivate_source(source, pool.retry_us)


def add_payloads(pool: SourcePool, payloads: Sequence[Payload]) -> None:
    remove_held_payloads(pool)
    merged, qc_round = dict(pool.state.payloads), pool.replica.entry.high_qc.round
    for item in payloads:
        sent_us = pool.now_us - (qc_round - item.header.round) * pool.config.round_interval_us
        merged.setdefault(item.digest, replace(item, sent_us=sent_us))
    ordered = sorted(merged.values(), key=attrgetter("header.round"))
    pool.state.payloads = {item.digest: item for item in ordered[:_MAX_PAYLOAD_COUNT]}
    remove_held_payloads(pool, may_be_arrival=False)  # any member can list an old block again


def remove_held_payloads(pool: SourcePool, may_be_arrival: bool = True) -> None:
    """A listed block's proposal may arrive after all. Later ones were probably queued behind it."""
    replica, state = pool.replica, pool.state
    if not state.payloads:
        return
    held = {orphan.digest for orphan in replica.orphans.certified + replica.orphans.uncertified}
    held.update([block.digest for block in replica.tree.blocks])
    remaining, has_arrival = {}, False
    base_round = state.offer.anchor.round if state.offer else replica.tree.committed.round
    for digest, item in state.payloads.items():
        if digest in held or item.header.round <= base_round:
            has_arrival |= may_be_arrival and (digest in held or not state.offer)
            chain.apply_qc(replica, item.qc)
            pool.remove_assemblies((digest,))
        elif has_arrival:
            remaining[digest] = replace(item, sent_us=pool.now_us, is_queued=True)
        else:
            remaining[digest] = item
    state.payloads = remaining


def split_payloads(pool: SourcePool) -> tuple[list[Payload], list[Payload]]:
    """Return the listed payloads that are overdue, and those that may be queued on a slow link.

    Once two views have failed, all are overdue, because the quorum may need this node.
    """
    replica, payloads = pool.replica, list(pool.state.payloads.values())
    is_stalled = pool.now_us >= pool.state.qc_us + 2 * pool.config.base_timeout_us
    if is_stalled or not lateness.flag_slow_link(replica):
        return payloads, []
    overdue: list[Payload] = []
    awaited: list[Payload] = []
    due_us, max_us = 0, _MAX_TRANSIT_TIMEOUT_COUNT * pool.config.max_query_timeout_us
    for item in payloads:
        transit_us = _TRANSIT_FACTOR * read_exact(
            lateness.estimate_transit_us(replica, item.header)
        )
        due_us = max(item.sent_us, due_us) + min(transit_us, max_us)
        is_overdue = pool.now_us >= due_us or replica.shared.relay_tree.is_striped(item.header)
        (overdue if is_overdue else awaited).append(item)
    return overdue, awaited
