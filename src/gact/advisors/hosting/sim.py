"""The simulator's side of the advisor. Hints are delivered early, with their arrival times."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, nullcontext
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from gact.advisors.answers import Answer, AnswerWriter, read_answers
from gact.advisors.calls.call import MIN_DELAY_US, Call, Deliveries
from gact.advisors.calls.scheduler import CallQueue, CallScheduler
from gact.advisors.context import build_context
from gact.advisors.hosting.blocking import BlockingCaller, SavedCaller
from gact.advisors.hosting.builtin import AnswerFunction, create_builtin_advisor
from gact.advisors.hosting.line_budget import get_throttle_interval_us
from gact.advisors.observation import Observation
from gact.advisors.observation_log import ObservationWriter
from gact.advisors.scripted.advisor import ScriptedFailure
from gact.advisors.status import AdvisorCopyError, StatusTracker, reject_host_failure
from gact.arrays import IntArray
from gact.core.config import ClusterConfig
from gact.evidence.advisor_status import ADVISOR_DIRECTORY
from gact.guard.records import Decision
from gact.spec.experiment import ExperimentSpec
from gact.transport.client_status import ClientStatus


class AnswerSource(Struct):
    compute_answer: AnswerFunction
    process: BlockingCaller | None = None
    has_failed: bool = False

    @property
    def can_branch(self) -> bool:
        """Whether a fork that starts now can continue it in a branch."""
        return self.process is None or self.process.session.can_branch

    @property
    def can_copy(self) -> bool:
        """Whether a fork can continue it: in a branch, or in a new process."""
        return self.process is None or self.process.can_save or self.can_branch

    def open_branch(self, seed: int) -> AbstractContextManager[Callable[[], None] | None]:
        """See `BlockingCaller.open_branch`. A fork itself copies a built-in advisor."""
        return nullcontext() if self.process is None else self.process.open_branch(seed)

    def keep_history(self) -> None:
        """Call this before the first call, if the advisor may be copied."""
        if self.process is not None:
            self.process.keep_history()


class SavedProcess(NamedTuple):
    caller: SavedCaller | None  # None: it gives no further answer


class OpenCall(NamedTuple):
    call: Call
    observation: Observation
    start_us: int


class _Evidence:
    """The files of a run's advisor."""

    def __init__(self, kind: str, run_directory: Path) -> None:
        self.tracker = StatusTracker(kind, run_directory)
        self.writer = AnswerWriter(run_directory)
        self.observations = ObservationWriter(run_directory)

    def redirect_files(self, run_directory: Path) -> None:
        self.tracker.directory = run_directory / ADVISOR_DIRECTORY
        self.tracker.directory.mkdir(parents=True, exist_ok=True)
        self.writer = AnswerWriter(run_directory)
        self.observations = ObservationWriter(run_directory)

    def close(self) -> None:
        self.writer.close()
        self.observations.close()
        self.tracker.write_status()


