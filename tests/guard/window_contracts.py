"""Contracts of the congestion window, which CrossHair checks for all integer arguments."""

from crosshair import enforce

from gact.guard.window import (
    RoundSample,
    WindowState,
    build_window_limits,
    compute_window_bytes,
    decrease_window,
    increase_window,
)
from tests.guard.builders import CONFIG

# CrossHair emulates construction with object.__new__, which msgspec's types do not allow.
enforce.manual_constructor = lambda struct_type: struct_type

LIMITS = build_window_limits(CONFIG)


def check_increase(step: int, size_step: int, implied_step: int, index: int) -> bool:
    """A round in time at most doubles both the window and its own size, rounded up to a step.

    pre: 0 <= step <= LIMITS.max_step
    post: __return__
    """
    sample = RoundSample(size_step, 500, 1, index, False)
    after = increase_window(LIMITS, WindowState(step), (), sample, implied_step).step
    return after == step or step < after <= min(step + 4, size_step + 5, LIMITS.max_step)


def check_decrease(
    step: int, implied_step: int, leader: int, pending_leader: int, pending_step: int, is_own: bool
) -> bool:
    """A slow or failed round takes at most two octaves, and one other leader takes nothing.

    pre: 0 <= step <= LIMITS.max_step
    post: __return__
    """
    state = WindowState(step, (), pending_leader, pending_step)
    after = decrease_window(LIMITS, state, (), RoundSample(9, 0, leader, 0, is_own), implied_step)
    if not is_own and pending_leader in (-1, leader):
        return after.step == step
    return max(step - 8, 0) <= after.step <= step


def check_convergence(step: int, first_step: int, second_step: int) -> bool:
    """The rounds of two leaders that both imply a smaller window do lower it.

    pre: 0 < step <= LIMITS.max_step and first_step < step and second_step < step
    post: __return__
    """
    state = WindowState(step)
    for leader, implied_step in enumerate((first_step, second_step)):
        state = decrease_window(
            LIMITS, state, (), RoundSample(9, 0, leader, 0, False), implied_step
        )
    return state.step < step


def check_range(step: int, duration_ms: int, starts_span: bool) -> bool:
    """The window in force is never empty, and never exceeds `max_block_bytes`.

    pre: 0 <= step <= LIMITS.max_step
    post: __return__
    """
    state = WindowState(step, (RoundSample(9, duration_ms, 1, 0, False),))
    return 2048 <= compute_window_bytes(LIMITS, state, starts_span) <= CONFIG.max_block_bytes
