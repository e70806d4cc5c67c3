import pytest
from msgspec.structs import replace

from gact.core.config import NO_NODE
from gact.core.parameters import Parameters
from gact.guard.policy import build_policy
from gact.spec.guard import GuardSpec
from tests.guard.builders import CONFIG, assert_identical, create_policy


@pytest.mark.parametrize(
    ("keys", "changes", "field", "expected"),
    [
        ({}, {}, "history_length", 6),
        ({}, {"round_interval_us": 0}, "history_length", 1024),
        ({"advice_deadline_ms": 1}, {"round_interval_us": 0}, "history_length", 1004),
        ({"slow_round_ms": 700}, {}, "slow_round_us", 700_000),
        ({}, {"round_interval_us": 100_000}, "slow_round_us", 1_000_000),
        ({}, {"round_interval_us": 600_000}, "slow_round_us", 1_500_000),
        ({"timeout_envelope_ms": (1, 10)}, {"base_timeout_us": 5_000}, "budget_step_ms", 1),
    ],
)
def test_default_is_derived_from_the_configuration(keys, changes, field, expected):
    policy = build_policy(GuardSpec(**keys), replace(CONFIG, **changes))
    assert_identical(getattr(policy, field), expected)


def test_miss_window_and_operator_rules_can_be_disabled():
    rules = [{"name": name, "when": ["hint.timeout_ms > 3000"]} for name in "ab"]
    policy = create_policy(forbid=rules, disabled_rules=["miss-window", "a"])
    assert policy.mode_limits.window_count == 0
    assert [rule.name for rule in policy.operator_rules] == ["b"]


def test_defaults_of_the_baseline_controller_advise_nothing():
    policy = create_policy(baseline_batch_limit=3000)
    assert policy.default_parameters == Parameters(2000, 3000, NO_NODE, ())
