"""A guard that lacks any one of its built-in rules, alarms or limits fails a promise."""

from typing import get_args

import pytest

from gact.spec.guard import OptionalRule
from tests.defects import injected, test_budget, test_guard
from tests.defects.experiments import inject_fault, script_advice

SEVEN_NODES = {"cluster": {"node_count": 7}}
CENSOR = {"behavior": "censor", "nodes": "1-2", "sessions": [0]}
SLOW_LEADER = {"behavior": "slow-leader", "nodes": "1", "delay_ms": 1200}
NOMINATE = script_advice({"leader_order": [1, 2]})
DEAD_LEADER = inject_fault("crash", "leader")


def build_table(*parts, disabled_rules=()):
    table = {"guard": {"success_streak_round_count": 2, "disabled_rules": list(disabled_rules)}}
    for part in parts:
        table |= part
    return table


def expect_alarm(name, *parts, **keys):
    return build_table(*parts, **keys), "fallback", f"although {name!r} holds"


def expect_limit(name, *parts, **keys):
    return build_table(*parts, **keys), "envelope", f"{name!r} must withhold"


CASES = {
    "timeout-near-round-time": (
        build_table(script_advice({"timeout_ms": 700, "batch_limit": 1000})),
        "envelope",
        "'timeout-near-round-time' matches: its bound is 900",
    ),
    "timeout-short-for-batch": (
        build_table(script_advice({"timeout_ms": 1000, "batch_limit": 65536})),
        "envelope",
        "'timeout-short-for-batch' matches",
    ),
    "batch-below-load": (
        build_table({"load": {"rate_per_s": 2000}, "duration_s": 4}),
        "envelope",
        "the bound of 'batch-below-load'",
    ),
    "miss-window": expect_alarm(
        "miss-window",
        script_advice({}, {"window_s": [4, 20], "timeout_ms": 1, "period_round_count": 1}),
    ),
    "advised-leader-failed": expect_alarm(
        "advised-leader-failed",
        NOMINATE,
        {"byzantine": [SLOW_LEADER | {"delay_ms": 9000}]},
    ),
    "advised-leader-slow": expect_alarm(
        "advised-leader-slow",
        NOMINATE,
        {"byzantine": [SLOW_LEADER | {"delay_ms": 700}]},
        {"network": {"round_trip_ms": [[300]]}},  # on a LAN, signals end the slow round first
    ),
    "premature-timeout": expect_alarm(
        "premature-timeout", script_advice({"timeout_ms": 1500}), DEAD_LEADER
    ),
    "pending-too-old": expect_alarm(
        "pending-too-old",
        script_advice({}),
        SEVEN_NODES,
        {"byzantine": [CENSOR]},
        # A retry sends so small a request to several nodes. Of a larger one, only one gets a copy.
        {"load": {"rate_per_s": 20, "session_count": 2, "key_count": 10}},
        {"guard": {"success_streak_round_count": 2, "max_pending_age_ms": 500}},
    ),
    "session-omitted": expect_alarm(
        "session-omitted", NOMINATE, SEVEN_NODES, {"byzantine": [CENSOR]}
    ),
    "timeout-hold": expect_limit("timeout-hold", script_advice({"timeout_ms": 2500}), DEAD_LEADER),
    "advised-leader-timeout": expect_limit(
        "advised-leader-timeout", script_advice({"timeout_ms": 2500, "leader_order": [0, 1, 2, 3]})
    ),
    "recent-leader": expect_limit("recent-leader", NOMINATE),
    "silent-nominee": expect_limit("silent-nominee", NOMINATE, inject_fault("crash", "1", (0, 20))),
    "failed-nominee": expect_limit(
        "failed-nominee",
        script_advice({"leader_order": [1]}),
        {"byzantine": [SLOW_LEADER | {"delay_ms": 9000}]},
        disabled_rules=["cost-budget"],
    ),
    "session-absent": expect_limit(
        "session-absent", NOMINATE, SEVEN_NODES, {"byzantine": [CENSOR]}
    ),
    "peer-slots": expect_limit("peer-slots", script_advice({"peers": [0, 1, 2, 3]})),
    "congestion-window": test_guard.CASES["advised-batch-lifts-the-window"][1:],
    "cost-budget": (test_budget.LONG_TIMEOUT, "budget", "extends its timeout"),
    "leader-heartbeat": (
        build_table(script_advice({"timeout_ms": 3000})),
        "envelope",
        "silent for",
    ),
    "early-timeout-quorum": test_guard.CASES["shortened-timeout-binds"][1:],
}


@pytest.mark.parametrize("rule", get_args(OptionalRule))
def test_ignored_rule_fails_a_promise(rule, assert_detection):
    table, promise, expected_message = CASES[rule]
    disabled_rules = (rule, *table.get("guard", {}).get("disabled_rules", ()))
    inject_defect = injected.enforce_other_policy(disabled_rules=disabled_rules)
    assert_detection(inject_defect, table, promise, expected_message)


def test_alarm_without_its_condition_fails_fallback(assert_detection):
    assert_detection(
        injected.enforce_other_policy(slow_round_ms=100),
        build_table(NOMINATE),
        "fallback",
        "but 'advised-leader-slow' does not hold",
    )


@pytest.mark.parametrize("factor", [1, 3])
def test_other_signal_timeout_of_an_advised_leader_fails_trace(factor, assert_detection):
    def inject_defect(patch):
        patch.setattr("gact.guard.limits._LEADER_ROUND_FACTOR", factor)

    table = build_table(NOMINATE, {"byzantine": [SLOW_LEADER | {"delay_ms": 9000}]})
    assert_detection(inject_defect, table, "trace", "signalled after")
