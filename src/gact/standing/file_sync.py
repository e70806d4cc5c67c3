"""Syncs the files that a start depends on, which the operator may have just copied or moved.

No function opens a file of `locks/`, because closing one would release its lock.
"""

import errno
import os
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from gact.durable_files import sync_path
from gact.runtime.launcher.disk_calls import call_in_threads
from gact.storage.disk import translate_errors
from gact.trace.standing.files import get_node_directory
from gact.transport.membership import ClusterDirectory

_THREAD_COUNT = 8
# A running node removes files, and an ancestor may be unreadable or on a file system without sync.
_IGNORED_ERRORS = (errno.ENOENT, errno.EACCES, errno.EINVAL, errno.EROFS)


class DiskFailure(NamedTuple):
    message: str
    is_timeout: bool = False  # any further access may block too


def sync_node_files(
    cluster: ClusterDirectory, nodes: Sequence[int], timeout_s: float
) -> dict[int, DiskFailure]:
    """Return the nodes whose own files cannot be synced within `timeout_s`. They must not start."""

    def sync_node(node: int) -> None:
        for path in _list_node_paths(cluster, node):
            _sync_if_possible(path)

    failures = {}
    for node, future in call_in_threads(sync_node, nodes, timeout_s).items():
        if not future.done():
            message = f"its files were not synced within live.start_timeout_s = {timeout_s:g}"
            failures[node] = DiskFailure(message, is_timeout=True)
        elif error := future.exception():
            failures[node] = DiskFailure(str(error))
    return failures


def sync_shared_files(cluster: ClusterDirectory) -> None:
    """Raise StorageError if a file that belongs to no single node cannot be synced."""
    directories = [get_node_directory(cluster.path, 0).parent]
    for path in _list_epoch_paths(cluster):
        directories += path, path / "keys"
    node_stems = {
        path.stem
        for node in range(cluster.config.node_count)
        for path in (cluster.get_key_path(node), get_node_directory(cluster.path, node))
    }
    files = [path for item in directories for path in item.glob("*") if path.stem not in node_stems]
    advisor_directories = _list_directory_tree(cluster.path / "advisors")
    files += [path for item in advisor_directories for path in item.glob("*")]
    directories += advisor_directories
    with ThreadPoolExecutor(_THREAD_COUNT) as threads:
        list(threads.map(_sync_if_possible, _expand_paths(directories, files)))


def _list_node_paths(cluster: ClusterDirectory, node: int) -> set[Path]:
    directories = _list_directory_tree(get_node_directory(cluster.path, node))
    directories.append(cluster.get_data_directory(node))
    files = [path for directory in directories for path in directory.glob("*")]
    for path in _list_epoch_paths(cluster):
        files += (path / "keys").glob(f"{node}.*")
    return _expand_paths(directories, files)


def _list_epoch_paths(cluster: ClusterDirectory) -> set[Path]:
    return {cluster.path, *map(cluster.get_epoch_path, cluster.list_epochs())}


def _list_directory_tree(root: Path) -> list[Path]:
    return [Path(parent) for parent, _, _ in os.walk(root)]


def _expand_paths(directories: Iterable[Path], files: Iterable[Path]) -> set[Path]:
    """Return those that exist, and the directories that lead to them."""
    paths: set[Path] = set()
    for directory in filter(os.path.isdir, directories):
        paths.update(_iterate_ancestors(directory))
    for path in filter(os.path.isfile, files):
        paths.update(_iterate_ancestors(path) if path.is_symlink() else [path])
    return paths


def _iterate_ancestors(path: Path) -> Iterator[Path]:
    """Yield `path`, its ancestors, and those of each symbolic link's target on the way."""
    for ancestor in (path, *path.absolute().parents):
        yield (target := ancestor.resolve())
        yield from target.parents


def _sync_if_possible(path: Path) -> None:
    with translate_errors("sync", path):
        try:
            sync_path(path)
        except OSError as error:
            if error.errno not in _IGNORED_ERRORS:
                raise
