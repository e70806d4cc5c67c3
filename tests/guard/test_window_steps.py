"""Single steps of the congestion window and the backoff, at the boundary of each rule.

Step 0 is 2 KiB, step 40 is 2 MiB, and a round of up to 500 ms is fast.
"""

import pytest
from msgspec.structs import replace

from gact.core.config import NO_NODE
from gact.guard import window
from gact.guard.window import RoundSample, WindowLimits, WindowState
from tests.guard.builders import CONFIG, OBSERVATION, assert_identical, create_policy

POLICY = create_policy(baseline_timeout_growth_percent=50)  # 2,000, 3,000, 4,500 and 6,000 ms
LIMITS = POLICY.window


def build_sample(size_step, duration_ms, leader=1, index=0):
    return RoundSample(size_step, duration_ms, leader, index, is_own=leader == 0)


FAST = build_sample(0, 500, leader=2)
SMALL = build_sample(32, 750, leader=0)
LARGE = build_sample(40, 1375, leader=0, index=1)


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"base_timeout_us": 4_000_000}, (8 << 20, 48, 40, 1000, 250)),
        ({"round_interval_us": 800_000}, (8 << 20, 48, 40, 1000, 125)),
        ({"base_timeout_us": 1000, "round_interval_us": 0}, (8 << 20, 48, 18, 1, 1)),
        ({"egress_bytes_per_s": 12 << 15}, (8 << 20, 48, 16, 500, 125)),
        ({"max_block_bytes": 4097}, (4097, 5, 5, 500, 125)),
    ],
)
def test_limits_follow_the_configuration(changes, expected):
    assert_identical(
        window.build_window_limits(replace(CONFIG, **changes)),
        WindowLimits(*expected, CONFIG.views),
    )


@pytest.mark.parametrize(
    ("trigger", "round_us", "expected"),
    [
        ("qc", 0, None),
        ("qc", 1, RoundSample(4, 500, 0, 3, False)),
        ("qc", 500_000, RoundSample(4, 500, 0, 3, False)),
        ("qc", 500_001, RoundSample(4, 625, 0, 3, True)),
        ("qc", 625_001, RoundSample(4, 750, 0, 3, True)),
        ("tc", 625_001, RoundSample(4, 0, 0, 0, False)),
    ],
)
def test_round_is_measured_in_steps(trigger, round_us, expected):
    fields = {"round": 5, "previous_leader": 0, "previous_block_bytes": 4096}
    observation = replace(OBSERVATION, trigger=trigger, previous_round_us=round_us, **fields)
    assert window.measure_round(LIMITS, observation) == expected


@pytest.mark.parametrize(
    ("step", "durations_ms", "expected_bytes"),
    [(40, [625] * 3, 256 << 10), (5, [500] + [625] * 4, 2048), (40, [500] + [625] * 3, 2 << 20)],
)
def test_view_without_a_fast_round_is_followed_by_a_probe(step, durations_ms, expected_bytes):
    state = WindowState(step, tuple(build_sample(0, item) for item in durations_ms))
    assert window.compute_window_bytes(LIMITS, state, starts_span=True) == expected_bytes


STEPS = {
    "failed-empty-block": ((40, ()), build_sample(0, 0), (40, NO_NODE, 0)),
    "failed-small-block": ((4, ()), build_sample(1, 0), (4, 1, 0)),
    "failed-block-implies-a-third": ((40, ()), build_sample(40, 0), (40, 1, 33)),
    "second-leader-confirms": ((40, (), 5, 36), build_sample(40, 0), (36, 1, 33)),
    "congestion-continues": ((40, (), 5, 40), build_sample(40, 0), (33, 1, 33)),
    "slow-empty-block": ((20, (FAST,), 5, 15), build_sample(0, 1500), (20, 5, 15)),
    "bounded-decrease": ((None, (FAST,)), build_sample(1, 1500), (40, 1, 32)),
    "at-two-delays": ((40, (FAST,)), build_sample(40, 1000), (41, NO_NODE, 0)),
    "above-two-delays": ((40, (FAST,)), build_sample(40, 1125), (40, 1, 39)),
    "at-the-timeout-margin": ((40, ()), build_sample(40, 1750), (41, NO_NODE, 0)),
    "above-the-timeout-margin": ((40, ()), build_sample(40, 1875), (40, 1, 39)),
    "own-small-block": ((40, (FAST, SMALL)), LARGE, (42, NO_NODE, 0)),
    "oldest-small-block": ((40, (SMALL, FAST)), replace(LARGE, index=3), (42, NO_NODE, 0)),
    "above-a-quarter": ((40, (FAST, replace(SMALL, size_step=33))), LARGE, (38, 0, 38)),
    "small-block-of-another-view": ((40, (FAST, SMALL)), replace(LARGE, index=0), (38, 0, 38)),
    "small-block-of-another-leader": ((40, (FAST, replace(SMALL, leader=1))), LARGE, (38, 0, 38)),
    "follower-ignores-the-small-block": (
        (40, (FAST, build_sample(32, 750))),
        build_sample(40, 1375, index=1),
        (40, NO_NODE, 0),
    ),
    "small-block-at-the-target": (
        (40, (FAST, replace(SMALL, duration_ms=1750))),
        replace(LARGE, duration_ms=1750),
        (41, NO_NODE, 0),
    ),
    "twice-the-certified-size": ((40, ()), build_sample(36, 500), (41, NO_NODE, 0)),
    "largest-step": ((48, ()), build_sample(48, 500), (48, NO_NODE, 0)),
    "whole-view-refutes": ((40, (), 5, 36), build_sample(0, 500, 1, 3), (40, NO_NODE, 0)),
    "part-of-a-view": ((40, (), 5, 36), build_sample(0, 500, 1, 2), (40, 5, 36)),
    "view-of-the-same-leader": ((40, (), 5, 36), build_sample(0, 500, 5, 3), (40, 5, 36)),
}


@pytest.mark.parametrize(("duration_ms", "expected_step"), [(1375, 41), (1500, 39)])
def test_target_allows_for_the_declared_round_trip(duration_ms, expected_step):
    limits = window.build_window_limits(replace(CONFIG, max_round_trip_us=250_000))
    sample = build_sample(40, duration_ms, leader=0)
    assert (
        window.advance_window(limits, WindowState(40, (FAST,)), sample, 2000).step == expected_step
    )


@pytest.mark.parametrize("name", STEPS)
def test_sample_sets_the_step_and_the_pending_decrease(name):
    fields, sample, expected = STEPS[name]
    state = window.advance_window(LIMITS, WindowState(*fields), sample, 2000)
    assert (state.step, state.pending_leader, state.pending_step) == expected
    assert state.samples == ((*fields[1], sample) if sample.duration_ms else fields[1])


def test_target_is_rounded_down_to_a_millisecond():
    state = window.advance_window(LIMITS, WindowState(40), build_sample(40, 3501), timeout_ms=2001)
    assert state.pending_step == 35
