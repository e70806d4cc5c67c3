"""Defects that a checker does not see."""

import pytest

from gact.checks.run import check_run
from gact.runtime.sim.experiment import run_sim
from gact.spec.loading import build_experiment
from tests.defects.experiments import LIGHT


def check_table(directory, table):
    run_sim(build_experiment(LIGHT | table), directory)
    return check_run(directory)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`trace` trusts reported sources")
def test_source_selection_that_bypasses_the_parameters_fails_trace(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "gact.consensus.sources._select_baseline_source",
        lambda replica, _: 5 + (replica.environment.node_id == 5),
    )
    crash = {"kind": "crash", "nodes": "7", "window_s": [2, 6]}
    table = {"duration_s": 10, "cluster": {"node_count": 16}, "advisor": {"kind": "none"}}
    assert check_table(tmp_path, table | {"faults": [crash]}).promises["trace"].status == "fail"
