"""Calls an external advisor, and waits for its answer.

The simulator's clock stands still meanwhile, so wall time affects an answer only if `latency` is
"measured". Otherwise it can only void the run, if it refutes a trial's latency, or end the advisor,
at `response_timeout_s`. A suspension of the host does not count. Live, a thread of the advisor host
waits.
"""

import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from copy import deepcopy
from math import inf
from typing import Any, Literal, NamedTuple

from gact.advisors.answers import Answer
from gact.advisors.context import AdvisorContext
from gact.advisors.hosting.batching.session import BatchSession
from gact.advisors.hosting.call_timer import WARM_UP_CALL_COUNT
from gact.advisors.hosting.command_session import CommandSession
from gact.advisors.hosting.external import ExternalAdvisor
from gact.advisors.hosting.latency import LatencyModel
from gact.advisors.hosting.line_budget import LineBudget
from gact.advisors.hosting.messages import LIVE_RESPONSE_TIMEOUT_S, RESPONSE_TIMEOUT_S, Output
from gact.advisors.hosting.pinned import PinnedAdvisor
from gact.advisors.observation import Observation
from gact.advisors.status import StatusTracker
from gact.errors import InputError, RunError
from gact.spec.advisor import AdvisorSpec, LatencySpec
from gact.system import Stopwatch, count_available_cores

CallerMode = Literal["sim", "live", "standing"]
_GRID_CELL_FACTOR = 2**0.25  # a trial's latency stands for times up to this multiple
_MAX_QUICK_CALL_COUNT = 16  # in a row, of a model whose trial missed the deadline


class SavedCaller(NamedTuple):
    session: Any
    latency: LatencyModel
    lines: tuple[bytes, ...]
    late_call_id: int | None
    is_waiting: bool


