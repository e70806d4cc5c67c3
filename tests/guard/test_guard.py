import copy
import pickle

import pytest
from msgspec.structs import replace

from gact.core.config import NO_NODE
from gact.core.parameters import UNLIMITED_BYTES, Parameters
from gact.guard.hints import Hint, encode_omission
from gact.guard.intervals import load_usage
from gact.guard.limits import apply_hint
from tests.guard.builders import ALLOWANCE, FACTS, GuardDriver, create_policy


def test_hints_are_shadowed_until_the_streak_completes():
    driver = GuardDriver()
    outcomes = [driver.advise_round(timeout_ms=1200) for _ in range(20)]
    assert [item.hint_decisions[0].verdict for item in outcomes] == ["shadow_accepted"] * 19 + [
        "applied"
    ]
    assert [item.parameters.timeout_ms for item in outcomes] == [2000] * 19 + [1200]


def test_values_are_held_through_two_misses():
    driver = GuardDriver().enter_advised_mode(timeout_ms=1200)
    outcomes = [driver.evaluate(), driver.advise_round(timeout_ms=1), driver.evaluate()]
    assert [item.parameters.timeout_ms for item in outcomes] == [1200, 1200, 2000]
    assert outcomes[-1].mode_reason == "consecutive-misses"


@pytest.mark.parametrize("delay_ms", range(0, 401, 50))
def test_silence_causes_the_fallback_at_the_third_evaluation(delay_ms):
    driver = GuardDriver().enter_advised_mode(delay_ms=delay_ms)
    assert [driver.evaluate().mode for _ in range(3)] == ["advised", "advised", "baseline"]


def test_hint_that_is_accepted_in_a_miss_does_not_cover_the_next_evaluation():
    driver = GuardDriver(level="envelope-only").enter_advised_mode()
    driver.send_hint(350)
    driver.advise_round(delay_ms=350, timeout_ms=1)
    driver.evaluate()
    assert driver.advise_round(timeout_ms=1).mode == "baseline"


@pytest.mark.parametrize("delay_ms", range(0, 801, 50))
def test_one_answer_in_two_rounds_never_completes_a_streak(delay_ms):
    driver = GuardDriver()
    for _ in range(30):
        assert driver.advise_round(delay_ms=delay_ms).mode == driver.evaluate().mode == "baseline"


def test_fallback_happens_while_a_round_is_stalled():
    driver = GuardDriver().enter_advised_mode()
    modes = [driver.evaluate("timeout", 2000).mode for _ in range(3)]
    assert modes == ["advised", "advised", "baseline"]


def test_two_bad_hints_to_one_good_fill_the_window():
    driver = GuardDriver().enter_advised_mode()
    outcomes = [driver.advise_round(timeout_ms=value) for value in [1, 1, 2000] * 3]
    assert [item.mode_reason for item in outcomes[6:8]] == ["success-streak", "miss-window"]


def test_uneven_rounds_of_a_leader_keep_the_streak():
    driver = GuardDriver()
    for _ in range(7):  # three of each four evaluations have a hint
        for delay_ms, elapsed_ms in [(400, 778), (300, 400), (300, 400), (300, 22)]:
            driver.send_hint(delay_ms)
            assert driver.evaluate(elapsed_ms=elapsed_ms).is_success == (delay_ms < elapsed_ms)
    assert driver.guard.mode == "advised"


def test_evaluation_without_a_hint_does_not_extend_the_streak():
    driver = GuardDriver()
    driver.send_hint()
    outcomes = [driver.evaluate(elapsed_ms=2) for _ in range(40)]
    assert [outcome.is_success for outcome in outcomes] == [True] + [False] * 39
    assert {outcome.mode for outcome in outcomes} == {"baseline"}
    assert [driver.advise_round().mode for _ in range(20)] == ["baseline"] * 19 + ["advised"]


def test_repeated_hint_extends_the_streak_once():
    driver = GuardDriver(success_streak_round_count=2)
    for _ in range(5):
        driver.send_hint(observed_round=1)
        outcome = driver.evaluate(elapsed_ms=2)
        assert (outcome.hint_decisions[0].verdict, outcome.mode) == ("shadow_accepted", "baseline")


