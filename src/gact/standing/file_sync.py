"""Syncs the files that a start depends on, which the operator may have just copied or moved."""

import errno
import os
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from gact.durable_files import sync_path
from gact.storage.disk import translate_errors
from gact.trace.standing.files import get_node_directory
from gact.transport.membership import ClusterDirectory

_THREAD_COUNT = 8
# A running node removes files, and an ancestor may be unreadable or on a file system without sync.
_IGNORED_ERRORS = (errno.ENOENT, errno.EACCES, errno.EINVAL, errno.EROFS)


def sync_start_files(cluster: ClusterDirectory, nodes: Sequence[int]) -> None:
    """This opens no file of `locks/`, because closing one would release its lock."""
    directories = [*map(cluster.get_data_directory, nodes)]
    for path in {cluster.path, *map(cluster.get_epoch_path, cluster.list_epochs())}:
        directories += path, path / "keys"
    trace_directories = (get_node_directory(cluster.path, node) for node in nodes)
    for root in (cluster.path / "advisors", *trace_directories):
        directories += root.parent, *(Path(parent) for parent, _, _ in os.walk(root))
    paths: set[Path] = set()
    for directory in filter(os.path.isdir, directories):
        paths.update(_iterate_ancestors(directory))
        for path in filter(os.path.isfile, directory.glob("*")):
            paths.update(_iterate_ancestors(path) if path.is_symlink() else [path])
    with ThreadPoolExecutor(_THREAD_COUNT) as threads:
        list(threads.map(_sync_if_possible, paths))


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
