"""The download of one snapshot, each chunk checked against a certified digest."""

from collections.abc import Sequence
from copy import copy

from gact.replication.messages.sync import SnapshotOffer
from gact.replication.records import Checkpoint
from gact.replication.shared import SharedChunk, SharedWork
from gact.replication.sync.source import PendingQuery, SyncSource
from gact.state.digests import Snapshot, hash_snapshot
from gact.state.snapshots import CHUNK_BYTES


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


class SnapshotTransfer:
    """Equal chunks are fetched once. One source sends all ranges of a chunk, and answers for it."""

    def __init__(self, offer: SnapshotOffer, previous: "SnapshotTransfer | None") -> None:
        """Chunks that are unchanged since the `previous` transfer's snapshot are reused."""
        self.offer = offer
        known = previous._chunks if previous else {}
        self._chunks: dict[bytes, SharedChunk] = {
            digest: known[digest] for digest in offer.chunk_digests if digest in known
        }
        indexes = {digest: index for index, digest in enumerate(offer.chunk_digests)}
        # By chunk index: when the chunk was last assigned to a source.
        self._missing = {index: 0 for digest, index in indexes.items() if digest not in known}

    def create_copy(self) -> "SnapshotTransfer":
        transfer = copy(self)
        transfer._chunks, transfer._missing = self._chunks.copy(), self._missing.copy()
        return transfer

    def find_unassigned_chunk(self, active: Sequence[SyncSource]) -> int | None:
        assigned = {index for source in active for index in source.partial_chunks}
        return next((index for index in self._missing if index not in assigned), None)

    def assign_range(
        self, source: SyncSource, active: Sequence[SyncSource], now_us: int, hedge_delay_us: int
    ) -> tuple[int, int] | None:
        """Return the chunk index and the offset to query from `source` next.

        An idle source duplicates a chunk that another has not finished within `hedge_delay_us`.
        """
        for own_index, parts in list(source.partial_chunks.items()):
            queries = [item for item in source.queries if item.chunk_index == own_index]
            ends = [item.offset + item.size_bytes for item in queries]
            offset = max([sum(map(len, parts)), *ends])
            if own_index not in self._missing:
                del source.partial_chunks[own_index]
            elif offset < CHUNK_BYTES and not (queries and own_index in source.ended_chunks):
                return own_index, offset
        index = self.find_unassigned_chunk(active)
        if index is None:
            index = min(self._missing, key=self._missing.__getitem__, default=None)
            if index is None or source.queries or now_us < self._missing[index] + hedge_delay_us:
                return None
        self._missing[index], source.partial_chunks[index] = now_us, ()
        return index, 0

    def add_range(
        self, shared: SharedWork, source: SyncSource, query: PendingQuery, data: bytes
    ) -> bool:
        """Return False if `data` completes a chunk that does not match its digest."""
        index = query.chunk_index
        parts = source.partial_chunks.get(index)
        if parts is None or index not in self._missing:
            return True
        prefix_bytes = sum(map(len, parts))
        if query.offset > prefix_bytes:
            # A short range can overtake longer ones. It is requested again after those.
            if len(data) < query.size_bytes:
                source.ended_chunks.add(index)
            return True
        parts += (data[prefix_bytes - query.offset :],)
        if len(data) == query.size_bytes and sum(map(len, parts)) < CHUNK_BYTES:
            source.partial_chunks[index] = parts
            return True
        del source.partial_chunks[index]
        digest, chunk = self.offer.chunk_digests[index], b"".join(parts)
        if (verified := shared.verify_chunk(digest, chunk)) is None:
            return False
        self._chunks[digest] = verified
        del self._missing[index]
        return True

    def build_checkpoint(self) -> Checkpoint | None:
        """Return the checkpoint once every chunk has arrived."""
        if self._missing:
            return None
        anchor, digests = self.offer.anchor, self.offer.chunk_digests
        chunks = tuple(self._chunks[digest].data for digest in digests)
        return Checkpoint(self.offer, Snapshot(anchor.height, anchor.digest, digests, chunks))