def test_lines_that_the_host_omitted_are_counted_as_excess():
    driver = GuardDriver().enter_advised_mode()
    driver.send_line(encode_omission(24))
    outcome = driver.advise_round()
    assert (outcome.excess_count, [item.rules for item in outcome.hint_decisions]) == (
        24,
        [("rate",)],
    )
    driver.send_hint()
    driver.evaluate(elapsed_ms=2)
    driver.send_line(encode_omission(1))
    assert not driver.evaluate(elapsed_ms=2).is_success


def test_last_accepted_hint_supersedes_the_others():
    driver = GuardDriver().enter_advised_mode()
    driver.send_hint(batch_limit=20000)
    outcome = driver.advise_round(timeout_ms=1500)
    assert [item.verdict for item in outcome.hint_decisions] == ["superseded", "applied"]
    assert (outcome.parameters.timeout_ms, outcome.parameters.batch_limit) == (1500, 50000)


@pytest.mark.parametrize(
    ("event", "alarm"),
    [
        ({"trigger": "tc", "was_previous_leader_advised": True}, "advised-leader-failed"),
        ({"elapsed_ms": 1100, "was_previous_leader_advised": True}, "advised-leader-slow"),
        ({"trigger": "timeout"}, "premature-timeout"),
        ({"oldest_pending_age_us": 4_000_001}, "pending-too-old"),
    ],
)
def test_progress_monitor_falls_back_at_once(event, alarm):
    driver = GuardDriver().enter_advised_mode(timeout_ms=1200)
    driver.send_hint()
    outcome = driver.evaluate(**event)
    assert (outcome.is_success, outcome.mode, outcome.mode_reason) == (True, "baseline", alarm)


def test_dead_baseline_leader_only_holds_the_timeout_until_a_commit():
    driver = GuardDriver().enter_advised_mode(timeout_ms=1200)
    for trigger in ["timeout", "tc"] * 3:
        driver.send_hint(timeout_ms=1200)
        outcome = driver.evaluate(
            trigger, 1200, was_previous_leader_seen=False, oldest_pending_age_us=9_000_000
        )
        assert (outcome.mode, outcome.limits) == ("advised", ("timeout-hold",))
        assert outcome.parameters == outcome.baseline
    driver.send_hint(timeout_ms=1200)
    assert driver.evaluate(oldest_pending_age_us=9_000_000).parameters.timeout_ms == 1200


def test_nominee_skips_recent_leaders_and_reserved_views():
    driver = GuardDriver().enter_advised_mode()
    results = []
    for _ in range(8):  # rounds 22 to 29; view 8, from round 29, is reserved
        driver.send_hint(leader_order=[1, 2, 3])
        outcome = driver.evaluate(recent_leaders=(2,))
        results.append((outcome.parameters.nominee, outcome.limits))
    open_view, reserved_view = (3, ("recent-leader",)), (NO_NODE, ("reserved-view",))
    assert results == [open_view] * 3 + [reserved_view] * 4 + [open_view]


def test_advised_leader_gets_no_longer_timeout_and_peers_fill_half_of_the_slots():
    driver = GuardDriver().enter_advised_mode()
    driver.send_hint(timeout_ms=6000, peers=[1, 2, 3, 4, 5, 6])
    outcome = driver.evaluate(is_leader_advised=True)
    assert (outcome.parameters.timeout_ms, outcome.parameters.peers) == (2000, (1, 2, 3))
    assert outcome.limits == ("advised-leader-timeout", "peer-slots")


def test_million_future_rounds_take_bounded_memory():
    driver = GuardDriver().enter_advised_mode()
    for round_number in range(100, 1_000_100):
        driver.send_line(b'{"observed_round":%d}' % round_number)
    environment = copy.copy(driver.guard.environment)
    environment._scheme = None
    contents = (driver.guard.state, environment)
    assert len(pickle.dumps(contents)) < 4096
    outcome = driver.evaluate()
    assert {item.rules for item in outcome.hint_decisions} == {("future-round", "rate")}
    assert len(outcome.hint_decisions) + outcome.excess_count == 1_000_000
    assert driver.advise_round(timeout_ms=1500).parameters.timeout_ms == 1500


