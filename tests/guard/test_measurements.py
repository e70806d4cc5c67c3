"""The boundaries at which a node's clock readings change a decision."""

import pytest
from msgspec.structs import replace

from gact.core.effects import LOST_COUNTERS
from gact.core.hint import Hint
from gact.crypto.bitmaps import build_bitmap
from gact.guard.budgets import USES
from gact.guard.hints import decode_hint
from gact.guard.history import BlockEvents
from gact.guard.intervals import load_usage
from gact.guard.limits import apply_hint
from gact.guard.measurements import measure_interval
from gact.guard.mode import STREAK_COUNT, WINDOW_WORDS
from tests.guard.builders import (
    ALLOWANCE,
    FACTS,
    OBSERVATION,
    Guard,
    GuardDriver,
    assert_identical,
    create_policy,
)


def test_restart_keeps_each_debt_and_gains_nothing_from_the_downtime():
    driver = GuardDriver(debts_ms=(("leader", 750),), start_us=10**9)
    assert driver.guard.get_balances_us() == (0, 0, -750_000, 0, 0)


def test_lost_debts_count_as_two_views_at_the_largest_timeout():
    assert GuardDriver(debts_ms=LOST_COUNTERS).guard.get_balances_us() == (-48_000_000,) * 5


def test_decision_records_the_observation_and_the_arrivals():
    driver = GuardDriver()
    driver.advise_round(delay_ms=7)
    assert (driver.decision.observation.time_us, driver.decision.arrivals_us) == (400_000, (7_000,))


@pytest.mark.parametrize(("round_us", "expected_ms"), [(600_000, 1200), (600_001, 1300)])
def test_longest_round_bounds_the_timeout_until_the_next_epoch_ends(round_us, expected_ms):
    driver = GuardDriver()
    bounds_ms = []
    for time_us in [round_us] + [400_000] * 14:  # it first enters round 2
        driver.evaluate(previous_round_us=time_us)
        bounds_ms.append(driver.decision.min_timeout_ms)
    assert_identical(bounds_ms, [expected_ms] * 14 + [800])


@pytest.mark.parametrize(
    ("field", "limit_us"), [("previous_round_us", 1_000_000), ("oldest_pending_age_us", 4_000_000)]
)
@pytest.mark.parametrize(("excess_us", "expected_mode"), [(0, "advised"), (1, "baseline")])
def test_alarm_needs_a_time_above_its_limit(field, limit_us, excess_us, expected_mode):
    fields = {field: limit_us + excess_us, "was_previous_leader_advised": True}
    assert GuardDriver().enter_advised_mode().evaluate(**fields).mode == expected_mode


@pytest.mark.parametrize(("elapsed_ms", "expected_mode"), [(4000, "advised"), (4001, "baseline")])
def test_pending_age_counts_from_the_last_failed_view(elapsed_ms, expected_mode):
    driver = GuardDriver().enter_advised_mode()
    driver.evaluate("tc")
    assert driver.evaluate("qc", elapsed_ms, oldest_pending_age_us=10**8).mode == expected_mode


@pytest.mark.parametrize(
    ("elapsed_ms", "call_age_ms", "streak_count"), [(200, 400, 2), (201, 400, 1), (200, 401, 1)]
)
def test_miss_is_retracted_only_for_a_punctual_answer(elapsed_ms, call_age_ms, streak_count):
    driver = GuardDriver()
    driver.advise_round(delay_ms=100)
    driver.send_hint(300, call_age_ms=call_age_ms)
    assert not driver.evaluate("qc", elapsed_ms).is_success
    assert driver.evaluate().is_success
    assert driver.guard.environment[STREAK_COUNT] == streak_count


@pytest.mark.parametrize(("elapsed_ms", "miss_bits"), [(100, 0), (101, 0b10)])
def test_tc_may_overtake_the_answer_to_a_timeout_by_the_grace_period(elapsed_ms, miss_bits):
    driver = GuardDriver().enter_advised_mode()
    driver.send_hint()
    assert driver.evaluate("timeout", 2000).is_success
    driver.send_hint(200, call_delay_ms=2000)
    assert not driver.evaluate("tc", elapsed_ms).is_success
    assert driver.evaluate().is_success
    assert driver.guard.environment[WINDOW_WORDS[0]] == miss_bits


def test_timeout_does_not_restart_the_deadline():
    driver = GuardDriver()
    driver.send_hint(2200)
    driver.evaluate("timeout", 2000)
    assert driver.evaluate("tc").hint_decisions[0].rules == ("late",)


