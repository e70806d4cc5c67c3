from random import Random

from gact.search.branches import RunResult
from gact.search.candidates import ExperimentBuilder
from gact.search.comparison import Pair
from gact.search.coverage import Coverage
from gact.search.settings import load_search
from gact.search.trials import Optimizer
from gact.verdict.measurements import StatisticKey

SCENARIO = """
duration_s = 12
cluster = { node_count = 4, base_timeout_ms = 1000, leader_schedule = "round-robin" }
load = { rate_per_s = 100, session_count = 1, key_count = 10, client_count = 4 }
guard = { success_streak_round_count = 3, disabled_rules = ["cost-budget", "leader-heartbeat"] }
faults = [{ kind = "crash", nodes = "1", window_s = [1, 1000] }]

[search]
generation_size = 6
finalist_count = 2
selection_seed_count = 1
confirmation_seed_count = 6
finding_count = 0
"""


def write_scenario(directory, extra_text=""):
    path = directory / "scenario.toml"
    path.write_text(SCENARIO + extra_text)
    return path


def load_scenario(directory, extra_text="", **overrides):
    return load_search(write_scenario(directory, extra_text), overrides)


class SyntheticEvaluator:
    """Runs nothing. `compute_score` and `list_features` receive the advised specification."""

    def __init__(self, compute_score, list_features):
        self.compute_score, self.list_features = compute_score, list_features

    def run_arms(self, specs, report_progress):
        return [(None, None)] * len(specs)

    def compare_runs(self, spec, *arguments):
        names = ("timeout_ms", "batch_limit", "leader_order", "peers")
        uses = tuple(x for x in names if any(getattr(phase, x) for phase in spec.advisor.phases))
        run = RunResult(repr(spec), {}, coverage=Coverage(self.list_features(spec), uses))
        return Pair(spec, run, run, {StatisticKey("score"): self.compute_score(spec)}, "", 1, 1)


def run_synthetic_trials(
    monkeypatch,
    search,
    compute_score,
    trial_count,
    list_features=lambda spec: (),
    seed=1,
    generation_size=16,
    objective="any",
):
    evaluator = SyntheticEvaluator(compute_score, list_features)
    monkeypatch.setattr("gact.search.trials.compare_runs", evaluator.compare_runs)
    builder = ExperimentBuilder(search, objective)
    optimizer = Optimizer(builder, evaluator, objective, [1, 2, 3, 4], Random(seed))
    for start in range(0, trial_count, generation_size):
        optimizer.run_generation(min(generation_size, trial_count - start), None)
    return optimizer.corpus
