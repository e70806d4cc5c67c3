"""The Simplex switch between advised and baseline mode, as one transition table."""

from typing import Literal

from msgspec import Struct

from gact.core.environment import Environment, Register
from gact.guard.policy import ModeLimits
from gact.guard.records import Mode

Alarm = Literal[
    "advised-leader-failed",
    "advised-leader-slow",
    "premature-timeout",
    "pending-too-old",
    "session-omitted",
]
Event = Literal["success", "miss", "success-streak", "consecutive-misses", "miss-window"] | Alarm

TRANSITIONS: dict[tuple[Mode, Event], Mode] = {
    ("baseline", "success-streak"): "advised",
    ("advised", "consecutive-misses"): "baseline",
    ("advised", "miss-window"): "baseline",
    ("advised", "advised-leader-failed"): "baseline",
    ("advised", "advised-leader-slow"): "baseline",
    ("advised", "premature-timeout"): "baseline",
    ("advised", "pending-too-old"): "baseline",
    ("advised", "session-omitted"): "baseline",
}
"""Any other pair retains the mode. A switch resets every counter."""


class ModeState(Struct, frozen=True, gc=False):
    """The counters are in registers, because per-node advice makes them differ between nodes."""

    mode: Mode = "baseline"
    reason: str = "start"


_WORD_BIT_COUNT = 60
_MAX_WORD_COUNT = 18  # holds the longest `guard.miss_window_round_count`

STREAK_COUNT = Register("streak_count")  # baseline mode: certified successes since the last miss
_MISS_COUNT = Register("miss_count")  # advised mode: consecutive misses
_WINDOW_MISS_COUNT = Register("window_miss_count")  # advised mode: the misses in the window
# The window, with a bit per evaluation. Bit 0 of word 0 is the latest one's.
WINDOW_WORDS = [Register(f"miss_window_{index}") for index in range(_MAX_WORD_COUNT)]


def retract_miss(streak_count: int, environment: Environment) -> None:
    """Remove the latest evaluation's miss from the window, and restore the streak before it."""
    is_miss = environment[WINDOW_WORDS[0]] % 2
    environment[WINDOW_WORDS[0]] -= is_miss
    environment[_WINDOW_MISS_COUNT] -= is_miss
    environment[STREAK_COUNT] = streak_count


def advance_mode(
    limits: ModeLimits,
    state: ModeState,
    is_success: bool,
    is_counted: int,
    alarm: Alarm | None,
    environment: Environment,
) -> ModeState:
    """`is_counted`: the evaluation enters a round on a QC, and accepts a hint for a new round."""
    event: Event = "success" if is_success else "miss"
    starts = range(0, limits.window_count, _WORD_BIT_COUNT)
    if state.mode == "baseline":
        environment[STREAK_COUNT] = environment[STREAK_COUNT] + is_counted if is_success else 0
        if environment[STREAK_COUNT] >= limits.streak_count:
            event = "success-streak"
    else:
        environment[_MISS_COUNT] = 0 if is_success else environment[_MISS_COUNT] + 1
        carry = int(not is_success)
        for index, start in enumerate(starts):
            word = 2 * environment[WINDOW_WORDS[index]] + carry
            modulus = 1 << min(limits.window_count - start, _WORD_BIT_COUNT)
            environment[WINDOW_WORDS[index]], carry = word % modulus, word // modulus
        environment[_WINDOW_MISS_COUNT] += (not is_success) - carry
        if environment[_MISS_COUNT] >= limits.fallback_count:
            event = "consecutive-misses"
        elif environment[_WINDOW_MISS_COUNT] >= limits.window_miss_limit:
            event = "miss-window"
        elif alarm is not None:
            event = alarm
    if (state.mode, event) not in TRANSITIONS:
        return state
    for register in (STREAK_COUNT, _MISS_COUNT, _WINDOW_MISS_COUNT, *WINDOW_WORDS[: len(starts)]):
        environment[register] = 0
    return ModeState(TRANSITIONS[state.mode, event], event)
