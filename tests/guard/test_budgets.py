"""Each bucket holds 2,000 ms, and a round of 400 ms refills 4 ms."""

import pytest

from gact.core.config import NO_NODE
from tests.guard.builders import GuardDriver

UNSEEN = {"was_previous_leader_seen": False}
LEADER_ALARMS = ["advised-leader-failed", "advised-leader-slow", "session-omitted"]


def evaluate_hint(driver, hint, *arguments, **fields):
    driver.send_hint(**hint)
    return driver.evaluate(*arguments, **fields)


def count_withheld_rounds(driver, hint):
    return next(
        index for index in range(5000) if "cost-budget" not in driver.advise_round(**hint).limits
    )


def run_advised_view(driver, rounds_ms=(400,) * 4, leader=2, **fields):
    """Enter the next view with an advised leader, and evaluate at the end of each given round."""
    hint = {"leader_order": [2]}
    while driver.observation.round % 4:
        driver.advise_round(**hint)
    fields |= {"leader": leader, "is_leader_advised": True}
    evaluate_hint(driver, hint, **fields)
    for index, round_ms in enumerate(rounds_ms):
        fields |= {"was_previous_leader_advised": True, "is_leader_advised": index < 3}
        evaluate_hint(driver, hint, "qc", round_ms, **fields)


def get_debts_ms(driver):
    return dict(driver.guard.saved_debts_ms[-1])


def test_timeout_is_extended_by_at_most_the_balance():
    hint = {"timeout_ms": 6000}
    driver = GuardDriver().enter_advised_mode(**hint)
    outcomes = [evaluate_hint(driver, hint, "qc", time_ms) for time_ms in (2000, 3200, 2750)]
    assert [outcome.parameters.timeout_ms for outcome in outcomes] == [4000, 2750, 2000]
    assert {(item.mode, item.limits) for item in outcomes} == {("advised", ("cost-budget",))}
    timeouts_ms = [driver.advise_round(**hint).parameters.timeout_ms for _ in range(44)]
    assert timeouts_ms == [2000] * 43 + [2250]


def test_node_pays_for_waiting_on_the_longer_timeouts_of_others():
    driver = GuardDriver()
    driver.evaluate("timeout", 2000, **UNSEEN)
    driver.evaluate("timeout", 2000, **UNSEEN)
    driver.evaluate("tc", 700, **UNSEEN)
    assert get_debts_ms(driver) == {"longer-timeout": 750}


def test_outage_leaves_a_bounded_debt():
    driver = GuardDriver()
    for _ in range(100):
        driver.evaluate("timeout", 2000, is_leader_advised=True)
    assert get_debts_ms(driver) == {"longer-timeout": 4000}


def test_pause_of_the_node_costs_no_more_than_the_extension():
    driver = GuardDriver().enter_advised_mode(timeout_ms=2500)
    driver.send_hint(60_000, observed_round=driver.observation.round + 1, timeout_ms=6000)
    assert driver.evaluate("qc", 60_000).parameters.timeout_ms == 3500


@pytest.mark.parametrize(
    ("hint", "fields", "expected_debt_ms"),
    [
        ({"timeout_ms": 1000}, {}, 1000),
        ({"timeout_ms": 1000}, UNSEEN, None),
        ({}, {"is_timeout_forced": True}, 4000),
        ({}, {"is_timeout_forced": True, **UNSEEN}, None),
        ({"timeout_ms": 2250}, {}, 4000),
        ({}, {}, None),
    ],
)
def test_timeout_of_a_leader_that_proposed_is_charged(hint, fields, expected_debt_ms):
    driver = GuardDriver(disabled_rules=["premature-timeout"]).enter_advised_mode(**hint)
    for _ in range(10):
        evaluate_hint(driver, hint, "timeout", 1000, **fields)
        evaluate_hint(driver, hint, "qc", 10)
    assert get_debts_ms(driver).get("shorter-timeout") == expected_debt_ms


@pytest.mark.parametrize(("budget_percent", "expected_round_count"), [(1, 395), (10, 34)])
def test_debt_is_repaid_before_the_use_returns(budget_percent, expected_round_count):
    hint = {"timeout_ms": 1800}
    driver = GuardDriver(budget_percent=budget_percent, disabled_rules=["premature-timeout"])
    driver.enter_advised_mode(**hint)
    evaluate_hint(driver, hint, "timeout", 1800)
    assert driver.advise_round(**hint).parameters.timeout_ms == 1800
    evaluate_hint(driver, hint, "timeout", 1803)
    assert count_withheld_rounds(driver, hint) == expected_round_count


