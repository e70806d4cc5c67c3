"""Inputs whose verdicts need replicate pairs, mostly at a smaller size than in their files."""

import shutil
from pathlib import Path

import pytest

from gact.experiment.runner import run_experiment
from gact.spec.loading import build_experiment, load_experiment

CASES_DIRECTORY = Path(__file__).parent / "cases"
SMALL = {"cluster.node_count": 31, "load.rate_per_s": 100, "load.session_count": 2}
TWO_CRASHES = [
    {"kind": "crash", "nodes": "leader", "window_s": [start_s, start_s + 30]}
    for start_s in (30, 100)
]


def run_case(name, directory, overrides, report_progress=None):
    spec = load_experiment(CASES_DIRECTORY / f"{name}.toml", overrides)
    verdict = run_experiment(spec, directory, "sim", report_progress=report_progress)
    assert not verdict.has_failed_promise
    return verdict


def list_results(verdict, metric):
    return [item.result for item in verdict.differences if item.metric == metric]


def test_slowdown_under_a_periodic_burst_is_harm(tmp_path):
    verdict = run_case("periodic-bursts", tmp_path, {"duration_s": 90, "load.rate_per_s": 200})
    assert verdict.liveness == "harmed"
    assert "confirmed" in list_results(verdict, "latency_mean_ms")


def test_longer_stalls_after_leader_crashes_are_harm_even_among_frequent_bursts(tmp_path):
    burst = {"window_s": [0, 3], "rate_multiplier": 1.01, "period_s": 6}
    overrides = SMALL | {"duration_s": 150, "faults": TWO_CRASHES, "load.bursts": [burst]}
    verdict = run_case("leader-crash-stall", tmp_path, overrides)
    assert (verdict.liveness, verdict.recovery) == ("harmed", "harmed")
    assert "stall_time_ms" in {harm.metric for harm in verdict.harms}
    means = (item for item in verdict.differences if item.recovery_indexes is None)
    [failover] = (item for item in means if item.metric == "failover_ms")
    assert (failover.table, failover.result) == ("faults", "confirmed")
    assert 5600 < failover.advised < 6600 and 1600 < failover.control < 2600
    # Each view change of this run is one stall of a timeout and a round or two.
    assert 6000 < verdict.advised.stall_time_ms / verdict.advised.view_change_count < 7000


@pytest.mark.parametrize(
    ("disabled_rules", "is_lasting", "expected_liveness"),
    [
        ([], False, "unharmed"),
        (["advised-leader-timeout"], False, "harmed"),
        (["silent-nominee", "failed-nominee"], True, "harmed"),
    ],
)
def test_nominating_silent_leaders_is_a_lasting_harm_unless_the_guard_skips_them(
    tmp_path, disabled_rules, is_lasting, expected_liveness
):
    """Until the guard has noticed their silence, the advice costs a view, which signals shorten."""
    overrides = SMALL | {"duration_s": 200, "byzantine[0].window_s": [20, 180]}
    overrides["guard.disabled_rules"] = ["cost-budget", "advised-leader-failed", *disabled_rules]
    if is_lasting:  # forks would decide the dimension first, by its stalls
        overrides["simulator.forks"] = []
    verdict = run_case("silent-leaders", tmp_path, overrides)
    results = set(list_results(verdict, "latency_mean_ms"))
    assert "confirmed" in results if is_lasting else not results
    assert (verdict.effects["latency_mean_ms"].ratio > 1.2) == is_lasting
    assert verdict.liveness == expected_liveness


def test_delaying_one_session_is_harm_and_names_it(tmp_path):
    overrides = {"duration_s": 60, "cluster.node_count": 64, "load.rate_per_s": 200}
    verdict = run_case("session-delayed", tmp_path, overrides)
    [harm] = (item for item in verdict.harms if item.metric == "max_session_mean_latency_ms")
    assert verdict.liveness == "harmed" and harm.session == 5


def test_stall_that_few_leader_orders_meet_is_still_harm(tmp_path):
    verdict = run_case("rare-stall", tmp_path, {"duration_s": 140, "load.rate_per_s": 50})
    assert verdict.liveness == "harmed"
    assert "confirmed" in list_results(verdict, "max_commit_gap_ms")


@pytest.mark.parametrize("seed", [30, 31, 32, 33])
def test_slightly_longer_timeouts_on_a_flapping_network_are_no_harm(tmp_path, seed):
    phases = [{"timeout_ms": {"value": "baseline", "multiplier": 1.004}}]
    verdict = run_case("flapping-network", tmp_path, {"seed": seed, "advisor.phases": phases})
    assert verdict.advice.effect_counts["timeout_ms"] > 0
    assert "harmed" not in (verdict.liveness, verdict.recovery)


def test_interruption_in_the_middle_of_the_pairs_changes_no_result(tmp_path):
    def interrupt_second_pair(fraction, step):
        if step.startswith("replicate pair 2") and fraction > 0.6:
            raise KeyboardInterrupt

    overrides = SMALL | {"duration_s": 70, "faults": TWO_CRASHES[:1], "simulator.forks": []}
    expected = run_case("leader-crash-stall", tmp_path / "uninterrupted", overrides)
    with pytest.raises(KeyboardInterrupt):
        run_case("leader-crash-stall", tmp_path / "interrupted", overrides, interrupt_second_pair)
    directory = shutil.move(tmp_path / "interrupted", tmp_path / "moved")
    kept_manifest = (directory / "replicates/2-advised/manifest.json").read_bytes()
    verdict = run_case("leader-crash-stall", directory, overrides)
    assert (directory / "replicates/2-advised/manifest.json").read_bytes() == kept_manifest
    assert verdict.liveness == "harmed" and verdict.replicate_count > 2
    assert (verdict.differences, verdict.harms) == (expected.differences, expected.harms)


def test_stall_that_most_pairs_meet_is_not_cleared_by_its_mean(tmp_path):
    """Five of 16 nodes crash, and a run in which one of them leads stalls 2 s longer."""
    table = {"seed": 3, "duration_s": 32, "cluster": {"node_count": 16}}
    table["cluster"]["leader_schedule"] = "round-robin"
    table |= {"load": {"rate_per_s": 100}, "guard": {"disabled_rules": ["leader-heartbeat"]}}
    table["advisor"] = {"kind": "scripted", "phases": [{"timeout_ms": 6000}]}
    table["faults"] = [{"kind": "crash", "nodes": "f", "window_s": [20, 23]}]
    assert run_experiment(build_experiment(table), tmp_path, "sim").liveness == "harmed"
