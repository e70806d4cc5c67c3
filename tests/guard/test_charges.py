"""The exact charges of one evaluation, and the arithmetic of the balances."""

import pytest
from msgspec.structs import replace

from gact.core.parameters import Parameters
from gact.guard import budgets
from gact.guard.budgets import Balances, Charge
from gact.guard.charges import LeaderPace, list_charges
from gact.guard.hints import Hint
from gact.guard.intervals import LocalUsage, Usage, describe_interval
from gact.guard.limits import apply_hint
from gact.guard.omissions import SessionActivity, add_block, count_omitted_blocks, take_omission
from tests.guard.builders import ALLOWANCE, FACTS, OBSERVATION, create_policy

POLICY = create_policy()
USAGE = Usage("qc", round=0, committed_height=0, baseline_timeout_ms=2000)
LOCAL_USAGE = LocalUsage(timeout_ms=2000)
COMMIT = replace(OBSERVATION, committed_height=1)
ENDORSED = {"is_leader_advised": True, "is_leader_endorsed": True}
TIMEOUT = {"trigger": "timeout", "previous_round_us": 2_500_000}


@pytest.mark.parametrize(
    ("usage", "observation", "expected"),
    [
        ({"timeout_ms": 3000}, {"previous_round_us": 2_000_000}, []),
        ({"timeout_ms": 3000}, {"previous_round_us": 2_000_001}, [("longer-timeout", 1, True)]),
        ({"timeout_ms": 3000}, {"previous_round_us": 0}, [("longer-timeout", 800_000, True)]),
        (
            {"timeout_ms": 2500},
            TIMEOUT,
            [("longer-timeout", 500_000, True), ("shorter-timeout", 2_500_000, False)],
        ),
        ({"timeout_ms": 900}, TIMEOUT, [("shorter-timeout", 2_000_000, True)]),
        ({"trigger": "timeout"}, {}, [("longer-timeout", 400_000, False)]),
        (
            {"trigger": "timeout", "timeout_ms": 3000},
            {"previous_round_us": 2_000_000},
            [("longer-timeout", 2_000_000, False)],
        ),
        (ENDORSED, {"previous_round_us": 1_200_000}, [("leader", 200_000, True)]),
        ({"has_peers": True}, {"committed_height": 0}, [("peers", 400_000, True)]),
        ({"is_batch_reduced": True}, {"is_block_full": True}, [("batch-limit", 400_000, True)]),
        ({}, {"is_block_full": True, "committed_height": 0}, []),
        ({"omitted_block_count": 3}, {}, [("leader", 1_200_000, False)]),
    ],
)
def test_evaluation_after_2800_ms_is_charged(usage, observation, expected):
    shared = {name: usage[name] for name in usage if name not in LocalUsage._fields}
    local_usage = LOCAL_USAGE._replace(**{name: usage[name] for name in usage.keys() - shared})
    observation = replace(COMMIT, **observation)
    interval = describe_interval(replace(USAGE, **shared), local_usage, observation, 0)
    charges, _ = list_charges(POLICY, *interval, LeaderPace(), 2_800_000)
    assert charges == [Charge(*fields) for fields in expected]


@pytest.mark.parametrize(
    ("is_advised", "round_us", "expected_pace", "expected_losses_us"),
    [
        (False, 900_000, (600_000, 4, 50_000), []),
        (True, 400_000, (500_000, 3, 0), []),
        (True, 600_000, (500_000, 3, 145_000), []),
        (True, 900_000, (500_000, 3, 400_000), [45_000]),
    ],
)
def test_round_updates_the_pace(is_advised, round_us, expected_pace, expected_losses_us):
    usage, pace = replace(USAGE, is_leader_advised=is_advised), LeaderPace(500_000, 3, 50_000)
    observation = replace(COMMIT, previous_round_us=round_us)
    charges, pace = list_charges(
        POLICY, *describe_interval(usage, LOCAL_USAGE, observation, 0), pace, round_us
    )
    assert pace == LeaderPace(*expected_pace)
    assert [charge.lost_us for charge in charges] == expected_losses_us


def test_refill_is_one_percent_of_the_time():
    assert budgets.advance_balances(create_policy(), (0,) * 5, 10**8, []) == (10**6,) * 5


@pytest.mark.parametrize("balance_us", [0, 1])
def test_each_use_needs_a_positive_balance(balance_us):
    hint = Hint(1, timeout_ms=1500, batch_limit=20000, leader_order=(2,), peers=(3,))
    baseline = Parameters(2000, 50000, -1, ())
    for index, field in enumerate(("timeout_ms", "nominee", "batch_limit", "peers"), 1):
        balances_us = Balances(*[balance_us if use == index else 1 for use in range(5)])
        allowance = replace(ALLOWANCE, balances_us=balances_us)
        parameters = apply_hint(POLICY, hint, FACTS, baseline, False, allowance).parameters
        assert (getattr(parameters, field) != getattr(baseline, field)) == (balance_us == 1)


def test_debts_are_saved_if_and_only_if_their_steps_change():
    debts_ms = {250_000: 0, 1: 0, 0: 0, -1: 250, -250_000: 250, -250_001: 500}
    for old_us, old_ms in debts_ms.items():
        previous_us = (old_us, 0, 0, 0, 0)
        expected = (("longer-timeout", old_ms),) if old_ms else ()
        assert budgets.list_debts_ms(POLICY, previous_us) == expected
        for new_us, new_ms in debts_ms.items():
            is_changed = budgets.have_debts_changed(POLICY, previous_us, (new_us, 0, 0, 0, 0))
            assert is_changed == (old_ms != new_ms)


@pytest.mark.parametrize(("absent_count", "expected_count"), [(32, 32), (33, 0)])
def test_session_that_is_absent_for_over_32_blocks_has_stopped(absent_count, expected_count):
    activity = add_block(SessionActivity(), bytes([1, 16]))
    for index in range(absent_count):
        activity = add_block(activity, bytes([1, 0]))
        if index == 2:
            activity, is_omitted = take_omission(activity)
    assert is_omitted
    assert count_omitted_blocks(add_block(activity, bytes([1, 1]))) == expected_count


def test_block_sets_one_bit_per_session():
    activity = add_block(SessionActivity(), bytes([1, 0, 16, 15]))
    assert (activity.present[0], activity.busy) == (0b1101, 0b0100)
