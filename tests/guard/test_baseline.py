"""The baseline timeout. By default its ladder has steps of 8%, and a round of 500 ms is fast."""

import pytest
from msgspec.structs import replace

from gact.core.config import NO_NODE
from gact.guard.baseline import BaselineState, ViewProgress
from gact.guard.window import STEP_BYTES, RoundSample, WindowState
from tests.guard.builders import FACTS, GuardDriver, assert_identical, create_policy

POLICY = create_policy()
COARSE_POLICY = create_policy(baseline_timeout_growth_percent=50)  # 2,000, 3,000, 4,500, 6,000 ms
MAX_EXPONENT = 15


def build_coarse_policy(fast_round_ms):
    window = replace(POLICY.window, fast_round_ms=fast_round_ms)
    return replace(COARSE_POLICY, baselines=(replace(COARSE_POLICY.baselines[0], window=window),))


def build_sample(duration_ms, size_step=20, leader=1):
    return RoundSample(size_step, duration_ms, leader, 0, is_own=False)


def build_window(*samples):
    return WindowState(40, samples)


FAST, SLOW, FAILED = build_sample(500), build_sample(1750), build_sample(0)
FAST_WINDOW = build_window(*[FAST] * 8)


def advance_state(state, trigger="qc", index=1, has_committed=False, policy=POLICY, **fields):
    """`index` is that of the entered round within its view."""
    facts = replace(FACTS, trigger=trigger, round=21 + index, has_committed=has_committed, **fields)
    return policy.baselines[0].advance_state(state, facts)


def fail_view(state, **fields):
    return advance_state(state, "tc", 0, **{"has_failed_view_block": True} | fields)


def complete_view(state, samples):
    for index, sample in enumerate(samples, 1):
        state = advance_state(state, index=index % 4, round_sample=sample)
    return state


def get_baseline_parameters(policy, state):
    default = policy.default_parameters
    return replace(default, **policy.baselines[0].get_parameters(state, default))


def get_timeout_ms(state, policy=POLICY):
    return get_baseline_parameters(policy, state).timeout_ms


def test_backoff_stays_in_range_through_2000_failed_views_and_decays():
    driver = GuardDriver()
    values = [
        driver.evaluate(
            "tc", failed_view_count=count, previous_leader=count % 7, previous_block_bytes=4096
        ).parameters
        for count in range(2000)
    ]
    assert max(item.timeout_ms for item in values) == values[-1].timeout_ms == 6000
    assert {item.batch_limit for item in values} == {50000}
    parameters = values[-1]
    assert min(item.window_bytes for item in values) == parameters.window_bytes == 2048
    for _ in range(15):
        parameters = driver.evaluate(previous_block_bytes=parameters.window_bytes).parameters
    assert (parameters.timeout_ms, parameters.window_bytes) == (2000, 8 << 20)


def test_outage_without_a_quorum_adds_no_backoff():
    driver = GuardDriver()
    assert {driver.evaluate("timeout", 2000).parameters.timeout_ms for _ in range(2000)} == {2000}


def test_seven_silent_leaders_cost_under_20_s_of_timeouts_and_keep_the_batch_limit():
    driver = GuardDriver()
    values = [driver.evaluate("tc", was_previous_leader_seen=False).parameters for _ in range(6)]
    assert 2000 + sum(item.timeout_ms for item in values) < 20_000
    assert values[-1].batch_limit == 50000


def test_timeout_does_not_decay_while_rounds_need_it():
    driver = GuardDriver()
    for _ in range(10):
        grown_ms = driver.evaluate("tc").parameters.timeout_ms
    assert {driver.evaluate(elapsed_ms=3500).parameters.timeout_ms for _ in range(20)} == {grown_ms}


def test_timeout_reaches_its_cap_after_four_failed_views_whose_blocks_arrived():
    driver = GuardDriver()
    values = [driver.evaluate("tc", has_failed_view_block=True).parameters for _ in range(5)]
    assert [round(item.timeout_ms, -2) for item in values] == [2200, 3200, 4700, 6000, 6000]


def test_stretched_views_add_only_three_single_steps():
    state, exponents = BaselineState(window=FAST_WINDOW), []
    for _ in range(6):
        state = advance_state(complete_view(state, [SLOW] * 3), "timeout", 3)
        state = fail_view(state, round_sample=FAILED)
        exponents.append(state.timeout_exponent)
    assert exponents == [1, 2, 3, 3, 3, 3]
    assert (state.failure_count, state.view) == (3, ViewProgress())
    state = complete_view(state, [FAST] * 4)
    assert (get_timeout_ms(state), state.failure_count, state.view) == (2000, 0, ViewProgress())


