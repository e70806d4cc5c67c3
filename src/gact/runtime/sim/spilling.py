"""Moves the snapshots that only stopped or lagging nodes use to files.

Each is replaced in place by an equal value that reads the file, so no result depends on this.
"""

import os
import weakref
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path
from tempfile import TemporaryFile
from typing import Any

from msgspec.structs import force_setattr

from gact.deferred import defer_bytes
from gact.replication.effects import SaveCheckpoint
from gact.replication.records import Checkpoint
from gact.storage.checkpoints import CHECKPOINT_EXTENTS

MIN_RESIDENT_SNAPSHOT_COUNT = 2
MAX_RESIDENT_BYTES = 128 << 20
"""Further snapshots stay in memory while they and their logs fit into this."""

_FILE_BYTES = 16 << 20  # a file that has this many takes no further snapshot


class _SpillFile:
    """It has no name, and is deleted with the last value that it holds."""

    def __init__(self, directory: Path | None) -> None:
        self.size_bytes = 0
        self._file = TemporaryFile(dir=directory)  # noqa: SIM115
        weakref.finalize(self, self._file.close)

    def __copy__(self) -> "_SpillFile":
        return self

    def __reduce__(self) -> tuple[object, ...]:
        return _restore_file, (self._read_bytes(self.size_bytes, 0),)

    def store_bytes(self, data: bytes) -> bytes:
        """Ignore the file's position, which the child process of a fork would share."""
        offset = self.size_bytes
        while (written_bytes := self.size_bytes - offset) < len(data):
            rest = memoryview(data)[written_bytes:]
            self.size_bytes += os.pwrite(self._file.fileno(), rest, self.size_bytes)
        return defer_bytes(partial(self._read_bytes, len(data), offset), len(data))

    def _read_bytes(self, size_bytes: int, offset: int) -> bytes:
        return os.pread(self._file.fileno(), size_bytes, offset)


def _restore_file(content: bytes) -> _SpillFile:
    (file := _SpillFile(None)).store_bytes(content)
    return file


class SpilledChunks(Sequence[bytes]):
    """It equals, hashes and slices as the tuple of a snapshot's chunks."""

    def __init__(self, chunks: Iterable[bytes]) -> None:
        self.loaded: tuple[bytes, ...] | None = None
        self._chunks = tuple(chunks)

    def __iter__(self) -> Iterator[bytes]:
        """Nodes that restart together share one copy, until the next pass of the `Spiller`."""
        self.loaded = self.loaded or self[:]
        return iter(self.loaded)

    def __len__(self) -> int:
        return len(self._chunks)

    def __getitem__(self, index: int | slice) -> Any:
        if isinstance(index, slice):
            return tuple(map(bytes, self._chunks[index]))
        return bytes(self._chunks[index])

    def __eq__(self, other: object) -> bool:
        return tuple(self) == other

    def __hash__(self) -> int:
        return hash(tuple(self))


class Spiller:
    def __init__(self, directory: Path, snapshot_interval_bytes: int) -> None:
        self._directory = directory
        self._interval_bytes = snapshot_interval_bytes
        self._file: _SpillFile | None = None

    def spill_old_data(self, objects: Sequence[object]) -> None:
        """`objects` are the nodes' messages and disk operations."""
        checkpoints = [item.checkpoint for item in objects if type(item) is SaveCheckpoint]
        min_height = self._find_resident_height(checkpoints)
        old = [item for item in checkpoints if item.snapshot.height < min_height]
        # Each node that has fetched a snapshot has its own object for it.
        spilled: dict[tuple[bytes, ...], SpilledChunks] = {}
        for checkpoint in old:
            CHECKPOINT_EXTENTS.discard_value(checkpoint)
            if isinstance(chunks := checkpoint.snapshot.chunks, SpilledChunks):
                chunks.loaded, spilled[checkpoint.snapshot.chunk_digests] = None, chunks
        for snapshot in [item.snapshot for item in old]:
            if type(snapshot.chunks) is tuple:
                if snapshot.chunk_digests not in spilled:
                    spilled[snapshot.chunk_digests] = self._store_chunks(snapshot.chunks)
                force_setattr(snapshot, "chunks", spilled[snapshot.chunk_digests])

    def _find_resident_height(self, checkpoints: list[Checkpoint]) -> int:
        """Return the height of the oldest snapshot that stays in memory, or 0 if all do."""
        snapshots = {item.snapshot.height: item.snapshot for item in checkpoints}
        heights, total_bytes = sorted(snapshots, reverse=True), 0
        for index, height in enumerate(heights):
            chunks = snapshots[height].chunks
            size_bytes = sum(map(len, chunks)) if type(chunks) is tuple else MAX_RESIDENT_BYTES
            total_bytes += size_bytes + self._interval_bytes
            if index >= MIN_RESIDENT_SNAPSHOT_COUNT and total_bytes > MAX_RESIDENT_BYTES:
                return heights[index - 1]
        return 0

    def _store_chunks(self, chunks: Iterable[bytes]) -> SpilledChunks:
        if self._file is None or self._file.size_bytes >= _FILE_BYTES:
            self._file = _SpillFile(self._directory)
        return SpilledChunks(map(self._file.store_bytes, chunks))
