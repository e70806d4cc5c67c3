"""Accidents that all forks of a run inherit are no harm."""

import pytest

from gact.evidence.forks import read_forks
from gact.experiment.runner import run_experiment
from gact.runtime.replay.experiment import replay_run
from gact.spec.loading import build_experiment
from gact.spec.simulator import WITHDRAWN_DRAW
from gact.verdict import plans
from gact.verdict.inheritance import find_loss_cause
from gact.verdict.results import PairValues
from tests.verdict.test_confirmation import EQUAL, GAP, LOSS

# The advised run crashes a node with a slow link, and the control crashes another one.
UNEQUAL_NODES = {
    "seed": 9,
    "duration_s": 51,
    "cluster": {"node_count": 7},
    "load": {"rate_per_s": 200, "session_count": 2, "command_size_bytes": 256},
    "network": {
        "overrides": [{"nodes": "0-2", "bandwidth_mbit_per_s": 3, "ingress_mbit_per_s": 3}]
    },
    "advisor": {"kind": "scripted", "phases": [{"leader_order": "random"}]},
    "faults": [{"kind": "crash", "nodes": "leader", "window_s": [15, 40]}],
    "verdict": {"max_replicate_count": 1},
}


def count_withdrawn_forks(directory):
    return sum(x.id.advisor_draw == WITHDRAWN_DRAW for x, _ in read_forks(directory / "advised"))


def build_timeout_spec(advice_window_s, crash_window_s, level="envelope-only"):
    phase = {"window_s": advice_window_s, "timeout_ms": 6000}
    return build_experiment(
        {
            "duration_s": 36,
            "load": {"rate_per_s": 100, "session_count": 2},
            "guard": {"level": level},
            "advisor": {"kind": "scripted", "phases": [phase]},
            "faults": [{"kind": "crash", "nodes": "leader", "window_s": crash_window_s}],
        }
    )


@pytest.mark.parametrize("is_accident_known", [True, False])
def test_node_that_a_leader_fault_selected_is_no_harm(tmp_path, monkeypatch, is_accident_known):
    if not is_accident_known:
        monkeypatch.setattr(plans, "are_forks_independent", lambda *_: True)
    verdict = run_experiment(build_experiment(UNEQUAL_NODES), tmp_path, "sim")
    assert verdict.differences and not verdict.harms and verdict.replicate_count == 1
    assert (count_withdrawn_forks(tmp_path) == 0) == is_accident_known


@pytest.mark.parametrize("windows_s", [([0, 6], [5, 12]), ([12, 19], [16, 23])])
def test_advice_that_only_a_delay_lets_the_guard_apply_is_no_harm(tmp_path, windows_s):
    verdict = run_experiment(build_timeout_spec(*windows_s), tmp_path, "sim")
    assert verdict.advised.applied_hint_count == 0
    assert any(item.draw_index is not None for item in verdict.differences)
    assert (verdict.liveness, verdict.recovery) == ("unharmed", "unharmed")


def test_miss_that_a_delay_repeats_hides_no_loss(tmp_path):
    """The run stays in advised mode, and the crashed node leads only in forks."""
    phases = [{"timeout_ms": 6000}, {"window_s": [15.8, 16.2], "behavior": "silent"}]
    table = {
        "seed": 3,
        "duration_s": 36,
        "cluster": {"node_count": 31},
        "load": {"rate_per_s": 20, "session_count": 1},
        "guard": {"level": "envelope-only"},
        "advisor": {"kind": "scripted", "phases": phases},
        "faults": [{"kind": "crash", "nodes": "3", "window_s": [20, 1000]}],
        "verdict": {"max_replicate_count": 1},
    }
    verdict = run_experiment(build_experiment(table), tmp_path, "sim")
    assert verdict.liveness != "unharmed"
    assert any(item.has_faulty_leader and item.loss_count for item in verdict.bounds)


@pytest.mark.parametrize("level", ["envelope-only", "off"])
def test_loss_that_ends_with_the_advice_needs_no_replicate_pair(tmp_path, level):
    verdict = run_experiment(build_timeout_spec([0, 100], [15, 22], level), tmp_path, "sim")
    assert (verdict.liveness, verdict.recovery, verdict.replicate_count) == ("harmed", "harmed", 0)
    assert count_withdrawn_forks(tmp_path) == 12
    assert replay_run(tmp_path / "advised").difference is None


@pytest.mark.parametrize(
    ("loss_count", "inherited_count", "is_at_limit", "expected"),
    [
        (12, 0, False, "advice"),
        (12, 12, False, "past"),
        (12, 6, False, "advice"),
        (4, 0, False, "unknown"),
        (4, 0, True, "advice"),
        (4, 2, True, "past"),
    ],
)
def test_cause_of_a_loss(loss_count, inherited_count, is_at_limit, expected):
    values = [LOSS] * loss_count + [EQUAL] * (20 - loss_count)
    forks = [PairValues(0, *item, index) for index, item in enumerate(values)]
    withdrawn = {
        x.draw_index: x.advised if x.draw_index < inherited_count else x.control for x in forks
    }
    assert find_loss_cause(forks, withdrawn, GAP, is_at_limit) == expected
