"""Calls the advisor in real time, inside the advisor host process."""

import asyncio
import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable

from gact.advisors.answers import Answer
from gact.advisors.calls.call import Call
from gact.advisors.calls.scheduler import CallQueue
from gact.advisors.context import AdvisorContext
from gact.advisors.hosting.builtin import AnswerFunction
from gact.advisors.hosting.external import ExternalAdvisor, describe_hang
from gact.advisors.hosting.latency import LatencyModel
from gact.advisors.hosting.line_budget import LineBudget, get_throttle_interval_us
from gact.advisors.hosting.live.open_answers import OpenAnswers
from gact.advisors.hosting.live.router import HintRouter
from gact.advisors.observation import Observation
from gact.advisors.scripted.advisor import ScriptedFailure
from gact.guard.hints import decode_hint
from gact.guard.records import Decision
from gact.system import Stopwatch

_ANSWERABLE_CALL_COUNT = 8
_WRITE_RETRY_S = 0.005
_IDLE_POLL_S = 0.005
_WATCHDOG_INTERVAL_S = 0.05


class LiveCaller(ABC):
    """While excess lines wait for their records, the advisor is throttled: it gets no call."""

    def __init__(self, router: HintRouter, context: AdvisorContext) -> None:
        self._router = router
        self._loop = asyncio.get_running_loop()
        self._queue = CallQueue(router.tracker)
        self._throttle_interval_s = get_throttle_interval_us(context.round_interval_ms * 1000) / 1e6
        self._excess_calls: list[Call] = []
        self._is_throttled = False
        self._throttled_round: int | None = None  # until an evaluation follows its last record

    def record_truncation(self) -> None:
        """At the end of a run, record which throttled answer the nodes have not evaluated."""
        self._router.tracker.status.truncated_round = self._throttled_round

    def handle_decision(self, decision: Decision) -> None:
        call, observation = self._router.add_decision(decision)
        if observation is not None:
            if not (self._is_throttled or self._has_further_part()):
                self._throttled_round = None
            self._queue.add_call(call, observation)
            self._flush_excess()
            self._start_waiting_call()

    def _start_waiting_call(self) -> None:
        if self._is_throttled or not self._queue.waiting:
            return
        if waiting := self._queue.take_call(self._is_busy()):
            call, observation = waiting
            self._router.record_call(observation)
            self._start_call(call, observation)

    def _route_lines(self, call: Call, lines: list[bytes]) -> list[bytes]:
        compact_lines = self._router.route_lines(call, lines)
        if call.has_excess and call not in self._excess_calls:
            self._excess_calls.append(call)
        return compact_lines

    def _flush_excess(self) -> None:
        if not self._is_throttled:
            for call in self._excess_calls:
                self._router.route_omissions(call)
            self._update_throttling()

    def _update_throttling(self) -> None:
        self._excess_calls = [call for call in self._excess_calls if call.has_excess]
        self._is_throttled = bool(self._excess_calls)
        if self._is_throttled:
            self._throttled_round = self._excess_calls[0].round
            self._loop.call_later(self._throttle_interval_s, self._send_next_records)

    def _send_next_records(self) -> None:
        self._router.route_excess(self._excess_calls[0])
        self._update_throttling()
        if not self._is_throttled:
            self._end_throttling()

    def _end_throttling(self) -> None:
        self._start_waiting_call()

    @abstractmethod
    def _is_busy(self) -> bool: ...

    @abstractmethod
    def _has_further_part(self) -> bool: ...

    @abstractmethod
    def _start_call(self, call: Call, observation: Observation) -> None: ...


class BuiltinCaller(LiveCaller):
    def __init__(
        self,
        router: HintRouter,
        context: AdvisorContext,
        compute_answer: AnswerFunction,
        on_failure: Callable[[ScriptedFailure], None],
    ) -> None:
        super().__init__(router, context)
        self._compute_answer = compute_answer
        self._on_failure = on_failure
        self._is_partial = False  # of the latest routed answer
        self._is_answering = False

    def _is_busy(self) -> bool:
        return self._is_answering

    def _has_further_part(self) -> bool:
        return self._is_partial

    def _start_call(self, call: Call, observation: Observation) -> None:
        self._is_answering = True
        start_us = self._router.get_time_us()  # later than the observation if the call has waited
        try:
            answer = self._compute_answer(observation)
        except ScriptedFailure as failure:
            self._on_failure(failure)
            return
        self._router.record_answer(answer)
        delay_us = start_us + answer.latency_us - self._router.get_time_us()
        self._loop.call_later(max(0, delay_us) / 1e6, self._finish_call, call, observation, answer)

    def _finish_call(self, call: Call, observation: Observation, answer: Answer) -> None:
        if self._is_throttled:  # by the previous part
            self._loop.call_later(
                self._throttle_interval_s, self._finish_call, call, observation, answer
            )
            return
        self._route_lines(call, answer.lines)
        self._router.route_omissions(call, answer.discarded_count)
        self._flush_excess()
        self._is_partial = answer.is_partial
        if answer.is_partial:
            self._throttled_round = call.round
            self._loop.call_later(self._throttle_interval_s, self._start_call, call, observation)
        else:
            self._is_answering = False
            self._start_waiting_call()


