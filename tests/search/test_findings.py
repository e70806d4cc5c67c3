"""Searches that vary the faults, and end in a shrunk experiment with a verdict."""

import json
import shutil
import tarfile
from pathlib import Path

import polars as pl
import pytest

import gact
from gact.errors import InputError, RunError
from gact.search.runner import run_search
from tests.campaign.support import run_gact
from tests.search.support import load_scenario, write_scenario

KEYS = {
    "search.finding_count": 1,
    "search.verdict_seed_count": 1,
    "search.confirmation_seed_count": 2,
    "verdict.max_replicate_count": 5,
}
# Its advice is harmless until the load has a burst.
MODEL = """
import gact

class Model(gact.Advisor):
    def advise(self, observation):
        return {"batch_limit": 1000}
"""


def load_model_search(directory, code=MODEL, **keys):
    (directory / "model.py").write_text(code)
    advisor = {"kind": "python", "target": "model.py:Model", "latency": {"p50_ms": 1}}
    keys = {"search.vary": "faults", "guard.level": "envelope-only", "faults": []} | keys
    return load_scenario(directory, advisor=advisor, **KEYS, **keys)


def test_advice_and_faults_are_found_together_shrunk_and_explained(tmp_path):
    keys = KEYS | {"guard.level": "envelope-only", "faults": []}
    options = [f"--set={key}={json.dumps(value)}" for key, value in keys.items()]
    output = tmp_path / "out"
    arguments = write_scenario(tmp_path), "-o", output, "--vary=both", "--trials=48", "--workers=2"
    text = run_gact("search", *arguments, *options).stdout
    assert "Confirmed: a verdict finds harm in 1 of 1 shrunk experiments" in text
    [finding] = json.loads((output / "search.json").read_text())["findings"]
    [verdict] = finding["verdicts"]
    shrunk = gact.load_experiment(output / finding["file"])
    assert len(shrunk.faults + shrunk.byzantine + shrunk.load.bursts) == 1
    assert verdict["seed"] == shrunk.seed not in pl.read_parquet(output / "trials.parquet")["seed"]
    assert verdict["harm"] in text and "The hints on" in verdict["explanation"][0]
    run_gact("check", output / verdict["directory"])
    assert "harmed in 1 of 1 verdicts" in (output / "report.html").read_text()


def test_search_around_a_model_keeps_it_and_finds_the_load_that_it_mishandles(tmp_path):
    keys = {"load.rate_per_s": 1000, "duration_s": 8, "search.generation_size": 25}
    search, output = load_model_search(tmp_path, **keys), tmp_path / "out"
    summary = run_search(search, output, 25, worker_count=2)
    assert summary.is_confirmed
    assert summary.worst.advisor.target == "model.py:Model"
    assert "times as high" in summary.findings[0].description[0]
    assert run_search(search, output, 25, worker_count=1) == summary
    with pytest.raises(InputError, match="another advisor program"):
        run_search(load_model_search(tmp_path, MODEL.replace("1000", "1001"), **keys), output, 25)
    (tmp_path / "model.py").unlink()
    spec = gact.load_experiment(output / summary.findings[0].file)
    assert gact.run_experiment(spec, tmp_path / "run", "sim", False).advice.effect_counts[
        "batch_limit"
    ]


def test_model_that_always_fails_ends_the_search(tmp_path):
    code = MODEL.replace('return {"batch_limit": 1000}', "__import__('os')._exit(1)")
    with pytest.raises(RunError, match="the advisor failed in every trial"):
        run_search(load_model_search(tmp_path, code, duration_s=3), tmp_path / "out", 2)


def test_search_around_no_advisor_is_refused(tmp_path):
    with pytest.raises(InputError, match="expected advice to search around"):
        load_scenario(tmp_path, **{"search.vary": "faults", "advisor.kind": "none"})


def test_seeded_faults_are_searched_and_their_harm_is_explained(tmp_path):
    faults = [
        {"nodes": "random:1", "window_s": [3, 9], "period_s": 10, "start_jitter_s": 1},
        {"kind": "latency", "follow_leader": True, "window_s": [2, 3], "period_s": 2}
        | {"probability": 0.5, "delay_ms": 20},
    ]
    keys = KEYS | {"cluster.node_count": 7, "search.trial_duration_s": 12, "duration_s": 40}
    search = load_scenario(tmp_path, faults=faults, guard={"level": "off"}, **keys)
    summary = run_search(search, tmp_path / "out", 18, "any", worker_count=2)
    assert summary.worst.faults == search.scenario.faults
    assert pl.read_parquet(tmp_path / "out/trials.parquet")["duration_s"].max() == 12
    [verdict] = summary.findings[0].list_harmed()
    assert "The hints on" in verdict.explanation[0]


def test_search_of_an_earlier_release_opens(tmp_path):
    with tarfile.open(
        Path(__file__).parents[1] / "compatibility/fixtures/search-3562ee88.tar.xz"
    ) as archive:
        archive.extractall(tmp_path, filter="data")
    directory = tmp_path / "search"
    ratio = json.loads((directory / "search.json").read_text())["harm_ratio"]
    run_gact("report", directory)
    assert (
        f"harm ratio of {ratio:.3f} in latency_mean_ms" in (directory / "report.html").read_text()
    )
    shutil.copy(directory / "worst.toml", tmp_path)
    assert gact.load_experiment(tmp_path / "worst.toml").advisor.phases
    with pytest.raises(InputError, match="version of gact"):
        run_search(load_scenario(tmp_path, **{"search.sampler": "tpe"}), directory, 8)
