"""Queries about this machine and its child processes."""

import errno
import logging
import os
import shutil
import stat
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from resource import RUSAGE_CHILDREN, RUSAGE_SELF, getrusage

import psutil

from gact.cgroups import list_available_memory_bytes, list_core_limits

_LOG_TAIL_BYTES = 2048
_MAX_STEP_S = 0.25
_logger = logging.getLogger(__name__)


def count_available_cores() -> int:
    """Respect the CPU affinity, which Slurm sets, and a container's quota."""
    return min([len(os.sched_getaffinity(0)), *list_core_limits()])


@contextmanager
def open_utf8_alias(directory: str | Path) -> Iterator[Path]:
    """Yield a path of `directory` for a library that takes only UTF-8 paths, such as Polars."""
    descriptor = os.open(directory, os.O_PATH)
    try:
        yield Path(f"/proc/self/fd/{descriptor}")
    finally:
        os.close(descriptor)


def get_cache_directory() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "gact")


def get_state_directory() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"), "gact")


def measure_cpu_s() -> float:
    """Return the CPU time of this process, and of its children that have exited."""
    usages = map(getrusage, (RUSAGE_SELF, RUSAGE_CHILDREN))
    return sum(usage.ru_utime + usage.ru_stime for usage in usages)


def measure_available_memory_bytes() -> int:
    """Respect the limits of a container or of a Slurm job."""
    return min([psutil.virtual_memory().available, *list_available_memory_bytes()])


def measure_free_bytes(path: Path) -> int:
    """Return the free space of the file system of `path`, which need not exist yet."""
    ancestors = (path, *path.absolute().parents)
    return shutil.disk_usage(next(filter(Path.exists, ancestors))).free


@contextmanager
def suppress_read_only(directory: Path) -> Iterator[None]:
    """Log, instead of raising, that the block may not write to `directory`."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.EACCES, errno.EPERM, errno.EROFS):
            raise
        _logger.warning("note: %r is read-only, so the result is not stored there", str(directory))


def read_last_line(path: str | os.PathLike[str]) -> str:
    with suppress(OSError), open(path, "rb") as log_file:
        log_file.seek(max(0, os.path.getsize(path) - _LOG_TAIL_BYTES))
        return log_file.read().decode(errors="replace").rstrip().rpartition("\n")[2]
    return f"cannot read {path}"


class Stopwatch:
    """Measures a timeout without the time in which this process was suspended or starved.

    Its owner must read it several times per `_MAX_STEP_S`.
    """

    def __init__(self, elapsed_s: float = 0.0) -> None:
        self._elapsed_s = elapsed_s
        self._last_read_s = time.monotonic()

    def read_elapsed_s(self) -> float:
        previous_s, self._last_read_s = self._last_read_s, time.monotonic()
        self._elapsed_s += min(self._last_read_s - previous_s, _MAX_STEP_S)
        return self._elapsed_s


def is_private(path: Path) -> bool:
    """Whether only its owner may read it."""
    return not path.stat().st_mode & (stat.S_IRGRP | stat.S_IROTH)