class SimAdvisor:
    """A call opens when it is due and the advisor is idle. The owner then calls `answer_call`.

    A call that exceeds a budget is throttled: each further interval delivers one record of excess
    lines per node, or else opens the call again for the next part of its answer.
    """

    def __init__(
        self,
        spec: ExperimentSpec,
        config: ClusterConfig,
        source: AnswerSource,
        evidence: _Evidence | None,
    ) -> None:
        # The simulator sets this function. It calls `start_waiting_call` at the given time.
        self.schedule_wakeup: Callable[[int], object] = lambda time_us: None
        self.measure_clients: Callable[[int], ClientStatus | None] = lambda time_us: None
        self.source = source
        self.open_call: OpenCall | None = None
        self._evidence = evidence
        tracker = evidence.tracker if evidence else None
        self._scheduler = CallScheduler(spec, config, tracker)
        self._queue = CallQueue(tracker)
        self._busy_until_us = 0
        self._throttle_interval_us = get_throttle_interval_us(config.round_interval_us)
        self._throttled_call: OpenCall | None = None
        self._throttled_round: int | None = None  # until an evaluation follows its last record
        self._is_partial = False  # of the latest answer
        self._answer_count = 0
        self._recorded_answers: Iterator[Answer] | None = None  # see `follow_recording`
        self._inherited_source: AnswerSource | None = None  # in a fork, the parent's

    def observe_reports(
        self, reports: IntArray, decisions: Sequence[Decision]
    ) -> Iterator[Deliveries | None]:
        """Yield the deliveries that the reports cause. See `CallScheduler.add_reports`."""
        for call, observation in self._scheduler.add_reports(reports, decisions):
            if observation is not None:
                if self._throttled_call is None and observation.time_us >= self._busy_until_us:
                    self._throttled_round = None
                clients = self.measure_clients(observation.time_us)
                self._queue.add_call(call, replace(observation, clients=clients))
                self._start_call(observation.time_us)
            yield call.take_deliveries()

    def start_waiting_call(self, now_us: int) -> Deliveries | None:
        """Continue the throttled call instead, if there is one, and return its deliveries."""
        throttled = self._throttled_call
        if throttled is None or self.open_call is not None or now_us < self._busy_until_us:
            self._start_call(now_us)
            return None
        if not throttled.call.has_excess:
            self.open_call = throttled._replace(start_us=now_us)
            return None
        deliveries = throttled.call.take_excess(now_us + MIN_DELAY_US)
        self._finish_interval(throttled, now_us + MIN_DELAY_US)
        return deliveries

    def answer_call(self, answer: Answer | None = None) -> Deliveries | None:
        """Close the open call, by default with the source's answer, and return its deliveries."""
        if self.open_call is None:
            return None
        call, observation, start_us = self.open_call
        if (evidence := self._evidence) is None:
            answer = answer or self.source.compute_answer(observation)
        else:
            answer = self._track_answer(evidence.tracker, observation, answer)
        self._answer_count += 1
        if recorded := self._recorded_answers and next(self._recorded_answers, None):
            is_compared = self.source.process is not None and self.source.process.has_history
            answer = replace(answer, latency_us=recorded.latency_us) if is_compared else recorded
        ready_us = start_us + max(MIN_DELAY_US, answer.latency_us)
        lines = self._scheduler.add_lines(call, answer.lines, ready_us)
        if recorded and is_compared and replace(answer, lines=lines) != recorded:
            raise AdvisorCopyError(f"another process answered round {answer.round} differently")
        if evidence is not None:
            evidence.writer.append_answer(replace(answer, lines=lines))
            if self._throttled_call is None:
                evidence.observations.append_observation(observation)
        call.add_omissions()
        self._is_partial = answer.is_partial
        self._finish_interval(self.open_call, ready_us)
        return call.take_deliveries()

    def get_timeout_rule(self) -> tuple[int, int, int]:
        return self._scheduler.get_timeout_rule()

    def redirect_evidence(self, run_directory: Path) -> None:
        """Continue the logs in new files. The previous ones are neither flushed nor closed."""
        if self._evidence is not None:
            self._evidence.redirect_files(run_directory)

    def follow_recording(self, run_directory: Path) -> None:
        """Repeat the remaining answers of the run in `run_directory`, until a fork begins.

        The advisor is still called, so that it learns. If it has no explicit state, it must give
        the same answers, or else `answer_call` raises AdvisorCopyError.
        """
        self._recorded_answers = islice(read_answers(run_directory), self._answer_count, None)

    def begin_fork(self) -> None:
        """Call this in the fork's process. `close` then leaves the run's own advisor running."""
        self._recorded_answers, self._inherited_source = None, self.source

    def is_unsaved(self, item: object) -> bool:
        """Whether a checkpoint omits `item`, which has open files or a process."""
        is_external = item is self.source and self.source.process is not None
        is_writer = isinstance(item, AnswerWriter | ObservationWriter)
        return is_external or is_writer or item is self._recorded_answers

    def save_process(self) -> SavedProcess | None:
        if (process := self.source.process) is None:
            return None
        return SavedProcess(None if self.source.has_failed else process.save_state())

    def start_source(
        self, spec: ExperimentSpec, config: ClusterConfig, saved: SavedProcess | None = None
    ) -> None:
        """Replace the advisor by a new one, which continues `saved`."""
        assert self._evidence is not None
        self.source = AnswerSource(_build_empty_answer, has_failed=True)
        if saved is None or saved.caller is not None:
            self.source = _open_source(spec, config, self._evidence.tracker)
        if saved and saved.caller and self.source.process:
            self.source.process.restore_state(saved.caller)

    def close(self) -> None:
        try:
            if self.source.process is not None and self.source is not self._inherited_source:
                self.source.process.close()
        finally:
            if self._evidence is not None:
                self._evidence.tracker.status.truncated_round = self._throttled_round
                self._evidence.close()

    def _start_call(self, now_us: int) -> None:
        if self.open_call is None:
            is_busy = self._throttled_call is not None or now_us < self._busy_until_us
            if waiting := self._queue.take_call(is_busy):
                self.open_call = OpenCall(*waiting, now_us)
            self._schedule_waiting_call()

    def _finish_interval(self, current: OpenCall, ready_us: int) -> None:
        is_throttled = self._is_partial or current.call.has_excess
        self.open_call, self._throttled_call = None, current if is_throttled else None
        if is_throttled:
            self._throttled_round = current.call.round
        self._busy_until_us = ready_us + is_throttled * self._throttle_interval_us
        self._schedule_waiting_call()

    def _schedule_waiting_call(self) -> None:
        if self._throttled_call is not None:
            self.schedule_wakeup(self._busy_until_us)
        elif waiting := self._queue.waiting:
            self.schedule_wakeup(max(self._busy_until_us, waiting[1].time_us))

    def _track_answer(
        self, tracker: StatusTracker, observation: Observation, answer: Answer | None
    ) -> Answer:
        source = self.source
        if answer is None and source.has_failed:
            return _build_empty_answer(observation)
        if self._throttled_call is None:
            tracker.count_call(observation.time_us)
        try:
            answer = answer or source.compute_answer(observation)
        except ScriptedFailure as failure:
            tracker.report_failure(failure.state, str(failure))
            answer, source.has_failed = _build_empty_answer(observation), True
        if source.process is not None and source.process.has_ended:
            source.has_failed = True
            source.process.close()
            reject_host_failure(tracker.status)
        if self._throttled_call is None:
            tracker.count_latency(answer.latency_us)
        return answer


