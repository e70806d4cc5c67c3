"""Measures a call's *own time*: its wall time without the delays that the host caused.

journal/advisor-latency.md compares this with wall time, CPU time and repeated calls.
"""

import os
import select
from collections.abc import Callable
from contextlib import suppress
from math import inf

import psutil

from gact.advisors.hosting.worker_timer import (
    TIME_PREFIX,
    SchedulerTimes,
    read_scheduler_times,
    read_thread_clocks_s,
)

WARM_UP_CALL_COUNT = 4  # the first calls of a process, which may compile the model
_MAX_POLL_INTERVAL_S = 0.05
_MAX_REPORTED_S = 1e6
_POLLS_PER_LIMIT = 16  # a suspension of the caller adds at most two intervals to the own time


class CallTimer:
    """Waits for an advisor's pipes. Until `start_call` sets a limit, it measures nothing.

    It cannot see when an answer arrives while it waits for a core itself, so its result is a lower
    bound. A Python worker also reports its own measurement, which can only raise the result.
    """

    def __init__(self, list_process_ids: Callable[[], list[int]]) -> None:
        self._list_process_ids = list_process_ids
        self._process_ids: list[int] | None = None  # cached, because a listing scans all of /proc
        self._is_branch = False
        self._start_system_s = 0.0
        self._limit_s = inf
        self._waiting_s = 0.0  # in which the advisor had no output ready
        self._suspended_s = self._reported_s = 0.0
        self._empty_poll_times_s: tuple[float, float] | None = None  # if the latest had no event
        self._start_times: dict[str, SchedulerTimes] = {}

    def enter_branch(self) -> None:
        """A forked advisor's system time does not count, since it copies the pages it writes."""
        self._process_ids, self._is_branch = None, True

    def start_call(self, limit_s: float) -> None:
        self._limit_s, self._waiting_s, self._empty_poll_times_s = limit_s, 0.0, None
        self._suspended_s = self._reported_s = 0.0
        if limit_s < inf:
            self._start_times = self._read_thread_times()
            self._start_system_s = self._read_excluded_system_s()

    def poll_descriptors(self, poller: select.poll) -> dict[int, int]:
        if self._limit_s == inf:
            return dict(poller.poll(1000 * _MAX_POLL_INTERVAL_S))
        interval_s = min(_MAX_POLL_INTERVAL_S, self._limit_s / _POLLS_PER_LIMIT)
        start_queue_s, start_s = self._empty_poll_times_s or read_thread_clocks_s()
        events = dict(poller.poll(1000 * interval_s))
        end_queue_s, end_s = times_s = read_thread_clocks_s()
        queue_s = min(end_queue_s - start_queue_s, end_s - start_s)
        blocked_s = end_s - start_s - queue_s
        self._waiting_s += min(blocked_s, 2 * interval_s)
        self._suspended_s += max(0, blocked_s - 2 * interval_s)
        if not events:  # the advisor had no output while this thread waited for a core either
            self._waiting_s += queue_s
        self._empty_poll_times_s = None if events else times_s
        return events

    def read_time_line(self, line: bytes) -> bool:
        """Return whether `line` is a Python worker's report of the current call's time."""
        if line.startswith(TIME_PREFIX):
            with suppress(ValueError):
                self._reported_s = min(max(0, float(line[len(TIME_PREFIX) :])), _MAX_REPORTED_S)
                return True
        return False

    def measure_own_time_s(self) -> float:
        """Return the latest call's own time, or 0 if it had no limit."""
        if self._limit_s == inf:
            return 0.0
        if max(self._waiting_s, self._reported_s) > self._limit_s:
            self._process_ids = None  # a new process may have waited for a core
        max_cpu_s, queue_times_s = 0.0, []
        for thread, times in self._read_thread_times().items():
            start = self._start_times.get(thread, SchedulerTimes())
            max_cpu_s = max(max_cpu_s, times.cpu_s - start.cpu_s)
            queue_times_s.append(times.run_queue_s - start.run_queue_s)
        # Threads may wait for cores concurrently, so each difference is only a lower bound.
        observed_s = min(self._waiting_s, max(self._waiting_s - sum(queue_times_s), max_cpu_s))
        # The reporting thread is the first, or in a branch the first after its idle original.
        other_queue_s = sum(queue_times_s[1 + self._is_branch :])
        own_s = max(observed_s, self._reported_s - self._suspended_s - other_queue_s)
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
        return {thread: read_scheduler_times(thread) for thread in threads}
