"""Calls an external advisor from the simulator, whose clock stands still meanwhile.

Wall time affects an answer only if `latency` is "measured". Otherwise it can only end the advisor,
at `response_timeout_s`, which is recorded as a failure. A suspension of the host does not count.
The exception is a line between two answers from a background thread that is never quiescent, or
from a command that never blocks on its input.
"""

import time
from collections import deque

from gact.advisors.answers import Answer
from gact.advisors.context import AdvisorContext
from gact.advisors.hosting.external import ExternalAdvisor
from gact.advisors.hosting.latency import LatencyModel
from gact.advisors.hosting.line_budget import LineBudget
from gact.advisors.observation import Observation
from gact.advisors.status import StatusTracker, reject_host_failure
from gact.guard.hints import decode_hint, set_call_delay
from gact.spec.advisor import AdvisorSpec
from gact.system import Stopwatch

_RESPONSE_TIMEOUT_S = 30.0
_BACKGROUND_TIMEOUT_S = 2.0  # for other threads, once one is blocked on the next observation
_POLL_INTERVAL_S = 0.002


class BlockingCaller:
    def __init__(
        self,
        spec: AdvisorSpec,
        context: AdvisorContext,
        advisor: ExternalAdvisor,
        tracker: StatusTracker,
    ) -> None:
        self._is_measured = spec.latency == "measured"
        self._timeout_s = spec.response_timeout_s or _RESPONSE_TIMEOUT_S
        self._advisor = advisor
        self._context = context
        self._tracker = tracker
        self._latency = LatencyModel(spec, context.seed)
        self._pending: deque[bytes] = deque()  # read, and not yet part of an answer
        self._earlier_count = 0  # the first entries of `_pending` precede the latest observation
        self._is_partial = False  # the latest answer has a further part
        self._first_call = (-1, 0)  # of the latest observed round: its number and time
        # Each holds until such a wait times out.
        self._waits_before_calls = advisor.is_command
        self._waits_for_quiescence = True  # otherwise, only for a thread that blocks on the input

    def compute_answer(self, observation: Observation) -> Answer:
        """After a partial answer, the owner passes the same observation to get the next part."""
        if self._is_partial:
            lines, latency_us = self._collect_lines(), 0
        else:
            self._date_earlier_lines(observation)
            start_s = time.monotonic()
            self._advisor.send_observation(observation)
            lines = self._collect_lines()
            duration_s = time.monotonic() - start_s
            self._tracker.count_response(duration_s)
            latency_us = (
                int(duration_s * 1e6) if self._is_measured else self._latency.draw_latency_us()
            )
        if not self._advisor.is_running:
            self._advisor.close()
            reject_host_failure(self._tracker.status)
        outside_count = min(self._earlier_count, len(lines))
        self._earlier_count -= outside_count
        return Answer(
            observation.time_us,
            observation.round,
            latency_us,
            lines,
            is_partial=self._is_partial,
            outside_indexes=list(range(outside_count)),
        )

    def _date_earlier_lines(self, observation: Observation) -> None:
        """A line that precedes the observation neither answers it nor ends its answer."""
        if self._first_call[0] != observation.round:
            self._first_call = observation.round, observation.time_us
        age_ms = (observation.time_us - self._first_call[1]) // 1000

        def date_line(line: bytes) -> bytes:
            received = decode_hint(line)
            if received.hint is None or received.hint.observed_round != observation.round:
                return line
            return set_call_delay(received, 0, age_ms).raw

        lines = list(filter(None, self._collect_earlier_lines()))
        self._earlier_count = len(lines)
        self._pending = deque((*(map(date_line, lines) if age_ms else lines), *self._pending))

    def _collect_earlier_lines(self) -> list[bytes]:
        """Read up to quiescence or the budget, neither of which depends on the advisor's speed."""
        advisor, stopwatch, budget = self._advisor, Stopwatch(), LineBudget(self._context)
        lines: list[bytes] = []
        while self._waits_before_calls and advisor.is_running and not budget.is_exhausted:
            if self._pending:
                lines.append(self._pending.popleft())
                budget.charge_line(lines[-1])
                continue
            activity = advisor.query_activity()
            is_ready = activity.is_quiescent or (
                activity.is_blocked_on_input and not self._waits_for_quiescence
            )
            if is_ready and not advisor.has_unread_output():
                break
            self._pending += advisor.read_lines(_POLL_INTERVAL_S)
            elapsed_s = stopwatch.read_elapsed_s()
            if activity.is_blocked_on_input and elapsed_s > _BACKGROUND_TIMEOUT_S:
                self._waits_for_quiescence &= advisor.query_activity().is_quiescent
            self._waits_before_calls = elapsed_s <= self._timeout_s
        return lines

    def _collect_lines(self) -> list[bytes]:
        """An answer ends at an empty line or when the advisor is idle; a part, at the budget."""
        advisor, stopwatch, budget = self._advisor, Stopwatch(), LineBudget(self._context)
        pending, is_idle = self._pending, False
        lines: list[bytes] = []
        while True:
            while pending and pending[0] and not budget.is_exhausted:
                lines.append(pending.popleft())
                budget.charge_line(lines[-1])
            if pending or not advisor.is_running:
                break
            pending += advisor.read_lines(0 if is_idle else _POLL_INTERVAL_S)
            if is_idle and not pending:
                break
            is_idle = not pending and advisor.is_idle(has_answered=bool(lines))
            if b"" not in pending and not is_idle and stopwatch.read_elapsed_s() > self._timeout_s:
                advisor.report_hang(self._timeout_s)
        self._is_partial = bool(pending and pending[0])
        if pending and not self._is_partial:
            pending.popleft()
        return lines
