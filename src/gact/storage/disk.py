"""The file interface on a real file system."""

import fcntl
import mmap
import os
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from gact.durable_files import sync_path
from gact.storage.files import Extent, StorageError

BLOCK_BYTES = 4096
MIN_PADDING_BYTES = 4  # zeros after the content, whose absence shows that a copy was truncated
_BUFFER_BYTES = 640 << 10  # holds a block of the default load
_MAX_PENDING_BYTES = 2 << 20

_sync_data = getattr(os, "fdatasync", os.fsync)  # macOS has no fdatasync


@contextmanager
def translate_errors(action: str, path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise StorageError(f"cannot {action} {path}: {error.strerror}") from error


def enable_direct_io(descriptor: int) -> None:
    with suppress(OSError):  # not every file system has direct I/O
        fcntl.fcntl(descriptor, fcntl.F_SETFL, getattr(os, "O_DIRECT", 0))


def _add_padding(size_bytes: int) -> int:
    size_bytes += MIN_PADDING_BYTES
    return size_bytes + -size_bytes % BLOCK_BYTES


class DiskFile:
    """Implements `File` with writes of whole blocks, which bypass the page cache if possible."""

    def __init__(self, path: Path, offset: int, *, truncate: bool) -> None:
        self._path = path
        self._pending: list[Extent] = []
        self._pending_bytes = 0
        # Direct I/O needs aligned memory. Between writes it holds the file's last partial block.
        self._buffer = memoryview(
            mmap.mmap(-1, _BUFFER_BYTES + BLOCK_BYTES, flags=mmap.MAP_PRIVATE)
        )
        self._buffer_offset = offset - offset % BLOCK_BYTES
        with translate_errors("open", path):
            descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
            self._file = os.fdopen(descriptor, "r+b", buffering=0)
            if truncate and os.fstat(descriptor).st_size > offset:
                os.ftruncate(descriptor, offset)
            if truncate and offset:
                os.ftruncate(descriptor, _add_padding(offset))
            tail = os.pread(descriptor, offset % BLOCK_BYTES, self._buffer_offset)
        self._buffer[: len(tail)] = tail
        self._buffered_bytes = len(tail)
        enable_direct_io(descriptor)

    def append(self, extent: Extent) -> None:
        if self._pending_bytes > _MAX_PENDING_BYTES:
            self._write_pending()
        self._pending.append(extent)
        self._pending_bytes += len(extent.data)

    def sync(self, trailer: Extent | None = None) -> None:
        self._write_pending()
        with translate_errors("sync", self._path):
            _sync_data(self._file.fileno())
        if trailer is not None:
            self._pending.append(trailer)
            self._write_pending()

    def close(self) -> None:
        with translate_errors("close", self._path), closing(self._file):
            self._write_pending()

    def _write_pending(self) -> None:
        pending, self._pending, self._pending_bytes = self._pending, [], 0
        for extent in pending:
            remaining = memoryview(extent.data)
            while remaining:
                start = self._buffered_bytes
                count = min(len(remaining), _BUFFER_BYTES - start)
                self._buffer[start : start + count] = remaining[:count]
                self._buffered_bytes, remaining = start + count, remaining[count:]
                if remaining:
                    self._write_buffer()
        if pending:
            self._write_buffer()

    def _write_buffer(self) -> None:
        buffer, size_bytes = self._buffer, self._buffered_bytes
        padded_bytes = _add_padding(size_bytes)
        buffer[size_bytes:padded_bytes] = bytes(padded_bytes - size_bytes)
        start = 0
        with translate_errors("write", self._path):
            while start < padded_bytes:
                offset = self._buffer_offset + start
                start += os.pwrite(self._file.fileno(), buffer[start:padded_bytes], offset)
        self._buffered_bytes = tail_bytes = size_bytes % BLOCK_BYTES
        buffer[:tail_bytes] = buffer[size_bytes - tail_bytes : size_bytes]
        self._buffer_offset += size_bytes - tail_bytes


class DiskDirectory:
    """Implements `Directory`, and creates `path` if it is missing. Methods are thread-safe."""

    retains_extents = False

    def __init__(self, path: Path) -> None:
        self.path = path
        missing = [ancestor for ancestor in (path, *path.parents) if not ancestor.exists()]
        with translate_errors("create", path):
            path.mkdir(parents=True, exist_ok=True)
        for created in missing or [path]:
            _sync_directory(created.parent)

    def list_files(self) -> list[str]:
        with translate_errors("list", self.path), os.scandir(self.path) as entries:
            return sorted(entry.name for entry in entries if entry.is_file())

    def read_file(self, name: str) -> Sequence[Extent]:
        with translate_errors("read", self.path / name):
            return (Extent((self.path / name).read_bytes()),)

    def open_file(self, name: str, size_bytes: int = 0) -> DiskFile:
        return DiskFile(self.path / name, size_bytes, truncate=True)

    def reuse_file(self, source: str, target: str) -> DiskFile:
        self.rename_file(source, target)
        return DiskFile(self.path / target, 0, truncate=False)

    def rename_file(self, source: str, target: str) -> None:
        with translate_errors("rename", self.path / source):
            (self.path / source).replace(self.path / target)

    def remove_file(self, name: str) -> None:
        with translate_errors("remove", self.path / name):
            (self.path / name).unlink()

    def sync(self) -> None:
        _sync_directory(self.path)


def _sync_directory(path: Path) -> None:
    with translate_errors("sync", path):
        sync_path(path)
