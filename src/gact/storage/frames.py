"""Checksummed frames: the body's length, its truncated BLAKE3 digest, and a MessagePack body."""

import struct
from collections.abc import Sequence
from typing import TypeVar, cast

import msgspec
from blake3 import blake3
from msgspec import Struct, msgpack

from gact.crypto.hashing import hash_bytes
from gact.deferred import encode_deferred
from gact.storage.files import Extent, join_extents

_CHECKSUM_BYTES = 12
_HEADER = struct.Struct(f"<I{_CHECKSUM_BYTES}s")
_ENCODER = msgpack.Encoder(enc_hook=encode_deferred)

T = TypeVar("T")


def encode_frame(value: object, size_hint_bytes: int = 0) -> Extent:
    data = bytearray(_HEADER.size + size_hint_bytes)
    _ENCODER.encode_into(value, data, _HEADER.size)
    with memoryview(data)[_HEADER.size :] as body:
        _HEADER.pack_into(data, 0, len(body), blake3(body).digest(_CHECKSUM_BYTES))
    return Extent(data)


class EncodedValue(Struct, frozen=True, gc=False):
    body: bytes | bytearray
    digest: bytes  # BLAKE3, of `body`

    def build_header(self, key: bytes) -> bytes:
        """Return what precedes `body` in its frame, for a reader with `key`."""
        return _HEADER.pack(len(self.body), _derive_checksum(self.digest[:_CHECKSUM_BYTES], key))


def apply_checksum_key(frame: Extent, key: bytes) -> bytes:
    """Return the bytes of `frame` with the checksum that a reader with `key` expects."""
    data = memoryview(frame.data if isinstance(frame.data, bytearray) else bytes(frame.data))
    body_bytes, checksum = _HEADER.unpack_from(data)
    return _HEADER.pack(body_bytes, _derive_checksum(checksum, key)) + data[_HEADER.size :]


def _derive_checksum(checksum: bytes, key: bytes) -> bytes:
    return blake3(checksum, key=key).digest(_CHECKSUM_BYTES) if key else checksum


class FrameReader:
    """Reads a file sequentially. A value that is a whole extent is shared, not copied."""

    def __init__(self, extents: Sequence[Extent]) -> None:
        self._pending = [extent for extent in reversed(extents) if extent.data]
        self._start = 0  # within the last of `_pending`
        self.offset = 0

    def read_frame(self, decoder: "msgpack.Decoder[T]", key: bytes = b"") -> T | None:
        """Return the next value, or return None and keep `offset` if no valid frame is next."""
        extent = self._peek_extent(_HEADER.size)
        if extent is None:
            return None
        if extent.decoded is not None and not self._start:
            self._skip_bytes(len(extent.data))
            return cast(T, extent.decoded)
        body_bytes, checksum = _HEADER.unpack_from(extent.data, self._start)
        size_bytes = _HEADER.size + body_bytes
        extent = self._peek_extent(size_bytes)
        if extent is None:
            return None
        body = memoryview(extent.data)[self._start + _HEADER.size : self._start + size_bytes]
        if _derive_checksum(blake3(body).digest(_CHECKSUM_BYTES), key) != checksum:
            return None
        try:
            value = decoder.decode(body)
        except (msgspec.DecodeError, RecursionError):
            return None
        if size_bytes == len(extent.data):
            extent.decoded = value
        self._skip_bytes(size_bytes)
        return value

    def read_chunk(self, size_bytes: int, digest: bytes) -> bytes | None:
        """Return the next bytes if they have `digest`. A whole extent is hashed only once."""
        extent = self._peek_extent(size_bytes)
        if extent is None:
            return None
        data = bytes(extent.data[self._start : self._start + size_bytes])
        chunk = extent if size_bytes == len(extent.data) else Extent(data)
        chunk.digest = chunk.digest or hash_bytes(data)
        self._skip_bytes(size_bytes)
        return data if chunk.digest == digest else None

    def peek_remainder(self) -> bytes:
        return join_extents(self._pending[::-1])[self._start :]

    def _peek_extent(self, size_bytes: int) -> Extent | None:
        """Return an extent with `size_bytes` from `_start` on, unless the file ends earlier."""
        if not self._pending:
            return None
        if len(self._pending) > 1 and self._start + size_bytes > len(self._pending[-1].data):
            self._pending, self._start = [Extent(self.peek_remainder())], 0
        extent = self._pending[-1]
        return extent if self._start + size_bytes <= len(extent.data) else None

    def _skip_bytes(self, size_bytes: int) -> None:
        self.offset += size_bytes
        self._start += size_bytes
        if self._start == len(self._pending[-1].data):
            self._pending.pop()
            self._start = 0
