"""Calls Polars in a worker where it could hang or abort this process."""

import os
import sys
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from gact.runtime.workers.pool import RETRY_COUNT, WorkerPool
from gact.runtime.workers.process import WorkerError

_PF_FORKNOEXEC = 0x40  # in the flags of /proc/PID/stat
_ResultT = TypeVar("_ResultT")


def _may_have_inherited_polars() -> bool:
    with suppress(OSError):
        flags = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[6])
        return "polars" in sys.modules and bool(flags & _PF_FORKNOEXEC)
    return False


def _record_fork() -> None:
    global _has_inherited_polars
    _has_inherited_polars = "polars" in sys.modules


# This module may be imported before or after a fork.
_has_inherited_polars = _may_have_inherited_polars()
os.register_at_fork(after_in_child=_record_fork)


def call_with_polars(function: Callable[[], _ResultT]) -> _ResultT:
    """`function` may be pickled: after a fork, Polars waits for threads that no longer exist."""
    if not _has_inherited_polars:
        return function()
    with closing(WorkerPool()) as pool:
        return pool.submit_task(function, retry_count=RETRY_COUNT).future.result()


def can_read_parquet(*paths: Path) -> bool:
    """For files without a digest. Polars aborts the process on some damaged ones."""
    with closing(WorkerPool()) as pool:
        try:
            return pool.submit_task(partial(_try_reading, paths)).future.result()
        except WorkerError:
            return False


def _try_reading(paths: tuple[Path, ...]) -> bool:
    import resource

    import polars as pl

    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    try:
        for path in paths:
            pl.read_parquet(path.read_bytes())
    except (OSError, pl.exceptions.PolarsError, pl.exceptions.PanicException):
        return False
    return True