class ExternalCaller(LiveCaller):
    """A modelled latency postpones the routing of the answer."""

    def __init__(
        self,
        router: HintRouter,
        advisor: ExternalAdvisor,
        latency: LatencyModel,
        context: AdvisorContext,
    ) -> None:
        super().__init__(router, context)
        self._advisor = advisor
        self._latency = latency
        self._context = context
        # By round, the call from which a hint is dated unless it is inside a later call's answer.
        self._calls: dict[int, tuple[Call, Observation]] = {}
        self._latest: tuple[Call, Observation]
        self._answers = OpenAnswers(context, router.record_answer)
        self._read_budget = LineBudget(context)  # since reading last resumed
        self._is_paused = False
        self._held_lines: deque[bytes] = deque()  # read, and not yet routed
        self._is_in_answer = False  # the next routed line is known to answer the latest call
        self._has_answer_ended = False  # an empty line was routed since the latest call
        self._retry_timer: asyncio.TimerHandle | None = None  # of the waiting call's start
        self._response_s: float | None = None  # of the latest call, once its answer has ended
        self._sent_s: float | None = None  # of the latest observation, until its answer ends
        self._stopwatch = Stopwatch()  # since the latest observation, or pause in a flood

    async def watch_response_time(self, timeout_s: float, is_failure_permanent: bool) -> None:
        """Report an answer that takes `timeout_s`. The calls continue if the advisor returns."""
        tracker, overdue_stopwatch = self._router.tracker, None
        while self._advisor.is_running:
            if overdue_stopwatch not in (None, self._stopwatch) and not is_failure_permanent:
                tracker.clear_failure()
                overdue_stopwatch = None
            if self._stopwatch.read_elapsed_s() >= timeout_s and self._advisor.is_answer_pending():
                tracker.report_failure("unresponsive", describe_hang(timeout_s))
                overdue_stopwatch = self._stopwatch
            await asyncio.sleep(_WATCHDOG_INTERVAL_S)

    def check_responsiveness(self, timeout_s: float) -> None:
        """At the end of a run, report a hang if one answer has taken `timeout_s`."""
        if self._is_throttled or self._read_budget.is_exhausted:
            self._restart_response_timers()
        self._advisor.check_responsiveness(timeout_s)

    def _restart_response_timers(self) -> None:
        """The time in which the host did not read is not the advisor's."""
        self._stopwatch = Stopwatch()
        self._advisor.restart_response_timer()

    def record_last_answer(self) -> None:
        self._answers.close()

    def _is_busy(self) -> bool:
        advisor, waiting = self._advisor, self._queue.waiting
        if self._is_paused or advisor.is_busy():
            return True
        if not advisor.ends_answers:
            return bool(self._calls) and advisor.has_unread_output()
        if not (advisor.is_command and waiting and waiting[1].round in self._calls):
            return False
        # A hint that precedes the reading of a timeout's observation must not pass as its answer.
        activity = advisor.query_activity()
        is_waiting = activity.is_polling_input or activity.is_quiescent
        return not is_waiting or advisor.has_unread_output()

    def _has_further_part(self) -> bool:
        return self._read_budget.is_exhausted

    def _start_waiting_call(self) -> None:
        """Poll while a timeout's call waits: no output signals that the advisor reads again."""
        super()._start_waiting_call()
        if self._retry_timer is not None:
            self._retry_timer.cancel()
        waiting = self._queue.waiting
        if waiting and waiting[1].round in self._calls and self._advisor.is_running:
            self._retry_timer = self._loop.call_later(_IDLE_POLL_S, self._start_waiting_call)

    def _start_call(self, call: Call, observation: Observation) -> None:
        self._answers.open_answer(observation, self._router.get_time_us())
        self._latest = call, observation
        self._is_in_answer, self._has_answer_ended = self._advisor.ends_answers, False
        if observation.round not in self._calls:
            self._calls[observation.round] = self._latest
        elif not (self._is_in_answer or self._advisor.may_answer_later()):
            self._is_in_answer = True
            self._loop.call_later(_IDLE_POLL_S, self._end_answer_when_idle, call)
        if len(self._calls) > _ANSWERABLE_CALL_COUNT:
            del self._calls[next(iter(self._calls))]
        self._sent_s, self._stopwatch = time.monotonic(), Stopwatch()
        self._response_s = None
        self._advisor.send_observation(observation)
        self._write_input()
        self._pause_reading(self._latency.draw_latency_us() / 1e6)
        self._loop.add_reader(
            self._advisor.output_descriptor, self._hold_output, LineBudget(self._context)
        )

    def _end_answer_when_idle(self, call: Call) -> None:
        """Supply the empty line that the advisor omits, where the simulator would.

        A hint names only its round, so its position in the output tells which call it answers.
        """
        advisor = self._advisor
        if self._latest[0] is not call or advisor.ends_answers or not advisor.is_running:
            return
        if not advisor.is_idle(has_answered=self._response_s is not None):
            self._loop.call_later(_IDLE_POLL_S, self._end_answer_when_idle, call)
            return
        self._held_lines += [*self._read_lines(), b""]
        if not self._is_paused:
            self._read_output()

    def _end_throttling(self) -> None:
        self._restart_response_timers()
        if not self._is_paused:
            self._resume_reading()

    def _write_input(self) -> None:
        if not self._advisor.write_input():
            self._loop.call_later(_WRITE_RETRY_S, self._write_input)

    def _pause_reading(self, duration_s: float) -> None:
        self._is_paused = True
        self._loop.remove_reader(self._advisor.output_descriptor)
        self._loop.call_later(duration_s, self._resume_reading)

    def _resume_reading(self) -> None:
        if self._read_budget.is_exhausted:
            self._restart_response_timers()
        self._is_paused, self._read_budget = False, LineBudget(self._context)
        if self._advisor.is_running:
            self._loop.add_reader(self._advisor.output_descriptor, self._read_output)
        self._read_output()

    def _read_lines(self) -> list[bytes]:
        lines = self._advisor.read_lines(0)
        has_ended = b"" in lines if self._advisor.ends_answers else bool(lines)
        if has_ended and self._sent_s is not None and self._response_s is None:
            self._response_s = time.monotonic() - self._sent_s
        return lines

    def _hold_output(self, budget: LineBudget) -> None:
        """Read until the answer ends, so that its response time excludes the modelled latency."""
        lines = self._read_lines()
        self._held_lines += lines
        for line in lines or [b""]:
            budget.charge_line(line)
        if self._response_s is not None or budget.is_exhausted or not self._advisor.is_running:
            self._loop.remove_reader(self._advisor.output_descriptor)

    def _read_output(self) -> None:
        if self._is_throttled:
            self._loop.remove_reader(self._advisor.output_descriptor)
            return
        self._route_held_lines()
        if not self._read_budget.is_exhausted:
            self._held_lines += self._read_lines()
            if not self._held_lines:  # a line without an end is throttled too
                self._read_budget.charge_line(b"")
            self._route_held_lines()
        if self._sent_s is not None and self._response_s is not None:
            self._router.tracker.count_response(self._response_s)
            self._flush_excess()
            self._sent_s = None
        if self._read_budget.is_exhausted:
            self._throttled_round = self._latest[0].round
            self._flush_excess()
            self._pause_reading(self._throttle_interval_s)
        elif self._advisor.is_running:
            self._start_waiting_call()
        else:
            self._flush_excess()
            self._loop.remove_reader(self._advisor.output_descriptor)

    def _route_held_lines(self) -> None:
        while self._held_lines and not self._read_budget.is_exhausted:
            self._read_budget.charge_line(line := self._held_lines.popleft())
            if line:
                self._route_line(line)
                continue
            if self._advisor.ends_answers:  # otherwise the host has supplied the line
                self._answers.end_answer(self._router.get_time_us())
            if not self._has_answer_ended:  # a record per empty line would overrun the links
                self._is_in_answer, self._has_answer_ended = False, True
                self._flush_excess()

    def _route_line(self, line: bytes) -> None:
        """A line that answers no recent call belongs to the latest one.

        If the advisor does not read its input, that is the latest due call.
        """
        hint = decode_hint(line).hint
        observed_round = None if hint is None else hint.observed_round
        latest_round, now_us = self._latest[1].round, self._router.get_time_us()
        is_in_latest_answer = (
            self._is_in_answer
            and observed_round == latest_round
            and not self._answers.is_earlier_answer_open()
        )
        waiting = self._queue.waiting if self._advisor.has_unread_input() else None
        call, observation = waiting or self._latest
        if is_in_latest_answer:
            call = self._latest[0]
        elif observed_round in self._calls:
            call = self._calls[observed_round][0]
        elif waiting and (
            self._router.tracker.status.call_count == 1
            or latest_round < (observed_round or 0) <= observation.round
        ):  # the command writes without reading, and a "recorded" advisor needs each line's time
            self._answers.open_answer(observation, now_us)
        (compact_line,) = self._route_lines(call, [line])
        self._answers.add_line(compact_line, observed_round, is_in_latest_answer, now_us)
