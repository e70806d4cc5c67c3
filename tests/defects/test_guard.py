"""Defects in the guard's decisions, and between the guard and consensus."""

from pathlib import Path

import pytest

from gact.spec.guard import ForbidSpec
from tests.defects import injected
from tests.defects.experiments import inject_fault, script_advice

GUARD = {"success_streak_round_count": 2}
VALID_HINT = script_advice({"timeout_ms": 1500, "batch_limit": 2000})
DEAD_LEADER = {"guard": GUARD, **inject_fault("crash", "leader")}
ILLEGAL_PEERS = {
    "cluster": {"node_count": 16, "direct_broadcast_bytes": 0},
    "duration_s": 5,
    **script_advice({"peers": [5, 5]}),
}
ILLEGAL_BATCH = {
    "guard": {"batch_limit_envelope": [30, 65536]},
    **script_advice({"batch_limit": 29}),
}
THIN_LINKS = {
    "duration_s": 8,
    "network": {"bandwidth_mbit_per_s": 10},
    "load": {"rate_per_s": 100, "command_size_bytes": 5000, "session_count": 2},
}
SINGLE_HINT = {
    "duration_s": 25,
    "cluster": {"node_count": 16},
    "advisor": {
        "kind": "python",
        "target": f"{Path(__file__).with_name('single_hint.py')}:SingleHint",
    },
    **inject_fault("pause", "2", (4, 20)),
}
REPEATED_HINT = {
    "duration_s": 25,
    "guard": {"advice_deadline_ms": 60_000},
    "advisor": {
        "kind": "python",
        "target": f"{Path(__file__).with_name('single_hint.py')}:RepeatedHint",
    },
}
SCALED_RULE = "hint.timeout_ms < 0.8 * observation.baseline_timeout_ms"


def reject_valid_hints(rule, **changes):
    return injected.enforce_other_policy(**changes), VALID_HINT, "envelope", f"{rule!r} does not"


CASES = {
    "rejected-peers-traced": (
        injected.apply_field_of_any_hint("peers", is_traced=True),
        ILLEGAL_PEERS,
        "trace",
        "a value for peers",
    ),
    "rejected-peers-relay": (
        injected.apply_field_of_any_hint("peers"),
        ILLEGAL_PEERS,
        "trace",
        "used node 5 as an advised peer",
    ),
    "rejected-peers-serve-sync": (
        injected.apply_value(peers=(1,)),
        script_advice({"peers": [1, 1]}) | inject_fault("crash", "2"),
        "trace",
        "node 2 selected the source 1,",
    ),
    "rejected-batch-limit-traced": (
        injected.apply_field_of_any_hint("batch_limit", is_traced=True),
        ILLEGAL_BATCH,
        "trace",
        "a value for batch_limit",
    ),
    "rejected-small-batch-limit": (
        injected.apply_field_of_any_hint("batch_limit"),
        ILLEGAL_BATCH,
        "trace",
        "left out a request that fits",
    ),
    "rejected-large-batch-limit": (
        injected.apply_field_of_any_hint("batch_limit"),
        {"guard": {"batch_limit_envelope": [20, 50]}, **script_advice({"batch_limit": 1000})},
        "trace",
        "with nominee -1, but its traced",
    ),
    "block-above-the-window": (
        injected.ignore_window,
        THIN_LINKS,
        "trace",
        "with nominee -1, but its traced",
    ),
    "advised-batch-lifts-the-window": (
        injected.enforce_other_policy(disabled_rules=("congestion-window",)),
        VALID_HINT,
        "envelope",
        "the congestion window is",
    ),
    "shortened-timeout-binds": (
        injected.enforce_other_policy(disabled_rules=("early-timeout-quorum",)),
        VALID_HINT,
        "envelope",
        "without a quorum's signals",
    ),
    "timer-1-percent-longer": (
        injected.apply_value(timeout_ms=2020),
        DEAD_LEADER | {"advisor": {"kind": "none"}},
        "trace",
        "fired after 2020 ms, but the traced timeout is 2000 ms",
    ),
    "late-signal": (
        injected.apply_value(timeout_ms=1700),
        DEAD_LEADER | VALID_HINT,
        "trace",
        "signalled after 1700 ms, but the traced timeout is 1500 ms",
    ),
    "early-signal": (
        injected.apply_value(timeout_ms=1400),
        DEAD_LEADER | VALID_HINT,
        "trace",
        "signalled after 1400 ms, but the traced timeout is 1500 ms",
    ),
    "no-signal": (
        injected.apply_value(timeout_ms=2000),
        DEAD_LEADER | VALID_HINT,
        "trace",
        "had not signalled",
    ),
    "narrower-envelope": reject_valid_hints("timeout-envelope", timeout_envelope_ms=(1501, 6000)),
    "shorter-deadline": reject_valid_hints("late", advice_deadline_ms=1),
    "higher-command-cost": reject_valid_hints("timeout-short-for-batch", command_cost_us=1000),
    "undeclared-rule": reject_valid_hints(
        "mine", forbid=(ForbidSpec(name="mine", when=(SCALED_RULE,)),)
    ),
    "higher-margin": (
        injected.enforce_other_policy(timeout_margin_percent=400),
        VALID_HINT,
        "envelope",
        "'timeout-near-round-time' does not match",
    ),
    "scaled-rule-ignored": (
        injected.enforce_other_policy(forbid=()),
        VALID_HINT | {"guard": {"forbid": [{"name": "mine", "when": [SCALED_RULE]}]}},
        "envelope",
        "'mine' matches",
    ),
    "advised-leader-in-a-reserved-view": (
        injected.reserve_no_view,
        script_advice({"leader_order": [0, 1, 2, 3]}),
        "envelope",
        "in the reserved view",
    ),
    "no-return-after-the-streak": (
        injected.enforce_other_policy(success_streak_round_count=10**6),
        {},
        "fallback",
        "stayed in baseline mode after a streak of 20",
    ),
    "streak-from-a-single-hint": (
        injected.count_any_success_toward_the_streak,
        REPEATED_HINT,
        "fallback",
        "node 2 entered advised mode",
    ),
    "streak-from-evaluations-without-a-hint": (
        injected.count_any_evaluation_toward_the_streak,
        SINGLE_HINT,
        "fallback",
        "is in advised mode after 19 consecutive misses",
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_defect_fails_its_promise(name, assert_detection):
    assert_detection(*CASES[name])
