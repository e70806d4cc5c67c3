"""Which snapshot a download fetches, and when it moves to a newer one."""

from msgspec.structs import replace

from gact.core.config import MIN_SUPPORTED_BYTES_PER_S
from gact.replication.messages.blocks import Header
from gact.replication.messages.sync import SnapshotOffer
from gact.replication.records import Checkpoint
from gact.replication.shared import SharedWork
from gact.replication.sync.items import Chunk
from gact.replication.sync.pool import SourcePool
from gact.replication.sync.state import Source
from gact.state.digests import Snapshot, hash_snapshot
from gact.state.snapshots import CHUNK_BYTES

_INITIAL_SWITCH_TIMEOUT_COUNT = 8
_SILENT_TIMEOUT_COUNT = 4  # a source that has sent nothing for longer counts as gone
_ORPHAN_BYTES_PER_CHUNK = 4 * CHUNK_BYTES  # the blocks of two snapshot intervals


def is_valid_offer(offer: SnapshotOffer, shared: SharedWork) -> bool:
    """The QC covers the header, the header the snapshot, the snapshot the anchor and its heads."""
    anchor = offer.anchor
    return (
        offer.qc.block_digest == offer.certified_header.digest
        and offer.certified_header.execution.snapshot_digest
        == hash_snapshot(anchor.height, anchor.digest, offer.chunk_digests)
        and shared.validator.has_matching_heads(anchor, offer.heads)
        and shared.verifier.is_valid_qc(offer.qc)
    )


def record_offer(pool: SourcePool, source: Source, offer: SnapshotOffer) -> None:
    """An offer answers its sender's oldest query for something that precedes the snapshot."""
    state, height = pool.state, offer.anchor.height
    refused = [
        query
        for query in source.expired_queries + source.queries
        if isinstance(query.subject, Header) or query.subject.is_pruned(height)
    ]
    if not refused or not is_valid_offer(offer, pool.replica.shared):
        return
    pool.record_response(source, refused[0], 0)
    subject = refused[0].subject
    if isinstance(subject, Header) and subject.height < source.snapshot_height:
        return  # it answers a retry, and the source still has the snapshot of its first offer
    source.snapshot_height = max(source.snapshot_height, height)
    source.remove_queries([query for query in refused if not query.is_listing])
    if not _is_missing(pool, offer.anchor):
        # The source knows no child of an abandoned tip, but it has those of its anchor.
        source.branch = pool.replica.tree.tip.header, offer.anchor
    elif state.newer_offer is None:
        state.newer_offer, state.newer_offer_us = offer, pool.now_us
    elif height > state.newer_offer.anchor.height:
        state.newer_offer = offer


def build_checkpoint(pool: SourcePool) -> Checkpoint | None:
    """Return the checkpoint to install, once every chunk has arrived."""
    offer = pool.state.offer
    if offer is None or pool.state.missing_chunks or not _is_missing(pool, offer.anchor):
        return None
    anchor, digests = offer.anchor, offer.chunk_digests
    chunks = tuple(pool.state.chunks[digest].data for digest in digests)
    return Checkpoint(offer, Snapshot(anchor.height, anchor.digest, digests, chunks))


def update_transfer(pool: SourcePool) -> None:
    state = pool.state
    if state.offer and not _is_missing(pool, state.offer.anchor):
        _set_offer(pool, None)
        state.newer_offer_us = pool.now_us
    if (offer := state.newer_offer) is not None:
        is_newer = not state.offer or offer.anchor.round > state.offer.anchor.round
        if not is_newer or not _is_missing(pool, offer.anchor):
            state.newer_offer = None
        elif _should_switch(pool, offer):
            state.newer_offer = None
            _set_offer(pool, offer)


def _should_switch(pool: SourcePool, offer: SnapshotOffer) -> bool:
    """Return whether no source delivers what precedes `offer`, or its deadline has passed.

    Such a source may be deliberately slow. The deadline doubles with each switch, so that a
    transfer of any duration finishes. While the cluster advances without this node, each received
    byte extends it by its time on half of the slowest supported link.
    """
    state, timeout_us, height = pool.state, pool.config.max_query_timeout_us, pool.get_base().height
    is_stalled = pool.now_us >= state.qc_us + timeout_us
    recent_us = max(pool.now_us - timeout_us * (1 if is_stalled else _SILENT_TIMEOUT_COUNT), 0)
    if not any(
        (
            item.snapshot_height <= min(height, offer.anchor.height - 1)
            and item.response_us > recent_us
        )
        or (0 < item.snapshot_height == height and not item.excluded_us)  # it has not failed yet
        for item in pool.sources.values()
    ):
        return True
    delay_us = _INITIAL_SWITCH_TIMEOUT_COUNT * pool.config.base_timeout_us << state.switch_count
    if state.offer and not is_stalled:
        received_bytes = state.window.received_bytes - state.offer_bytes
        size_bytes = min(received_bytes, CHUNK_BYTES * len(state.offer.chunk_digests))
        delay_us += 2_000_000 * size_bytes // MIN_SUPPORTED_BYTES_PER_S
    is_due = pool.now_us >= state.newer_offer_us + delay_us
    state.switch_count += is_due
    return is_due


def _set_offer(pool: SourcePool, offer: SnapshotOffer | None) -> None:
    """Chunks that are unchanged since the previous snapshot are reused."""
    state, digests = pool.state, offer.chunk_digests if offer else ()
    pool.remove_assemblies(state.missing_chunks.keys() - digests)
    chunks = {digest: state.chunks[digest] for digest in digests if digest in state.chunks}
    if digests and chunks.keys() == set(digests):
        chunks.popitem()  # the snapshot is installed when its last chunk arrives
    state.offer, state.offer_bytes, state.chunks = offer, state.window.received_bytes, chunks
    state.missing_chunks = {
        digest: Chunk(digest, pool.get_base().height, index)
        for index, digest in enumerate(digests)
        if digest not in chunks
    }
    if offer is not None:
        orphans, extra_bytes = pool.replica.orphans, _ORPHAN_BYTES_PER_CHUNK * len(digests)
        obsolete = {item.digest for item in orphans.orphans if item.round <= offer.anchor.round}
        orphans = orphans.remove_digests(obsolete)
        pool.replica.orphans = replace(orphans, extra_capacity_bytes=extra_bytes)


def _is_missing(pool: SourcePool, anchor: Header) -> bool:
    """The tip does not decide this: an abandoned branch can pass the anchor's round."""
    tree = pool.replica.tree
    return anchor.round > tree.committed.round and tree.find_block(anchor.digest) is None
