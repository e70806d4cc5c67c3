"""A recovery objective compares only the recoveries that both arms measured."""

from math import isnan

import pytest

from gact.errors import InputError
from gact.experiment.forks import ForkResult
from gact.search.evaluation import Evaluator
from gact.search.runner import run_search
from tests.search.support import load_scenario


def test_fault_that_outlasts_the_control_confirms_nothing(tmp_path):
    end_s = load_scenario(tmp_path).scenario.duration_s + 10
    faults = [{"kind": "crash", "nodes": "0", "window_s": [5, end_s]}]
    search = load_scenario(tmp_path, faults=faults)
    with pytest.raises(InputError, match="both arms"):
        run_search(search, tmp_path / "out", 1, "drain_ms", worker_count=2)
    assert not (tmp_path / "out" / "search.json").exists()


def test_recovery_of_only_one_arm_is_excluded(tmp_path):
    def build_pair(*arms):
        results = [ForkResult("", {}, {}, None, recoveries_ms={"drain_ms": arm}) for arm in arms]
        return Evaluator(tmp_path, None, 1, "drain_ms")._build_pair(None, *results)

    assert build_pair({"early": 600, "late": 18000}, {"early": 300}).harm_ratio == 2
    assert build_pair({"early": 600}, {"early": 300, "late": 18000}).harm_ratio == 2
    pair = build_pair({"late": 18000}, {})
    assert pair.harm_ratio == 1
    assert isnan(pair.control.metrics["drain_ms"])