LATE = ViewProgress(expiry_count=1, is_late=True)
FAILURES = {  # the state's fields, the facts' fields, the expected steps
    "unconfirmed": ({}, {}, 1),
    "second-failure": ({"failure_count": 1}, {}, 5),
    "no-block": ({"failure_count": 1}, {"has_failed_view_block": False}, 1),
    "late": ({"view": LATE}, {}, 5),
    "large-block": ({}, {"round_sample": build_sample(0, 25)}, 5),
    "twice-the-size": ({}, {"round_sample": build_sample(0, 24)}, 1),
    "slow-round": ({"failure_count": 1, "view": ViewProgress(1)}, {}, 1),
    "slow-round-and-two-failures": ({"failure_count": 2, "view": ViewProgress(1)}, {}, 5),
    "slow-round-and-late": ({"failure_count": 1, "view": ViewProgress(1, 1, True)}, {}, 5),
    "late-and-large": (
        {"view": ViewProgress(1, 1, True)},
        {"round_sample": build_sample(0, 40)},
        1,
    ),
    "three-slow-rounds": ({"failure_count": 3, "view": ViewProgress(3, 1)}, {}, 0),
    "three-slow-rounds-and-late": ({"failure_count": 3, "view": ViewProgress(3, 1, True)}, {}, 5),
    "three-slow-rounds-and-large": (
        {"failure_count": 3, "view": ViewProgress(3, 1)},
        {"round_sample": build_sample(0, 25)},
        5,
    ),
    "two-slow-rounds-and-no-block": (
        {"failure_count": 3, "view": ViewProgress(2, 1)},
        {"has_failed_view_block": False},
        1,
    ),
    "long-outage": ({"view": ViewProgress(1, 3, True)}, {"failed_view_count": 1}, 1),
    "two-long-views": ({"view": ViewProgress(1, 3, True)}, {"failed_view_count": 2}, MAX_EXPONENT),
    "two-expiries": ({"view": ViewProgress(1, 2, True)}, {"failed_view_count": 2}, 2),
    "restarted-node": ({}, {"failed_view_count": 7}, 7),
    "commit-at-the-tc": ({"timeout_exponent": 3}, {"has_committed": True}, 1),
}


@pytest.mark.parametrize("name", FAILURES)
def test_failed_view_adds_five_steps_only_if_confirmed(name):
    state_fields, fields, expected_count = FAILURES[name]
    state = BaselineState(window=FAST_WINDOW, **state_fields)
    step_count = fail_view(state, **fields).timeout_exponent - state.timeout_exponent
    assert_identical(step_count, expected_count)


@pytest.mark.parametrize(
    ("events", "expected"),
    [
        ([FAST, None], ViewProgress()),
        ([SLOW, FAST, build_sample(501)], ViewProgress(2)),
        ([SLOW, "timeout"], ViewProgress(1, 1, False)),
        ([SLOW, "timeout", SLOW], ViewProgress(1, 1, True)),
        (["timeout"] * 2, ViewProgress(0, 2, True)),
        (["timeout"] * 5, ViewProgress(0, 3, True)),
    ],
)
@pytest.mark.parametrize("expiry_index", [0, 1])
def test_view_counts_slow_rounds_until_its_first_expiry(events, expected, expiry_index):
    state = BaselineState()
    for event in events:
        if event == "timeout":
            state = advance_state(state, "timeout", expiry_index)
        else:
            state = advance_state(state, round_sample=event)
    assert_identical(state.view, expected)


@pytest.mark.parametrize(
    ("earlier", "latest", "expected_exponent"),
    [
        ([SLOW] * 4, [FAST] * 4, 0),
        ([FAST, build_sample(1750, 24), SLOW, FAST], [build_sample(500, 0), *[FAST] * 3], 0),
        ([FAST, build_sample(1750, 25), SLOW, FAST], [FAST] * 4, 9),
        ([build_sample(500, 40), SLOW, SLOW, SLOW], [FAST] * 4, 0),
        ([SLOW] * 4, [SLOW, *[FAST] * 3], 9),
        ([SLOW], [FAST] * 4, 0),
        ([SLOW] * 4, [FAST, build_sample(625), FAST, FAST], 0),
        ([SLOW] * 4, [FAST, build_sample(875), FAST, FAST], 4),
        ([SLOW] * 4, [FAST, build_sample(1625), FAST, FAST], 9),
        ([FAST] * 4, [FAST] * 4, 9),  # nothing shows what the failed views' blocks needed
    ],
)
def test_view_of_shorter_rounds_revokes_the_backoff_if_its_blocks_are_as_large(
    earlier, latest, expected_exponent
):
    state = BaselineState(9, build_window(*earlier))
    assert complete_view(state, latest[:3]).timeout_exponent == 9
    assert complete_view(state, latest).timeout_exponent == expected_exponent


@pytest.mark.parametrize("is_sampled", [False, True])
@pytest.mark.parametrize(
    ("fast_round_ms", "round_ms", "expected_exponent"),
    [(500, 2000, 1), (500, 2001, 2), (2500, 2500, 1), (2500, 2501, 2)],
)
def test_backoff_decays_if_rounds_fit_the_lower_timeout(
    fast_round_ms, round_ms, expected_exponent, is_sampled
):
    policy = build_coarse_policy(fast_round_ms)
    window = build_window(FAST, build_sample(round_ms), FAST) if is_sampled else WindowState()
    fields = {"policy": policy, "slow_round_ms": 0 if is_sampled else round_ms}
    state = BaselineState(2, window)
    assert advance_state(state, has_committed=True, **fields).timeout_exponent == expected_exponent
    assert advance_state(state, **fields).timeout_exponent == 2


