"""Shares the event loop's processor time among peers, by start-time fair queuing.

No job is dropped, and none waits while the loop is idle, so a correct peer may use all of the time
that no other peer needs. All sessions together have the same share as all nodes.
"""

import asyncio
import heapq
import itertools
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

TIME_SLICE_S = 0.01
"""After jobs have taken this long, the event loop polls its sockets and runs its timers."""

MAX_CHARGE_S = 0.25
"""A correct peer's message can cause the execution of a block, which must not starve that peer."""


class _Job(NamedTuple):
    function: Callable[[], None]
    is_long: bool


class _FairQueue:
    """Orders keys by the time that they have used. An absent key accumulates no credit."""

    def __init__(self) -> None:
        self.entries: list[tuple[float, int, int]] = []  # a heap of start time, sequence and key
        self._virtual_time_s = 0.0
        self._finish_times_s: dict[int, float] = {}
        self._sequence = itertools.count()

    def push_key(self, key: int) -> None:
        start_s = max(self._virtual_time_s, self._finish_times_s.get(key, 0.0))
        heapq.heappush(self.entries, (start_s, next(self._sequence), key))

    def get_first_key(self) -> int:
        return self.entries[0][2]

    def select_key(self) -> int:
        """Return the first key, which stays first until `charge_key`."""
        self._virtual_time_s, _, key = self.entries[0]
        return key

    def charge_key(self, cost_s: float, has_jobs: bool) -> None:
        _, _, key = heapq.heappop(self.entries)
        self._finish_times_s[key] = self._virtual_time_s + cost_s
        if has_jobs:
            self.push_key(key)


class PeerScheduler:
    """Runs each peer's jobs in order. Create it in a running event loop."""

    def __init__(self, node_count: int) -> None:
        self._node_count = node_count
        self._loop = asyncio.get_running_loop()
        self._groups = _FairQueue()  # its keys are the indexes of `_peers`
        self._peers = _FairQueue(), _FairQueue()  # nodes, then sessions
        self._jobs: dict[int, deque[_Job]] = {}  # by queued peer
        self._used_s = 0.0  # of the current time slice
        self._is_paused = self._is_running = False

    def add_job(self, peer: int, function: Callable[[], None], is_long: bool = False) -> None:
        """Call `function` before returning if no job waits and the time slice has not ended.

        A job with `is_long` starts its own time slice, after the loop has flushed and polled.
        """
        if peer not in self._jobs:
            group = int(peer >= self._node_count)
            if not self._peers[group].entries:
                self._groups.push_key(group)
            self._peers[group].push_key(peer)
            self._jobs[peer] = deque()
        self._jobs[peer].append(_Job(function, is_long))
        self._run_jobs()

    def pause_jobs(self) -> None:
        self._is_paused = True

    def resume_jobs(self) -> None:
        self._is_paused = False
        self._run_jobs()

    def _start_time_slice(self) -> None:
        self._used_s = 0.0
        self._run_jobs(is_slice_start=True)

    def _run_jobs(self, is_slice_start: bool = False) -> None:
        if self._is_running or self._used_s >= TIME_SLICE_S:
            return
        self._is_running = True
        try:
            while self._groups.entries and not self._is_paused and self._used_s < TIME_SLICE_S:
                peer = self._peers[self._groups.get_first_key()].get_first_key()
                if self._jobs[peer][0].is_long and not is_slice_start:
                    self._used_s = TIME_SLICE_S
                else:
                    self._run_next_job()
                is_slice_start = False
        except BaseException:
            self._used_s = TIME_SLICE_S  # the other jobs run after the loop has reported this
            raise
        finally:
            self._is_running = False
            if self._used_s >= TIME_SLICE_S:
                self._loop.call_soon(self._start_time_slice)

    def _run_next_job(self) -> None:
        peers = self._peers[self._groups.select_key()]
        peer, start_s = peers.select_key(), time.thread_time()
        jobs = self._jobs[peer]
        try:
            jobs.popleft().function()
        finally:
            cost_s = min(time.thread_time() - start_s, MAX_CHARGE_S)
            self._used_s += cost_s
            peers.charge_key(cost_s, bool(jobs))
            self._groups.charge_key(cost_s, bool(peers.entries))
            if not jobs:
                del self._jobs[peer]
