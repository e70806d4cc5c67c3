"""Scripted advice for a time that no fork covers."""

import pytest

from gact.experiment.runner import run_experiment
from gact.spec.loading import build_experiment
from gact.verdict.screening import count_required_runs

JITTER = {"kind": "latency", "nodes": "all", "delay_ms": 20, "jitter_ms": 330, "window_s": [6, 34]}


def build_spec(window_s, guard_level="off"):
    phases = [{"timeout_ms": "baseline"}, {"timeout_ms": 560, "window_s": window_s}]
    tables = {"seed": 1, "replicate": 1, "duration_s": 40, "cluster": {"node_count": 7}}
    tables["load"] = {"rate_per_s": 50, "session_count": 2, "key_count": 1000}
    tables["advisor"] = {"kind": "scripted", "phases": phases}
    return build_experiment(tables | {"guard": {"level": guard_level}, "faults": [JITTER]})


def test_harm_between_two_episodes_is_found_although_the_first_pair_lacks_it(tmp_path):
    verdict = run_experiment(build_spec([17, 19]), tmp_path, "sim")
    assert verdict.advised.stall_time_ms == 0
    assert verdict.liveness != "unharmed"
    assert any(x.pair_index and 17 <= x.window_s[0] <= 19 for x in verdict.differences)


@pytest.mark.parametrize(
    ("window_s", "guard_level", "expected_count"),
    [([17, 19], "off", 9), ([17, 19], "full", 1), ([8, 19], "off", 1), ([50, 60], "off", 1)],
)
def test_only_an_unforked_phase_under_a_weakened_guard_needs_pairs(
    window_s, guard_level, expected_count
):
    spec = build_spec(window_s, guard_level)
    assert count_required_runs(spec, spec.verdict, "sim", can_fork=True) == expected_count


@pytest.mark.parametrize(
    ("guard_level", "period_ms", "runtime", "expected_count"),
    [
        ("off", 100, "sim", 9),
        ("full", 4000, "sim", 9),
        ("full", 100, "sim", 1),
        ("off", 100, "live", 1),
    ],
)
def test_weakened_guard_or_slow_pattern_needs_pairs_without_an_episode(
    guard_level, period_ms, runtime, expected_count
):
    phase = {"timeout_ms": 50, "period_ms": period_ms, "pattern": [False, True]}
    advisor = {"kind": "scripted", "phases": [phase]}
    spec = build_experiment({"advisor": advisor, "guard": {"level": guard_level}})
    assert count_required_runs(spec, spec.verdict, runtime, runtime == "sim") == expected_count
