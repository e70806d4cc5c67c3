"""The trace of one live node: an append-only file with one frame per flush."""

import os
from contextlib import suppress
from pathlib import Path

import msgspec

from gact.durable_files import sync_path, write_durably
from gact.evidence.entries import LostTail, Observation
from gact.evidence.frames import SIGNATURE, DamagedTraceError, FrameReader, encode_frame
from gact.trace.recorder import RECORD, Recorder

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_DECISIONS_PER_FLUSH = 4096
_encode = msgspec.msgpack.Encoder().encode


class JournalFrame(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    inputs: list[bytes]
    records: bytes = b""  # see `RECORD`
    entries: list[bytes] = []  # each encoded by itself
    time_us: int = 0  # of the first evaluation, if any, by which compaction aligns the journals
    boot_id: bytes | None = None  # in the first frame after each open


def decode_frame(reader: FrameReader, payload: bytes) -> JournalFrame:
    try:
        return _DECODER.decode(payload)
    except (ValueError, RecursionError) as error:
        raise reader.build_error(f"follows an invalid frame: {error}") from error


_DECODER = msgspec.msgpack.Decoder(JournalFrame)


def preserve_tail(reader: FrameReader) -> bytes:
    """Return the bytes that `reader` could not read, and copy them to a `*.discarded` file."""
    with reader.path.open("rb") as file:
        file.seek(reader.offset)
        tail = file.read()
    if tail:
        write_durably(reader.path.with_suffix(f".{reader.offset}.discarded"), tail)
    return tail


class JournalRecorder(Recorder):
    """Continues the hash chain of an existing journal."""

    def __init__(self, path: Path, node: int, missing_bytes: int = 0) -> None:
        """`missing_bytes` are known to have followed the end of the file."""
        super().__init__(_DECISIONS_PER_FLUSH)
        self._node = node
        self._inputs: list[bytes] = []
        self._path = path
        self._path.parent.mkdir(parents=True, exist_ok=True)
        self._descriptor = self._open_file()
        self._resume_chain(missing_bytes)

    def record_input(self, data: bytes) -> None:
        """Store an opaque input for replay, in the same frame as the records that it causes."""
        self._inputs.append(data)

    def flush(self) -> None:
        if self._records:
            entries = list(map(_encode, self._entries))
            records, time_us = bytes(self._records), self._find_observation_time()
            self._write_frame(JournalFrame(self._inputs, records, entries, time_us))
            self._reset_buffer()
        elif self._inputs:
            self._write_frame(JournalFrame(self._inputs))
        else:
            return
        self._inputs.clear()

    def sync(self) -> None:
        """Make the flushed records durable. Another thread may call this."""
        os.fdatasync(self._descriptor)

    def close(self) -> None:
        self.flush()
        os.close(self._descriptor)

    def _find_observation_time(self) -> int:
        for _, index, value in RECORD.iter_unpack(self._records):
            if type(self._entries[index]) is Observation:
                return int(value)
        return 0

    def _open_file(self) -> int:
        descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        sync_path(self._path.parent)
        return descriptor

    def _resume_chain(self, missing_bytes: int = 0) -> None:
        """Move an invalid tail to a `*.discarded` file. Report a loss or a reboot as `LostTail`."""
        boot_id = previous_boot_id = _BOOT_ID_PATH.read_bytes() if _BOOT_ID_PATH.exists() else b""
        reader = FrameReader(self._path)
        with suppress(DamagedTraceError):
            for payload in reader.iterate_payloads():
                previous_boot_id = decode_frame(reader, payload).boot_id or previous_boot_id
        if tail := preserve_tail(reader):
            os.ftruncate(self._descriptor, reader.offset)
        self._digest, self._size_bytes = reader.digest, reader.offset
        if reader.offset == 0:
            self._write_bytes(SIGNATURE)
        if tail or missing_bytes or boot_id != previous_boot_id:
            record = RECORD.pack(self._node, 0, len(tail) or missing_bytes)
            self._write_frame(JournalFrame([], record, [_encode(LostTail())], 0, boot_id))
        else:
            self._write_frame(JournalFrame([], boot_id=boot_id))

    def _write_frame(self, frame: JournalFrame) -> None:
        data, digest = encode_frame(self._digest, _encode(frame), compress=False)
        self._write_bytes(data)
        self._digest = digest

    def _write_bytes(self, data: bytes) -> None:
        self._size_bytes += len(data)
        while data:
            data = data[os.write(self._descriptor, data) :]
