"""The file interface under a node's store: one flat directory of append-only files."""

from collections.abc import Sequence
from typing import Protocol

from msgspec import Struct

from gact.errors import RunError

TEMPORARY_SUFFIX = ".tmp"


class StorageError(RunError):
    """A file operation failed. The node must stop: a repeated fsync can report false success."""


class Extent(Struct, gc=False):
    """Bytes that never change. In-memory files share extents, and so the cached decoding too."""

    data: bytes | bytearray
    decoded: object = None  # set only if `data` is exactly one valid frame
    digest: bytes = b""  # of `data`, once it has been read as a chunk


class File(Protocol):
    """On a real disk, zeros follow the appended bytes up to the next block boundary."""

    def append(self, extent: Extent) -> None:
        """The bytes may stay in this process until the next `sync` or `close`."""

    def sync(self, trailer: Extent | None = None) -> None:
        """Make the content durable. The name becomes durable with `Directory.sync`.

        Then append `trailer`, so that it survives the process, though not a power loss.
        """

    def close(self) -> None: ...


class Directory(Protocol):
    """Every method, of a file too, raises StorageError on failure."""

    @property
    def retains_extents(self) -> bool:
        """Whether files keep references to their extents, so that caching one costs no memory."""

    def list_files(self) -> list[str]:
        """Return the names in sorted order."""

    def read_file(self, name: str) -> Sequence[Extent]: ...

    def open_file(self, name: str, size_bytes: int = 0) -> File:
        """Create the file if it is missing, truncate it to `size_bytes`, and open it to append."""

    def reuse_file(self, source: str, target: str) -> File:
        """Rename a file, and open it to append from offset 0. Its old bytes may follow the new."""

    def rename_file(self, source: str, target: str) -> None:
        """Replace `target` atomically."""

    def remove_file(self, name: str) -> None: ...

    def sync(self) -> None:
        """Make the creations, renames and removals so far durable."""


def join_extents(extents: Sequence[Extent]) -> bytes:
    return b"".join([bytes(extent.data) for extent in extents])


def write_file(directory: Directory, name: str, extents: Sequence[Extent], offset: int = 0) -> None:
    """Replace the content from `offset` on with `extents`, and sync it."""
    file = directory.open_file(name, offset)
    try:
        for extent in extents:
            file.append(extent)
        file.sync()
    finally:
        file.close()


def replace_file(directory: Directory, name: str, extents: Sequence[Extent]) -> None:
    """Store a file durably. A crash leaves either the old content or the new."""
    write_file(directory, name + TEMPORARY_SUFFIX, extents)
    directory.rename_file(name + TEMPORARY_SUFFIX, name)
    directory.sync()
