"""The checkpoint file: a frame for the node, a frame for the snapshot, then the raw chunks."""

from typing import Annotated

from msgspec import Meta, Struct, msgpack

from gact.core.record_cache import RecordCache
from gact.replication.messages.sync import SnapshotOffer
from gact.replication.records import Checkpoint, RecoveredState, SafetyRecord
from gact.state.digests import Snapshot
from gact.storage.files import Directory, Extent, replace_file
from gact.storage.frames import FrameReader, encode_frame

CHECKPOINT_NAME = "checkpoint"
# Simulated nodes share a checkpoint. Its extents refer to its chunks, without a copy.
CHECKPOINT_EXTENTS = RecordCache[tuple[Extent, ...]]("extents")

_Count = Annotated[int, Meta(ge=0)]


class StoredCheckpoint(Struct, frozen=True):
    checkpoint: Checkpoint
    safety: SafetyRecord
    first_segment: int  # the checkpoint replaces all earlier segments


class _Manifest(Struct, frozen=True, array_like=True):
    offer: SnapshotOffer
    height: int
    block_digest: bytes
    chunks: tuple[tuple[bytes, _Count], ...]  # digest and size


_NODE_DECODER = msgpack.Decoder(tuple[SafetyRecord, _Count])
_MANIFEST_DECODER = msgpack.Decoder(_Manifest)


def write_checkpoint(directory: Directory, stored: StoredCheckpoint) -> None:
    checkpoint = stored.checkpoint
    extents = CHECKPOINT_EXTENTS.get_value(checkpoint) or CHECKPOINT_EXTENTS.store_value(
        checkpoint, _encode_shared(checkpoint)
    )
    node_frame = encode_frame((stored.safety, stored.first_segment))
    replace_file(directory, CHECKPOINT_NAME, [node_frame, *extents])


def write_initial_checkpoint(directory: Directory, initial: RecoveredState) -> None:
    """Store the checkpoint of a first start, if its epoch has one."""
    if initial.checkpoint is not None:
        safety = next(item for item in initial.records if isinstance(item, SafetyRecord))
        write_checkpoint(directory, StoredCheckpoint(initial.checkpoint, safety, 0))


def read_checkpoint(directory: Directory) -> StoredCheckpoint | None:
    """Return None if the file is damaged."""
    reader = FrameReader(directory.read_file(CHECKPOINT_NAME))
    node_fields = reader.read_frame(_NODE_DECODER)
    if node_fields is None or (manifest := reader.read_frame(_MANIFEST_DECODER)) is None:
        return None
    chunks = []
    for digest, size_bytes in manifest.chunks:
        if (chunk := reader.read_chunk(size_bytes, digest)) is None:
            return None
        chunks.append(chunk)
    digests = tuple([digest for digest, _ in manifest.chunks])
    snapshot = Snapshot(manifest.height, manifest.block_digest, digests, tuple(chunks))
    return StoredCheckpoint(Checkpoint(manifest.offer, snapshot), *node_fields)


def _encode_shared(checkpoint: Checkpoint) -> tuple[Extent, ...]:
    snapshot = checkpoint.snapshot
    chunks = tuple(zip(snapshot.chunk_digests, map(len, snapshot.chunks), strict=True))
    manifest = _Manifest(checkpoint.offer, snapshot.height, snapshot.block_digest, chunks)
    return (encode_frame(manifest), *map(Extent, snapshot.chunks))
