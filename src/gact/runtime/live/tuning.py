"""Process settings for many nodes on one host. journal/live-speed.md has the gain of each."""

import asyncio
import ctypes
import gc
import os
import platform
from collections.abc import Callable
from contextlib import suppress

import psutil

from gact.replication.records import Checkpoint

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_TRIM_INTERVAL_S = 120.0
_TRIM_GROWTH_BYTES = 4 << 20
_MAX_TRIMMED_CHUNK_COUNT = 64
_GLIBC = ctypes.CDLL(None) if platform.libc_ver()[0] == "glibc" else None


def tune_process() -> None:
    # A round's objects are freed by reference counting, so frequent collections find nothing.
    gc.set_threshold(20_000)
    # The receivers of a broadcast then do not preempt its sender.
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    if _GLIBC is not None:
        # By default, each freed payload buffer is unmapped and faults in again in the next round.
        _GLIBC.mallopt(_M_MMAP_THRESHOLD, 4 << 20)
        _GLIBC.mallopt(_M_TRIM_THRESHOLD, 16 << 20)


def _is_small(checkpoint: Checkpoint | None) -> bool:
    return checkpoint is None or len(checkpoint.snapshot.chunks) <= _MAX_TRIMMED_CHUNK_COUNT


async def trim_heap_after_growth(
    phase_fraction: float, get_checkpoint: Callable[[], Checkpoint | None]
) -> None:
    """Return free heap pages; otherwise a few large blocks raise the memory use for good.

    Most of those pages fault in again within a snapshot interval, so a steady node keeps them.
    With a large state, the next interval needs all of them, and a trim stops the node for 0.3 s/GB.
    """
    await asyncio.sleep(_TRIM_INTERVAL_S * (1 + phase_fraction))
    process, min_resident_bytes = psutil.Process(), 0
    while _GLIBC is not None:
        resident_bytes = process.memory_info().rss
        if resident_bytes > min_resident_bytes + _TRIM_GROWTH_BYTES and _is_small(get_checkpoint()):
            _GLIBC.malloc_trim(ctypes.c_size_t(0))
            min_resident_bytes = resident_bytes
        min_resident_bytes = min(min_resident_bytes, resident_bytes)
        await asyncio.sleep(_TRIM_INTERVAL_S)
