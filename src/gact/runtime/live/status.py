"""A node's status file. Readers never contact the node, so a slow reader cannot delay it."""

import os
import struct
import time
import zlib
from pathlib import Path
from typing import NamedTuple

_FORMAT_VERSION = 3
_FIELDS = {2: struct.Struct("<Bqqqq16s?q"), 3: struct.Struct("<Bqqqq16s?qq")}  # by version
_READ_ATTEMPT_COUNT = 3


class ProcessStatus(NamedTuple):
    pid: int
    round: int
    leader: int
    committed_height: int
    mode: str
    is_caught_up: bool
    sync_wait_ns: int  # in total, without injected delays
    # Set by the writer: the Unix time of the start or the last commit. While the node catches up
    # it commits nothing, so a new round counts too.
    progress_time_ns: int = 0


class StatusWriter:
    """Overwrites one small record in place; its checksum exposes a concurrent read."""

    def __init__(self, cluster_directory: Path, node: int) -> None:
        path = _get_path(cluster_directory, node)
        path.parent.mkdir(exist_ok=True)
        self._file = path.open("wb", buffering=0)
        self._status: ProcessStatus | None = None
        self._position, self._progress_time_ns = (-1, -1), 0

    def write_status(self, status: ProcessStatus) -> None:
        if status != self._status:
            self._status = status
            position = (status.committed_height, 0 if status.is_caught_up else status.round)
            if position != self._position:
                self._position, self._progress_time_ns = position, time.time_ns()
            status = status._replace(progress_time_ns=self._progress_time_ns)
            values = (value.encode() if isinstance(value, str) else value for value in status)
            fields = _FIELDS[_FORMAT_VERSION].pack(_FORMAT_VERSION, *values)
            os.pwrite(self._file.fileno(), _append_checksum(fields), 0)

    def close(self) -> None:
        self._file.close()


def read_status(cluster_directory: Path, node: int) -> ProcessStatus | None:
    """Return what the node's latest process last wrote, whether or not it is still running."""
    for _ in range(_READ_ATTEMPT_COUNT):
        try:
            content = _get_path(cluster_directory, node).read_bytes()
        except FileNotFoundError:
            return None
        fields = _FIELDS.get(int.from_bytes(content[:1]))
        if fields and content == _append_checksum(content[: fields.size]):
            status = ProcessStatus(*fields.unpack_from(content)[1:])
            return status._replace(mode=os.fsdecode(status.mode).rstrip("\0"))
    return None


def _append_checksum(fields: bytes) -> bytes:
    return fields + zlib.crc32(fields).to_bytes(4, "little")


def _get_path(cluster_directory: Path, node: int) -> Path:
    return cluster_directory / "status" / str(node)
