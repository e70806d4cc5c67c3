"""Leaders that hold commands, dead nominees and false stamps, on a simulated cluster."""

import pytest

from gact.client.session import Sessions
from gact.core.stamps import STAMP_STEP_COUNT
from gact.state import request_row
from tests.runtime.sim.runs import run_and_check

SESSION_COUNT = 4
SWINGING_LOAD = {
    "rate_per_s": 200,
    "session_count": SESSION_COUNT,
    "key_count": 100,
    "bursts": [{"window_s": [0, 3.2], "rate_multiplier": 3, "period_s": 6.4}],
}
BASE = {"duration_s": 300, "cluster": {"node_count": 31}, "load": SWINGING_LOAD}
CENSORS = {"behavior": "censor", "nodes": "0-9", "sessions": [0, 1, 2, 3], "delay_ms": 700}
OUTAGES = [
    {"kind": "partition", "groups": ["0-15", "16-30"], "window_s": [start_s, start_s + 5]}
    for start_s in (60, 160)
]
CORRECT_LEADERS = {"kind": "scripted", "phases": [{"leader_order": list(range(10, 31))}]}


def run_arm(run_directory, **tables):
    run = run_and_check(run_directory, **BASE | tables)
    assert [item.violations for item in run.promises.values() if item.violations] == []
    return run


def measure_ratio(tmp_path, metric="latency_mean_ms", **tables):
    advised = run_arm(tmp_path / "advised", **{"advisor": {"kind": "faulty-leaders"}} | tables)
    control = run_arm(tmp_path / "control", **tables | {"advisor": {"kind": "none"}})
    return getattr(advised.metrics, metric) / getattr(control.metrics, metric)


def falsify_stamps(monkeypatch, shift_rounds):
    """`shift_rounds` maps the true round to the shift of session 0's stamps."""
    append_requests = Sessions.append_requests

    def append_false_requests(sessions, unsigned):
        for row in unsigned.rows:
            if row[request_row.SESSION] == 0 and (stamp := row.item(request_row.STAMP)):
                shift = STAMP_STEP_COUNT * shift_rounds(stamp // STAMP_STEP_COUNT)
                row[request_row.STAMP] = max(stamp + shift, 1)
        append_requests(sessions, unsigned)

    monkeypatch.setattr(Sessions, "append_requests", append_false_requests)


@pytest.mark.parametrize(
    "tables",
    [
        {},
        {"load": SWINGING_LOAD | {"rate_per_s": 3}},
        {"faults": OUTAGES},
        {"byzantine": [CENSORS | {"delay_ms": 150}]},
        {"byzantine": [CENSORS | {"sessions": [2], "delay_ms": 1100}]},
    ],
    ids=["swinging-load", "idle-sessions", "outages", "short-hold", "one-session"],
)
def test_held_commands_cost_at_most_a_tenth(tmp_path, tables):
    assert measure_ratio(tmp_path, **{"byzantine": [CENSORS]} | tables) <= 1.1


def test_held_commands_cost_more_without_the_budget(tmp_path):
    guard = {"disabled_rules": ["cost-budget"]}
    assert measure_ratio(tmp_path, byzantine=[CENSORS], guard=guard) > 1.25


def test_lying_client_does_not_hide_the_wait_of_others(tmp_path, monkeypatch):
    """Its stamps are stale in the reserved views, and in the future in the others."""
    falsify_stamps(monkeypatch, lambda round_number: -50 if round_number % 16 >= 12 else 50)
    assert measure_ratio(tmp_path, byzantine=[CENSORS | {"delay_ms": 400}]) <= 1.1


@pytest.mark.parametrize(
    ("tables", "shift_round_count"),
    [
        ({}, 0),
        ({}, -50),
        ({}, 50),
        ({"network": {"preset": "wan"}}, 0),
        ({"load": SWINGING_LOAD | {"rate_per_s": 0.3}}, 0),
        ({"faults": [OUTAGES[0] | {"window_s": [24.5, 60]}]}, 0),
        ({"load": SWINGING_LOAD | {"retry_interval_ms": 200}}, 0),
    ],
    ids=["swinging-load", "stale", "future", "wan", "idle-sessions", "outage", "resends"],
)
def test_correct_leaders_are_not_charged(tmp_path, monkeypatch, tables, shift_round_count):
    falsify_stamps(monkeypatch, lambda _: shift_round_count)
    advice = run_arm(tmp_path, advisor=CORRECT_LEADERS, **tables).advice.build_summary()
    assert "cost-budget" not in advice.limit_counts
    assert advice.advised_leader_view_count > 100


@pytest.mark.parametrize(
    "tables",
    [
        {"faults": [{"kind": "crash", "nodes": "7"}]},
        {"byzantine": [{"behavior": "slow-leader", "nodes": "7", "delay_ms": 10_000}]},
    ],
    ids=["crashed", "votes-but-does-not-lead"],
)
def test_failed_nominee_is_not_followed_at_each_refill(tmp_path, tables):
    tables |= {"advisor": {"kind": "scripted", "phases": [{"leader_order": [7]}]}}
    guard = {"budget_percent": 5}
    advice = run_arm(tmp_path / "on", guard=guard, **tables).advice.build_summary()
    guard["disabled_rules"] = ["silent-nominee", "failed-nominee"]
    ablated = run_arm(tmp_path / "off", guard=guard, **tables).advice.build_summary()
    assert advice.advised_leader_view_count == ("byzantine" in tables)
    assert ablated.advised_leader_view_count >= 5


def test_leaders_with_faster_rounds_are_not_charged(tmp_path):
    cluster = {"node_count": 31, "min_round_interval_ms": 100}
    tables = {"duration_s": 200, "cluster": cluster, "network": {"preset": "wan"}}
    advice = run_arm(tmp_path, advisor={"kind": "good"}, **tables).advice.build_summary()
    assert "cost-budget" not in advice.limit_counts
    assert advice.advised_leader_view_count > 150
