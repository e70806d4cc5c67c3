"""The `budget` check fails for each way in which a guard's token buckets can be broken."""

import pytest

from gact.checks.run import check_run
from tests.defects import injected
from tests.defects.experiments import script_advice
from tests.trace.builders import simulate_experiment

GUARD = {"success_streak_round_count": 2}
DEAD_NODE = {"kind": "crash", "nodes": "3", "window_s": [0, 1000]}
BASE = {"duration_s": 60, "guard": GUARD, "faults": [DEAD_NODE]}
BASE["cluster"] = {"leader_schedule": "round-robin"}
LONG_TIMEOUT = BASE | script_advice({"timeout_ms": 6000})
LONG_TIMEOUT["guard"] = GUARD | {"disabled_rules": ["leader-heartbeat"]}
DEAD_LEADER = BASE | script_advice({"leader_order": [3]})
DEAD_LEADER["guard"] = GUARD | {"disabled_rules": ["silent-nominee", "failed-nominee"]}
HELD_COMMANDS = script_advice({"leader_order": [0, 1]}) | {
    "duration_s": 90,
    "guard": GUARD | {"disabled_rules": ["recent-leader"]},
    "cluster": {"node_count": 7},
    "byzantine": [{"behavior": "censor", "nodes": "0-1", "sessions": [0, 1], "delay_ms": 500}],
}
SMALL_BATCH = script_advice({"batch_limit": 10}) | {
    "guard": GUARD | {"batch_limit_envelope": [10, 65536], "disabled_rules": ["batch-below-load"]}
}
SHORT_TIMEOUT = script_advice({"timeout_ms": 500}) | {
    "duration_s": 90,
    "guard": GUARD | {"disabled_rules": ["timeout-near-round-time", "timeout-short-for-batch"]},
    "byzantine": [{"behavior": "withhold-payload", "nodes": "3", "targets": "0-2"}],
}
SLOW_PEERS = script_advice({"peers": [1]}) | {
    "guard": GUARD,
    "cluster": {"node_count": 7, "direct_broadcast_bytes": 0, "fetch_delay_ms": 900},
    "byzantine": [{"behavior": "withhold-payload", "nodes": "1-2", "targets": "0"}],
}
WITHHELD_COMMITS = script_advice({"leader_order": [0, 1]}) | {
    "duration_s": 60,
    "guard": GUARD | {"disabled_rules": ["recent-leader"]},
    "cluster": {"node_count": 7, "protocol": "simplex"},
    # These leaders publish each QC in time, and no commit QC.
    "byzantine": [{"behavior": "stretch-timeout", "nodes": "0-1", "delay_ms": 2000}],
}
RESTART = {"kind": "crash", "nodes": "0", "window_s": [25, 26]}

CASES = {
    "waits-uncharged": (injected.ignore_waits, HELD_COMMANDS, "uses 'leader' advice"),
    "waits-uncounted": (injected.count_no_waits, HELD_COMMANDS, "the log and the stamps give"),
    "withheld-commits-uncharged": (
        injected.ignore_due_commits,
        WITHHELD_COMMITS,
        "uses 'leader' advice",
    ),
    "debt-forgiven": (injected.forgive_debt, DEAD_LEADER, "uses 'leader' advice"),
    "debt-lost-at-restart": (
        injected.lose_debt_at_restart,
        DEAD_LEADER | {"faults": [DEAD_NODE, RESTART]},
        "node 0 uses 'leader' advice",
    ),
    "extension-above-the-balance": (
        injected.ignore_balance("longer_timeout"),
        LONG_TIMEOUT,
        "extends its timeout by 4000 ms",
    ),
    "refill-too-fast": (
        injected.enforce_other_policy(budget_percent=2.0),
        LONG_TIMEOUT,
        "extends its timeout",
    ),
    "batch-limit-unmetered": (
        injected.ignore_balance("batch"),
        SMALL_BATCH,
        "uses 'batch-limit' advice",
    ),
    "peers-unmetered": (
        injected.ignore_balance("peers"),
        SLOW_PEERS,
        "uses 'peers' advice",
    ),
    "shorter-timeout-unmetered": (
        injected.ignore_balance("shorter_timeout"),
        SHORT_TIMEOUT,
        "uses 'shorter-timeout' advice",
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_broken_budget_fails(name, assert_detection):
    inject_defect, table, expected_message = CASES[name]
    assert_detection(inject_defect, table, "budget", expected_message)


def check_budget(directory, **tables):
    run_directory = simulate_experiment(directory, False, **tables) / "advised"
    return check_run(run_directory).promises["budget"]


@pytest.mark.parametrize(
    ("disk", "expected_status"),
    [
        ({"restart_disk": "empty"}, "fail"),
        ({"restart_disk": "old", "rollback_s": 20, "rollback_signing_record": True}, "pass"),
    ],
)
def test_debt_may_be_lost_only_with_the_record(tmp_path, monkeypatch, disk, expected_status):
    injected.lose_debt_at_restart(monkeypatch)
    faults = [DEAD_NODE, RESTART | disk]
    table = DEAD_LEADER | {"cluster": {"node_count": 7}, "faults": faults}
    assert check_budget(tmp_path, **table).status == expected_status


@pytest.mark.parametrize(
    "table",
    [
        {"advisor": {"kind": "none"}},
        {"guard": GUARD | {"level": "envelope-only"}},
        {"guard": GUARD | {"disabled_rules": ["cost-budget"]}},
    ],
)
def test_run_without_advice_or_budgets_is_not_checked(tmp_path, table):
    assert check_budget(tmp_path, duration_s=5, **table).status == "not_checked"
