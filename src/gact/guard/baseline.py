"""The baseline controller. It reads no advice, and runs in both modes.

A leader can feign a slow or a failed round, but not a fast one. So a large increase of the timeout
needs confirmation, and shorter rounds revoke it. journal/timeout-schedule.md has the measurements.
"""

from bisect import bisect_left

from msgspec import Struct
from msgspec.structs import replace

from gact.core.facts import Facts, RoundSample
from gact.core.parameters import Parameters
from gact.core.views import SPAN_ROUND_COUNT
from gact.guard.window import (
    OCTAVE_STEP_COUNT,
    WindowLimits,
    WindowState,
    advance_window,
    compute_window_bytes,
    estimate_delay_ms,
)

_SLOW_VIEW_STEP_COUNT = 5  # for a failed view that shows a short timeout, not a faulty leader
_DELAY_STEP_COUNT = 3  # for a completed view, while no round is fast
# Consecutive views whose certificates take several timeouts to arrive call for the largest timeout.
_LONG_VIEW_EXPIRY_COUNT = 3
_TIMEOUT_ROUND_COUNT = 3  # the window lets a round last twice as long as the shortest
# No number of failed views outweighs one whose timeout sufficed for all rounds but its last.
_MAX_FAILURE_COUNT = SPAN_ROUND_COUNT - 1
_MAX_WINDOW_AGE = 8
"""Samples expire, or in a long storm each former leader would keep those of its own view."""
_STALL_VIEW_COUNT = 2
"""After this many failed views without a commit, blocks meet the capacity condition.

A window that warm connections carry can outlast the largest timeout on each new leader's cold ones.
"""


class ViewProgress(Struct, frozen=True, gc=False):
    slow_round_count: int = 0  # of those that were certified before the first expiry
    expiry_count: int = 0  # of the timer, up to _LONG_VIEW_EXPIRY_COUNT
    is_late: bool = False  # a QC or another expiry has followed the first expiry
    is_ended_early: bool = False  # by other nodes, and nothing has followed
    was_timer_late: bool = False  # the node's own sync has outlasted an expiry


class BaselineState(Struct, frozen=True, gc=False):
    timeout_exponent: int = 0
    window: WindowState = WindowState()
    starts_span: bool = False
    window_age: int = 0  # failed views since `window` changed, up to _MAX_WINDOW_AGE
    view: ViewProgress = ViewProgress()
    failure_count: int = 0  # failed views since the last completed one, up to _MAX_FAILURE_COUNT
    delay_exponent: int = 0  # a lower bound for `timeout_exponent`, until the next fast round
    stall_view_count: int = 0  # failed views since the last commit, up to _STALL_VIEW_COUNT

    @property
    def is_first_round(self) -> bool:
        """Stored subclasses of `BuiltinBaseline` read `starts_span` by this name."""
        return self.starts_span


