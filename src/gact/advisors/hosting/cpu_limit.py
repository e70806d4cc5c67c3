"""Keeps a live advisor from taking the CPU time that the nodes of its host need."""

import os
import random
import time
from contextlib import suppress
from pathlib import Path

import psutil

_MAX_RUNNABLE_PER_CORE = 2
_MAX_SESSION_COUNT = 2
_SCAN_TIME_FRACTION = 0.05
_SCAN_CPU_TIME_FRACTION = 0.2  # of the advisor's, until it loses its priority
_STAT_BYTES = 4096
_MAX_THREAD_COUNT = 4096  # it bounds the pause between two scans


class CpuLimit:
    """An advisor that oversubscribes the cores keeps only the idle time of half of them."""

    def __init__(self, core_count: int) -> None:
        self._max_runnable_count = _MAX_RUNNABLE_PER_CORE * core_count
        # Idle time still counts toward a container's quota, which the affinity protects.
        self._cores = random.sample(sorted(os.sched_getaffinity(0)), max(1, core_count // 2))
        self._next_scan_s = self._next_scan_cpu_time_s = 0.0
        self._is_demoted = False

    def enforce_limit(self, processes: list[psutil.Process]) -> str:
        """Return why the advisor must end, or an empty string."""
        if time.monotonic() < self._next_scan_s and (
            self._is_demoted or sum_cpu_time_s(processes) < self._next_scan_cpu_time_s
        ):
            return ""
        start_s = time.thread_time()
        cause = self._scan_threads(processes)
        scan_s = time.thread_time() - start_s
        self._next_scan_s = time.monotonic() + scan_s / _SCAN_TIME_FRACTION
        self._next_scan_cpu_time_s = sum_cpu_time_s(processes) + scan_s / _SCAN_CPU_TIME_FRACTION
        return cause

    def _scan_threads(self, processes: list[psutil.Process]) -> str:
        thread_ids: list[int] = []
        for process in processes:
            with suppress(OSError):  # it has exited
                thread_ids += map(int, os.listdir(f"/proc/{process.pid}/task"))
        if len(thread_ids) <= len(self._cores):
            return ""
        session_ids = []  # of each runnable thread
        for thread_id in thread_ids:
            with suppress(OSError):
                if _is_runnable(thread_id):
                    session_ids.append(os.getsid(thread_id))
        # With autogroups, the kernel gives each session an equal share, whatever its priority.
        if len(session_ids) > len(self._cores) and len(set(session_ids)) > _MAX_SESSION_COUNT:
            return f"exceeded the limit of {_MAX_SESSION_COUNT} runnable process sessions"
        if len(session_ids) > self._max_runnable_count or len(thread_ids) > _MAX_THREAD_COUNT:
            self._is_demoted = True
            for thread_id in thread_ids:
                with suppress(OSError):
                    os.sched_setscheduler(thread_id, os.SCHED_IDLE, os.sched_param(0))
                    os.sched_setaffinity(thread_id, self._cores)
        return ""


def sum_cpu_time_s(processes: list[psutil.Process]) -> float:
    cpu_time_s = 0.0
    for process in processes:
        with suppress(psutil.Error):  # it has exited
            cpu_time_s += sum(process.cpu_times()[:4])
    return cpu_time_s


def _is_runnable(thread_id: int) -> bool:
    """psutil reads /proc/ID/stat, for which the kernel visits every thread of the process."""
    descriptor = os.open(f"/proc/{thread_id}/task/{thread_id}/stat", os.O_RDONLY)
    try:
        return os.read(descriptor, _STAT_BYTES).rpartition(b") ")[2].startswith(b"R")
    finally:
        os.close(descriptor)


def demote_autogroups(processes: list[psutil.Process]) -> bool:
    """SCHED_IDLE ranks threads only within their autogroup, which a sandbox cannot change.

    Return whether one of `processes` has that policy.
    """
    is_demoted = False
    for process in processes:
        with suppress(OSError):
            if os.sched_getscheduler(process.pid) == os.SCHED_IDLE and process.is_running():
                is_demoted, path = True, Path(f"/proc/{process.pid}/autogroup")
                if "nice 19" not in path.read_text():  # the kernel allows ten writes per second
                    path.write_text("19")
    return is_demoted
