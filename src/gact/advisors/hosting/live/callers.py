"""Calls the advisor in real time, inside the advisor host process."""

import asyncio
import traceback
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from gact.advisors.answers import Answer
from gact.advisors.calls.call import Call
from gact.advisors.calls.scheduler import CallQueue
from gact.advisors.context import AdvisorContext
from gact.advisors.hosting.line_budget import get_throttle_interval_us
from gact.advisors.hosting.live.router import HintRouter
from gact.advisors.observation import Observation
from gact.evidence.advisor_status import HOST_NAME
from gact.guard.records import Decision


class LiveCaller:
    """While an answer has a further part or unrecorded excess lines, the advisor gets no call."""

    def __init__(
        self,
        router: HintRouter,
        context: AdvisorContext,
        compute_answer: Callable[[Observation], Awaitable[Answer]],
        has_ended: Callable[[], bool],
    ) -> None:
        """`compute_answer` must not block the event loop."""
        self._router = router
        self._compute_answer = compute_answer
        self._has_ended = has_ended
        self._queue = CallQueue(router.tracker)
        self._throttle_interval_s = get_throttle_interval_us(context.round_interval_ms * 1000) / 1e6
        self._task: asyncio.Task[None] | None = None  # of the open call
        self._is_throttled = False
        self._throttled_round: int | None = None  # until an evaluation follows its last record

    def handle_decision(self, decision: Decision) -> None:
        call, observation = self._router.add_decision(decision)
        if observation is not None:
            if not self._is_throttled:
                self._throttled_round = None
            self._queue.add_call(call, observation)
            self._start_waiting_call()

    def close(self) -> None:
        """Record which throttled answer the nodes have not evaluated."""
        if self._task is not None:
            self._task.cancel()
        self._router.tracker.status.truncated_round = self._throttled_round

    def _start_waiting_call(self) -> None:
        if waiting := self._queue.take_call(self._task is not None or self._has_ended()):
            self._router.record_call(waiting[1])
            self._task = asyncio.create_task(self._serve_call(*waiting))
            self._task.add_done_callback(self._report_exception)

    def _report_exception(self, task: asyncio.Task[None]) -> None:
        """Nothing awaits the task, and no call follows one that has raised."""
        if not task.cancelled() and (error := task.exception()):
            traceback.print_exception(error)
            self._router.tracker.report_failure("crashed", f"{HOST_NAME} failed in a call: {error}")

    async def _serve_call(self, call: Call, observation: Observation) -> None:
        answer = await self._route_part(call, observation)
        self._router.tracker.count_latency(answer.latency_us)
        while call.has_excess or answer.is_partial:
            self._is_throttled, self._throttled_round = True, call.round
            await asyncio.sleep(self._throttle_interval_s)
            if call.has_excess:
                self._router.route_excess(call)
            else:
                answer = await self._route_part(call, observation)
        self._task, self._is_throttled = None, False
        self._start_waiting_call()

    async def _route_part(self, call: Call, observation: Observation) -> Answer:
        router = self._router
        start_us = router.get_time_us()  # later than the observation if the call has waited
        answer = await self._compute_answer(observation)
        await asyncio.sleep(max(0, start_us + answer.latency_us - router.get_time_us()) / 1e6)
        lines = router.route_lines(call, answer.lines)
        router.route_omissions(call)
        router.record_answer(replace(answer, lines=lines))
        return answer
