"""Cursors over the requests that the workload offers and the sessions have not yet signed."""

from bisect import bisect_left
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from itertools import chain, islice, starmap
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from msgspec import Struct

from gact.arrays import IntArray
from gact.client.session import Sessions
from gact.core.environment import NEVER
from gact.load import offer_row
from gact.load.arrivals import RequestSchedule
from gact.load.window import Window
from gact.load.workload import CommandChunk, Workload
from gact.native.loader import KernelModule
from gact.state import head_row, request_row
from gact.state.requests import RequestTable

if TYPE_CHECKING:
    from gact.load import offer_kernels as kernels
else:
    kernels = KernelModule("gact.load.offer_kernels")

# The first of a batch takes three times as long as the others, whose code and tables are cached.
_SCHEDULE_BATCH_COUNT = 16
_CHUNK_BATCH_COUNT = 4
_BATCH_REQUEST_COUNT = 1 << 14  # of all sessions together, which bounds the memory


class Waits(Struct, frozen=True):
    """Of some commands, each from the scheduled time of its request's middle command.

    As in `Latencies`, an unsent request stops waiting one timeout after its last command.
    """

    command_count: int  # still waiting
    total_us: int  # including the expired commands
    longest_us: int
    expired_count: int = 0


ExpiryHandler = Callable[[int, int, int, Waits], None]
"""Takes a session, its next sequence, the next offered request, and what has expired."""


class _PrefixSums(NamedTuple):
    """Over a session's commands before some request."""

    command_count: int
    scheduled_us: int
    last_scheduled_us: int


class _Schedules:
    """One session's schedules from the current chunk's on. Only a backlog has several `items`."""

    def __init__(self, workload: Workload, session: int, timeout_us: int) -> None:
        self._workload = workload
        self._timeout_us = timeout_us
        self._iterator = workload.iterate_schedules(session)
        self._upcoming: deque[RequestSchedule] = deque()  # they follow `items`
        self._chunks: deque[tuple[RequestSchedule, CommandChunk]] = deque()
        # Each with the sums over those before it here.
        self.items: deque[tuple[RequestSchedule, _PrefixSums]] = deque()

    def load_schedule(self) -> bool:
        """Return whether there was another."""
        if not self._upcoming:
            self._upcoming += self._take_batch(self._iterator, _SCHEDULE_BATCH_COUNT)
        if not self._upcoming:
            return False
        sums = _PrefixSums(0, 0, 0)
        if self.items:
            sums = self._sum_commands(-1, len(self.items[-1][0].due_us))
        self.items.append((self._upcoming.popleft(), sums))
        return True

    def take_chunk(self) -> CommandChunk:
        """Return the chunk of the first of `items`."""
        chunks = self._chunks
        while chunks and chunks[0][0] is not self.items[0][0]:  # their requests have expired
            chunks.popleft()
        if not chunks:
            schedules = chain((schedule for schedule, _ in self.items), self._upcoming)
            batch = self._take_batch(schedules, _CHUNK_BATCH_COUNT)
            chunks += zip(batch, map(self._workload.build_chunk, batch), strict=True)
        return chunks.popleft()[1]

    def measure_waits(self, position: int, end_us: int, now_us: int) -> tuple[Waits, int, int]:
        """Measure the requests from `position` that are due before `end_us`.

        Also return the index of the schedule in which they end, and their end in it.
        """
        items = self.items
        while items[-1][0].due_us[-1] < end_us and self.load_schedule():
            pass
        stop = self._find_request(lambda schedule: schedule.due_us, end_us)
        expiry = self._find_request(
            lambda schedule: schedule.last_scheduled_us, now_us - self._timeout_us
        )
        expiry = min(max(expiry, (0, position)), stop)
        first, middle, last = starmap(self._sum_commands, ((0, position), expiry, stop))
        expired_count = middle.command_count - first.command_count
        count = last.command_count - middle.command_count
        expiry_sum_us = (
            middle.last_scheduled_us - first.last_scheduled_us + expired_count * self._timeout_us
        )
        total_us = expiry_sum_us + count * now_us - (last.scheduled_us - first.scheduled_us)
        longest_us = now_us - items[expiry[0]][0].scheduled_us.item(expiry[1]) if count else 0
        return Waits(count, total_us, longest_us, expired_count), *stop

    def _find_request(
        self, get_times_us: Callable[[RequestSchedule], IntArray], time_us: int
    ) -> tuple[int, int]:
        """Return the index in `items`, and that in it, of the first request from `time_us` on."""
        items = self.items
        index = bisect_left(
            items, time_us, hi=len(items) - 1, key=lambda item: get_times_us(item[0])[-1]
        )
        return index, int(get_times_us(items[index][0]).searchsorted(time_us))

    def _take_batch(
        self, schedules: Iterator[RequestSchedule], max_count: int
    ) -> list[RequestSchedule]:
        batch = []
        free_count = _BATCH_REQUEST_COUNT // len(self._workload.population.session_shares)
        for schedule in islice(schedules, max_count):
            batch.append(schedule)
            if (free_count := free_count - len(schedule.due_us)) <= 0:
                break
        return batch

    def _sum_commands(self, index: int, end: int) -> _PrefixSums:
        schedule, sums = self.items[index]
        bounds = schedule.bounds[: end + 1]
        counts = bounds[1:] - bounds[:-1]
        return _PrefixSums(
            sums.command_count + bounds.item(end) - bounds.item(0),
            sums.scheduled_us + int(counts @ schedule.scheduled_us[:end]),
            sums.last_scheduled_us + int(counts @ schedule.last_scheduled_us[:end]),
        )


