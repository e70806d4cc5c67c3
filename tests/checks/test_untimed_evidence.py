"""On a disturbed run, a plug-in checker's violations stand until it reads a measured time."""

from gact.checks.run import check_run
from gact.runtime.sim.experiment import run_sim
from gact.spec.loading import build_experiment
from tests.defects.experiments import LIGHT

REQUESTS, GROUP = "evidence.get_requests()", "next(evidence.iterate_decisions())"
EXPECTED_STATUSES = {
    "evidence.blocks[0].header": "fail",
    f"{REQUESTS}.scheduled_us": "fail",
    f"{GROUP}.outcome": "fail",
    f"{GROUP}.unknown_attribute": "fail",
    f"(yield 'early'), {GROUP}.time_us": "fail",
    f"(yield None), {GROUP}.time_us": "not_checked",
    f"{GROUP}[3]": "not_checked",
    f"[*{GROUP}]": "not_checked",
    f"{REQUESTS}.latency_us": "not_checked",
    f"{REQUESTS}.is_acknowledged": "not_checked",
    f"vars({REQUESTS})": "not_checked",
}


def test_violation_stands_only_if_it_precedes_the_first_access_to_a_time(tmp_path):
    classes = {f"Checker{index}": value for index, value in enumerate(EXPECTED_STATUSES)}
    code = "".join(
        f"class {name}:\n    def check_run(self, evidence):\n        yield str(({value}))\n"
        for name, value in classes.items()
    )
    code += "class Metric:\n    def measure_run(self, evidence):\n"
    (tmp_path / "lab.py").write_text(f"{code}        return {REQUESTS}.latency_us.max()\n")
    plugins = {"checkers": [f"lab.py:{name}" for name in classes], "metrics": ["lab.py:Metric"]}
    table = LIGHT | {"duration_s": 3, "plugins": plugins}
    run_sim(build_experiment(table, base_directory=tmp_path), tmp_path / "run")
    promises = check_run(tmp_path / "run", is_disturbed=True).promises
    assert {value: promises[name].status for name, value in classes.items()} == EXPECTED_STATUSES
    promises = check_run(tmp_path / "run").promises
    assert {promises[name].status for name in classes} == {"fail"}
