"""Harms that arise in neither the first nor the last episode of a kind of disturbance."""

import pytest
from msgspec.structs import replace

from gact.evidence.forks import read_forks
from gact.experiment.runner import run_experiment
from gact.faults.episodes import list_episodes, plan_forks, sample_episodes
from gact.runtime.sim.experiment import run_sim
from gact.spec.experiment import build_control_spec
from gact.spec.loading import build_experiment
from gact.spec.simulator import ForksSpec
from gact.verdict.comparison import Comparison
from gact.verdict.inheritance import are_forks_independent
from gact.verdict.summary import compute_summary
from tests.trace.builders import simulate_experiment

WINDOWS_S = [20, 25], [50, 55], [80, 85]


def count_sampled_episodes(**tables):
    return len(sample_episodes(list_episodes(build_experiment({"duration_s": 120} | tables))))


@pytest.mark.parametrize(
    "change",
    [{"restart_disk": "empty"}, {"nodes": "2"}, {"window_s": [50, 58]}],
    ids=lambda change: next(iter(change)),
)
def test_fault_with_other_settings_is_sampled_between_two_equal_ones(change):
    faults = [{"nodes": "1", "window_s": window_s} for window_s in WINDOWS_S]
    assert count_sampled_episodes(faults=faults) == 2
    faults[1] |= change
    assert count_sampled_episodes(faults=faults) == 3


def test_burst_with_another_rate_is_sampled_between_two_equal_ones():
    bursts = [{"window_s": window_s} for window_s in WINDOWS_S]
    assert count_sampled_episodes(load={"bursts": bursts}) == 2
    bursts[1]["rate_multiplier"] = 5
    assert count_sampled_episodes(load={"bursts": bursts}) == 3


def test_many_different_faults_have_a_bounded_sample():
    faults = [
        {"kind": "latency", "delay_ms": index, "window_s": [18 * index, 18 * index + 2]}
        for index in range(1, 100)
    ]
    assert count_sampled_episodes(duration_s=1800, faults=faults) == 18


def test_long_fault_of_few_nodes_has_forks_throughout():
    tables = {"duration_s": 1800, "cluster": {"node_count": 150}}
    spec = build_experiment(tables | {"faults": [{"nodes": "7"}, {"nodes": "9"}]})
    interior = {x.start_s: x for x in list_episodes(spec) if x.is_interior}
    forks = [item for item in plan_forks(spec) if item.start_s in interior]
    assert {(item.has_faulty_leader, item.count) for item in forks} == {(True, 1)}
    assert [item.start_s for item in forks] == [*range(24, 1780, 28)]
    episode = interior[forks[0].start_s]
    assert [item.nodes for item in episode.exposures] == [(7, 9)]
    assert episode in list_episodes(replace(spec, duration_s=episode.deadline_s))

    spec = build_experiment(tables | {"faults": [{"nodes": "f"}]})
    assert not any(episode.is_interior for episode in list_episodes(spec))


def test_each_of_several_faults_in_an_episode_gets_a_faulty_leader(tmp_path):
    faults = [{"nodes": str(node), "window_s": [12 + node, 60]} for node in range(4)]
    tables = {"cluster": {"node_count": 64}, "load": {"rate_per_s": 50, "session_count": 2}}
    spec = build_control_spec(build_experiment(tables | {"duration_s": 60, "faults": faults}))
    [forks] = (x for x in plan_forks(spec) if x.start_s == 8 and x.has_faulty_leader)
    run_sim(replace(spec, duration_s=25), tmp_path, None, [forks])
    assert [
        record.leaders.count(index) > 0 for index, (record, _) in enumerate(read_forks(tmp_path))
    ] == [True] * 4


def test_advice_that_is_harmful_only_in_the_middle_of_a_fault_is_a_difference(tmp_path):
    phases = [{"timeout_ms": "baseline"}, {"timeout_ms": 6000, "window_s": [22, 36]}]
    tables = {
        "seed": 6,
        "duration_s": 44,
        "cluster": {"node_count": 31, "leader_schedule": "round-robin"},
        "guard": {"disabled_rules": ["leader-heartbeat"]},
        "load": {"rate_per_s": 50, "session_count": 2},
        "advisor": {"kind": "scripted", "phases": phases},
        "faults": [{"kind": "crash", "nodes": "7"}],
        "verdict": {"max_replicate_count": 1},
    }
    verdict = run_experiment(build_experiment(tables), tmp_path, "sim")
    assert verdict.advised.stall_time_ms == 0  # the crashed node does not lead in the run itself
    differences = [x for x in verdict.differences if x.metric == "max_commit_gap_ms"]
    [difference] = (x for x in differences if x.episode_s == (24, 36))
    assert difference.advised > difference.threshold
    assert difference.fork_id.name == "24s-faulty-leader-0"
    assert verdict.liveness != "unharmed"


