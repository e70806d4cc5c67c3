"""Every protocol keeps every promise under each fault and behavior, memoized or not."""

from typing import get_args

import pytest

from benchmarks.memoization import find_memoization_difference
from gact.checks.run import check_run
from gact.explore.search import search_schedules
from gact.spec.faults import Behavior
from tests.runtime.sim.runs import FAULTS, build_spec, format_fault


def run_twice(directory, protocol, **tables):
    cluster = {"node_count": 7, "snapshot_interval_block_count": 8, "direct_broadcast_bytes": 0}
    guard = {"success_streak_round_count": 2}
    spec = build_spec(cluster=cluster | {"protocol": protocol}, guard=guard, **tables)
    assert find_memoization_difference(spec, directory) is None
    run = check_run(directory / "on")
    assert {name: item.violations for name, item in run.promises.items() if item.violations} == {}
    for name in ("agreement", "validity", "durability", "progress", "trace"):
        assert run.promises[name].status == "pass"
    assert run.metrics.acknowledged_count == run.metrics.offered_count
    return run


@pytest.mark.parametrize("fault", FAULTS, ids=format_fault)
def test_fault_breaks_no_promise(tmp_path, protocol, fault):
    run_twice(tmp_path, protocol, duration_s=14, faults=[fault | {"window_s": [4.01, 9]}])


@pytest.mark.parametrize("behavior", get_args(Behavior))
def test_behavior_breaks_no_promise(tmp_path, protocol, behavior):
    run = run_twice(
        tmp_path,
        protocol,
        advisor={"kind": "faulty-leaders"},
        byzantine=[{"behavior": behavior, "nodes": "f"}],
        faults=[{"nodes": "5-6", "window_s": [8, 13]}],
    )
    assert run.byzantine_action_counts[0] > 0


def test_random_schedules_break_no_promise(protocol):
    results = search_schedules(7, 10, {"cluster.protocol": protocol}, False, 1)
    assert dict(results) == {index: {} for index in range(10)}
