"""A violation file runs the plug-ins that the search ran."""

from gact.search.branches import ForkResult
from gact.search.evaluation import Evaluator
from gact.search.runner import _Stages
from gact.spec.loading import load_experiment
from tests.search.support import load_scenario

PLUGINS = """
class Checker:
    def check_run(self, evidence):
        yield "violation"

class Metric:
    def measure_run(self, evidence):
        raise ValueError("duration_s is too short")
"""


def test_violation_file_has_checkers_but_no_metric(tmp_path):
    (tmp_path / "lab.py").write_text(PLUGINS)
    plugins = {"checkers": ["lab.py:Checker"], "metrics": ["lab.py:Metric"]}
    search = load_scenario(tmp_path, plugins=plugins)
    evaluator = Evaluator(tmp_path, None, 1, "latency_mean_ms")
    result = ForkResult("", {}, {"Checker": "violation"}, None)
    evaluator.violating_runs["digest"] = search.scenario, result
    stages = _Stages(search, evaluator, 1, "latency_mean_ms", 1, None)
    (violation,) = stages._write_violations(tmp_path)
    written = load_experiment(tmp_path / violation.file).plugins
    assert (len(written.checkers), len(written.metrics)) == (1, 0)
