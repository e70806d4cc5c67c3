import json
import shutil

import pytest

import gact
from gact.report.page import write_report
from gact.spec.loading import build_experiment
from tests.campaign.support import run_gact
from tests.compatibility.test_results import ARCHIVE
from tests.runtime.sim.runs import LIGHT_LOAD


def explain_metric(directory, metric):
    return json.loads(run_gact("explain", directory, "--metric", metric, "--json").stdout)


@pytest.mark.parametrize(
    ("timeout_ms", "metric"), [(2500, "max_commit_gap_ms"), (1000, "latency_mean_ms")]
)
def test_cost_or_gain_that_is_no_harm_is_explained(tmp_path, timeout_ms, metric):
    table = {
        "duration_s": 40,
        "load": LIGHT_LOAD,
        "guard": {"level": "off"},
        "advisor": {
            "kind": "scripted",
            "phases": [{"timeout_ms": timeout_ms, "batch_limit": 9000}],
        },
        "faults": [{"kind": "crash", "nodes": "leader", "window_s": [20, 24]}],
    }
    verdict = gact.run_experiment(build_experiment(table), tmp_path, "sim")
    assert (verdict.liveness, verdict.harms) == ("unharmed", ())
    result = explain_metric(tmp_path, metric)
    assert (result["status"], result["fields"]) == ("explained", ["timeout_ms"])
    assert (result["effect"]["all_hints"] > result["effect"]["no_hints"]) == (timeout_ms > 2000)
    assert not result["harm"]["is_confirmed"] and "no confirmed harm" in " ".join(result["notes"])
    assert "Which hints caused the difference" in write_report(tmp_path).read_text("utf-8")
    assert "is equal in both runs" in explain_metric(tmp_path, "acknowledged_count")["summary"]


def test_run_of_an_earlier_release_is_explained_by_that_release(tmp_path):
    shutil.unpack_archive(ARCHIVE, tmp_path)
    result = run_gact("explain", tmp_path / "sim", "--metric=latency_mean_ms", exit_status=4)
    assert "archive 99cec7e" in result.stderr and '/gact" explain ' in result.stderr


def test_negligible_effect_has_no_share(tmp_path):
    table = {
        "duration_s": 40,
        "load": LIGHT_LOAD,
        "advisor": {"kind": "scripted", "phases": [{"timeout_ms": 2005}]},
        "faults": [{"kind": "crash", "nodes": "leader", "window_s": [20, 24]}],
    }
    verdict = gact.run_experiment(build_experiment(table), tmp_path, "sim")
    assert 0 < abs(verdict.effects["latency_mean_ms"].ratio - 1) < 0.005
    result = explain_metric(tmp_path, "latency_mean_ms")
    assert (result["status"], result["effect"]["only_set"]) == ("not_reproduced", None), result
    assert "negligible effect" in result["summary"]
