import pytest

from gact.core.config import NO_NODE
from tests.guard.builders import GuardDriver

FAILURE = {"previous_leader": 2, "was_previous_leader_advised": True}
DISABLED_RULES = ["advised-leader-failed", "cost-budget"]


def nominate_after(driver, elapsed_ms):
    """Return the outcome for the order [2, 3], in a view that does not precede a reserved one."""
    driver.send_hint(elapsed_ms, observed_round=driver.observation.round + 1, leader_order=[2, 3])
    outcome = driver.evaluate("qc", elapsed_ms)
    assert "reserved-view" not in outcome.limits
    return outcome.parameters.nominee, outcome.limits


@pytest.mark.parametrize(
    ("voters", "disabled_rules", "expected"),
    [
        (0b0000100, [], (2, (), ())),
        (0b1111011, [], (3, ("silent-nominee",), (2,))),
        (0b1110011, [], (NO_NODE, ("silent-nominee",), (2, 3))),
        (0, ["silent-nominee"], (2, (), ())),
    ],
)
def test_nominee_must_have_signed_a_recent_certificate(voters, disabled_rules, expected):
    driver = GuardDriver(disabled_rules=disabled_rules).enter_advised_mode()
    driver.send_hint(leader_order=[2, 3])
    outcome = driver.evaluate(recent_voters=bytes([voters]))
    assert (outcome.parameters.nominee, outcome.limits, outcome.silent_nodes) == expected


@pytest.mark.parametrize(("failure_count", "backoff_ms"), [(1, 400_000), (2, 800_000)])
def test_backoff_doubles_with_each_failure(failure_count, backoff_ms):
    driver = GuardDriver(
        disabled_rules=DISABLED_RULES, success_streak_round_count=2
    ).enter_advised_mode()
    for _ in range(failure_count):
        driver.send_hint()
        driver.evaluate("tc", **FAILURE)
    assert nominate_after(driver, backoff_ms - 1) == (3, ("failed-nominee",))
    assert nominate_after(driver, 1) == (2, ())


@pytest.mark.parametrize(
    ("trigger", "fields", "disabled_rules"),
    [
        ("timeout", FAILURE, []),
        ("tc", {"previous_leader": 2}, []),
        ("tc", FAILURE, ["failed-nominee"]),
    ],
)
def test_only_an_advised_view_with_a_timeout_certificate_starts_a_backoff(
    trigger, fields, disabled_rules
):
    driver = GuardDriver(disabled_rules=DISABLED_RULES + disabled_rules).enter_advised_mode()
    driver.evaluate(trigger, **fields)
    assert nominate_after(driver, 400) == (2, ())


def test_order_with_only_the_current_leader_meets_no_limit():
    driver = GuardDriver().enter_advised_mode()
    assert {driver.advise_round(leader_order=[1]).limits for _ in range(16)} == {()}


def list_absent_blocks(blocks, is_leader_advised=True):
    """Return the indexes of the blocks that withhold a nominee."""
    driver, indexes = GuardDriver(session_count=2).enter_advised_mode(), []
    for index, (counts, is_full) in enumerate(blocks):
        driver.send_hint(leader_order=[2, 3])
        outcome = driver.evaluate(
            block_session_counts=bytes(counts),
            is_block_full=is_full,
            is_leader_advised=is_leader_advised,
        )
        if outcome.parameters.nominee == NO_NODE and "reserved-view" not in outcome.limits:
            assert outcome.limits == ("session-absent",)
            indexes.append(index)
    return indexes


@pytest.mark.parametrize(
    ("first_counts", "later_block", "expected_count"),
    [
        ([16, 16], ([16, 0], False), 12),  # 16 blocks, but one view in four precedes a reserved one
        ([16, 16], ([0, 0], False), 12),
        ([16, 16], ([16, 1], False), 0),
        ([16, 15], ([16, 0], False), 0),
        ([16, 16], ([16, 0], True), 0),
    ],
)
def test_absence_of_a_busy_session_withholds_nominees_for_16_blocks(
    first_counts, later_block, expected_count
):
    indexes = list_absent_blocks([(first_counts, False)] + [later_block] * 40)
    assert len(indexes) == expected_count
    assert all(1 <= index <= 16 for index in indexes)


def test_advice_may_replace_a_censoring_baseline_leader():
    blocks = [([16, 16], False)] + [([16, 0], False)] * 8
    assert list_absent_blocks(blocks, is_leader_advised=False) == []
