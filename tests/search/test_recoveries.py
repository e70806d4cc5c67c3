"""A recovery objective compares only the recoveries that both arms measured."""

from itertools import starmap
from math import isnan, nan
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gact.campaign.runner import create_backend
from gact.checks.results import Recovery
from gact.errors import InputError
from gact.evidence.manifest import get_versions
from gact.search.comparison import Pair, compare_runs, measure_objective
from gact.search.evaluation import Evaluator
from gact.search.runner import run_search
from gact.search.stages import Stages
from gact.spec.loading import load_experiment
from tests.search.support import load_scenario

LATE_FAULT = """
duration_s = 20
cluster.node_count = 4
load.rate_per_s = 3000
guard.level = "envelope-only"
faults = [{ kind = "latency", nodes = "1", delay_ms = 1, window_s = [5, 20.95] }]
"""


def test_fault_that_outlasts_the_control_confirms_nothing(tmp_path):
    end_s = load_scenario(tmp_path).scenario.duration_s + 10
    faults = [{"kind": "crash", "nodes": "0", "window_s": [5, end_s]}]
    search = load_scenario(tmp_path, faults=faults)
    with pytest.raises(InputError, match="both arms"):
        run_search(search, tmp_path / "out", 1, "drain_ms", worker_count=2)
    assert not (tmp_path / "out" / "search.json").exists()


def measure_pair(objective, advised, control):
    return Pair(None, None, None, {}, objective, *measure_objective(advised, control, objective))


def build_pair(*arms):
    """Each arm has `drain_ms` by fault index. A negative time stands for a lower bound."""

    def build_recovery(fault_index, time_ms):
        return Recovery(
            fault_index=fault_index,
            occurrence_index=0,
            kind="crash",
            end_s=1,
            first_commit_ms=1,
            catch_up_ms=1,
            drain_ms=time_ms if time_ms > 0 else None,
            has_committed=True,
            has_caught_up=True,
            lower_bounds_ms={} if time_ms > 0 else {"drain_ms": -time_ms},
        )

    recoveries = (tuple(starmap(build_recovery, arm.items())) for arm in arms)
    return measure_pair(
        "drain_ms", *(SimpleNamespace(metrics=None, recoveries=x) for x in recoveries)
    )


def test_recovery_of_only_one_arm_is_excluded():
    assert build_pair({0: 600, 1: 18000}, {0: 300}).harm_ratio == 2
    assert build_pair({0: 600}, {0: 300, 1: 18000}).harm_ratio == 2
    pair = build_pair({1: 18000}, {})
    assert pair.harm_ratio == 1
    assert isnan(pair.control_value)


@pytest.mark.parametrize(
    ("advised_ms", "control_ms", "expected_ratio"),
    [(9000, -50, 2), (-9000, -50, 2), (-9000, 900, 10), (900, -9000, 0.1)],
)
def test_lower_bound_counts_only_if_it_decides_the_order(advised_ms, control_ms, expected_ratio):
    pair = build_pair({0: 600, 1: advised_ms}, {0: 300, 1: control_ms})
    assert pair.harm_ratio == expected_ratio


def test_lower_bound_of_the_control_confirms_nothing(tmp_path):
    """The control drains and ends 50 ms after the fault, before its next commit."""
    (tmp_path / "scenario.toml").write_text(LATE_FAULT)
    advisor = {"kind": "scripted", "phases": [{"batch_limit": 1000}]}
    spec = load_experiment(tmp_path / "scenario.toml", {"advisor": advisor})
    backend = create_backend(get_versions().code_digest, tmp_path, None)
    try:
        (runs,) = Evaluator(tmp_path, backend, 2).run_arms([spec], lambda fraction: None)
    finally:
        backend.close()
    pair = compare_runs(spec, *runs, "first_commit_ms")
    assert pair.harm_ratio == 1
    assert isnan(pair.control_value)


def test_refused_confirmation_keeps_the_violations_of_later_stages(tmp_path, monkeypatch):
    """After the trials, a promise fails and the control has no time."""
    compare_arms = Stages._compare_arms

    def compare_failing_arms(self, specs, *arguments):
        pairs = compare_arms(self, specs, *arguments)
        advised = replace(pairs[0].advised, violations={"progress": "late"})
        self._evaluator.violating_runs["digest"] = specs[0], advised
        return [replace(pair, control_value=nan) for pair in pairs]

    monkeypatch.setattr(Stages, "_compare_arms", compare_failing_arms)
    search = load_scenario(tmp_path, faults=[{"nodes": "0", "window_s": [3, 5]}])
    search = replace(search, settings=replace(search.settings, confirmation_seed_count=2))
    with pytest.raises(InputError, match=r"both arms.* A promise failed in 1 of the runs"):
        run_search(search, tmp_path / "out", 1, "drain_ms", worker_count=2)
    assert (tmp_path / "out/violations/digest.toml").exists()


@pytest.mark.parametrize(
    ("objective", "flag"),
    [("max_node_lag_ms", "is_node_lag_open"), ("max_commit_gap_ms", "is_commit_gap_open")],
)
@pytest.mark.parametrize(
    ("advised_ms", "control_ms", "expected_ratio"),
    [(-900, -90, 1), (900, -90, 1), (-900, 90, 10), (90, -900, 0.1), (900, 90, 10)],
)
def test_lower_bound_of_a_lag_or_gap_counts_only_if_it_decides_the_order(
    objective, flag, advised_ms, control_ms, expected_ratio
):
    """A negative time stands for a lower bound."""
    arms = [
        SimpleNamespace(metrics=SimpleNamespace(**{objective: abs(time_ms), flag: time_ms < 0}))
        for time_ms in (advised_ms, control_ms)
    ]
    pair = measure_pair(objective, *arms)
    assert pair.harm_ratio == expected_ratio
    assert isnan(pair.control_value) == (expected_ratio == 1)


def test_lag_that_outlasts_the_control_confirms_nothing(tmp_path):
    fault = {"kind": "latency", "nodes": "3", "delay_ms": 60000, "window_s": [9, 1000]}
    search = load_scenario(tmp_path, faults=[fault])
    with pytest.raises(InputError, match="never ended in the control"):
        run_search(search, tmp_path / "out", 2, "max_node_lag_ms", worker_count=2)
    assert not (tmp_path / "out" / "search.json").exists()
