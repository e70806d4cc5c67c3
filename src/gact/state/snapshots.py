"""The snapshot format: a header chunk, then five sections that each start a new chunk."""

from itertools import accumulate, pairwise
from typing import Annotated

import msgspec
import numpy as np
from msgspec import Meta, Struct, msgpack
from msgspec.structs import astuple

from gact.crypto.hashing import DIGEST_BYTES
from gact.errors import RunError, VersionError
from gact.state.commands import MAX_SEQUENCE, NO_VALUE
from gact.state.digests import Snapshot

FORMAT_VERSION = 3
"""A later block's digests name the snapshot, so its metadata names the previous one."""
BLOCKING_FORMAT_VERSION = 2
"""The digests of the snapshot's own block name it. Small snapshots still have this format."""
LEGACY_FORMAT_VERSION = 1
"""It is only read. Its metadata also holds each session's latest read results."""

CHUNK_BYTES = 1 << 20


class SnapshotPolicy(Struct, frozen=True, array_like=True, gc=False):
    interval_bytes: int
    interval_block_count: int

    def scale_intervals(self, size_bytes: int) -> tuple[int, int]:
        """Return the payload bytes and the block count after a snapshot that cause the next one.

        Both grow with the snapshot's `size_bytes`, which bounds the cost per byte and block.
        """
        multiplier = 1 + size_bytes // max(self.interval_bytes, CHUNK_BYTES)
        return max(self.interval_bytes, 2 * size_bytes), self.interval_block_count * multiplier


class SnapshotMetadata(Struct, frozen=True, array_like=True):
    """The first section. The other four are the columns of one put per key."""

    policy: SnapshotPolicy
    state_digest: bytes
    results_root: bytes
    chain_digests: bytes  # of each session's chain of read results
    last_sequences: bytes  # little-endian int64 per session, of its chain's latest entry
    # The height and digest that the digests name until this snapshot is complete.
    previous: tuple[int, bytes] | None = None


class _LegacyEntry(Struct, frozen=True, array_like=True):
    """The decoder skips the further fields, which hold the results."""

    first_sequence: int
    last_sequence: Annotated[int, Meta(ge=0, le=MAX_SEQUENCE)]


class _LegacyWindow(Struct, frozen=True, array_like=True):
    entries: tuple[_LegacyEntry, ...]
    entry_digests: tuple[bytes, ...]
    chain_digests: Annotated[tuple[bytes, ...], Meta(min_length=1)]  # the last is the current one


class _LegacyMetadata(Struct, frozen=True, array_like=True):
    policy: SnapshotPolicy
    state_digest: bytes
    results_root: bytes
    windows: tuple[_LegacyWindow, ...]

    def convert_metadata(self) -> SnapshotMetadata:
        sequences = [item.entries[-1].last_sequence if item.entries else 0 for item in self.windows]
        return SnapshotMetadata(
            self.policy,
            self.state_digest,
            self.results_root,
            b"".join([window.chain_digests[-1] for window in self.windows]),
            np.array(sequences, "<i8").tobytes(),
        )


class Columns(Struct, frozen=True):
    """One put per key, as the fields of `Commands`."""

    key_lengths: bytes
    value_lengths: bytes
    keys: bytes
    value_chunks: tuple[bytes, ...]  # all but the last have CHUNK_BYTES


class _Header(Struct, frozen=True, array_like=True):
    format_version: int
    chunk_counts: tuple[int, ...]  # per section


def count_chunks(size_bytes: int) -> int:
    return -(-size_bytes // CHUNK_BYTES)


def encode_prefix(metadata: SnapshotMetadata, column_bytes: tuple[int, ...]) -> list[bytes]:
    """Return the chunks that precede those of four columns with the sizes `column_bytes`."""
    is_blocking = metadata.previous is None
    data = msgpack.encode(astuple(metadata)[:-1] if is_blocking else metadata)
    version = BLOCKING_FORMAT_VERSION if is_blocking else FORMAT_VERSION
    header = _Header(version, tuple(map(count_chunks, (len(data), *column_bytes))))
    chunks = [data[start : start + CHUNK_BYTES] for start in range(0, len(data), CHUNK_BYTES)]
    return [msgpack.encode(header), *chunks]


def is_legacy_snapshot(snapshot: Snapshot) -> bool:
    return _decode_header(snapshot).format_version == LEGACY_FORMAT_VERSION


def decode_metadata(snapshot: Snapshot) -> SnapshotMetadata:
    data = b"".join(_split_sections(snapshot)[0])
    try:
        if is_legacy_snapshot(snapshot):
            metadata = msgpack.decode(data, type=_LegacyMetadata).convert_metadata()
        else:
            metadata = msgpack.decode(data, type=SnapshotMetadata)
    except msgspec.DecodeError as error:
        raise _build_error(snapshot, f"metadata: {error}") from error
    session_count, remainder = divmod(len(metadata.chain_digests), DIGEST_BYTES)
    if remainder or not session_count or len(metadata.last_sequences) != 8 * session_count:
        raise _build_error(snapshot, "chain_digests and last_sequences need one item per session")
    return metadata


def list_value_chunks(snapshot: Snapshot) -> tuple[bytes, ...]:
    return _split_sections(snapshot)[-1]


def decode_columns(snapshot: Snapshot) -> Columns:
    """The kernels check no bounds, so they rely on these checks."""
    _, *sections, value_chunks = _split_sections(snapshot)
    key_lengths, value_lengths, keys = map(b"".join, sections)
    if any(len(chunk) != CHUNK_BYTES for chunk in value_chunks[:-1]):
        raise _build_error(snapshot, f"a chunk inside the values does not have {CHUNK_BYTES} bytes")
    if len(key_lengths) & 1 or len(value_lengths) != 2 * len(key_lengths):
        raise _build_error(snapshot, "the length columns differ in their row count")
    lengths = np.frombuffer(value_lengths, "<u4")
    if (
        np.frombuffer(key_lengths, "<u2").sum() != len(keys)
        or lengths.sum() != sum(map(len, value_chunks))
        or NO_VALUE in lengths
    ):
        raise _build_error(snapshot, "the length columns do not match the data columns")
    return Columns(key_lengths, value_lengths, keys, value_chunks)


def _decode_header(snapshot: Snapshot) -> _Header:
    try:
        header = msgpack.decode(b"".join(snapshot.chunks[:1]), type=_Header)
    except msgspec.DecodeError as error:
        raise _build_error(snapshot, f"header: {error}") from error
    if not LEGACY_FORMAT_VERSION <= header.format_version <= FORMAT_VERSION:
        raise VersionError(
            f"the snapshot at height {snapshot.height} has format_version "
            f"{header.format_version}; this version of gact reads 1 to {FORMAT_VERSION}"
        )
    return header


def _split_sections(snapshot: Snapshot) -> list[tuple[bytes, ...]]:
    counts = _decode_header(snapshot).chunk_counts
    if len(counts) != 5 or min(counts) < 0 or 1 + sum(counts) != len(snapshot.chunks):
        raise _build_error(snapshot, f"chunk_counts is {counts} for {len(snapshot.chunks)} chunks")
    return [snapshot.chunks[start:end] for start, end in pairwise(accumulate(counts, initial=1))]


def _build_error(snapshot: Snapshot, cause: str) -> RunError:
    return RunError(f"the snapshot at height {snapshot.height} is malformed: {cause}")
