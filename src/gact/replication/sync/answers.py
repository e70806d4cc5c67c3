"""The answers to a lagging node's queries for blocks and snapshot chunks."""

from collections.abc import Sequence
from typing import cast

from gact.replication.block_tree import PRUNED_PROPOSAL_COUNT
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.sync import (
    ChunkQuery,
    ChunkResponse,
    SnapshotOffer,
    SyncNotice,
    SyncQuery,
    SyncResponse,
)
from gact.replication.replica import Replica
from gact.replication.sync.retention import CURRENT_GENERATION, renew_lease
from gact.replication.sync.source import MAX_PADDING_BYTES, NO_CHUNK
from gact.state.digests import Snapshot

MAX_RESPONSE_BLOCK_COUNT = 64
_MAX_RESPONSE_BYTES = 4 << 20
_MIN_ANNOUNCED_BYTES = 64 << 10


def answer_sync_query(replica: Replica, query: SyncQuery) -> SyncResponse | SnapshotOffer | None:
    """Return the requested certified blocks or, if those are pruned, an offer."""
    tree = replica.tree
    if query.tip_digest == tree.tip.digest:
        return None
    chain = tree.build_generation().blocks
    last_qc, height = tree.tip_qc, _find_first_height(chain, query) or query.committed_height + 1
    if not chain or not 0 < height <= tree.tip.height:
        return None
    if height < chain[0].header.height:
        for index, generation in reversed(list(enumerate(tree.retained_generations))):
            chain, last_qc = generation.blocks, generation.last_qc
            # Blocks that do not extend the sender's tip may all be known to it, and would be sent
            # again at each query, which also renews their lease.
            height = _find_first_height(chain, query)
            if chain[0].header.height <= height <= chain[-1].header.height:
                renew_lease(replica, index)
                break
        else:
            return _offer_snapshot(replica)
    elif height <= tree.tip.height - PRUNED_PROPOSAL_COUNT:
        renew_lease(replica, CURRENT_GENERATION)
    start = height - chain[0].header.height
    max_end = min(len(chain), start + min(query.block_count, MAX_RESPONSE_BLOCK_COUNT))
    max_bytes = min(replica.config.max_block_bytes, query.max_bytes, _MAX_RESPONSE_BYTES)
    end, size_bytes = start + 1, chain[start].header.payload_bytes
    while end < max_end:
        size_bytes += chain[end].header.payload_bytes
        if size_bytes > max_bytes:
            break
        end += 1
    if end < len(chain):
        last_qc = chain[end].header.parent_qc
    return SyncResponse(chain[start:end], last_qc, tree.tip.height, query.query_id)


def build_notice(response: SyncResponse) -> SyncNotice | None:
    """Return the notice that precedes `response`, or None if all of its blocks are small."""
    headers = [proposal.header for proposal in response.proposals]
    qcs = [header.parent_qc for header in headers[1:]] + [response.last_qc]
    header, qc = max(zip(headers, qcs, strict=True), key=lambda pair: pair[0].payload_bytes)
    is_large = header.payload_bytes >= _MIN_ANNOUNCED_BYTES
    return SyncNotice(header, qc, response.query_id) if is_large else None


def answer_chunk_query(replica: Replica, query: ChunkQuery) -> ChunkResponse | SnapshotOffer | None:
    """Return the requested byte range or, if its snapshot is pruned, an offer of a newer one.

    A query for NO_CHUNK is a keepalive: it renews the snapshot's lease, and gets only padding.
    """
    snapshot = _lease_snapshot(replica, query.height)
    if query.index == NO_CHUNK:
        padding = bytes(max(0, min(query.size_bytes, MAX_PADDING_BYTES)))
        return ChunkResponse(query.height, NO_CHUNK, padding, query.query_id)
    if snapshot is None:
        is_pruned = query.height < replica.tree.checkpoint_height
        return _offer_snapshot(replica) if is_pruned else None
    if not 0 <= query.index < len(snapshot.chunks) or min(query.offset, query.size_bytes) < 0:
        return None
    # Simulated nodes pass the response by reference, so all ranges share one copy of the chunk.
    data = tuple(snapshot.chunks)[query.index]
    if query.offset or query.size_bytes < len(data):
        data = cast(bytes, memoryview(data)[query.offset : query.offset + query.size_bytes])
    return ChunkResponse(query.height, query.index, data, query.query_id)


def _lease_snapshot(replica: Replica, height: int) -> Snapshot | None:
    # Another node may have seen the snapshot certified before this one does.
    executed = replica.tree.get_committed_block(height)
    snapshot = executed.state.snapshot if executed else None
    if snapshot is not None and snapshot.height == height:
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
