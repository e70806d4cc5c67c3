"""Measures a call's *own time*: its wall time without the delays that the host caused.

journal/advisor-latency.md compares this with wall time, CPU time and repeated calls.
"""

import os
import select
import time
from collections.abc import Callable
from contextlib import suppress
from math import inf
from typing import NamedTuple

import psutil

WARM_UP_CALL_COUNT = 4  # the first calls of a process, which may compile the model
_MAX_POLL_INTERVAL_S = 0.05
_POLLS_PER_LIMIT = 16  # a suspension of the caller adds at most two intervals to the own time


class SchedulerTimes(NamedTuple):
    cpu_s: float = 0.0
    run_queue_s: float = 0.0


class CallTimer:
    """Waits for an advisor's pipes. Until `start_call` sets a limit, it measures nothing."""

    def __init__(self, list_process_ids: Callable[[], list[int]]) -> None:
        self._list_process_ids = list_process_ids
        self._process_ids: list[int] | None = None  # cached, because a listing scans all of /proc
        self._is_branch = False
        self._start_system_s = 0.0
        self._limit_s = inf
        self._waiting_s = 0.0  # in which the advisor had no output ready
        self._empty_poll_times_s: tuple[float, float] | None = None  # if the latest had no event
        self._start_times: dict[str, SchedulerTimes] = {}

    def enter_branch(self) -> None:
        """A forked advisor's system time does not count, since it copies the pages it writes."""
        self._process_ids, self._is_branch = None, True

    def start_call(self, limit_s: float) -> None:
        self._limit_s, self._waiting_s, self._empty_poll_times_s = limit_s, 0.0, None
        if limit_s < inf:
            self._start_times = self._read_thread_times()
            self._start_system_s = self._read_excluded_system_s()

    def poll_descriptors(self, poller: select.poll) -> dict[int, int]:
        if self._limit_s == inf:
            return dict(poller.poll(1000 * _MAX_POLL_INTERVAL_S))
        interval_s = min(_MAX_POLL_INTERVAL_S, self._limit_s / _POLLS_PER_LIMIT)
        start_queue_s, start_s = self._empty_poll_times_s or _read_caller_times_s()
        events = dict(poller.poll(1000 * interval_s))
        end_queue_s, end_s = times_s = _read_caller_times_s()
        queue_s = min(end_queue_s - start_queue_s, end_s - start_s)
        self._waiting_s += min(end_s - start_s - queue_s, 2 * interval_s)  # else it was suspended
        if not events:  # the advisor had no output while this thread waited for a core either
            self._waiting_s += queue_s
        self._empty_poll_times_s = None if events else times_s
        return events

    def measure_own_time_s(self) -> float:
        """Return the latest call's own time, or an upper bound within its limit."""
        if self._waiting_s <= self._limit_s:
            return self._waiting_s
        self._process_ids = None
        max_cpu_s = queue_s = 0.0
        for thread, times in self._read_thread_times().items():
            start = self._start_times.get(thread, SchedulerTimes())
            max_cpu_s = max(max_cpu_s, times.cpu_s - start.cpu_s)
            queue_s += times.run_queue_s - start.run_queue_s
        # Threads may wait for cores concurrently, so the difference is only a lower bound.
        own_s = min(self._waiting_s, max(self._waiting_s - queue_s, max_cpu_s))
        return own_s - max(0, self._read_excluded_system_s() - self._start_system_s)

    def _read_excluded_system_s(self) -> float:
        system_s = 0.0
        for process_id in (self._process_ids or ()) if self._is_branch else ():
            with suppress(psutil.Error):  # it has exited
                system_s += psutil.Process(process_id).cpu_times().system
        return system_s

    def _read_thread_times(self) -> dict[str, SchedulerTimes]:
        if self._process_ids is None:
            self._process_ids = self._list_process_ids()
        threads: list[str] = []
        for process_id in self._process_ids:
            with suppress(OSError):  # it has exited
                names = os.listdir(f"/proc/{process_id}/task")
                threads += [f"{process_id}/task/{name}" for name in names]
        return {thread: _read_scheduler_times(thread) for thread in threads}


def _read_caller_times_s() -> tuple[float, float]:
    return _read_scheduler_times("thread-self").run_queue_s, time.monotonic()


def _read_scheduler_times(thread: str) -> SchedulerTimes:
    """`thread` is a directory in /proc. Return zeros if it has exited, or has no statistics."""
    try:
        with open(f"/proc/{thread}/schedstat", "rb", 0) as file:
            cpu_ns, run_queue_ns, _ = file.read().split()
    except OSError:
        return SchedulerTimes()
    return SchedulerTimes(int(cpu_ns) / 1e9, int(run_queue_ns) / 1e9)