def test_nodes_that_decide_alike_have_equal_states():
    first, second = GuardDriver(node=0), GuardDriver(node=2)
    first.send_hint(delay_ms=1)
    second.send_hint(delay_ms=2)
    assert first.evaluate(elapsed_ms=401) == second.evaluate(elapsed_ms=402)
    assert first.guard.state == second.guard.state


@pytest.mark.parametrize(
    ("before", "after", "is_advised", "expected_reason"),
    [
        ([16, 200], [0, 200], True, "session-omitted"),
        ([16, 200], [0, 200], False, "success-streak"),
        ([15, 200], [0, 200], True, "success-streak"),
        ([16, 200], [0, 0], True, "success-streak"),
    ],
)
def test_advised_leader_must_not_omit_a_busy_session(before, after, is_advised, expected_reason):
    driver = GuardDriver().enter_advised_mode()
    outcomes = []
    for counts in [before] + [after] * 40:
        driver.send_hint()
        outcomes.append(
            driver.evaluate(
                block_session_counts=bytes(counts), was_previous_leader_advised=is_advised
            )
        )
    assert (outcomes[2].mode, outcomes[3].mode_reason) == ("advised", expected_reason)
    assert {outcome.mode for outcome in outcomes[23:]} == {"advised"}


@pytest.mark.parametrize("trigger", ["timeout", "tc"])
def test_timeout_is_held_through_certified_rounds_without_a_commit(trigger):
    driver = GuardDriver().enter_advised_mode(timeout_ms=3000)
    driver.evaluate(trigger)
    driver.send_hint(timeout_ms=3000)
    outcome = driver.evaluate(committed_height=20)
    assert outcome.limits == ("timeout-hold",)
    assert outcome.parameters.timeout_ms == (2160 if trigger == "tc" else 2000)


def test_values_at_their_limits_are_not_reported_as_limited():
    driver = GuardDriver()
    assert driver.evaluate().limits == ()
    driver.enter_advised_mode()
    for _ in range(6):  # this spends the budget for smaller batches
        driver.send_hint()
        driver.evaluate(is_block_full=True)
    assert driver.advise_round(timeout_ms=4000, batch_limit=50000, peers=[1, 2, 3]).limits == ()


def test_peer_slots_are_rounded_up():
    policy, baseline = replace(create_policy(), node_count=4), GuardDriver().decision.parameters
    limited = apply_hint(policy, Hint(1, peers=(1, 2, 3)), FACTS, baseline, False, ALLOWANCE)
    assert limited.parameters.peers == (1, 2)


@pytest.mark.parametrize(
    ("batch_limit", "is_full", "window_bytes", "disabled_rules", "expected"),
    [
        (60000, True, 4096, [], (4096, ("congestion-window",))),
        (60000, False, 4096, [], (4096, ())),
        (60000, True, 8 << 20, [], (8 << 20, ())),
        (None, True, 4096, [], (4096, ())),
        (60000, True, 4096, ["congestion-window"], (UNLIMITED_BYTES, ())),
        (None, True, 4096, ["congestion-window"], (4096, ())),
    ],
)
def test_window_limits_an_advised_batch(
    batch_limit, is_full, window_bytes, disabled_rules, expected
):
    limited = apply_hint(
        create_policy(disabled_rules=disabled_rules),
        Hint(1, batch_limit=batch_limit),
        replace(FACTS, was_previous_block_full=is_full),
        Parameters(2000, 50000, NO_NODE, (), window_bytes),
        is_timeout_held=False,
        allowance=ALLOWANCE,
    )
    assert (limited.parameters.window_bytes, limited.limits) == expected


def test_full_previous_block_traces_the_window_as_a_limit():
    driver = GuardDriver().enter_advised_mode(batch_limit=60000)
    assert driver.evaluate(was_previous_block_full=True).limits == ("congestion-window",)


@pytest.mark.parametrize(("batch_limit", "is_reduced"), [(49999, True), (50000, False)])
def test_only_a_batch_limit_below_the_baseline_counts_as_used(batch_limit, is_reduced):
    driver = GuardDriver().enter_advised_mode(batch_limit=batch_limit)
    assert load_usage(driver.guard.environment).is_batch_reduced == is_reduced