def test_backoff_decays_to_the_base_timeout_and_no_further():
    state, exponents = BaselineState(2), []
    for _ in range(3):
        state = advance_state(state, has_committed=True)
        exponents.append(state.timeout_exponent)
    assert exponents == [1, 0, 0]


@pytest.mark.parametrize(
    ("exponent", "delay_ms", "expected_ms"),
    [(0, 750, 2000), (0, 1000, 3000), (0, 1001, 4500), (0, 3000, 6000), (2, 1000, 4500)],
)
@pytest.mark.parametrize("delay_exponent", [0, 3])
def test_timeout_covers_three_delays(exponent, delay_ms, expected_ms, delay_exponent):
    policy = build_coarse_policy(750)
    window = build_window(build_sample(delay_ms))
    state = BaselineState(exponent, window, delay_exponent=delay_exponent)
    assert get_timeout_ms(advance_state(state, index=0, policy=policy), policy) == expected_ms


def test_slow_views_add_three_steps_each_until_one_round_is_fast():
    state, exponents = BaselineState(window=FAST_WINDOW), []
    for _ in range(7):
        state = complete_view(state, [SLOW] * 4)
        exponents.append(POLICY.baseline_timeouts_ms.index(get_timeout_ms(state)))
    assert exponents == [0, 3, 6, 9, 12, 13, 13]
    assert_identical(advance_state(state, round_sample=FAST).delay_exponent, 0)


@pytest.mark.parametrize(("failure_count", "expected_ms"), [(0, 2160), (1, 6000)])
def test_confirmed_failure_covers_the_delay_at_once(failure_count, expected_ms):
    state = BaselineState(window=build_window(build_sample(3000)), failure_count=failure_count)
    assert get_timeout_ms(fail_view(state)) == expected_ms


def test_window_is_sized_for_the_timeout_in_force():
    window = build_window(build_sample(1750, 40))
    sample = RoundSample(40, 3000, 0, 0, is_own=True)
    steps = [
        advance_state(BaselineState(exponent, window), round_sample=sample).window.step
        for exponent in (0, MAX_EXPONENT)
    ]
    assert steps == [36, 41]


def test_samples_expire_at_the_eighth_failed_view_without_a_new_one():
    state, sample_counts = BaselineState(window=FAST_WINDOW), []
    for _ in range(9):
        state = fail_view(state)
        sample_counts.append(len(state.window.samples))
    assert sample_counts == [8] * 7 + [0, 0]
    assert (state.window, state.window_age) == (WindowState(40), 8)
    assert advance_state(state, "timeout").window_age == 8
    assert_identical(advance_state(state, round_sample=FAST).window_age, 0)


@pytest.mark.parametrize(("index", "expected_step"), [(0, 28), (1, 40), (2, 40), (3, 40)])
def test_only_the_first_block_after_a_slow_view_is_small(index, expected_step):
    state = advance_state(BaselineState(window=build_window(SLOW)), index=index)
    parameters = get_baseline_parameters(POLICY, state)
    assert parameters.window_bytes == STEP_BYTES[expected_step]
    assert (parameters.batch_limit, parameters.nominee, parameters.peers) == (50_000, NO_NODE, ())


@pytest.mark.parametrize(("round_ms", "expected_ms"), [(999, 2000), (1000, 2519)])
def test_view_that_others_end_before_half_of_the_timeout_adds_no_backoff(round_ms, expected_ms):
    driver = GuardDriver()
    driver.evaluate()
    driver.evaluate("timeout", round_ms, is_timeout_forced=True)
    timeout_ms = driver.evaluate("tc", failed_view_count=3).parameters.timeout_ms
    assert timeout_ms == pytest.approx(expected_ms, abs=1)


@pytest.mark.parametrize(("is_late", "expected_exponent"), [(False, 0), (True, 5)])
def test_view_in_which_the_node_abstains_counts_only_if_it_was_late(is_late, expected_exponent):
    view = ViewProgress(expiry_count=1 + is_late, is_late=is_late)
    state = fail_view(BaselineState(window=FAST_WINDOW, view=view), was_abstaining=True)
    assert (state.timeout_exponent, state.failure_count) == (expected_exponent, is_late)


def test_window_meets_the_capacity_condition_from_two_failed_views_until_a_commit():
    baseline = replace(POLICY.baselines[0], window=replace(POLICY.window, capacity_bytes=13_000))
    policy = replace(POLICY, baselines=(baseline,))
    state, windows_bytes = BaselineState(window=FAST_WINDOW), []
    for trigger, has_committed in [*[("tc", False)] * 3, ("qc", False), ("qc", True)]:
        state = advance_state(state, trigger, has_committed=has_committed, policy=policy)
        windows_bytes.append(get_baseline_parameters(policy, state).window_bytes)
    assert windows_bytes == [STEP_BYTES[40], 13_000, 13_000, 13_000, STEP_BYTES[40]]
