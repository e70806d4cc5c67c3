"""A node's trace alone determines each of its decisions and balances."""

import pytest
from msgspec.structs import asdict

from gact.core.parameters import NodeObservation
from gact.crypto.bitmaps import build_bitmap
from gact.evidence import entries
from gact.evidence.manifest import read_manifest
from gact.guard.hints import ReceivedHint, decode_hint, encode_omission
from gact.guard.policy import build_policy
from gact.spec.experiment import build_cluster_config
from gact.trace.conversion import convert_decision
from tests.guard.builders import Guard
from tests.support.trace_rows import iterate_decision_rows
from tests.trace.builders import read_records, simulate_experiment

GUARD_ENTRY_TYPES = (entries.Balance, entries.Backlog, entries.PendingSince, entries.Arrival)
TABLES = {
    "duration_s": 120,
    "cluster": {"node_count": 10, "leader_schedule": "round-robin"},  # dead leaders time out
    "guard": {"success_streak_round_count": 4, "budget_percent": 5},
    "load": {"rate_per_s": 400, "session_count": 3},
    "byzantine": [{"behavior": "censor", "nodes": "1-2", "sessions": [0, 1], "delay_ms": 900}],
    "faults": [
        {"kind": "crash", "nodes": "3", "window_s": [20, 50]},
        {"kind": "power_loss", "nodes": "5", "window_s": [24, 25]},  # in debt for node 3's view
        {"kind": "power_loss", "nodes": "0", "window_s": [60, 62]},
        {"kind": "pause", "nodes": "4", "window_s": [80, 90]},
    ],
    "advisor": {
        "kind": "scripted",
        "phases": [
            {"leader_order": [3, 1, 2, 4, 5], "timeout_ms": 3000, "peers": [5]},
            {"window_s": [100, 104], "hint_count": 12},
            {"window_s": [110, 112], "behavior": "malformed"},
        ],
    },
}


def list_evaluations(records):
    evaluations = [[]]
    for entry, value in records:
        if isinstance(entry, (*GUARD_ENTRY_TYPES, entries.Observation, entries.RecordedOutcome)):
            evaluations[-1].append((entry, value))
            if isinstance(entry, entries.RecordedOutcome):
                evaluations.append([])
    return evaluations[:-1]


def recompute_evaluation(guard, node, records):
    *_, (entry, time_us), (outcome, round_us) = records
    values = dict(records)
    arrivals_us = [value for item, value in records if item == entries.Arrival()]
    for hint, arrival_us in zip(outcome.hints, arrivals_us, strict=True):
        received = decode_hint(hint.raw)
        if "size" in hint.rules:  # the trace has only a prefix
            received = ReceivedHint(hint.raw, None, "size")
        guard.deliver_hint(arrival_us, received)
    if outcome.excess_count:
        guard.deliver_hint(time_us, decode_hint(encode_omission(outcome.excess_count)))
    node_count = guard.policy.node_count
    observation = NodeObservation(
        **asdict(entry),
        node=node,
        time_us=time_us,
        previous_round_us=round_us,
        backlog_count=values.get(entries.Backlog(), 0),
        oldest_pending_age_us=time_us - values.get(entries.PendingSince(), time_us),
        recent_voters=build_bitmap(set(range(node_count)) - set(outcome.silent_nodes), node_count),
        # Only the advisor reads these.
        voters=b"",
        leader_outcome=None,
        peer_delays=(),
    )
    return convert_decision(guard.evaluate(observation))


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    return simulate_experiment(tmp_path_factory.mktemp("run"), False, **TABLES) / "advised"


def test_each_decision_is_recomputed_from_the_trace(run_directory):
    spec = read_manifest(run_directory).spec
    config = build_cluster_config(spec)
    policy, limits, restart_debts = build_policy(spec.guard, config), set(), []
    for node, records in read_records(run_directory).items():
        for index, evaluation in enumerate(list_evaluations(records)):
            if evaluation[-2][0].trigger == "start":
                debts_ms = [(item.use, -value // 1000) for item, value in evaluation[:5]]
                guard = Guard(policy, node, debts_ms, config)
                restart_debts += [debt_ms for _, debt_ms in debts_ms if index]
            assert recompute_evaluation(guard, node, evaluation) == evaluation
            limits.update(evaluation[-1][0].limits)
    assert {"cost-budget", "silent-nominee", "timeout-hold"} <= limits
    assert max(restart_debts) > 0


def test_rows_have_the_balances_at_a_start_and_after_a_charge(run_directory):
    first, *rows = iterate_decision_rows(run_directory, read_manifest(run_directory), node=5)
    assert (len(first.charged_uses), set(first.balances_us)) == (5, {2_000_000})
    balances_us = [dict(zip(row.charged_uses, row.balances_us, strict=True)) for row in rows]
    assert min(item.get("leader", 0) for item in balances_us) < 0
    assert balances_us.count({}) > len(rows) // 2
