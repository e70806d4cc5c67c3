"""The answers to a lagging node's queries. A node that lacks what is asked for says so."""

from collections.abc import Iterator, Sequence
from typing import cast

from gact.replication.block_tree import PRUNED_PROPOSAL_COUNT, Generation
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.sync import (
    HEADER_BYTES,
    MAX_RESPONSE_BLOCK_COUNT,
    NO_CHUNK,
    BlockQuery,
    ChunkQuery,
    ChunkResponse,
    SnapshotOffer,
    SyncQuery,
    SyncResponse,
)
from gact.replication.replica import Replica
from gact.replication.sync.retention import CURRENT_GENERATION, renew_lease
from gact.replication.sync.window import MAX_RANGE_BYTES
from gact.state.digests import Snapshot

Query = SyncQuery | BlockQuery | ChunkQuery
Answer = SyncResponse | ChunkResponse | SnapshotOffer


def answer_query(replica: Replica, query: Query) -> Answer:
    if isinstance(query, SyncQuery):
        return _list_blocks(replica, query)
    refusal = ChunkResponse(query.height, NO_CHUNK, b"", query.query_id)
    if min(query.offset, query.size_bytes) < 0:
        return refusal
    start, stop = query.offset, query.offset + min(query.size_bytes, 2 * MAX_RANGE_BYTES)
    if isinstance(query, BlockQuery):
        if (proposal := _lease_block(replica, query)) is not None:
            data, total_bytes = replica.shared.piece_coder.cut_range(proposal, start, stop)
            return ChunkResponse(query.height, NO_CHUNK, data, query.query_id, total_bytes)
        is_pruned = query.height <= replica.tree.checkpoint_height
    else:
        snapshot = _lease_snapshot(replica, query.height)
        if snapshot is not None and 0 <= query.index < len(snapshot.chunks):
            # Simulated nodes pass the response by reference, so all ranges share the chunk's bytes.
            data = chunk = tuple(snapshot.chunks)[query.index]
            if start or stop < len(chunk):
                data = cast(bytes, memoryview(chunk)[start:stop])
            return ChunkResponse(query.height, query.index, data, query.query_id, len(chunk))
        is_pruned = snapshot is None and query.height < replica.tree.checkpoint_height
    return (is_pruned and _offer_snapshot(replica)) or refusal


def renew_item_lease(replica: Replica, query: BlockQuery | ChunkQuery) -> None:
    if isinstance(query, ChunkQuery):
        _lease_snapshot(replica, query.height)
    elif query.height > replica.tree.checkpoint_height:
        renew_lease(replica, CURRENT_GENERATION)
    else:
        _lease_block(replica, query)


def _list_blocks(replica: Replica, query: SyncQuery) -> SyncResponse | SnapshotOffer:
    """Return the requested certified blocks or, if those are pruned, an offer."""
    tree = replica.tree
    refusal = SyncResponse((), replica.shared.genesis_qc, query.query_id)
    if query.tip_digest == tree.tip.digest:
        return refusal
    for index, generation in _iterate_generations(replica):
        chain = generation.blocks
        height = _find_first_height(chain, query)
        # Pruned blocks that do not extend the sender's tip may all be known to it, and would be
        # sent again at each query, which also renews their lease.
        if index == CURRENT_GENERATION:
            height = height or query.committed_height + 1
            if not 0 < height <= tree.tip.height:
                return refusal
        if chain and chain[0].header.height <= height <= chain[-1].header.height:
            _lease_generation(replica, index, height)
            return _build_listing(replica, generation, height - chain[0].header.height, query)
    return _offer_snapshot(replica) or refusal


def _build_listing(
    replica: Replica, generation: Generation, start: int, query: SyncQuery
) -> SyncResponse:
    chain = generation.blocks
    proposals: list[Proposal] = []
    free_bytes = min(query.max_bytes, MAX_RANGE_BYTES)
    free_payload_bytes = replica.config.max_block_bytes
    max_payload_bytes = min(query.max_payload_bytes, free_bytes)
    for proposal in chain[start : start + min(max(query.block_count, 1), MAX_RESPONSE_BLOCK_COUNT)]:
        is_omitted = proposal.header.payload_bytes > max_payload_bytes
        payload_bytes = 0 if is_omitted else proposal.header.payload_bytes
        free_bytes -= HEADER_BYTES + payload_bytes
        free_payload_bytes -= payload_bytes
        if proposals and min(free_bytes, free_payload_bytes) < 0:
            break
        proposals.append(Proposal(proposal.header, ()) if is_omitted else proposal)
    end = start + len(proposals)
    last_qc = chain[end].header.parent_qc if end < len(chain) else generation.last_qc
    return SyncResponse(tuple(proposals), last_qc, query.query_id)


def _iterate_generations(replica: Replica) -> Iterator[tuple[int, Generation]]:
    """Yield each generation after its index for `renew_lease`, the newest first."""
    yield CURRENT_GENERATION, replica.tree.build_generation()
    yield from reversed(list(enumerate(replica.tree.retained_generations)))


def _lease_generation(replica: Replica, index: int, height: int) -> None:
    """The last few blocks outlive a checkpoint without a lease."""
    if index != CURRENT_GENERATION or height <= replica.tree.tip.height - PRUNED_PROPOSAL_COUNT:
        renew_lease(replica, index)


def _lease_block(replica: Replica, query: BlockQuery) -> Proposal | None:
    """A renewal is not rate-limited, so this must not take time in the length of the history."""
    tree = replica.tree
    block = tree.find_block(query.block_digest)
    if block is not None and block.proposal.requests:
        return block.proposal
    proposal = tree.get_committed_proposal(query.height)
    if proposal is not None and proposal.header.digest == query.block_digest:
        _lease_generation(replica, CURRENT_GENERATION, query.height)
        return proposal
    for index, generation in reversed(list(enumerate(tree.retained_generations))):
        chain = generation.blocks
        position = query.height - chain[0].header.height if chain else -1
        if 0 <= position < len(chain) and chain[position].header.digest == query.block_digest:
            _lease_generation(replica, index, query.height)
            return chain[position]
    # Nodes that lag together have different parts of their gap.
    orphans = replica.orphans.certified + replica.orphans.uncertified if query.size_bytes else ()
    return next((item.proposal for item in orphans if item.digest == query.block_digest), None)


def _lease_snapshot(replica: Replica, height: int) -> Snapshot | None:
    # Another node may have seen the snapshot certified before this one does.
    if (snapshot := replica.tree.find_snapshot(height)) is not None:
        renew_lease(replica, CURRENT_GENERATION)
        return snapshot
    for index, generation in enumerate(replica.tree.retained_generations):
        if generation.checkpoint is not None and generation.checkpoint.snapshot.height == height:
            renew_lease(replica, index)
            return generation.checkpoint.snapshot
    return None


def _find_first_height(chain: Sequence[Proposal], query: SyncQuery) -> int:
    """Return 0 if the query names no height, and no block of `chain` extends the sender's tip."""
    if query.first_height:
        return query.first_height
    for proposal in reversed(chain):
        if proposal.header.parent_qc.block_digest == query.tip_digest:
            return proposal.header.height
    return 0


def _offer_snapshot(replica: Replica) -> SnapshotOffer | None:
    renew_lease(replica, CURRENT_GENERATION)
    return replica.tree.checkpoint.offer if replica.tree.checkpoint else None