class BlockingCaller:
    """A timeout ends a simulated advisor. A live one is called again, and a standing cluster
    clears the failure at the next answer.
    """

    def __init__(
        self, spec: AdvisorSpec, context: AdvisorContext, tracker: StatusTracker, mode: CallerMode
    ) -> None:
        """Return when the advisor's setup has finished, or raise GactError."""
        self._spec = spec
        self._is_measured = spec.latency == "measured"
        self._has_trial_latency = mode == "sim" and getattr(spec.latency, "trial_digest", None)
        self._mode = mode
        self._quick_call_count = 0  # see `_reject_quick_calls`
        self._own_times_s: list[float] = []
        self._sample_limit_s = inf  # see `collect_own_times`
        self._previous_call_s = self._busy_until_s = 0.0  # virtual; see `_reject_late_answer`
        self._context = context
        self._tracker = tracker
        self.status = tracker.status
        self._latency = LatencyModel(spec, context.seed)
        self._lines: deque[bytes] = deque()  # of the latest output, and not yet in an answer
        self._late_call_id: int | None = None  # of `_lines`
        self._is_waiting = False  # the advisor has not answered the latest call
        self._waited_s = 0.0  # for that answer, in all of its parts
        self._has_answered = self._is_closed = False
        with ExitStack() as resources:
            pinned = PinnedAdvisor(spec, tracker.directory.parent, resources)
            pinned.write_packages(tracker.directory)
            self.in_place_check = pinned.in_place_check
            self.session = self._open_session(pinned)
            self._resources = resources.pop_all()

    @property
    def has_ended(self) -> bool:
        """Whether no further call or part is possible."""
        return not (self.session.is_running or self._lines)

    def compute_answer(self, observation: Observation) -> Answer:
        """After a partial answer, the owner passes the same observation to get the next part."""
        answer = Answer(observation.time_us, observation.round, 0, [])
        if self._is_waiting or self._lines:
            self._collect_lines(answer)
            return answer
        modelled_us = 0 if self._is_measured else self._latency.draw_latency_us()
        deadline_s = self._context.policy.advice_deadline_ms / 1000
        limit_s = self._sample_limit_s
        if self._has_trial_latency and modelled_us <= 1e6 * deadline_s:
            # A call waits for at most one other, so two shorter ones meet the deadline.
            limit_s = min(deadline_s, max(deadline_s / 2, _GRID_CELL_FACTOR * modelled_us / 1e6))
        start_s, self._is_waiting, self._waited_s = time.monotonic(), True, 0.0
        self.session.start_call(observation, limit_s)
        self._collect_lines(answer)
        duration_s = time.monotonic() - start_s
        self._tracker.count_response(duration_s)
        real_us = int(duration_s * 1e6) if self._is_measured or self._mode != "sim" else 0
        answer.latency_us = max(modelled_us, real_us)
        if self.status.state == "ok" and self._sample_limit_s < inf:
            if self.status.call_count > WARM_UP_CALL_COUNT:
                self._own_times_s.append(self.session.measure_own_time_s())
        elif (
            self.status.state == "ok"
            and duration_s > limit_s
            and (own_s := self.session.measure_lone_time_s()) > limit_s
        ):
            self._reject_late_answer(answer, own_s, deadline_s)
        if self._has_trial_latency and self.status.state == "ok":
            self._reject_quick_calls(duration_s, deadline_s)
        self._previous_call_s = observation.time_us / 1e6
        return answer

    def collect_own_times(self, limit_s: float) -> list[float]:
        """Return a list that gets the own time of each call that succeeds after the warm-up.

        A replica that has restarted repeats its first calls if they exceed `limit_s`.
        """
        self._sample_limit_s = limit_s
        return self._own_times_s

    def _reject_quick_calls(self, duration_s: float, deadline_s: float) -> None:
        """Raise RunError if the simulation keeps rejecting hints that would be in time."""
        latency = self._spec.latency
        assert isinstance(latency, LatencySpec)
        is_refuted = latency.p50_ms / 1000 > deadline_s > 2 * duration_s
        self._quick_call_count = self._quick_call_count + 1 if is_refuted else 0
        if self._quick_call_count >= _MAX_QUICK_CALL_COUNT:
            raise RunError(
                f"the run is void, because the advisor has turned quick: its trial measured "
                f"{latency.p50_ms:g} ms, which exceeds guard.advice_deadline_ms = "
                f"{1000 * deadline_s:g}, but {_MAX_QUICK_CALL_COUNT} calls in a row took under "
                'half of that deadline; set advisor.latency to its real times or to "measured"'
            )

    def _reject_late_answer(self, answer: Answer, own_s: float, deadline_s: float) -> None:
        """Raise RunError if the call's hints would be late, since the simulation would apply them.

        A real call also waits for the previous one, until a newer call replaces it.
        """
        call_s = answer.time_us / 1e6
        age_s = own_s + max(0, min(self._busy_until_s - call_s, call_s - self._previous_call_s))
        self._busy_until_s = call_s + age_s
        if age_s <= deadline_s:
            return
        remedy = 'set advisor.latency to its real times or to "measured"'
        if self._spec.gpu_count or not self._spec.is_isolated:
            remedy += ", or lower advisor.max_concurrent_run_count if it waited for other runs"
        raise RunError(
            f"the run is void, because the advisor has turned slow: without the host's delays, its "
            f"answer in round {answer.round} would take {1000 * age_s:.0f} ms, which exceeds "
            f"guard.advice_deadline_ms = {1000 * deadline_s:g}, but its trial's latency gave "
            f"{answer.latency_us / 1000:.0f} ms; {remedy}"
        )

    @contextmanager
    def open_branch(self, seed: int) -> Iterator[Callable[[], None]]:
        """Let one child process call a copy of the advisor, whose generators `seed` redraws.

        Enter it before `os.fork`, and leave it after the child has ended. The child first calls the
        yielded function. It needs `session.can_branch`.
        """
        with self.session.open_branch(seed) as enter_session:

            def enter_branch() -> None:
                self._latency = LatencyModel(self._spec, seed)
                self._is_closed = True  # the resources are the parent's
                enter_session()

            yield enter_branch

    @property
    def has_history(self) -> bool:
        return isinstance(self.session, CommandSession) and self.session.history is not None

    @property
    def can_save(self) -> bool:
        return self.has_history or isinstance(self.session, BatchSession)

    def keep_history(self) -> None:
        """Only an isolated advisor's calls may be repeated: another could have side effects."""
        if isinstance(self.session, CommandSession) and self._spec.is_isolated:
            self.session.history = []

    def record_seed_use(self, other_seeds: Iterable[int]) -> None:
        """Only a repeatable BatchAdvisor's answers follow from its first state and its calls."""
        if isinstance(self.session, BatchSession) and self._spec.is_repeatable:
            self.status.ignores_seed = self.session.compare_seeds(other_seeds)

    def save_state(self) -> SavedCaller:
        lines = tuple(self._lines), self._late_call_id, self._is_waiting
        return SavedCaller(self.session.save_state(), deepcopy(self._latency), *lines)

    def restore_state(self, saved: SavedCaller) -> None:
        """Make this new advisor continue another. Raise AdvisorCopyError if it cannot."""
        self.session.restore_state(saved.session)
        self._latency, self._lines = deepcopy(saved.latency), deque(saved.lines)
        self._late_call_id, self._is_waiting = saved.late_call_id, saved.is_waiting

    def close(self) -> None:
        """Raise InputError if what the advisor reads in place has changed."""
        if self._is_closed:
            return
        self._is_closed = True
        if self._mode != "sim" and self.status.skipped_call_count and not self._has_answered:
            self._tracker.report_failure("unresponsive", "the advisor never answered")
        self.session.close()
        with self._resources:
            try:
                self.in_place_check.require_unchanged()
            except InputError as error:
                self.report_change(error)
                raise

    def report_change(self, error: InputError) -> None:
        """Stop the calls. This replaces an earlier failure, which the change may have caused."""
        self.session.interrupt_call()
        self.status.state = "ok"
        self._tracker.report_failure("changed", str(error))

    def _open_session(self, pinned: PinnedAdvisor) -> CommandSession | BatchSession:
        spec, context, tracker, is_sim = (
            pinned.spec,
            self._context,
            self._tracker,
            self._mode == "sim",
        )
        timeout_s = spec.response_timeout_s or (
            RESPONSE_TIMEOUT_S if is_sim else LIVE_RESPONSE_TIMEOUT_S
        )
        core_count = 0 if is_sim else count_available_cores()
        if spec.max_batch_size is None:
            process = ExternalAdvisor(pinned, context, tracker, core_count)
            if not (spec.kind == "python" and process.ready.is_batched):
                return CommandSession(spec, process, context, tracker, timeout_s)
            process.close()
        return BatchSession(pinned, context, tracker, core_count, timeout_s)

    def _collect_lines(self, answer: Answer) -> None:
        stopwatch, budget = Stopwatch(self._waited_s), LineBudget(self._context)
        while (self._lines or self._is_waiting) and not budget.is_exhausted:
            if not self._lines:
                lines, ends_call, self._late_call_id = self._read_output(stopwatch)
                self._lines, self._is_waiting = deque(lines), not ends_call
                continue
            if self._late_call_id is not None:
                answer.late_call_ids[len(answer.lines)] = self._late_call_id
            answer.lines.append(self._lines.popleft())
            budget.charge_line(answer.lines[-1])
        self._waited_s = stopwatch.read_elapsed_s()
        answer.is_partial = bool(self._lines or self._is_waiting)

    def _read_output(self, stopwatch: Stopwatch) -> Output:
        if (output := self.session.read_output(stopwatch)) is None:
            if self._mode == "sim":
                self.session.interrupt_call()
            return Output([], ends_call=True)
        if output.ends_call:
            self._has_answered = True
            if self._mode == "standing" and self.status.state == "unresponsive":
                self._tracker.clear_failure()
        return output
