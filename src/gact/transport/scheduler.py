"""Shares the event loop's processor time among peers, by start-time fair queuing.

No job is dropped, and none waits while the loop is idle, so a correct peer may use all of the time
that no other peer needs.

Sessions precede nodes and timers while they have credit. A vote or a timer can start a proposal and
its sync, so requests that it overtook would miss the block, and again each later one.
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

SESSION_CREDIT_RATIO = 3
"""Each second without priority jobs earns the sessions this many seconds of priority."""

MAX_SESSION_CREDIT_S = 1.0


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
        self._nodes, self._sessions = _FairQueue(), _FairQueue()
        self._credit_s, self._credit_time_s = MAX_SESSION_CREDIT_S, time.monotonic()
        # After the credit is exhausted, nodes and timers come first through the next slice.
        self._slice_index = self._priority_slice_index = 0
        self._jobs: dict[int, deque[_Job]] = {}  # by queued peer
        self._used_s = 0.0  # of the current time slice
        self._is_paused = self._is_running = False

    def add_job(self, peer: int, function: Callable[[], None], is_long: bool = False) -> None:
        """Call `function` before returning if no job waits and the time slice has not ended.

        A job with `is_long` starts its own time slice, after the loop has flushed and polled.
        """
        if peer not in self._jobs:
            self._update_credit()
            (self._nodes if peer < self._node_count else self._sessions).push_key(peer)
            self._jobs[peer] = deque()
        self._jobs[peer].append(_Job(function, is_long))
        self._run_jobs()

    def has_priority_jobs(self) -> bool:
        """Return whether sessions have runnable jobs and credit."""
        is_eligible = self._slice_index >= self._priority_slice_index and not self._is_paused
        return is_eligible and bool(self._sessions.entries) and self._credit_s > 0

    def pause_jobs(self) -> None:
        self._update_credit()
        self._is_paused = True

    def resume_jobs(self) -> None:
        self._update_credit()
        self._is_paused = False
        self._run_jobs()

    def _update_credit(self) -> None:
        """Account for the elapsed time. Call this before `has_priority_jobs` changes."""
        now_s = time.monotonic()
        rate = -1 if self.has_priority_jobs() else SESSION_CREDIT_RATIO
        credit_s = self._credit_s + rate * (now_s - self._credit_time_s)
        self._credit_s = min(max(credit_s, -MAX_CHARGE_S), MAX_SESSION_CREDIT_S)
        self._credit_time_s = now_s
        if credit_s <= 0 and rate < 0:
            self._priority_slice_index = self._slice_index + 2

    def _start_time_slice(self) -> None:
        self._used_s = 0.0
        self._update_credit()
        self._slice_index += 1
        self._run_jobs(is_slice_start=True)

    def _run_jobs(self, is_slice_start: bool = False) -> None:
        if self._is_running or self._used_s >= TIME_SLICE_S:
            return
        self._is_running = True
        try:
            while self._jobs and not self._is_paused and self._used_s < TIME_SLICE_S:
                is_node = self._nodes.entries and not self.has_priority_jobs()
                peers = self._nodes if is_node else self._sessions
                if self._jobs[peers.get_first_key()][0].is_long and not is_slice_start:
                    self._used_s = TIME_SLICE_S
                else:
                    self._run_next_job(peers)
                is_slice_start = False
        except BaseException:
            self._used_s = TIME_SLICE_S  # the other jobs run after the loop has reported this
            raise
        finally:
            self._is_running = False
            if self._used_s >= TIME_SLICE_S:
                self._loop.call_soon(self._start_time_slice)

    def _run_next_job(self, peers: _FairQueue) -> None:
        peer, start_s = peers.select_key(), time.thread_time()
        jobs = self._jobs[peer]
        try:
            jobs.popleft().function()
        finally:
            cost_s = min(time.thread_time() - start_s, MAX_CHARGE_S)
            self._used_s += cost_s
            self._update_credit()
            peers.charge_key(cost_s, bool(jobs))
            if not jobs:
                del self._jobs[peer]
