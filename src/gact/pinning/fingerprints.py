"""Digests the content of paths that are too large to copy.

A host reads the content once. Afterwards the files' metadata, which every write changes, is the key
of a cached digest.
"""

import os
import stat
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from blake3 import blake3

from gact.durable_files import write_durably
from gact.spec.output_directories import LOCK_FILE, is_output_directory
from gact.system import get_cache_directory

IGNORED_NAMES = (".git", "__pycache__", LOCK_FILE)
_KERNEL_DIRECTORIES = ("/proc", "/sys")  # their files have no stored content
_CHUNK_BYTES = 1 << 20
_THREAD_COUNT = 4
_TIMESTAMP_RESOLUTION_NS = 2_000_000_000  # of the coarsest file systems


class FileStatus(NamedTuple):
    size: int
    modified_ns: int
    changed_ns: int  # a new hard link or mode changes it too
    inode: int
    link_target: str = ""  # of a symbolic link to anything but a regular file


class MetadataSnapshot:
    """The metadata of the files at or below `path`, at the time of construction."""

    def __init__(self, path: str, is_complete: bool = True, names: Sequence[str] = ("",)) -> None:
        """Unless `is_complete`, results and the targets of links to directories are omitted.

        `names` are the suffixes of `path` that it covers.
        """
        self.path, self._is_complete, self._names = path, is_complete, names
        self._time_ns = time.time_ns()
        roots = [os.path.realpath(path)]
        self._statuses = dict(
            sorted(item for name in names for item in _iterate_statuses(name, roots, is_complete))
        )

    def compute_digest(self) -> str:
        """The digest covers names and content only, so it is equal on every host."""
        key = _hash_value(
            (os.uname().nodename, os.fsencode(self.path), list(self._statuses.items()))
        )
        cache_path = get_cache_directory() / "fingerprints" / key
        with suppress(OSError, ValueError):
            if len(digest := cache_path.read_text()) == len(key):
                return digest
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            digests = list(executor.map(self._hash_entry, self._statuses))
        digest = _hash_value((list(self._statuses), digests))
        # A further write within the resolution could leave the metadata as it is.
        changed_ns = max((status.changed_ns for status in self._statuses.values()), default=0)
        is_settled = changed_ns + _TIMESTAMP_RESOLUTION_NS < self._time_ns
        if is_settled and self._read_current()._statuses == self._statuses:
            with suppress(OSError):
                cache_path.parent.mkdir(parents=True, exist_ok=True)
                write_durably(cache_path, digest.encode())
        return digest

    def find_change(self, digest: str) -> str | None:
        """Return a path that was written since this snapshot, even if it has been restored."""
        current = self._read_current()
        for name in sorted(self._statuses.keys() | current._statuses.keys()):
            old, new = self._statuses.get(name), current._statuses.get(name)
            if not old or not new or (old.size, old.modified_ns) != (new.size, new.modified_ns):
                return self.path + os.fsdecode(name)
        return None if current.compute_digest() == digest else self.path

    def _read_current(self) -> "MetadataSnapshot":
        return MetadataSnapshot(self.path, self._is_complete, self._names)

    def _hash_entry(self, name: bytes) -> str:
        try:
            return self._statuses[name].link_target or hash_file(self.path + os.fsdecode(name))
        except (FileNotFoundError, PermissionError):  # the program cannot read it either
            return ""


def hash_file(path: str | Path) -> str:
    """A memory mapping would raise SIGBUS if the user saved the file meanwhile."""
    hasher = blake3()
    with open(path, "rb") as file:
        while chunk := file.read(_CHUNK_BYTES):
            hasher.update(chunk)
    return hasher.hexdigest()


def fingerprint_files(digests_by_name: dict[str, str]) -> str:
    """Return the digest of a snapshot of a directory that has exactly these files."""
    entries = sorted(
        (os.fsencode(f"/{name}"), digest)
        for name, digest in digests_by_name.items()
        if set(name.split("/")).isdisjoint(IGNORED_NAMES)
    )
    return _hash_value(([name for name, _ in entries], [digest for _, digest in entries]))


def _iterate_statuses(
    name: str, roots: list[str], is_complete: bool, is_below_link: bool = False
) -> Iterator[tuple[bytes, FileStatus]]:
    """`roots` are the real path of the snapshot, then the directories that links have led to.

    Results below the target of a link are omitted, because the run's own output may be one.
    Names are bytes, because they need not be valid UTF-8.
    """
    path = roots[0] + name
    if not name and _is_inside(path, _KERNEL_DIRECTORIES):
        return
    with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
        status, link_target = os.lstat(path), ""
        if stat.S_ISLNK(status.st_mode):
            target = os.path.realpath(path)
            is_followed = is_complete and not _is_covered(target, roots)
            if os.path.isfile(path):
                status = os.stat(path)
            elif is_followed and os.path.isdir(path):
                status = os.stat(path)
                roots.append(target)
            else:
                link_target = ascii(os.readlink(path))
        if stat.S_ISDIR(status.st_mode):
            entry_names = set(os.listdir(path))
            is_link_target = os.path.islink(path)
            has_results = is_complete and (is_link_target or not is_below_link)
            is_result = is_output_directory(path, entry_names)
            if has_results or not is_result:
                is_below_link = (is_below_link or is_link_target) and not is_result
                for entry_name in sorted(entry_names.difference(IGNORED_NAMES)):
                    child = f"{name}/{entry_name}"
                    yield from _iterate_statuses(child, roots, is_complete, is_below_link)
        elif link_target or stat.S_ISREG(status.st_mode):
            values = (status.st_size, status.st_mtime_ns, status.st_ctime_ns, status.st_ino)
            yield os.fsencode(name), FileStatus(*values, link_target)


def _is_covered(target: str, roots: list[str]) -> bool:
    """Whether a link to `target` leads to nothing that the snapshot of `roots` lacks."""
    if _is_inside(target, (roots[0], *_KERNEL_DIRECTORIES)):
        return True
    for path in (Path(target), *Path(target).parents):
        if str(path) in roots:
            return True
        if is_output_directory(path):
            break
    return False


def _is_inside(path: str, directories: Iterable[str]) -> bool:
    return any(map(Path(path).is_relative_to, directories))


def _hash_value(value: object) -> str:
    return blake3(msgspec.msgpack.encode(value)).hexdigest()
