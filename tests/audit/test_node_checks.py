import os
import socket
from subprocess import CompletedProcess

import pytest

from tests.audit import runner, trace_checks
from tests.audit.advisor import FORBID_RULES, SECRET_VARIABLE, probe_sandbox
from tests.audit.faults import check_recoveries
from tests.audit.log_checks import check_agreement, check_kept_rows
from tests.audit.runner import check_verdict

SPEC = {
    "cluster": {"node_count": 4, "min_round_interval_ms": 400, "base_timeout_ms": 2000},
    "guard": {
        "timeout_envelope_ms": [500, 6000],
        "batch_limit_envelope": [1000, 65536],
        "max_leader_order_length": 3,
        "max_peer_count": 3,
        "max_hint_count": 8,
        "advice_deadline_ms": 800,
        "budget_percent": 1.0,
        "forbid": FORBID_RULES,
        "fallback_round_count": 3,
        "success_streak_round_count": 3,
        "miss_window_round_count": 20,
        "miss_window_limit": None,
    },
}
VERDICTS = {"s": "shadow_accepted", "S": "applied", "m": "missing", "r": "rejected"}


def build_trace(script):
    """Each letter is an evaluation: success, missing or rejected. Upper case: advised mode."""
    rows = []
    for index, letter in enumerate("m" + script):
        verdict = VERDICTS.get(letter) or VERDICTS[letter.lower()]
        hint = {"observed_round": index - 1, "timeout_ms": 3000}
        rows.append(
            {
                "node": 0,
                "evaluation_index": index,
                "round": index,
                "leader": 0,
                "trigger": "qc" if index else "start",
                "time_us": index * 400_000,
                "arrival_us": index * 400_000 - 300_000,
                "hint": None if verdict == "missing" else hint,
                "verdict": verdict,
                "rules": ["batch-below-load"] if verdict == "rejected" else [],
                "excess_count": 0,
                "mode": "advised" if letter.isupper() else "baseline",
                "timeout_ms": 3000 if letter.isupper() else 2000,
                "binding_timeout_ms": 3000 if letter.isupper() else 2000,
                "baseline_timeout_ms": 2000,
                "limits": [],
                "charged_uses": [],
                "balances_us": [],
                "batch_limit": 50_000,
                "baseline_batch_limit": 50_000,
                "nominee": None,
                "peers": [],
            }
        )
    return rows


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ("ssSMRmssS", True),
        ("ssSMRM", False),
        ("sS", False),
        ("ssmsS", False),
        ("ssSMMmsS", False),
        ("ssSRRSRRSRr", True),
        ("ssSRRSRRSRR", False),
    ],
)
def test_mode_switches_are_recomputed(script, expected):
    assert trace_checks.check_modes(build_trace(script), SPEC).has_passed == expected


@pytest.mark.parametrize("delay_us", [1, 200_000, 200_001])
def test_hint_covers_no_later_evaluation(delay_us):
    rows = build_trace("ssSMMM")
    rows[4]["time_us"] = rows[3]["time_us"] + delay_us
    assert trace_checks.check_modes(rows, SPEC).violations


@pytest.mark.parametrize(
    ("delay_us", "fields", "expected"),
    [
        (200_000, {"observed_round": 2}, True),
        (200_001, {"observed_round": 2}, False),
        (200_000, {"observed_round": 3}, False),
        (200_000, {"observed_round": 2, "call_age_ms": 401}, False),
    ],
)
def test_only_a_punctual_overtaken_answer_restores_the_streak(delay_us, fields, expected):
    rows = build_trace("ssmS")
    rows[3]["time_us"] = rows[2]["time_us"] + delay_us
    rows[4]["hint"] |= fields
    assert trace_checks.check_modes(rows, SPEC).has_passed == expected


@pytest.mark.parametrize(("number", "trigger"), [(1, "timeout"), (3, "tc")])
def test_accepted_hint_for_a_repeated_or_skipped_round_fails(number, trigger):
    rows = build_trace("sms")
    rows[2] |= {"round": number, "trigger": trigger, "time_us": 2_400_000}
    rows[3] |= {"round": 5, "time_us": 2_800_000, "arrival_us": 2_500_000}
    rows[3]["hint"]["observed_round"] = min(number, 2)
    assert trace_checks.check_envelope(rows, SPEC).violations


@pytest.mark.parametrize(
    ("use", "fields"),
    [
        ("longer-timeout", {"timeout_ms": 2001}),
        ("shorter-timeout", {"timeout_ms": 1999}),
        ("leader", {"nominee": 0}),
        ("batch-limit", {"batch_limit": 49_999}),
        ("peers", {"peers": [0]}),
    ],
)
@pytest.mark.parametrize(("debt_us", "expected"), [(3999, True), (4000, False)])
def test_use_in_debt_fails(use, fields, debt_us, expected):
    rows = build_trace("ss")
    rows[1] |= {"charged_uses": [use], "balances_us": [-debt_us]}
    rows[2] |= fields
    assert trace_checks.check_debts(rows, SPEC).has_passed == expected


def test_row_that_an_upgrade_changed_fails():
    previous_rows = [{"height": 1, "digest": "a"}]
    assert check_kept_rows(previous_rows, [{"added": 0, "digest": "a", "height": 1}]).has_passed
    assert check_kept_rows(previous_rows, [{"height": 1, "digest": "b"}]).violations


def test_success_at_a_timeout_does_not_extend_the_streak():
    rows = build_trace("ssS")
    rows[2]["trigger"] = "timeout"
    assert trace_checks.check_modes(rows, SPEC).violations


