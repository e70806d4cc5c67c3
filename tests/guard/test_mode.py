"""Explores every reachable state of the shipped mode machine, beside an independent monitor."""

from itertools import product
from pathlib import Path
from typing import get_args

import pytest

from gact.guard.mode import TRANSITIONS, Alarm, ModeState, advance_mode
from gact.guard.policy import ModeLimits
from tests.guard.builders import create_policy

INPUTS = list(product([True, False], [True, False], [None, *get_args(Alarm)]))


class Registers(dict):
    """All of an environment that the mode machine uses."""

    def __missing__(self, register):
        return register.initial

    def freeze(self):
        return frozenset([item for item in self.items() if item[1]])


def explore_modes(limits):
    """Return the number of states and the switches taken.

    The monitor's state is the certified successes since the last miss or switch, in baseline
    mode, and the ages of the recent misses, in advised mode.
    """
    horizon = max(limits.window_count, limits.fallback_count)
    pending = [(ModeState(), frozenset(), 0, ())]
    visited, switches = set(pending), set()
    while pending:
        state, values, success_count, miss_ages = pending.pop()
        older_ages = tuple(age + 1 for age in miss_ages if age + 1 < horizon)
        for is_success, is_certified, alarm in INPUTS:
            count, ages = 0, ()
            if state.mode == "baseline":
                count = success_count + is_certified if is_success else 0
                must_switch = count == limits.streak_count
            else:
                ages = older_ages if is_success else (0, *older_ages)
                must_switch = (
                    alarm is not None
                    or ages[: limits.fallback_count] == tuple(range(limits.fallback_count))
                    or sum(age < limits.window_count for age in ages) >= limits.window_miss_limit
                )
            registers = Registers(values)
            next_state = advance_mode(limits, state, is_success, is_certified, alarm, registers)
            assert (next_state.mode != state.mode) == must_switch
            if must_switch:
                switches.add((state.mode, next_state.reason))
            successor = (
                next_state,
                registers.freeze(),
                *((0, ()) if must_switch else (count, ages)),
            )
            if successor not in visited:
                visited.add(successor)
                pending.append(successor)
    return len(visited), switches


def test_default_policy_switches_exactly_as_promised():
    state_count, switches = explore_modes(create_policy().mode_limits)
    assert state_count > 10_000
    assert switches == set(TRANSITIONS)


@pytest.mark.parametrize("fallback_count", [1, 2, 4])
def test_small_policies_switch_exactly_as_promised(fallback_count):
    for streak_count, window_count, miss_limit in product([1, 2, 5], [0, 1, 6], [1, 3, 8]):
        limits = ModeLimits(fallback_count, streak_count, window_count, miss_limit)
        assert ("baseline", "success-streak") in explore_modes(limits)[1]


def test_diagram_in_the_docs_is_the_transition_table():
    diagram = "stateDiagram-v2\n    [*] --> baseline\n" + "".join(
        f"    {source} --> {target}: {event}\n" for (source, event), target in TRANSITIONS.items()
    )
    page = Path(__file__).parents[2] / "docs/guide/policies.md"
    assert diagram + "```" in page.read_text(encoding="utf-8")


def test_counters_of_the_other_mode_stay_zero():
    limits, registers = create_policy().mode_limits, Registers()
    assert advance_mode(limits, ModeState(), False, True, None, registers) == ModeState()
    assert not registers.freeze()


@pytest.mark.parametrize("window_count", [59, 60, 61, 64, 121, 1024])
def test_long_window_holds_exactly_its_last_evaluations(window_count):
    limits = ModeLimits(3, 1, window_count, window_miss_limit=2)
    for distance, expected_mode in ((window_count - 1, "baseline"), (window_count, "advised")):
        state, registers = ModeState("advised"), Registers()
        for index in range(distance + 1):
            state = advance_mode(limits, state, 0 < index < distance, False, None, registers)
        assert state.mode == expected_mode