@pytest.mark.parametrize(
    ("disabled_rules", "expected_ms"), [([], 2000), (["early-timeout-quorum"], 1000)]
)
def test_shortened_timeout_is_not_binding(disabled_rules, expected_ms):
    driver = GuardDriver(disabled_rules=disabled_rules).enter_advised_mode(timeout_ms=1000)
    parameters = driver.decision.parameters
    assert (parameters.timeout_ms, parameters.binding_timeout_ms) == (1000, expected_ms)


@pytest.mark.parametrize(("leader", "expected_debt_ms"), [(2, 4500), (3, 4000)])
def test_endorser_carries_the_whole_loss_of_an_advised_view(leader, expected_debt_ms):
    driver = GuardDriver(disabled_rules=LEADER_ALARMS).enter_advised_mode()
    run_advised_view(driver, (2000, 2000, 2000), leader)
    evaluate_hint(driver, {}, "timeout", 2000)
    assert get_debts_ms(driver) == {"leader": expected_debt_ms}
    outcomes = [driver.advise_round(leader_order=[4]) for _ in range(16)]
    assert {(item.mode, item.parameters.nominee) for item in outcomes} == {("advised", NO_NODE)}


@pytest.mark.parametrize(
    ("baseline_round_ms", "rounds_ms", "is_charged"),
    [
        (400, (460,) * 4, True),
        (400, (700, 400, 400, 100), True),
        (450, (520, 400, 400, 400), False),
        (700, (600,) * 4, False),
    ],
)
def test_advised_leaders_are_compared_with_baseline_leaders(
    baseline_round_ms, rounds_ms, is_charged
):
    driver = GuardDriver()
    for _ in range(300):
        driver.evaluate("qc", baseline_round_ms)
    for round_ms in rounds_ms * 20:
        driver.evaluate("qc", round_ms, is_leader_advised=True)
    assert ("leader" in get_debts_ms(driver)) == is_charged


@pytest.mark.parametrize(
    ("counts", "absent_block_count", "is_charged"),
    [([0, 200], 4, True), ([0, 0], 4, True), ([0, 0], 40, False), ([1, 200], 4, False)],
)
def test_omitted_session_is_charged_when_it_is_served(counts, absent_block_count, is_charged):
    driver = GuardDriver(disabled_rules=LEADER_ALARMS).enter_advised_mode()
    driver.evaluate(block_session_counts=bytes([16, 200]))
    run_advised_view(driver, block_session_counts=bytes(counts))
    for block_counts in [counts] * absent_block_count + [[200, 200]] * 3:
        driver.evaluate(block_session_counts=bytes(block_counts))
    assert get_debts_ms(driver) == ({"leader": 1000} if is_charged else {})


def test_full_blocks_withhold_only_smaller_batch_limits():
    driver = GuardDriver().enter_advised_mode()
    for _ in range(6):
        evaluate_hint(driver, {}, is_block_full=True)
    assert driver.advise_round(batch_limit=60000).parameters.batch_limit == 60000
    assert driver.advise_round(batch_limit=20000).parameters.batch_limit == 50000
    assert count_withheld_rounds(driver, {"batch_limit": 20000}) == 93


@pytest.mark.parametrize(("peers", "expected_peers"), [([2], ()), ([], (3,))])
def test_certified_rounds_without_their_blocks_are_charged_to_advised_peers(peers, expected_peers):
    driver = GuardDriver().enter_advised_mode(peers=peers)
    for _ in range(6):
        evaluate_hint(driver, {"peers": peers}, committed_height=20)
    assert driver.advise_round(peers=[3]).parameters.peers == expected_peers


@pytest.mark.parametrize("keys", [{"disabled_rules": ["cost-budget"]}, {"level": "envelope-only"}])
def test_ablation_charges_and_withholds_nothing(keys):
    hint = {"timeout_ms": 6000}
    driver = GuardDriver(**keys).enter_advised_mode(**hint)
    outcome = evaluate_hint(driver, hint, "qc", 5900)
    assert (outcome.parameters.timeout_ms, outcome.limits, get_debts_ms(driver)) == (6000, (), {})
