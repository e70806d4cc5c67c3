"""Files as a list that Ray can send.

`tarfile` makes ten times as many system calls, and each one passes the GIL between the runner's
threads. See journal/scale-out.md.
"""

import os
import stat
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from gact.durable_files import sync_path


class Entry(NamedTuple):
    name: str  # a relative path
    mode: int  # with the type of the file
    content: bytes  # of a symbolic link, its target


def pack_entries(directory: Path, names: Iterable[str], follows_links: bool) -> Iterator[Entry]:
    """Yield those of `names` that exist, and after a directory its contents."""
    for name in names:
        path = directory / name
        try:
            mode = path.stat(follow_symlinks=follows_links).st_mode
        except FileNotFoundError:
            continue
        if stat.S_ISDIR(mode):
            yield Entry(name, mode, b"")
            children = (f"{name}/{child}" for child in os.listdir(path))
            yield from pack_entries(directory, children, follows_links)
        elif stat.S_ISLNK(mode):
            yield Entry(name, mode, os.readlink(bytes(path)))
        elif stat.S_ISREG(mode):
            yield Entry(name, mode, path.read_bytes())


def unpack_entries(entries: Iterable[Entry], directory: Path, is_durable: bool = False) -> None:
    """All files are written before the first is synced, so that one commit covers several."""
    directories, files = {directory}, []
    directory.mkdir(parents=True, exist_ok=True)
    for name, mode, content in entries:
        path = directory / name
        if (parent := path if stat.S_ISDIR(mode) else path.parent) not in directories:
            parent.mkdir(parents=True, exist_ok=True)
            directories.add(parent)
        if stat.S_ISLNK(mode):
            os.symlink(content, path)
        elif stat.S_ISREG(mode):
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, stat.S_IMODE(mode))
            try:
                remaining = memoryview(content)
                while remaining:
                    remaining = remaining[os.write(descriptor, remaining) :]
            finally:
                os.close(descriptor)
            files.append(path)
    for path in (*files, *directories) if is_durable else ():
        sync_path(path)
