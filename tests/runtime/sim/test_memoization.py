"""`simulator.memoize` changes neither the trace nor the client records."""

from pathlib import Path
from typing import get_args

import pytest
from msgspec.structs import replace

from benchmarks.memoization import NIGHT_DIRECTORY, find_memoization_difference, shorten_scenario
from gact.checks.run import check_run
from gact.evidence.entries import RecordedEvent, RecordedOutcome
from gact.explore.search import build_schedule
from gact.runtime.sim.experiment import run_sim
from gact.runtime.sim.symbols import Symbol
from gact.spec.faults import Behavior, FaultKind, RestartDisk
from gact.spec.loading import load_experiment
from gact.state.machine import Table, restore_state
from tests.runtime.sim.runs import FAULTS, build_spec, format_fault
from tests.trace.builders import read_records

CASE_DIRECTORY = Path(__file__).parents[2] / "faults/catch_up_cases"
CLUSTER = {"node_count": 10, "snapshot_interval_block_count": 8, "direct_broadcast_bytes": 0}


def assert_equal_runs(directory, **tables):
    spec = build_spec(cluster=CLUSTER, **{"guard": {"success_streak_round_count": 2}} | tables)
    assert find_memoization_difference(spec, directory) is None


def list_entries(run_directory, entry_type):
    records = read_records(run_directory).values()
    return [entry for items in records for entry, _ in items if isinstance(entry, entry_type)]


def test_faults_include_each_kind_and_disk_state():
    assert {fault["kind"] for fault in FAULTS} == set(get_args(FaultKind))
    assert {fault.get("restart_disk", "intact") for fault in FAULTS} == set(get_args(RestartDisk))


@pytest.mark.parametrize("fault", FAULTS, ids=format_fault)
def test_fault_gives_equal_runs(tmp_path, fault):
    faults = [fault | {"window_s": [6.1, 11]}]
    if "nodes" in fault:
        faults.append(fault | {"nodes": "7-8", "window_s": [13.21, 16]})
    assert_equal_runs(tmp_path, faults=faults)


@pytest.mark.parametrize("behavior", get_args(Behavior))
def test_byzantine_behavior_gives_equal_runs(tmp_path, behavior):
    assert_equal_runs(
        tmp_path,
        duration_s=30,
        byzantine=[{"behavior": behavior, "nodes": "0-2", "window_s": [1, 27]}],
        faults=[{"kind": "crash", "nodes": "7-9", "window_s": [14, 22]}],
    )
    assert RecordedEvent("byzantine_action", 0) in list_entries(tmp_path / "on", RecordedEvent)


@pytest.mark.parametrize(
    "comparison",
    [
        "observation.time_ms > 9020",
        "observation.previous_round_us > 400000",
        "9999999.9999 * observation.previous_round_us < 400000.0001 * observation.time_us",
        "observation.oldest_pending_age_ms > 100",
        "observation.node in observation.recent_leaders",
    ],
)
def test_forbid_rule_on_local_values_gives_equal_runs(tmp_path, comparison):
    guard = {"success_streak_round_count": 2, "forbid": [{"name": "local", "when": [comparison]}]}
    advisor = {"kind": "scripted", "phases": [{"timeout_ms": 2500}]}
    assert_equal_runs(tmp_path, guard=guard, advisor=advisor, network={"preset": "wan"})
    outcomes = list_entries(tmp_path / "on", RecordedOutcome)
    assert {hint.rules for outcome in outcomes for hint in outcome.hints} == {(), ("local",)}
    assert check_run(tmp_path / "on").promises["envelope"].status == "pass"


@pytest.mark.parametrize("drift_ppm", [50, 200_000])
def test_drift_gives_equal_runs(tmp_path, drift_ppm):
    faults = [{"nodes": "leader", "window_s": [6, 11]}]
    assert_equal_runs(tmp_path, hardware={"clock_drift_ppm": drift_ppm}, faults=faults)


@pytest.mark.parametrize("index", range(20))
def test_explored_schedule_gives_equal_runs(tmp_path, index):
    assert find_memoization_difference(build_schedule(0, index, {}), tmp_path) is None


def test_shortened_scenario_keeps_its_faults_in_the_run():
    spec = shorten_scenario(NIGHT_DIRECTORY / "fifth-crashed.toml", 90, 1)
    assert (spec.duration_s, spec.faults[0].window_s) == (90, (15, 75))


def test_comparison_detects_a_query_that_is_not_recorded(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "gact.guard.measurements._round_up_ms",
        lambda time_us: (time_us.value if isinstance(time_us, Symbol) else time_us) // 1000,
    )
    spec = build_spec(cluster=CLUSTER, network={"preset": "wan"})
    assert "the trace digests differ" in find_memoization_difference(spec, tmp_path)


def test_view_change_storm_does_not_depend_on_shared_caches(tmp_path):
    spec = load_experiment(CASE_DIRECTORY / "shared-cache-storm.toml")
    assert find_memoization_difference(spec, tmp_path) is None
    metrics = check_run(tmp_path / "on").metrics
    assert metrics.view_change_count > 10
    assert metrics.block_count > 0


@pytest.mark.parametrize("restart_disk", ["empty", "intact"])
def test_agreement_fails_if_a_restored_state_lacks_keys(tmp_path, monkeypatch, restart_disk):
    def restore_without_keys(content, snapshot):
        state = restore_state(content, snapshot)
        state._table = Table(None)
        return state

    spec = load_experiment(CASE_DIRECTORY / "snapshot-restore.toml")
    spec = replace(spec, faults=(replace(spec.faults[0], restart_disk=restart_disk),))
    assert find_memoization_difference(spec, tmp_path) is None
    assert check_run(tmp_path / "on").promises["agreement"].status == "pass"
    monkeypatch.setattr("gact.replication.blocks.restore_state", restore_without_keys)
    run_sim(spec, tmp_path / "defective")
    assert check_run(tmp_path / "defective").promises["agreement"].status == "fail"
