"""A violation file runs the plug-ins that the search ran."""

from gact.search.runner import run_search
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
    search = load_scenario(tmp_path, plugins=plugins, duration_s=3)
    violation, *_ = run_search(search, tmp_path / "out", 1, worker_count=2).violations
    written = load_experiment(tmp_path / "out" / violation.file).plugins
    assert (len(written.checkers), len(written.metrics)) == (1, 0)