class Offers:
    """It holds the commands of a few chunks per session, however long the backlog is."""

    def __init__(
        self,
        workload: Workload,
        windows: Mapping[int, Window],
        timeout_us: int,
        on_expiry: ExpiryHandler,
    ) -> None:
        self.next_due_us = NEVER  # among the sessions whose window is not full
        self.blocked_count = 0  # of the sessions with a due request and a full window
        self._timeout_us = timeout_us
        self._on_expiry = on_expiry
        self._schedules = {
            session: _Schedules(workload, session, timeout_us) for session in windows
        }
        self._chunks = np.empty(max(windows) + 1, object)
        # The sessions of other processes have no requests here.
        self._cursors = np.zeros((len(self._chunks), offer_row.WIDTH), np.int64)
        for session, schedules in self._schedules.items():
            self._cursors[session, offer_row.WINDOW_BYTES] = windows[session].size_bytes
            self._cursors[session, offer_row.WINDOW_COUNT] = windows[session].request_count
            self._open_chunk(session, 0)
            if schedules.items:
                self.next_due_us = min(self.next_due_us, schedules.items[0][0].due_us.item(0))

    def list_address_arrays(self) -> tuple[IntArray, ...]:
        return (self._cursors[:, offer_row.ROWS],)

    def take_requests(self, now_us: int, sessions: Sessions) -> RequestTable:
        """Return the due requests that fit their windows, unsigned and by ascending session."""
        cursors, expiry_us = self._cursors, now_us - self._timeout_us
        rows = np.empty((len(cursors) + 4, request_row.WIDTH), np.int64)
        progress, owners, start = np.array([0, 0, NEVER, 0]), [], 0
        tables = cursors, sessions.rows, len(cursors)
        while True:
            has_ended = kernels.take_requests(*tables, now_us, expiry_us, rows, len(rows), progress)
            session, count, self.next_due_us, self.blocked_count = progress.tolist()
            owners.append(self._chunks.take(rows[start:count, request_row.SESSION]))
            if has_ended:
                return RequestTable(rows[:count], np.concatenate(owners) if start else owners[-1])
            start, position = count, cursors.item(session, offer_row.POSITION)
            if position == cursors.item(session, offer_row.COUNT):
                self._schedules[session].items.popleft()
                self._open_chunk(session, 0)
            elif count == len(rows):
                rows = np.concatenate((rows, rows))
            else:
                taken_count = np.count_nonzero(rows[:count, request_row.SESSION] == session)
                sequence = sessions.tails.item(session, head_row.SEQUENCE) + int(taken_count) + 1
                self._skip_requests(session, sequence, expiry_us, now_us)

    def list_waits(self, now_us: int, sessions: Sessions) -> list[Waits]:
        """Measure the unacknowledged requests, and those that are due and unsigned."""
        rows, totals = sessions.requests.rows, np.empty(3, np.int64)
        kernels.measure_waits(rows, len(rows), now_us, totals)
        waits = [Waits(*totals.tolist())]
        if self.blocked_count or self.next_due_us <= now_us:
            due_sessions = np.empty(len(self._cursors), np.int64)
            count = kernels.list_due_sessions(
                self._cursors, len(due_sessions), now_us, due_sessions
            )
            for session in due_sessions[:count].tolist():
                position = self._cursors.item(session, offer_row.POSITION)
                waits.append(
                    self._schedules[session].measure_waits(position, now_us + 1, now_us)[0]
                )
        return waits

    def _skip_requests(self, session: int, sequence: int, expiry_us: int, now_us: int) -> None:
        schedules = self._schedules[session]
        position = self._cursors.item(session, offer_row.POSITION)
        waits, index, end = schedules.measure_waits(position, expiry_us, now_us)
        schedule = schedules.items[index][0]
        self._on_expiry(session, sequence, schedule.first_request_index + end, waits)
        if end == len(schedule.due_us):  # the session's last request has expired
            index, end = index + 1, 0
        for _ in range(index):
            schedules.items.popleft()
        self._cursors[session, offer_row.POSITION] = end
        if index:
            self._open_chunk(session, end)

    def _open_chunk(self, session: int, position: int) -> None:
        schedules, address, count = self._schedules[session], 0, 0
        if schedules.items or schedules.load_schedule():
            chunk = self._chunks[session] = schedules.take_chunk()
            address, count = chunk.address, len(chunk.rows)
        self._cursors[session, : offer_row.COUNT + 1] = address, position, count
