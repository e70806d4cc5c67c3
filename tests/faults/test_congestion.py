"""No backlog stalls the baseline, and the window does not take delay for congestion."""

from pathlib import Path

import pytest

from gact.checks.run import check_run
from gact.runtime.sim.experiment import run_sim
from gact.spec.loading import load_experiment
from tests.runtime.sim.runs import run_and_check

CASES = Path(__file__).with_name("congestion")


def run_case(run_directory, name, overrides=None):
    run_sim(load_experiment(CASES / f"{name}.toml", overrides or {}), run_directory)
    return check_run(run_directory)


def assert_drained(run):
    assert run.metrics.acknowledged_count == run.metrics.offered_count
    assert [name for name, result in run.promises.items() if result.status == "fail"] == []


@pytest.mark.parametrize(
    ("name", "overrides"),
    [
        ("oversized-batch", {}),
        ("oversized-batch", {"cluster.leader_schedule": "round-robin"}),
        ("short-burst", {}),
    ],
)
def test_burst_drains_without_a_long_commit_gap(tmp_path, name, overrides):
    run = run_case(tmp_path, name, overrides)
    assert_drained(run)
    assert run.metrics.max_commit_gap_ms < 5000


def test_advised_batch_stalls_the_cluster_if_the_window_does_not_bind_it(tmp_path):
    overrides = {"guard.disabled_rules": ["congestion-window"], "duration_s": 40}
    overrides["cluster.leader_schedule"] = "round-robin"
    assert run_case(tmp_path, "oversized-batch", overrides).metrics.max_commit_gap_ms > 5000


@pytest.mark.parametrize("seed", [1, 3])
def test_backlog_of_large_commands_commits_within_10_s_of_the_healing(tmp_path, seed):
    run = run_case(tmp_path, "large-commands", {"seed": seed})
    assert_drained(run)
    acknowledged_us = run.latencies.outcomes.acknowledged_us
    assert acknowledged_us[acknowledged_us > 45_000_000].min() < 55_000_000


def test_slow_disks_cause_no_view_change_and_no_backlog(tmp_path):
    run = run_case(tmp_path, "slow-disks")
    assert_drained(run)
    assert run.metrics.view_change_count == 0
    assert run.metrics.latency_p99_ms < 6000


@pytest.mark.parametrize("session_count", [1, 64])
def test_overload_keeps_90_percent_of_the_peak_throughput(tmp_path, session_count):
    throughputs = []
    for rate_per_s in (400, 1200, 20_000):
        run = run_and_check(
            tmp_path / str(rate_per_s),
            duration_s=60,
            drain_timeout_s=0,
            cluster={"node_count": 9, "max_run_bytes": 16_384},
            network={"bandwidth_mbit_per_s": 10},
            load={
                "rate_per_s": rate_per_s,
                "command_size_bytes": 512,
                "run_interval_ms": 1000,  # keeps the overhead per command low at every rate
                "session_count": session_count,
            },
        )
        assert run.promises["progress"].status != "fail"
        throughputs.append(run.metrics.throughput_per_s)
    # The relay tree carries at most 10 Mbit/s / 5 copies / 512 B = 488 commands/s.
    assert min(throughputs[1:]) >= 0.9 * max(throughputs) > 250


def test_round_trip_of_3_s_carries_a_load_that_needs_large_blocks(tmp_path):
    run = run_and_check(
        tmp_path,
        duration_s=300,
        drain_timeout_s=25,
        cluster={"node_count": 16},
        network={"round_trip_ms": [[3000]], "congestion_control": "none"},
        guard={"timeout_envelope_ms": [500, 12_000]},
        load={"rate_per_s": 4000},
    )
    assert_drained(run)


@pytest.mark.parametrize(
    "behavior", [{"behavior": "withhold-payload"}, {"behavior": "slow-leader", "delay_ms": 900}]
)
def test_byzantine_leaders_do_not_keep_the_blocks_of_correct_ones_small(tmp_path, behavior):
    run = run_and_check(
        tmp_path,
        duration_s=90,
        drain_timeout_s=15,
        cluster={"node_count": 16},
        load={"rate_per_s": 5000},
        advisor={"kind": "none"},
        byzantine=[{"nodes": "f", **behavior}],
    )
    assert_drained(run)
    assert run.metrics.latency_p50_ms < 3000
