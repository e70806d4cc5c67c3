"""The streak, the deadline and the stored debts on a simulated cluster."""

from pathlib import Path

import pytest

import gact
from gact.evidence.manifest import read_manifest
from gact.spec.loading import build_experiment
from tests.runtime.sim.runs import LIGHT_LOAD
from tests.support.trace_rows import iterate_decision_rows


def run_checked(output_directory, **tables):
    spec = build_experiment(
        {"load": LIGHT_LOAD, **tables}, base_directory=Path(__file__).parents[1] / "defects"
    )
    verdict = gact.run_experiment(spec, output_directory, runtime="sim", control=False)
    assert not verdict.list_failed_promises()
    return verdict


@pytest.mark.parametrize(("deadline_ms", "late_count"), [(800, 1), (60_000, 0)])
def test_single_hint_is_no_streak_for_a_node_that_catches_up(tmp_path, deadline_ms, late_count):
    verdict = run_checked(
        tmp_path,
        guard={"advice_deadline_ms": deadline_ms},
        duration_s=25,
        cluster={"node_count": 16},
        load={"rate_per_s": 100},
        advisor={"kind": "python", "target": "single_hint.py:SingleHint"},
        faults=[{"kind": "pause", "nodes": "2", "window_s": [4, 20]}],
    )
    assert verdict.advice.verdict_counts["shadow_accepted"] == 16 - late_count
    assert verdict.advice.rejection_counts == ({"late": late_count} if late_count else {})
    assert verdict.advised.mode_switch_count == 0


@pytest.mark.parametrize(
    ("preset", "deadline_ms", "latency_ms"), [("lan", 300, 1), ("wan", 20, 1), ("lan", 300, 350)]
)
def test_advisor_is_late_only_by_its_own_latency(tmp_path, preset, deadline_ms, latency_ms):
    advice = run_checked(
        tmp_path,
        duration_s=120,
        cluster={"node_count": 31},
        network={"preset": preset},
        guard={"advice_deadline_ms": deadline_ms},
        advisor={
            "kind": "scripted",
            "phases": [{"leader_order": list(range(16))}],
            "latency": dict.fromkeys(["p50_ms", "p99_ms", "p999_ms"], latency_ms),
        },
    ).advice
    if latency_ms < deadline_ms:
        assert not advice.rejection_counts
        assert advice.advised_leader_view_count >= 48
    else:
        assert (set(advice.rejection_counts), advice.advised_leader_view_count) == ({"late"}, 0)


@pytest.mark.parametrize("restart_disk", ["intact", "empty", "damaged"])
def test_debt_survives_a_restart_with_any_disk(tmp_path, restart_disk):
    run_checked(
        tmp_path,
        duration_s=80,
        cluster={"node_count": 13},
        guard={"disabled_rules": ["silent-nominee", "failed-nominee"]},
        advisor={
            "kind": "scripted",
            "phases": [{"leader_order": [1]}, {"window_s": [40, 80], "leader_order": [2, 3, 4]}],
        },
        faults=[
            {"kind": "crash", "nodes": "1", "window_s": [5, 38]},
            {
                "kind": "power_loss",
                "nodes": "0",
                "window_s": [45, 47],
                "restart_disk": restart_disk,
            },
        ],
    )
    run_directory = tmp_path / "advised"
    rows = iterate_decision_rows(
        run_directory, read_manifest(run_directory), time_range_us=(60_000_000, 80_000_000)
    )
    limited_nodes = {row.node for row in rows if "cost-budget" in row.limits}
    assert limited_nodes == {0, *range(2, 13)}
