import pytest

import gact
from gact.checks.metrics.disturbances import iterate_disturbances
from gact.checks.run import check_run
from gact.evidence.manifest import read_manifest
from gact.runtime.replay.experiment import replay_run
from tests.runtime.sim.runs import build_spec, compute_digest, run_and_check

CASES = {
    "churn": {"faults": [{"nodes": "random:1", "window_s": [2, 2.8], "period_s": 1}]},
    "sometimes-slow-leader": {
        "faults": [
            {
                "kind": "latency",
                "nodes": "leader",
                "window_s": [0, 0.4],
                "period_s": 0.4,
                "probability": 0.1,
            }
        ]
    },
    "following-delay": {"faults": [{"kind": "latency", "follow_leader": True, "window_s": [2, 8]}]},
    "recurring-silence": {
        "byzantine": [
            {"behavior": behavior, "nodes": "random:f", "window_s": [2, 3], "period_s": 4}
            for behavior in ("silent", "timeout-flood")
        ]
    },
}


@pytest.mark.parametrize(
    "runtime", ["sim", pytest.param("live", marks=pytest.mark.live)], ids=["sim", "live"]
)
@pytest.mark.parametrize("name", CASES)
def test_one_entry_runs_and_replays_without_a_warning(tmp_path, name, runtime):
    spec = build_spec(duration_s=10, cluster={"node_count": 7}, **CASES[name])
    verdict = gact.run_experiment(spec, tmp_path, runtime, control=False)
    assert not verdict.has_failed_promise
    assert [x for x in verdict.warnings if "faults[" in x or "byzantine[" in x] == []
    assert verdict.recoveries["advised"]
    assert replay_run(tmp_path / "advised").difference is None


def test_fault_moves_with_the_leader_and_is_one_disturbance(tmp_path):
    run = run_and_check(tmp_path, cluster={"node_count": 7}, **CASES["following-delay"])
    records = run.manifest.faults
    assert len({record.nodes for record in records}) >= 3
    assert [x.end_us for x in records] == [*(x.start_us for x in records[1:]), 8_000_000]
    [disturbance] = iterate_disturbances(run.manifest)
    assert disturbance.interval[:2] == (2_000_000, 8_000_000)


def test_behavior_acts_in_each_of_its_windows_only(tmp_path):
    def count_actions(name, **keys):
        entry = {"behavior": "timeout-flood", "nodes": "random:1", "window_s": [2, 3], **keys}
        return run_and_check(tmp_path / name, byzantine=[entry]).byzantine_action_counts[0]

    assert count_actions("recurring", period_s=4) == 5 * count_actions("single") > 0
    [record] = read_manifest(tmp_path / "recurring").byzantine
    assert record.windows_s == tuple((start_s, start_s + 1) for start_s in range(2, 20, 4))


def test_recurring_behaviors_do_not_depend_on_memoization(tmp_path):
    specs = [
        build_spec(duration_s=12, simulator={"memoize": memoize}, **CASES["recurring-silence"])
        for memoize in (True, False)
    ]
    assert len({compute_digest(x, tmp_path / str(x.simulator.memoize)) for x in specs}) == 1


@pytest.mark.parametrize(
    "runtime", ["sim", pytest.param("live", marks=pytest.mark.live)], ids=["sim", "live"]
)
def test_slow_processor_stretches_the_rounds_of_its_window_only(tmp_path, runtime):
    fault = {"kind": "slow_cpu", "nodes": "all", "cpu_time_factor": 200, "window_s": [5, 12]}
    gact.run_experiment(build_spec(faults=[fault]), tmp_path, runtime, control=False)
    times_s = check_run(tmp_path / "advised").commit_times_us / 1e6
    slow_count, later_count = (
        ((start < times_s) & (times_s < start + 5)).sum() for start in (7, 15)
    )
    assert slow_count < 0.75 * later_count
