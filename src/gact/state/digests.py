"""What a header certifies about execution, and the snapshots that are checked against it."""

from collections.abc import Sequence

from msgspec import Struct

from gact.crypto.hashing import ZERO_DIGEST, hash_fields


class ExecutionDigests(Struct, frozen=True, array_like=True, gc=False):
    """The state after the block at `height`. The defaults describe the genesis state."""

    height: int = 0
    state_digest: bytes = ZERO_DIGEST
    results_root: bytes = ZERO_DIGEST
    snapshot_height: int = 0  # of the latest snapshot that is complete at `height`
    snapshot_digest: bytes = ZERO_DIGEST


class Snapshot(Struct, frozen=True, array_like=True, weakref=True):
    height: int
    block_digest: bytes
    chunk_digests: tuple[bytes, ...]  # hash_bytes of each chunk
    chunks: tuple[bytes, ...]  # at most 1 MiB each


def hash_snapshot(height: int, block_digest: bytes, chunk_digests: Sequence[bytes]) -> bytes:
    return hash_fields("snapshot", height, block_digest, chunk_digests)