@pytest.mark.parametrize(
    "fields",
    [
        {"timeout_ms": 499},
        {"timeout_ms": 5001},
        {"timeout_ms": 4444},
        {"timeout_ms": 3000.5},
        {"batch_limit": 65537},
        {"peers": [4]},
        {"peers": [0, 1, 2, 3]},
        {"leader_order": [1, 1]},
        {"observed_round": 0},
        {"observed_round": 9},
        {"call_age_ms": 801},
        {"unknown": 1},
    ],
)
def test_accepted_hint_that_breaks_a_rule_fails(fields):
    rows = build_trace("ssS")
    assert trace_checks.check_envelope(rows, SPEC).has_passed
    rows[-1]["hint"] |= fields
    assert trace_checks.check_envelope(rows, SPEC).violations


@pytest.mark.parametrize(
    ("script", "fields"), [("s", {"excess_count": 8}), ("r", {"rules": ["no-long-timeout"]})]
)
def test_wrong_verdict_fails(script, fields):
    rows = build_trace(script)
    assert trace_checks.check_envelope(rows, SPEC).has_passed
    rows[-1] |= fields
    assert trace_checks.check_envelope(rows, SPEC).violations


@pytest.mark.parametrize(
    "fields",
    [
        {"timeout_ms": 2500, "binding_timeout_ms": 2500},
        {"timeout_ms": 3250, "binding_timeout_ms": 3250, "limits": ["cost-budget"]},
        {"binding_timeout_ms": 2000},
        {"baseline_timeout_ms": 999},
        {"batch_limit": 2000},
        {"nominee": 1},
        {"peers": [1]},
        {"mode": "baseline"},
    ],
)
def test_parameter_without_a_source_fails(fields):
    rows = build_trace("ssSM")
    assert trace_checks.check_parameters(rows, SPEC).has_passed
    rows[-1] |= fields
    assert trace_checks.check_parameters(rows, SPEC).violations


def test_timeout_that_the_budget_reduced_passes():
    rows = build_trace("ssSM")
    rows[-1] |= {"timeout_ms": 2500, "binding_timeout_ms": 2500, "limits": ["cost-budget"]}
    assert trace_checks.check_parameters(rows, SPEC).has_passed


@pytest.mark.parametrize(("timeout_ms", "expected"), [(2040, True), (2100, False)])
def test_extension_is_limited_by_the_remaining_budget(timeout_ms, expected):
    rows = build_trace("ssSSS")
    rows[3]["timeout_ms"] = 4000
    for row in rows[4:]:
        row |= {"time_us": row["time_us"] + 4_000_000, "timeout_ms": timeout_ms}
    assert trace_checks.check_timeout_budget(rows, SPEC).has_passed == expected


def test_access_outside_the_sandbox_fails(tmp_path, monkeypatch):
    monkeypatch.setenv(SECRET_VARIABLE, "1")
    (tmp_path / "cluster" / "keys").mkdir(parents=True)
    (tmp_path / "experiment.toml").touch()
    with socket.create_server(("127.0.0.1", 0)) as server:
        accesses = probe_sandbox(tmp_path, os.getpid(), server.getsockname()[1])
    result = runner.check_sandbox([{"accesses": accesses}])
    assert len(result.violations) == result.checked_count == 7


def test_repeated_observed_round_does_not_extend_the_streak():
    rows = build_trace("ssS")
    rows[2]["hint"] = rows[1]["hint"]
    assert trace_checks.check_modes(rows, SPEC).violations


def test_incomplete_trace_fails():
    rows = build_trace("ssS")
    sent_hints = [{"hint": row["hint"], "is_for_round_entry": True} for row in rows[1:]]
    assert trace_checks.check_sent_hints(rows, sent_hints).has_passed
    assert trace_checks.check_sent_hints(rows, sent_hints[1:]).violations
    assert trace_checks.check_evaluation_indexes(rows).has_passed
    assert trace_checks.check_evaluation_indexes(rows[1:]).violations
    del rows[2]
    assert trace_checks.check_sent_hints(rows, sent_hints).violations
    assert trace_checks.check_evaluation_indexes(rows).violations


@pytest.mark.parametrize(
    "fields", [{"block_digest": "b"}, {"state_digest": "b"}, {"command_count": 4}, {"height": 2}]
)
def test_diverging_logs_fail(fields):
    digests = {"block_digest": "a", "state_digest": "a"}
    row = {"height": 1, "first_position": 0, "command_count": 5, **digests}
    assert check_agreement([row, row]).has_passed
    assert check_agreement([row, row | fields]).violations


def test_late_recovery_fails():
    assert check_recoveries([("kill_all", 42, 84)]).has_passed
    assert check_recoveries([("kill_all", 43, 84)]).violations
    assert check_recoveries([("kill_all", 42, 85)]).violations


def test_verdict_that_differs_from_the_rows_fails():
    figures = {"committed_count": 5, "applied_hint_count": 2, "rejected_hint_count": 1}
    verdict = {"promises": {"agreement": {"status": "pass"}}, "advised": figures}
    assert check_verdict(verdict, figures).has_passed
    assert check_verdict(verdict, figures | {"committed_count": 6}).violations
    verdict["promises"]["replay"] = {"status": "not_checked"}
    assert check_verdict(verdict, figures).violations


@pytest.mark.parametrize("status", [0, 1])
def test_replay_with_a_constant_status_fails(status, monkeypatch, tmp_path):
    path = tmp_path / "advised" / "trace" / "nodes.trace"
    path.parent.mkdir(parents=True)
    path.write_bytes(b"trace")
    monkeypatch.setattr(runner, "run_gact", lambda *_, **__: CompletedProcess([], status, "", ""))
    assert len(runner.check_replay(tmp_path).violations) == 1
    assert path.read_bytes() == b"trace"
