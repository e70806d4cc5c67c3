"""The signing record on a real file system."""

import mmap
import os
from pathlib import Path

import msgspec
from msgspec import Raw, Struct, msgpack

from gact.durable_files import sync_path
from gact.errors import InputError, VersionError
from gact.storage.disk import BLOCK_BYTES, enable_direct_io, translate_errors
from gact.storage.files import Extent, StorageError
from gact.storage.frames import FrameReader, encode_frame
from gact.storage.signing import SigningRecord

FORMAT_VERSION = 1
_SLOT_COUNT = 2
_ENVELOPE_DECODER = msgpack.Decoder(tuple[int, Raw])


class _Slot(Struct, frozen=True, array_like=True):
    identity: bytes
    sequence: int
    record: SigningRecord


class SigningFile:
    """Implements `SigningRegister` with two blocks that are overwritten in turn.

    A torn write thus leaves the previous record, and no write changes the file's metadata.
    """

    def __init__(self, path: Path, identity: bytes) -> None:
        """Create `path` if it is missing. A record with another `identity` is refused."""
        self._path = path
        self._identity = identity
        self._buffer = mmap.mmap(-1, BLOCK_BYTES, flags=mmap.MAP_PRIVATE)  # aligned for direct I/O
        self._latest = _read_latest_slot(path, identity)
        with translate_errors("open", path):
            self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
            sync_path(path.parent)
        enable_direct_io(self._descriptor)

    def read_record(self) -> SigningRecord | None:
        return self._latest.record if self._latest else None

    def write_record(self, record: SigningRecord) -> None:
        slot = _Slot(self._identity, self._latest.sequence + 1 if self._latest else 0, record)
        frame = encode_frame((FORMAT_VERSION, slot)).data
        if len(frame) > BLOCK_BYTES:
            raise ValueError(f"the record has {len(frame)} bytes; expected at most {BLOCK_BYTES}")
        self._buffer[:] = frame.ljust(BLOCK_BYTES, b"\0")
        offset = slot.sequence % _SLOT_COUNT * BLOCK_BYTES
        with translate_errors("write", self._path):
            written_bytes = os.pwrite(self._descriptor, self._buffer, offset)
        if written_bytes < BLOCK_BYTES:
            raise StorageError(f"wrote {written_bytes} of {BLOCK_BYTES} bytes to {self._path}")
        self._latest = slot

    def close(self) -> None:
        os.close(self._descriptor)


def read_signing_record(path: Path, identity: bytes) -> SigningRecord | None:
    """Return None if no record is readable. This changes no file."""
    slot = _read_latest_slot(path, identity)
    return slot.record if slot else None


def _read_latest_slot(path: Path, identity: bytes) -> _Slot | None:
    with translate_errors("read", path):
        content = path.read_bytes() if path.exists() else b""
    slots = (
        _decode_slot(content[index * BLOCK_BYTES :], path, identity) for index in range(_SLOT_COUNT)
    )
    return max(filter(None, slots), key=lambda slot: slot.sequence, default=None)


def _decode_slot(content: bytes, path: Path, identity: bytes) -> _Slot | None:
    envelope = FrameReader([Extent(content)]).read_frame(_ENVELOPE_DECODER)
    if envelope is None:
        return None
    version, body = envelope
    if version != FORMAT_VERSION:
        raise VersionError(
            f"{path} has format version {version}; this version of gact reads {FORMAT_VERSION}"
        )
    try:
        slot = msgpack.decode(body, type=_Slot)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
    if slot.identity != identity:
        raise InputError(
            f"{path} belongs to another node or cluster: its identity is "
            f"{slot.identity.hex()!r}, expected {identity.hex()!r}"
        )
    return slot
