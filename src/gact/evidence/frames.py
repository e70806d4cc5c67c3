"""The container of every trace file: a signature, then hash-chained frames."""

import struct
import zlib
from collections.abc import Iterator
from pathlib import Path

import zstandard
from blake3 import blake3

from gact.errors import GactError, VersionError

FORMAT_VERSION = 6
_MIN_FORMAT_VERSION = 2  # its entries lack some fields
MAX_FRAME_BYTES = 1 << 30
CHAIN_DIGEST_BYTES = 16
INITIAL_DIGEST = bytes(CHAIN_DIGEST_BYTES)

_MAGIC = b"GACTRACE"
# The complement tells another version from a changed byte.
SIGNATURE = _MAGIC + bytes((FORMAT_VERSION, 255 - FORMAT_VERSION))
# Stored length, uncompressed length (0: stored as is), CRC-32 of the stored bytes, chain digest.
_HEADER = struct.Struct(f"<III{CHAIN_DIGEST_BYTES}s")


class DamagedTraceError(GactError):
    """A trace file differs from what was written."""

    exit_status = 1


def _extend_chain(digest: bytes, payload: bytes) -> bytes:
    return blake3(digest).update(payload).digest(CHAIN_DIGEST_BYTES)


def encode_frame(digest: bytes, payload: bytes, *, compress: bool) -> tuple[bytes, bytes]:
    """Return the frame that follows the chain digest `digest`, and the new chain digest."""
    digest = _extend_chain(digest, payload)
    stored = zstandard.compress(payload, 3) if compress else payload
    header = _HEADER.pack(len(stored), len(payload) if compress else 0, zlib.crc32(stored), digest)
    return header + stored, digest


class CompressedFrameWriter:
    """Creates a file and appends to it. It holds no descriptor between calls."""

    def __init__(self, path: Path) -> None:
        self.digest = INITIAL_DIGEST
        self._path = path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(SIGNATURE)

    def append_frame(self, payload: bytes) -> None:
        frame, self.digest = encode_frame(self.digest, payload, compress=True)
        with self._path.open("ab") as file:
            file.write(frame)


class FrameReader:
    """`offset` and `digest` describe the prefix that has been read and verified."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.offset = 0
        self.digest = INITIAL_DIGEST

    def iterate_payloads(self) -> Iterator[bytes]:
        """Yield the payloads from `offset` on. Raise `DamagedTraceError` at an invalid frame."""
        try:
            file = self.path.open("rb")
        except FileNotFoundError:
            raise DamagedTraceError(f"{self.path}: the file is missing") from None
        with file:
            file.seek(self.offset)
            if self.offset == 0:
                self._check_signature(file.read(len(SIGNATURE)))
                self.offset = len(SIGNATURE)
            while header := file.read(_HEADER.size):
                if len(header) < _HEADER.size:
                    raise self.build_error("is truncated")
                stored_bytes, payload_bytes, checksum, digest = _HEADER.unpack(header)
                if max(stored_bytes, payload_bytes) > MAX_FRAME_BYTES:
                    raise self.build_error(f"has a length above {MAX_FRAME_BYTES}")
                payload = file.read(stored_bytes)
                if len(payload) < stored_bytes:
                    raise self.build_error("is truncated")
                if zlib.crc32(payload) != checksum:
                    raise self.build_error("does not match its checksum")
                if payload_bytes:
                    payload = self._decompress(payload, payload_bytes)
                if _extend_chain(self.digest, payload) != digest:
                    raise self.build_error("breaks the hash chain")
                self.offset += _HEADER.size + stored_bytes
                self.digest = digest
                yield payload

    def build_error(self, problem: str) -> DamagedTraceError:
        return DamagedTraceError(f"{self.path}: the frame at byte offset {self.offset} {problem}")

    def check_final_digest(self, expected_digest: str) -> None:
        if self.digest.hex() != expected_digest:
            raise DamagedTraceError(
                f"{self.path}: the hash chain ends at byte offset {self.offset} with digest "
                f"{self.digest.hex()}, but the manifest has {expected_digest}; "
                "the file was truncated or replaced"
            )

    def _check_signature(self, signature: bytes) -> None:
        version = signature.removeprefix(_MAGIC)
        if not signature.startswith(_MAGIC) or len(version) != 2 or sum(version) != 255:
            raise DamagedTraceError(f"{self.path}: the signature at byte offset 0 is invalid")
        if not _MIN_FORMAT_VERSION <= version[0] <= FORMAT_VERSION:
            raise VersionError(
                f"{self.path}: the trace format version is {version[0]}, "
                f"expected {_MIN_FORMAT_VERSION} to {FORMAT_VERSION}"
            )

    def _decompress(self, stored: bytes, payload_bytes: int) -> bytes:
        try:
            if zstandard.frame_content_size(stored) != payload_bytes:
                raise self.build_error("has a wrong uncompressed length")
            return zstandard.decompress(stored)
        except zstandard.ZstdError as error:
            raise self.build_error(f"cannot be decompressed: {error}") from error