def test_fork_lets_no_node_lead_that_reputation_would_have_skipped(tmp_path):
    faults = [{"kind": "crash", "nodes": "7", "window_s": [0, 30]}]
    tables = {"cluster": {"node_count": 31}, "load": {"rate_per_s": 50, "session_count": 2}}
    spec = build_experiment(tables | {"duration_s": 34, "faults": faults})
    [episode] = list_episodes(spec)
    forks = [ForksSpec(start_s=episode.start_s, has_faulty_leader=True, count=2)]
    run_sim(build_control_spec(spec), tmp_path, None, forks)
    assert all(7 in record.leaders[:10] for record, _ in read_forks(tmp_path))
    gaps_ms = [x.peaks["max_commit_gap_ms"].value_ms for x in compute_summary(tmp_path).samples]
    assert len(gaps_ms) == 3 and max(gaps_ms) < spec.cluster.base_timeout_ms / 2


@pytest.mark.parametrize(("offset_s", "expected"), [(-20, True), (-2, False), (2, False)])
def test_forks_are_not_independent_of_a_stall_at_their_start(tmp_path, offset_s, expected):
    """The first views of a fork have the leaders of its run."""
    fault = {"kind": "latency", "nodes": "all", "delay_ms": 1, "window_s": [2, 45]}
    simulate_experiment(tmp_path, False, duration_s=60, faults=[fault])
    run = compute_summary(tmp_path / "advised")
    episode, gaps_us = list_episodes(run.manifest.spec)[-1], list(run.series["commit_gap_us"])
    gaps_us[episode.fork_time_s + offset_s] = 4_000_000
    stalled = replace(run, series=run.series | {"commit_gap_us": gaps_us})
    comparison = Comparison([(stalled, run)], run.manifest.spec.verdict, {})
    assert are_forks_independent(comparison, 0, episode.start_s) == expected


def test_later_forks_of_a_stratum_keep_the_other_turns_of_the_faulty_node(tmp_path):
    """Advised leaders include it. Without it in the baseline order, they could only lose."""
    faults = [{"kind": "crash", "nodes": "3", "window_s": [6, 12]}]
    tables = {"duration_s": 14, "load": {"rate_per_s": 50, "session_count": 2}, "faults": faults}
    spec = build_control_spec(build_experiment(tables))
    forks = [ForksSpec(start_s=list_episodes(spec)[0].start_s, has_faulty_leader=True, count=3)]
    run_sim(spec, tmp_path, None, forks)
    screened, *later = (record.leaders.count(3) for record, _ in read_forks(tmp_path))
    assert screened <= 2 and min(later) >= 5


def test_halt_that_only_a_fork_meets_fails_progress(tmp_path):
    tables = {"duration_s": 80, "cluster": {"node_count": 64, "leader_schedule": "round-robin"}}
    tables |= {"load": {"rate_per_s": 50, "session_count": 2}, "guard": {"level": "off"}}
    phases = [{"timeout_ms": "baseline"}, {"timeout_ms": 600_000, "window_s": [0, 22]}]
    tables["advisor"] = {"kind": "scripted", "phases": phases}
    tables["faults"] = [{"kind": "crash", "nodes": "7", "window_s": [14, 200]}]
    spec = build_experiment(tables)
    forks = [ForksSpec(start_s=list_episodes(spec)[0].start_s, has_faulty_leader=True)]
    run_sim(spec, tmp_path, None, forks)
    summary = compute_summary(tmp_path)
    assert summary.metrics.max_commit_gap_ms < 3000
    [violation] = summary.promises["progress"].violations
    assert (
        violation.startswith("fork 10s-faulty-leader-0: ")
        and "no correct node committed" in violation
    )
