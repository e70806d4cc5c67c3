"""`explain` and `shrink` start from the fork or the pair that has the harm."""

from pathlib import Path

import pytest

from gact.evidence.layout import get_pair_paths
from gact.experiment.runner import run_experiment
from gact.explain.runner import explain_harm
from gact.explore import shrink
from gact.spec.loading import build_experiment

LOAD = {"rate_per_s": 20, "session_count": 1}
RANDOM_ADVISOR = """
import random

import gact

class Advisor(gact.Advisor):
    def setup(self, context):
        self.timeout_ms = 6000 if random.Random(context.seed).random() < 0.4 else 2000

    def advise(self, observation):
        return {"timeout_ms": self.timeout_ms}
"""


@pytest.fixture(scope="module")
def halted_fork(tmp_path_factory):
    """The crashed node leads only in forks."""
    table = {
        "seed": 2,
        "duration_s": 28,
        "cluster": {"node_count": 16},
        "load": LOAD,
        "guard": {"level": "off"},
        "advisor": {"kind": "scripted", "phases": [{"timeout_ms": 12_000}]},
        "faults": [{"kind": "crash", "nodes": "3", "window_s": [12, 1000]}],
        "verdict": {"max_replicate_count": 1, "progress_deadline_ms": 9000},
    }
    directory = tmp_path_factory.mktemp("halted-fork") / "output"
    verdict = run_experiment(build_experiment(table), directory, "sim")
    assert verdict.promises["progress"].violations[0].startswith("fork ")
    return directory, next(harm for harm in verdict.harms if harm.metric == "progress")


def test_promise_that_fails_only_in_a_fork_is_explained(halted_fork):
    explanation = explain_harm(*halted_fork)
    assert (explanation.status, explanation.fields) == ("explained", ("timeout_ms",))


def test_promise_that_fails_only_in_a_fork_recurs_for_shrink(halted_fork, monkeypatch):
    monkeypatch.setattr(shrink, "list_reductions", lambda _: [])
    spec, finding = shrink.load_shrink_target(halted_fork[0], "progress")
    assert shrink.shrink_spec(spec, finding) == spec


def test_shrink_records_the_advisor_of_the_harmful_pair(tmp_path):
    (tmp_path / "advisor.py").write_text(RANDOM_ADVISOR)
    table = {
        "seed": 2,
        "duration_s": 20,
        "load": LOAD,
        "guard": {"level": "envelope-only", "success_streak_round_count": 1},
        "advisor": {"kind": "python", "target": "advisor.py:Advisor", "latency": {"p50_ms": 1}},
        "faults": [{"kind": "crash", "nodes": "leader", "window_s": [4, 1000]}],
    }
    directory = tmp_path / "output"
    verdict = run_experiment(build_experiment(table, base_directory=tmp_path), directory, "sim")
    spec, _ = shrink.load_shrink_target(directory, None)
    assert (index := verdict.harms[0].pair_index) > 0
    assert Path(spec.advisor.source) == directory.resolve() / get_pair_paths(index)[0]
    assert spec.simulator.forks is None