class BuiltinBaseline(Struct, frozen=True):
    timeouts_ms: tuple[int, ...]  # by backoff exponent
    window: WindowLimits
    initial_state = BaselineState()

    def advance_state(self, state: BaselineState, facts: Facts) -> BaselineState:
        """Back off per failed view, not per expiry: an outage without a quorum adds nothing."""
        exponent, window = state.timeout_exponent, state.window
        lacks_votes = facts.was_abstaining and not state.view.is_late
        if facts.trigger == "tc" and (state.view.is_ended_early or lacks_votes):
            # Such a view shows nothing about the timeout or the window.
            return replace(state, starts_span=True, view=ViewProgress())
        if facts.round_sample is not None:
            timeout_ms = self._get_timeout_ms(state)
            window = advance_window(self.window, window, facts.round_sample, timeout_ms)
        age = state.window_age if window is state.window else 0
        starts_span = facts.round % SPAN_ROUND_COUNT == 1
        failure_count, delay_exponent = state.failure_count, state.delay_exponent
        view, is_progress = ViewProgress(), facts.has_committed and facts.trigger != "tc"
        stall_view_count = 0 if is_progress else state.stall_view_count + (facts.trigger == "tc")
        stall_view_count = min(stall_view_count, _STALL_VIEW_COUNT)
        if is_progress and self._has_slack(exponent, window, facts):
            exponent -= 1
        if facts.trigger == "tc":
            age = min(age + 1, _MAX_WINDOW_AGE)
            if age == _MAX_WINDOW_AGE:
                window = WindowState(window.step)
            max_exponent, step_count = len(self.timeouts_ms) - 1, 1
            if state.view.expiry_count == _LONG_VIEW_EXPIRY_COUNT and facts.failed_view_count > 1:
                step_count = max_exponent
            elif state.view.was_timer_late and facts.has_failed_view_block:
                step_count = delay_exponent = max_exponent  # no leader can feign that
            elif _is_timeout_too_short(state, facts):
                step_count, delay_exponent = _SLOW_VIEW_STEP_COUNT, max_exponent
            elif min(failure_count, state.view.slow_round_count) == _MAX_FAILURE_COUNT:
                step_count = 0  # the view has committed blocks, and its leader may gain from more
            exponent = min(max(exponent + step_count, facts.failed_view_count), max_exponent)
            failure_count = min(failure_count + 1, _MAX_FAILURE_COUNT)
        elif facts.trigger == "qc" and self.window.views.starts_view(facts.round):
            failure_count, delay_exponent = 0, delay_exponent + _DELAY_STEP_COUNT
            exponent = self._revoke_backoff(window.samples, exponent)
            if self.window.views.round_count == 1 and _is_qc_late(state.view):
                # In a longer view a TC would follow. Here only the commit is lost.
                exponent = min(state.timeout_exponent + 1, len(self.timeouts_ms) - 1)
        else:
            view = self._advance_view(state.view, facts)
        # Rounds that are slow at any block size lengthen the timeout before a view fails.
        delay_ms = estimate_delay_ms(self.window, window.samples)
        delay_exponent = self._limit_exponent(delay_ms, delay_exponent)
        return BaselineState(
            exponent,
            window,
            starts_span,
            age,
            view,
            failure_count,
            delay_exponent,
            stall_view_count,
        )

    def get_parameters(self, state: BaselineState, default: Parameters) -> dict[str, int]:
        window_bytes = compute_window_bytes(self.window, state.window, state.starts_span)
        if state.stall_view_count == _STALL_VIEW_COUNT and self.window.capacity_bytes:
            window_bytes = min(window_bytes, self.window.capacity_bytes)
        return {"timeout_ms": self._get_timeout_ms(state), "window_bytes": window_bytes}

    def _get_timeout_ms(self, state: BaselineState) -> int:
        return self.timeouts_ms[max(state.timeout_exponent, state.delay_exponent)]

    def _advance_view(self, view: ViewProgress, facts: Facts) -> ViewProgress:
        if facts.trigger == "timeout" or view.expiry_count:
            count = min(view.expiry_count + (facts.trigger == "timeout"), _LONG_VIEW_EXPIRY_COUNT)
            return replace(
                view,
                expiry_count=count,
                is_late=view.expiry_count > 0,
                is_ended_early=facts.is_view_ended_early,
                was_timer_late=view.was_timer_late or facts.is_timer_late,
            )
        sample = facts.round_sample
        if sample is not None and sample.duration_ms > self.window.fast_round_ms:
            return ViewProgress(view.slow_round_count + 1)
        return view

    def _revoke_backoff(self, samples: tuple[RoundSample, ...], exponent: int) -> int:
        """The last span refutes longer rounds before it, if its blocks were about as large."""
        latest = samples[-SPAN_ROUND_COUNT:]
        round_ms = max([sample.duration_ms for sample in latest], default=0)
        steps = [sample.size_step for sample in samples if sample.duration_ms > round_ms]
        if steps and max(steps) <= max(sample.size_step for sample in latest) + OCTAVE_STEP_COUNT:
            return self._limit_exponent(round_ms, exponent)
        return exponent

    def _has_slack(self, exponent: int, window: WindowState, facts: Facts) -> bool:
        """Whether recent rounds fit into two thirds of the next lower timeout.

        Empty blocks between large ones commit quickly, so one fast round shows nothing.
        """
        if exponent == 0:
            return False
        round_ms = max([facts.slow_round_ms, *(sample.duration_ms for sample in window.samples)])
        is_fast = round_ms <= self.window.fast_round_ms
        return is_fast or 3 * round_ms <= 2 * self.timeouts_ms[exponent - 1]

    def _limit_exponent(self, round_ms: int, exponent: int) -> int:
        """Return `exponent`, or a lower one that suffices for rounds of `round_ms`."""
        if round_ms <= self.window.fast_round_ms:
            return 0
        timeouts_ms = self.timeouts_ms
        max_exponent = min(exponent, len(timeouts_ms) - 1)
        return bisect_left(timeouts_ms, _TIMEOUT_ROUND_COUNT * round_ms, hi=max_exponent)


def _is_qc_late(view: ViewProgress) -> bool:
    return view.expiry_count > 0 and not view.is_ended_early


def _is_timeout_too_short(state: BaselineState, facts: Facts) -> bool:
    """A view that fails although a block arrived suggests so, but needs confirmation.

    Each earlier failure is one, and a late certificate or an unusually large block is another.
    Each slow round that the timeout sufficed for takes one more, because those are the rounds in
    which a faulty leader gains from a long timeout.
    """
    is_large = facts.round_sample is not None and all(
        facts.round_sample.size_step > sample.size_step + OCTAVE_STEP_COUNT
        for sample in state.window.samples
    )
    confirmation_count = state.failure_count + (state.view.is_late or is_large)
    return facts.has_failed_view_block and confirmation_count > state.view.slow_round_count
