"""Verdicts on schedules that test nothing, or that rightly stall a correct cluster."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from gact.checks.run import check_run
from gact.evidence.manifest import read_manifest
from gact.experiment.runner import run_experiment
from gact.verdict.experiment import write_verdict
from gact.verdict.measurements import measure_pair
from gact.verdict.summary import load_summary
from tests.trace.builders import simulate_experiment, update_manifest
from tests.verdict.test_intermittent_harms import build_spec

ROUND_ROBIN = {"leader_schedule": "round-robin"}  # the stalls are sized for its deadline


@pytest.mark.parametrize(
    ("fault", "rate_per_s"),
    [
        ({"nodes": "f-1"}, 100),
        ({"kind": "partition", "groups": ["f", "all"]}, 100),
        ({"nodes": "1"}, 0),
    ],
)
def test_fault_without_nodes_or_load_tests_nothing(tmp_path, fault, rate_per_s):
    faults, load = [fault | {"window_s": [4, 6]}], {"rate_per_s": rate_per_s}
    verdict = write_verdict(simulate_experiment(tmp_path, duration_s=12, faults=faults, load=load))
    assert "no scheduled fault took place" in verdict.untested_reasons[0]
    assert "unharmed" not in (verdict.liveness, verdict.recovery)


@pytest.mark.parametrize(
    "fault",
    [
        {"kind": "partition", "nodes": "0-2", "window_s": [5, 115]},
        {"kind": "slow_disk", "nodes": "all", "window_s": [10, 20], "delay_ms": 60_000},
        {"kind": "latency", "nodes": "all", "window_s": [10, 20], "delay_ms": 60_000},
    ],
)
def test_progress_excuses_a_stall_only_as_long_as_its_fault_acts(tmp_path, fault):
    tables = {"duration_s": 125, "cluster": ROUND_ROBIN, "faults": [fault]}
    run = simulate_experiment(tmp_path, False, **tables) / "advised"
    assert check_run(run).promises["progress"].status == "pass"
    manifest = read_manifest(run)
    spec = replace(manifest.spec, faults=(replace(manifest.spec.faults[0], delay_ms=200.0),))
    update_manifest(run, spec=spec, faults=(replace(manifest.faults[0], end_us=20_000_000),))
    assert check_run(run).promises["progress"].status == "fail"


@pytest.mark.parametrize("kind", ["latency", "slow_disk"])
def test_delays_of_overlapping_faults_add_up(tmp_path, kind):
    faults = [{"kind": kind, "nodes": "all", "window_s": [10, 15], "delay_ms": 50_000}] * 2
    tables = {"duration_s": 125, "cluster": ROUND_ROBIN, "faults": faults}
    run = simulate_experiment(tmp_path, False, **tables) / "advised"
    assert check_run(run).promises["progress"].status == "pass"
    first, second = read_manifest(run).faults
    update_manifest(run, faults=(first, replace(second, start_us=1_000_000, end_us=2_000_000)))
    assert check_run(run).promises["progress"].status == "fail"


def test_halt_after_too_many_lost_disks_is_no_baseline_defect(tmp_path):
    faults = [{"nodes": "f+1", "restart_disk": "empty", "window_s": [10, 12]}]
    simulate_experiment(tmp_path, duration_s=25, drain_timeout_s=5, faults=faults)
    assert write_verdict(tmp_path).liveness == "inconclusive"


@pytest.mark.parametrize(
    "entry",
    [
        {"behavior": "silent"},
        {"behavior": "invalid-signature"},
        {"behavior": "selective-send", "targets": "1"},
    ],
)
def test_halt_by_a_byzantine_and_a_crashed_node_is_no_baseline_defect(tmp_path, entry):
    faults = [{"nodes": "1", "window_s": [10, 1000]}]
    simulate_experiment(
        tmp_path, duration_s=25, drain_timeout_s=5, faults=faults, byzantine=[entry]
    )
    verdict = write_verdict(tmp_path)
    assert verdict.liveness == "inconclusive" and not verdict.untested_reasons


def test_halt_by_a_partition_that_omits_a_node_is_no_overload(tmp_path):
    faults = [{"kind": "partition", "groups": ["0", "1-2"]}, {"nodes": "1"}]
    faults = [fault | {"window_s": [10, 1000]} for fault in faults]
    simulate_experiment(tmp_path, duration_s=60, drain_timeout_s=5, faults=faults)
    assert not write_verdict(tmp_path).untested_reasons


def test_halt_by_selective_sending_excuses_no_earlier_harm(tmp_path):
    faults = [{"nodes": "leader", "window_s": [12, 19]}, {"nodes": "1", "window_s": [30, 1000]}]
    byzantine = [{"behavior": "selective-send", "targets": "1", "window_s": [30, 1000]}]
    tables = {"cluster": {"node_count": 4}, "faults": faults, "byzantine": byzantine}
    spec = build_spec(6000, duration_s=42, drain_timeout_s=5, **tables)
    assert run_experiment(spec, tmp_path, "sim").recovery == "harmed"


@pytest.mark.parametrize(
    "tables",
    [
        {"faults": [{"nodes": "1"}], "byzantine": [{"behavior": "replay-messages"}]},
        {"faults": [{"kind": "partition", "groups": ["0", "1", "2"]}]},
    ],
)
def test_overload_is_reported_while_more_than_f_faulty_nodes_leave_a_quorum(tmp_path, tables):
    guard = {"baseline_batch_limit": 100, "batch_limit_envelope": [100, 100]}
    keys = {"duration_s": 30, "drain_timeout_s": 5, "load": {"rate_per_s": 1000}, "guard": guard}
    verdict = write_verdict(simulate_experiment(tmp_path, **keys, **tables))
    assert verdict.liveness == "inconclusive"
    assert "could not carry the load" in " ".join(verdict.untested_reasons)


def test_lasting_fault_without_a_stall_dilutes_no_failover(tmp_path):
    latency = {"kind": "latency", "nodes": "all", "delay_ms": 1, "window_s": [1, 1000]}
    faults = [{"nodes": "leader", "window_s": [5, 10]}, latency]
    verdict = write_verdict(simulate_experiment(tmp_path, duration_s=15, faults=faults))
    means = (item for item in verdict.statistics if item.recovery_indexes is None)
    [statistic] = (item for item in means if item.metric == "failover_ms")
    assert statistic.advised == verdict.recoveries["advised"][1].failover_ms > 1600


def test_fault_that_ends_in_only_one_run_is_compared_by_its_failover(tmp_path):
    def load_run(end_s):
        faults = [{"nodes": "leader", "window_s": [5, end_s]}]
        tables = {"duration_s": 12, "cluster": ROUND_ROBIN, "faults": faults}
        simulate_experiment(tmp_path / str(end_s), False, **tables)
        spec = read_manifest(tmp_path / "10/advised").spec  # both arms have one schedule
        update_manifest(tmp_path / str(end_s) / "advised", spec=spec)
        return load_summary(tmp_path / str(end_s) / "advised")

    for advised, control in permutations([load_run(10), load_run(1000)]):
        statistics = measure_pair(advised, control, advised.manifest.spec.verdict)
        assert [key.metric for key in statistics if key.table] == ["failover_ms"]


def test_halt_by_lasting_faults_is_no_unharmed_recovery(tmp_path):
    faults = [{"nodes": "0", "window_s": [5, 1000]}, {"nodes": "1", "window_s": [12, 1000]}]
    simulate_experiment(tmp_path, duration_s=20, drain_timeout_s=5, faults=faults)
    assert write_verdict(tmp_path).recovery == "inconclusive"


def test_peak_of_a_rate_file_has_a_recovery(tmp_path):
    rows = (f"{second},{2800 if second in (12, 13) else 100}\n" for second in range(36))
    (path := tmp_path / "rates.csv").write_text("time_s,rps\n" + "".join(rows))
    load = {"rate_per_s": 250, "rate_file": str(path)}
    verdict = write_verdict(simulate_experiment(tmp_path, duration_s=36, load=load))
    assert [(item.start_s, item.end_s) for item in verdict.recoveries["advised"]] == [(12, 14)]
    assert verdict.recovery != "not_checked"
