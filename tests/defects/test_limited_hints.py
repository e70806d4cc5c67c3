"""A limit must not turn a legal hint into values that a forbid rule rejects."""

import pytest

from tests.defects.experiments import script_advice
from tests.defects.test_ignored_rules import DEAD_LEADER
from tests.plugins.test_plugins import RULE

COMPARISONS = ["hint.timeout_ms < 3000", "hint.batch_limit > 55000"]


def inject_defect(monkeypatch):
    monkeypatch.setattr("gact.guard.decision.review_limited_hint", lambda _, limited, __: limited)


@pytest.mark.parametrize("rule", ["timeout-short-for-batch", "joint", "Rule"])
def test_rules_judge_the_numbers_that_limits_leave(rule, assert_detection, tmp_path):
    table = script_advice({"timeout_ms": 6000, "batch_limit": 65536}) | DEAD_LEADER
    table["guard"] = guard = {"success_streak_round_count": 2}
    if rule == "joint":
        guard["forbid"] = [{"name": rule, "when": COMPARISONS}]
    elif rule == "Rule":
        (tmp_path / "lab.py").write_text(RULE.format(state=0, result=" and ".join(COMPARISONS)))
        table["plugins"] = {"rules": [f"{tmp_path}/lab.py:Rule"]}
    else:
        guard |= {"command_cost_us": 80, "baseline_batch_limit": 10_000}

    message = f"batch_limit = 65536, but the forbid rule {rule!r} matches"
    assert_detection(inject_defect, table, "envelope", message)


def test_rules_judge_the_peers_that_limits_leave(assert_detection):
    rules = [{"name": "trusted", "when": ["3 not in hint.peers"]}]
    table = script_advice({"peers": [0, 1, 3]}) | {"guard": {"forbid": rules}}
    assert_detection(inject_defect, table, "envelope", "peers = [0, 1], but the forbid rule")