@pytest.mark.parametrize(("wait_ms", "expected"), [(3200, ()), (3201, ("late",))])
def test_hint_expires_during_a_pause(wait_ms, expected):
    driver = GuardDriver().enter_advised_mode()
    driver.send_hint(10)
    assert driver.evaluate("timeout", 10 + wait_ms).hint_decisions[0].rules == expected


def test_hint_for_a_skipped_round_is_late():
    driver = GuardDriver()
    driver.send_hint(5000, observed_round=3)
    assert driver.evaluate("qc", 5000, round=5).hint_decisions[0].rules == ("late",)
    driver.send_hint(observed_round=3)
    assert driver.evaluate("qc", round=6).hint_decisions[0].rules == ("late",)


@pytest.mark.parametrize("observed_round", [-1, 0])
def test_hint_for_a_round_before_the_start_is_late(observed_round):
    assert GuardDriver().advise_round(observed_round=observed_round).hint_decisions[0].rules == (
        "late",
    )


@pytest.mark.parametrize(("delay_ms", "expected"), [(7000, ()), (7001, ("late",))])
def test_long_deadline_and_call_delay_add_up_exactly(delay_ms, expected):
    driver = GuardDriver(advice_deadline_ms=5000)
    driver.send_hint(delay_ms, call_delay_ms=2000)
    assert driver.evaluate("qc", 8000).hint_decisions[0].rules == expected


def test_epoch_without_a_certified_round_or_an_interval_has_no_longest_round():
    guard = GuardDriver().guard
    policy = replace(guard.policy, round_interval_us=0)
    observation = replace(OBSERVATION, trigger="tc", round=9)
    events = BlockEvents(False, False, 0, None)
    usages = guard.state.usage, load_usage(guard.environment)
    measurement = measure_interval(policy, *usages, events, observation, False, guard.environment)
    assert measurement.facts.longest_round_ms == 0


def test_decision_has_all_balances_at_a_start_and_later_the_charged_ones():
    driver = GuardDriver(debts_ms=(("peers", 250),))
    assert driver.decision.balances_us == tuple(zip(USES, (0, 0, 0, 0, -250_000), strict=True))
    driver.evaluate()
    assert driver.decision.balances_us == ()
    driver.evaluate(is_block_full=True)
    assert driver.decision.balances_us == (("batch-limit", 8_000 - 400_000),)


def test_recent_voters_are_a_bitmap_with_the_lowest_ids_first():
    policy, baseline = replace(create_policy(), node_count=16), GuardDriver().decision.parameters
    allowance = replace(ALLOWANCE, recent_voters=build_bitmap([9], 16))
    limited = apply_hint(
        policy, Hint(1, leader_order=(14, 2, 9)), FACTS, baseline, False, allowance
    )
    assert (limited.parameters.nominee, limited.silent_nodes) == (9, (14, 2))


def test_bound_on_the_batch_limit_is_the_envelope_without_load():
    driver = GuardDriver()
    outcomes = [driver.evaluate(block_command_count=0) for _ in range(4)]
    assert outcomes[-1].min_batch_limit == 1000


@pytest.mark.parametrize(("evaluation_count", "expected"), [(6, ()), (7, ("late",))])
def test_hint_is_dated_by_the_last_seven_evaluations(evaluation_count, expected):
    driver = GuardDriver()
    for _ in range(evaluation_count):
        driver.evaluate(elapsed_ms=10)
    driver.send_hint(observed_round=1)
    assert driver.evaluate(elapsed_ms=10).hint_decisions[0].rules == expected


@pytest.mark.parametrize(("delay_ms", "expected"), [(500, ()), (501, ("late",))])
def test_deadline_of_an_earlier_round_counts_from_its_observation(delay_ms, expected):
    driver = GuardDriver()
    driver.evaluate(elapsed_ms=300)
    driver.send_hint(delay_ms, observed_round=1)
    assert driver.evaluate(elapsed_ms=600).hint_decisions[0].rules == expected


@pytest.mark.parametrize("observed_round", [0, 1])
def test_hint_that_precedes_the_first_evaluation_is_late(observed_round):
    guard = Guard(create_policy(), 0)
    guard.deliver_hint(0, decode_hint(b'{"observed_round":%d}' % observed_round))
    decision = guard.evaluate(replace(OBSERVATION, trigger="start"))
    assert decision.outcome.hint_decisions[0].rules == ("late",)
