"""Calls an external advisor from the simulator, whose clock stands still meanwhile.

Wall time affects an answer only if `latency` is "measured". Otherwise it can only end the advisor,
at `response_timeout_s`, which is recorded as a failure. A suspension of the host does not count.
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
from gact.spec.advisor import AdvisorSpec
from gact.system import Stopwatch

_RESPONSE_TIMEOUT_S = 30.0
_POLL_INTERVAL_S = 0.002
_FLOOD_LINE_COUNT = 100_000  # an answer that discards so many lines is taken to have no end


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
        self._max_line_count = context.max_line_count
        self._unassigned_lines: list[bytes] = []  # read after the end of the previous answer
        self._is_flooding = False  # each call then takes `_max_line_count` lines of the stream

    def compute_answer(self, observation: Observation) -> Answer:
        if not self._is_flooding and len(self._unassigned_lines) < self._max_line_count:
            # An empty line that precedes the observation does not end its answer.
            earlier_lines = self._unassigned_lines + self._advisor.read_lines(0)
            self._unassigned_lines = list(filter(None, earlier_lines))
        start_s = time.monotonic()
        self._advisor.send_observation(observation)
        lines, discarded_count = self._collect_lines()
        duration_s = time.monotonic() - start_s
        self._tracker.count_response(duration_s)
        if not self._advisor.is_running:
            self._advisor.close()
            reject_host_failure(self._tracker.status)
        latency_us = int(duration_s * 1e6) if self._is_measured else self._latency.draw_latency_us()
        return Answer(observation.time_us, observation.round, latency_us, lines, discarded_count)

    def _collect_lines(self) -> tuple[list[bytes], int]:
        """Return the lines within the budget, and the number of the others.

        An answer ends at an empty line, at the line limit, or when the advisor is idle.
        """
        advisor, stopwatch, budget = self._advisor, Stopwatch(), LineBudget(self._context)
        limit = self._max_line_count + (0 if self._is_flooding else _FLOOD_LINE_COUNT)
        pending = deque(self._unassigned_lines)
        lines: list[bytes] = []
        line_count, is_idle = 0, False
        while True:
            while pending and pending[0] and line_count < limit:
                line_count += 1
                if budget.charge_line(line := pending.popleft()):
                    lines.append(line)
            if pending or not advisor.is_running:
                break
            pending += advisor.read_lines(0 if is_idle else _POLL_INTERVAL_S)
            if is_idle and not pending:
                break
            is_idle = not pending and advisor.is_idle(has_answered=line_count > 0)
            if b"" not in pending and not is_idle and stopwatch.read_elapsed_s() > self._timeout_s:
                advisor.report_hang(self._timeout_s)
        self._is_flooding = bool(pending and pending[0])
        self._unassigned_lines = list(pending)[0 if self._is_flooding else 1 :]
        return lines, line_count - len(lines)
