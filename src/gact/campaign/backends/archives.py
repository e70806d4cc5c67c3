"""Files as a list that Ray can send.

`tarfile` makes ten times as many system calls, and each one passes the GIL between the runner's
threads. See journal/scale-out.md.
"""

import os
import stat
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gact.durable_files import sync_path

_MIN_BULK_BYTES = 256 << 10


class Entry(NamedTuple):
    name: str  # a relative path
    mode: int  # with the type of the file
    # Of a symbolic link, its target. Ray maps an array from its object store, but copies bytes.
    content: bytes | NDArray[np.uint8]


def pack_entries(directory: Path, names: Iterable[str], follows_links: bool) -> Iterator[Entry]:
    """Yield those of `names` that exist, and after a directory its contents."""
    for name in names:
        path = directory / name
        with suppress(FileNotFoundError):  # a checkpoint may be deleted at any time
            mode = path.stat(follow_symlinks=follows_links).st_mode
            if stat.S_ISDIR(mode):
                children = [f"{name}/{child}" for child in os.listdir(path)]
                yield Entry(name, mode, b"")
                yield from pack_entries(directory, children, follows_links)
            elif stat.S_ISLNK(mode):
                yield Entry(name, mode, os.readlink(bytes(path)))
            elif stat.S_ISREG(mode):
                yield Entry(name, mode, _read_content(path))


def _read_content(path: Path) -> bytes | NDArray[np.uint8]:
    content = path.read_bytes()
    return np.frombuffer(content, np.uint8) if len(content) >= _MIN_BULK_BYTES else content


def unpack_entries(entries: Iterable[Entry], directory: Path, is_durable: bool = False) -> None:
    """All files are written before the first is synced, so that one commit covers several."""
    directories, sizes_bytes = {directory}, {}
    directory.mkdir(parents=True, exist_ok=True)
    for name, mode, content in entries:
        path = directory / name
        if (parent := path if stat.S_ISDIR(mode) else path.parent) not in directories:
            parent.mkdir(parents=True, exist_ok=True)
            directories.add(parent)
        if stat.S_ISLNK(mode):
            os.symlink(bytes(content), path)
        elif stat.S_ISREG(mode):
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, stat.S_IMODE(mode))
            try:
                remaining = memoryview(content)  # type: ignore[arg-type]
                while remaining:
                    remaining = remaining[os.write(descriptor, remaining) :]
            finally:
                os.close(descriptor)
            sizes_bytes[path] = len(content)
    for path in (*sizes_bytes, *directories) if is_durable else ():
        sync_path(path)
        if sizes_bytes.get(path, 0) >= _MIN_BULK_BYTES:
            _evict_pages(path)


def _evict_pages(path: Path) -> None:
    """Evidence is rarely read again, and reused pages are cheaper than fresh ones in a VM."""
    with path.open("rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
