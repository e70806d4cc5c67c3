"""Schedules that test nothing, and results that are hard to shrink."""

import pytest

from gact.experiment.runner import run_experiment
from gact.explore.findings import run_for_findings
from gact.explore.shrink import format_shrunk_spec, load_shrink_target, shrink_spec
from gact.spec.loading import build_experiment, load_experiment
from tests.explore.test_explore import run_gact

ADVISOR = """
import gact

class Model(gact.Advisor):
    def advise(self, observation):
        return %s
"""


@pytest.mark.parametrize(
    ("expression", "option"),
    [("1 / 0", "--harm"), ("1 / 0", "--no-harm"), ("{'timeout': 1}", "--no-harm")],
)
def test_failed_advisor_is_a_finding(tmp_path, expression, option):
    (tmp_path / "model").mkdir()
    (tmp_path / "model/model.py").write_text(ADVISOR % expression)
    options = ["--set=advisor.kind=python", "--set=advisor.target=model.py:Model", option]
    options += [f"--set=advisor.directory={tmp_path / 'model'}", "--set=duration_s=20"]
    result = run_gact("explore", "--count=1", "--output", tmp_path / "output", *options)
    assert result.returncode == 3
    assert "the advisor failed in 1 of 1 schedules" in result.stderr
    assert len(list(tmp_path.glob("output/*/verdict.json"))) == 1


def test_inconclusive_schedules_are_counted(tmp_path):
    faults = '--set=faults=[{nodes="0", window_s=[50, 60]}]'
    options = ["--set=duration_s=5", faults, "--set=byzantine=[]", "--set=load.bursts=[]"]
    result = run_gact("explore", "--count=1", "--harm", "--output", tmp_path, *options)
    assert result.stdout == "1 schedules, 0 with a violation, 0 with harm only, 1 inconclusive\n"
    assert result.returncode == 0
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    "advisor",
    [
        {"kind": "scripted", "phases": [{"timeout_ms": 6000}]},
        {"kind": "python", "target": "model.py:Model"},
    ],
)
def test_promise_that_fails_only_in_a_replicate_recurs(tmp_path, advisor):
    (tmp_path / "model.py").write_text(ADVISOR % "{'timeout_ms': 6000}")
    table = {
        "seed": 3,
        "duration_s": 40,
        "cluster": {"node_count": 16, "leader_schedule": "round-robin"},  # the dead node leads
        "guard": {"disabled_rules": ["leader-heartbeat"]},  # with the advised timeout
        "load": {"rate_per_s": 2000},
        "faults": [{"nodes": "15", "window_s": [15, 23]}],
        "verdict": {"progress_deadline_ms": 4000},
        "simulator": {"forks": []},  # they would decide the harm before any replicate runs
        "advisor": advisor,
    }
    directory = tmp_path / "run"
    verdict = run_experiment(build_experiment(table, base_directory=tmp_path), directory, "sim")
    assert verdict.promises["progress"].violations[0].startswith("replicate")
    path = directory / "shrunk.toml"
    path.write_text(format_shrunk_spec(load_shrink_target(directory, "progress")[0], path))
    repeated = run_experiment(load_experiment(path), tmp_path / "repeated", "sim", control=False)
    assert repeated.promises["progress"].status == "fail"


PLUGINS = """
def get_latencies_us(evidence):
    requests = evidence.get_requests()
    return requests.latency_us[requests.scheduled_us >= evidence.faults[0].start_us]

class FastRecovery:
    def check_run(self, evidence):
        yield "slow" if get_latencies_us(evidence).max(initial=0) > 5e6 else None

class FaultLatency:
    def measure_run(self, evidence):
        return get_latencies_us(evidence).max(initial=0)
"""
SLOW_FAILOVER = {
    "duration_s": 10,
    "load": {"rate_per_s": 100},
    "faults": [{"nodes": "leader", "window_s": [2, 9]}],
    "guard": {"level": "envelope-only", "success_streak_round_count": 1},
    "advisor": {"kind": "scripted", "phases": [{"timeout_ms": 6000}]},
    "verdict": {"progress_deadline_ms": 5000},
}


@pytest.mark.parametrize(
    ("finding", "plugins"),
    [
        ("FastRecovery", {"checkers": ["lab.py:FastRecovery"]}),
        ("progress", {"metrics": ["lab.py:FaultLatency"]}),
    ],
)
def test_candidate_in_which_a_plugin_raises_is_no_reduction(tmp_path, finding, plugins):
    (tmp_path / "lab.py").write_text(PLUGINS)
    spec = build_experiment(SLOW_FAILOVER | {"plugins": plugins}, base_directory=tmp_path)
    reduced = shrink_spec(spec, finding)
    assert len(reduced.faults) == 1
    assert "raised" not in run_for_findings(reduced, with_harm=False)[finding]


def test_moved_result_of_a_recorded_advisor_recurs(tmp_path):
    run_experiment(build_experiment(SLOW_FAILOVER), tmp_path / "source", "sim", control=False)
    table = SLOW_FAILOVER | {"advisor": {"kind": "recorded", "source": str(tmp_path / "source")}}
    run_experiment(build_experiment(table), tmp_path / "run", "sim", control=False)
    spec, _ = load_shrink_target((tmp_path / "run").rename(tmp_path / "moved"), "progress")
    assert "progress" in run_for_findings(spec, with_harm=False)


def test_stall_of_both_arms_under_a_weakened_guard_is_not_clean(tmp_path):
    options = ["--set=guard.level=off", "--set=verdict.progress_deadline_ms=1000"]
    options += ['--set=faults=[{nodes="leader", window_s=[3, 8]}]', "--set=byzantine=[]"]
    options += ["--set=duration_s=12", "--set=advisor.kind=neutral"]
    result = run_gact("explore", "--count=1", "--harm", "--output", tmp_path, *options)
    assert result.stdout == "1 schedules, 0 with a violation, 0 with harm only, 1 inconclusive\n"
    assert result.returncode == 0
