import pytest

import gact
from gact.checks.results import RECOVERY_METRICS
from gact.checks.run import check_run
from gact.checks.scanning.faults import list_outages
from gact.evidence.manifest import read_manifest
from gact.spec.loading import build_experiment
from tests.runtime.sim.runs import LIGHT_LOAD
from tests.trace.builders import simulate_experiment


@pytest.mark.parametrize("start_s", [10, 10.2, 10.25, 10.3])
def test_commit_in_flight_does_not_end_a_failover_without_a_quorum(tmp_path, start_s):
    table = {
        "duration_s": 25,
        "cluster": {"node_count": 8},
        "network": {"preset": "wan"},
        "load": LIGHT_LOAD,
        "faults": [{"kind": "partition", "groups": ["0-3", "4-7"], "window_s": [start_s, 20]}],
    }
    verdict = gact.run_experiment(build_experiment(table), tmp_path, "sim", control=False)
    (recovery,) = verdict.recoveries["advised"]
    assert recovery.failover_ms == recovery.first_commit_ms > 0


def build_partition(*groups, **keys):
    return {"kind": "partition", "groups": list(groups), "window_s": [3, 6], **keys}


@pytest.mark.parametrize(
    ("faults", "silent_nodes", "has_quorum"),
    [
        ([build_partition("0-3", "4-7")], None, True),
        ([build_partition("0-3", "4-7", one_way=True)], "8", True),
        ([build_partition("0-3", "4-7")], "8-9", False),
        ([build_partition("0", "1"), {"nodes": "7-9"}], None, True),
        ([build_partition("0-3", "4-7"), build_partition("8-9", "0-3")], None, False),
        ([build_partition("0-4", "5-9")], None, False),
        ([{"kind": "partition", "nodes": "0-3", "window_s": [3, 6]}], None, False),
        ([{"nodes": "0-2", "window_s": [3, 6]}], "9", False),
    ],
)
def test_outage_is_a_time_in_which_no_node_reaches_a_quorum(
    tmp_path, faults, silent_nodes, has_quorum
):
    byzantine = [{"behavior": "silent", "nodes": silent_nodes}] if silent_nodes else []
    tables = {"cluster": {"node_count": 10}, "faults": faults, "byzantine": byzantine}
    run = simulate_experiment(tmp_path, False, duration_s=8, **tables) / "advised"
    outages = [item[:2] for item in list_outages(read_manifest(run))]
    assert outages == ([] if has_quorum else [(3_000_000, 6_000_000)])


def test_fault_that_outlasts_the_run_has_only_a_failover(tmp_path):
    def list_recoveries(window_s):
        faults = [{"nodes": "leader", "window_s": window_s}]
        directory = simulate_experiment(
            tmp_path / str(window_s), False, duration_s=15, faults=faults
        )
        return check_run(directory / "advised").recoveries

    [ended], [lasting] = list_recoveries([5, 12]), list_recoveries([5, 1000])
    assert lasting.failover_ms == ended.failover_ms
    assert list(filter(lasting.has_metric, RECOVERY_METRICS)) == ["failover_ms"]
    assert not lasting.lower_bounds_ms
    assert not list_recoveries([0, 1000])


@pytest.mark.parametrize("start_s", [10, 10.1, 10.2, 10.3])
@pytest.mark.parametrize(("advisor", "min_gap_ms"), [("none", 1900), ("good", 1500)])
def test_failover_covers_the_gap_after_commits_in_flight(tmp_path, start_s, advisor, min_gap_ms):
    """Nodes signal an advised leader's round before the timeout."""
    fault = {"kind": "latency", "nodes": "leader", "delay_ms": 3000, "window_s": [start_s, 16]}
    tables = {"cluster": {"node_count": 16}, "network": {"preset": "wan"}, "faults": [fault]}
    tables["advisor"] = {"kind": advisor}
    run = check_run(simulate_experiment(tmp_path, False, duration_s=20, **tables) / "advised")
    assert run.metrics.view_change_count > 0
    assert run.recoveries[0].failover_ms + 400 > run.metrics.max_commit_gap_ms > min_gap_ms