class _ReplayedAdvisor:
    def __init__(self, run_directory: Path) -> None:
        self._answers = read_answers(run_directory)

    def compute_answer(self, observation: Observation) -> Answer:
        return next(self._answers, None) or _build_empty_answer(observation)


def _build_empty_answer(observation: Observation) -> Answer:
    return Answer(observation.time_us, observation.round, 0, [])


def open_sim_advisor(
    spec: ExperimentSpec, config: ClusterConfig, run_directory: Path, is_replay: bool = False
) -> SimAdvisor | None:
    """Start the advisor and record it in `run_directory`, or replay it from there."""
    if spec.advisor.kind == "none":
        return None
    if is_replay:
        source = AnswerSource(_ReplayedAdvisor(run_directory).compute_answer)
        return SimAdvisor(spec, config, source, None)
    evidence = _Evidence(spec.advisor.kind, run_directory)
    with ExitStack() as resources:
        resources.callback(evidence.close)
        source = _open_source(spec, config, evidence.tracker)
        if source.process is not None:
            resources.callback(source.process.close)
        advisor = SimAdvisor(spec, config, source, evidence)
        resources.pop_all()
        return advisor


def _open_source(
    spec: ExperimentSpec, config: ClusterConfig, tracker: StatusTracker
) -> AnswerSource:
    context = build_context(spec, config)
    if not spec.advisor.is_external:
        return AnswerSource(create_builtin_advisor(spec, context))
    caller = BlockingCaller(spec.advisor, context, tracker, "sim")
    return AnswerSource(caller.compute_answer, caller)
