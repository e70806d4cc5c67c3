"""The open-loop load generator of both runtimes: time and replies in, submissions out."""

from bisect import bisect_left
from collections.abc import Callable, Iterator
from pathlib import Path

from gact.client.router import Router, Submission
from gact.client.session import Session, SessionConflictError
from gact.consensus.messages import Reply
from gact.consensus.shared import SharedWork
from gact.core.environment import NEVER, Signer
from gact.load.arrivals import RequestSchedule
from gact.load.meter import MeteredEvidenceWriter
from gact.load.window import compute_window
from gact.load.workload import OWNER_NONCE, CommandChunk, Workload
from gact.spec.experiment import ExperimentSpec
from gact.state.commands import Commands

_MAX_STORED_LOG_BYTES = 64 << 20
"""Nodes hold the requests since their last snapshot. A longer log's values are deferred."""


class _OfferedRequests:
    """A cursor over one session's requests. It holds one chunk, however long the backlog is."""

    def __init__(
        self, workload: Workload, schedules: Iterator[RequestSchedule], defers_values: bool
    ) -> None:
        self.request_index = 0
        self.due_us = NEVER  # of the request at `request_index`
        self._workload = workload
        self._defers_values = defers_values
        self._schedules = schedules
        self._due_times_us: list[int] = []
        self._chunk: CommandChunk | None = None
        self._offset = 0
        self._advance_cursor(0)

    def pop_request(self) -> tuple[Commands, bool]:
        """Return the next request's commands, and whether one of them is a get."""
        chunk, offset = self._chunk, self._offset
        if chunk is None:
            chunk = self._chunk = self._workload.build_chunk(self._schedule)
        self._advance_cursor(1)
        return chunk.build_request(offset, self._defers_values), chunk.get_counts[offset] > 0

    def skip_requests_before(self, time_us: int) -> None:
        while self.due_us < time_us:
            self._advance_cursor(bisect_left(self._due_times_us, time_us) - self._offset)

    def _advance_cursor(self, count: int) -> None:
        self.request_index += count
        self._offset += count
        if self._offset == len(self._due_times_us):
            schedule = next(self._schedules, None)
            if schedule is None:
                self.due_us = NEVER
                return
            self._schedule, self._due_times_us = schedule, schedule.due_us.tolist()
            self._chunk, self._offset = None, 0
        self.due_us = self._due_times_us[self._offset]


class LoadGenerator:
    """Call `handle_timer` at `deadline_us`, and send the submissions that each call returns."""

    def __init__(
        self,
        spec: ExperimentSpec,
        shared: SharedWork,
        get_signer: Callable[[int], Signer],
        run_directory: Path,
        shares_memory: bool = True,
    ) -> None:
        """With `shares_memory`, nodes receive the requests themselves and not their encoding."""
        config, load, workload = shared.config, spec.load, Workload(spec)
        self._timeout_us = load.timeout_ms * 1_000
        self._evidence = MeteredEvidenceWriter(run_directory, spec, workload)
        self.measure_status = self._evidence.measure_status
        self._sessions = [
            Session(index, config.cluster_id, get_signer(config.node_count + index), OWNER_NONCE)
            for index in range(load.session_count)
        ]
        max_state_bytes = load.key_count * load.compute_mean_size_bytes()
        max_log_bytes = max(config.snapshot_interval_bytes, 2 * max_state_bytes)
        defers_values = shares_memory and max_log_bytes > _MAX_STORED_LOG_BYTES
        self._offered = [
            _OfferedRequests(workload, item, defers_values) for item in self._evidence.schedules
        ]
        self._windows = [
            compute_window(spec, config, share) for share in workload.population.session_shares
        ]
        retry_interval_us = load.retry_interval_ms * 1_000
        self._router = Router(shared, self._sessions, self._evidence, retry_interval_us)
        self._blocked_sessions: set[int] = set()  # they have a due request and a full window
        self.deadline_us = self._next_due_us = min(offered.due_us for offered in self._offered)

    @property
    def is_drained(self) -> bool:
        """Whether the load has ended and every command has its answer or has expired."""
        return self._next_due_us == NEVER and not self._blocked_sessions and self._router.is_idle

    @property
    def acknowledged_height(self) -> int:
        return self._evidence.acknowledged_height

    def handle_timer(self, now_us: int) -> list[Submission]:
        if now_us >= self._next_due_us:
            self._next_due_us = NEVER
            for index in range(len(self._sessions)):
                self._sign_due_requests(now_us, index)
        return self._take_submissions(now_us)

    def handle_reply(self, now_us: int, sender: int, reply: Reply) -> list[Submission]:
        try:
            self._router.handle_reply(now_us, sender, reply)
        except SessionConflictError:
            return []  # the cluster committed a forged request, which the validity checker reports
        if reply.session in self._blocked_sessions:
            self._sign_due_requests(now_us, reply.session)
        return self._take_submissions(now_us)

    def close(self) -> None:
        self._evidence.close(
            [session.head.sequence + len(session.requests) for session in self._sessions],
            [session.acknowledged_digest for session in self._sessions],
        )

    def _sign_due_requests(self, now_us: int, index: int) -> None:
        session, offered, window = self._sessions[index], self._offered[index], self._windows[index]
        while offered.due_us <= now_us:
            if (
                session.size_bytes >= window.size_bytes
                or len(session.requests) >= window.request_count
            ):
                self._blocked_sessions.add(index)
                return
            if offered.due_us < now_us - self._timeout_us:
                offered.skip_requests_before(now_us - self._timeout_us)
                sequence = session.head.sequence + len(session.requests) + 1
                self._evidence.record_expiry(index, sequence, offered.request_index)
            else:
                stamp = self._router.append_request(now_us, index, *offered.pop_request())
                self._evidence.record_stamp(index, stamp)
        self._blocked_sessions.discard(index)
        if offered.due_us < self._next_due_us:
            self._next_due_us = offered.due_us

    def _take_submissions(self, now_us: int) -> list[Submission]:
        submissions = self._router.take_submissions(now_us)
        self._evidence.flush_expiries()
        self.deadline_us = min(self._next_due_us, self._router.deadline_us)
        return submissions
