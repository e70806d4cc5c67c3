"""Lock files that no forked child keeps open.

A `flock` lasts until every copy of its descriptor is closed, so a child would hold the lock after
its parent has died.
"""

import os
import threading
from pathlib import Path
from typing import BinaryIO
from weakref import WeakSet

_open_files: WeakSet[BinaryIO] = WeakSet()
_fork_lock = threading.Lock()  # no thread forks between a file's opening and its registration


def open_lock_file(path: Path) -> BinaryIO:
    with _fork_lock:
        lock_file = path.open("ab", buffering=0)
        _open_files.add(lock_file)
    return lock_file


def _close_inherited_files() -> None:
    _fork_lock.release()
    for lock_file in _open_files:
        lock_file.close()


os.register_at_fork(
    before=_fork_lock.acquire,
    after_in_parent=_fork_lock.release,
    after_in_child=_close_inherited_files,
)
