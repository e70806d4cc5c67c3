"""Lets concurrent processes wait for one compilation, but not for one that is suspended."""

import fcntl
import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from gact.system import Stopwatch

_POLL_INTERVAL_S = 0.05
_HEARTBEAT_INTERVAL_S = 0.5
_HEARTBEAT_TIMEOUT_S = 5
_LOCK_TIMEOUT_S = 300.0


@contextmanager
def lock_cache_file(path: Path) -> Iterator[None]:
    """The holder keeps updating the file's time. If it stops, the block runs without the lock."""
    is_released = threading.Event()

    def send_heartbeats() -> None:
        while not is_released.wait(_HEARTBEAT_INTERVAL_S):
            with suppress(OSError):
                os.utime(file.fileno())

    with path.open("ab") as file:
        _wait_for_lock(file.fileno())
        thread = threading.Thread(target=send_heartbeats, daemon=True)
        thread.start()
        try:
            yield
        finally:
            is_released.set()
            thread.join()


def _wait_for_lock(descriptor: int) -> None:
    """Also return once the file is replaced, because its successor has the compiled code."""
    stopwatch, modified_ns, deadline_s = Stopwatch(), None, _LOCK_TIMEOUT_S
    while (elapsed_s := stopwatch.read_elapsed_s()) < deadline_s:
        with suppress(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return
        if not (status := os.fstat(descriptor)).st_nlink:
            return
        if status.st_mtime_ns != modified_ns:
            modified_ns = status.st_mtime_ns
            deadline_s = min(elapsed_s + _HEARTBEAT_TIMEOUT_S, _LOCK_TIMEOUT_S)
        time.sleep(_POLL_INTERVAL_S)
