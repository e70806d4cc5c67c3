from gact.experiment.runner import run_experiment
from tests.verdict.test_intermittent_harms import build_spec

MODEL = """
import gact

class Backoff(gact.Advisor):
    end_round = -1

    def advise(self, observation):
        if observation.trigger == "tc":
            self.end_round = observation.round + 70
        is_active = observation.round < self.end_round
        hint = {"timeout_ms": 6000 if is_active else observation.baseline_timeout_ms}
        return hint
"""


def run_model(tmp_path):
    (tmp_path / "model.py").write_text(MODEL)
    advisor = {"target": "model.py:Backoff", "directory": str(tmp_path)}
    tables = {
        "duration_s": 105,
        "guard": {"budget_percent": 4, "disabled_rules": ["leader-heartbeat"]},
        "advisor": advisor | {"kind": "python"},
        "faults": [
            {"kind": "partition", "groups": ["0-7", "8-15"], "window_s": [15, 19]},
            {"kind": "crash", "nodes": "7", "window_s": [75, 97]},
        ],
    }
    return run_experiment(build_spec(0, seed=12, **tables), tmp_path / "output", "sim")


def test_reaction_that_a_budget_withheld_at_an_earlier_fault_is_harm(tmp_path):
    assert run_model(tmp_path).liveness == "harmed"
