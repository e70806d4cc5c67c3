import csv
import json
import os
import shutil
import subprocess
from xml.etree import ElementTree

import pytest
import tomli_w
from playwright.sync_api import expect

from gact.errors import EvidenceError, InputError
from gact.evidence.documents import hash_table
from gact.experiment.output import lock_output_directory
from gact.experiment.recheck import recheck_experiment, require_intact_evidence
from gact.series.nights import NIGHT_FILE, load_nights
from gact.verdict.experiment import read_verdict
from tests.campaign.support import read_files, run_gact, write_campaign
from tests.report.conftest import browser, page  # noqa: F401
from tests.report.support import MARKUP

MODEL = """
import gact

class Model(gact.Advisor):
    def setup(self, context):
        self.version = {version!r}

    def advise(self, observation):
        return {{"batch_limit": {batch_limit}}}
"""
CAMPAIGN = {
    "runtime": "sim",
    "experiments": [
        {
            "name": MARKUP,
            "sweep": {"seed": "1-3"},
            "set": {
                "duration_s": 20,
                "load.rate_per_s": 1000,
                "guard": {"level": "envelope-only", "batch_limit_envelope": [100, 50_000]},
                "advisor": {"kind": "python", "target": "model.py:Model"},
                "advisor.latency": {"p50_ms": 1},
                "verdict.max_replicate_count": 2,  # the default screens 9 pairs of this advisor
            },
        }
    ],
}
# The third night's model starves the batches, and so does the fourth's.
BATCH_LIMITS = 20_000, 21_000, 300, 300


@pytest.fixture(scope="module")
def nights(tmp_path_factory):
    root = tmp_path_factory.mktemp("series")
    (root / "campaign.toml").write_text(tomli_w.dumps(CAMPAIGN))
    # The names sort in another order than the nights.
    directories = [root / "nights #" / f"night-{index}" for index in range(8, 12)]
    for index, (directory, batch_limit) in enumerate(zip(directories, BATCH_LIMITS, strict=True)):
        (root / "model.py").write_text(MODEL.format(version=f"v{index}", batch_limit=batch_limit))
        options = "--workers", 2, "--explain", 0, "--fail-on", "harm,inconclusive,untested"
        run_gact(
            *("campaign", root / "campaign.toml", "-o", directory, *options),
            exit_status=int(batch_limit == 300),
        )
    return directories


def test_gate_fails_only_in_the_night_of_the_regression(nights, tmp_path):
    for count, exit_status in enumerate((0, 0, 1, 0), 1):
        arguments = *sorted(nights[:count]), "-o", tmp_path, "--fail-on", "regression"
        result = run_gact("trend", *arguments, exit_status=exit_status)
        assert ("liveness went from unharmed to harmed" in result.stderr) == bool(exit_status)
    rows = list(csv.DictReader((tmp_path / "trend.csv").open()))
    assert [(x["night"], x["model_version"], x["liveness"], x["is_regression"]) for x in rows] == [
        ("night-8", "v0", "unharmed", "false"),
        ("night-9", "v1", "unharmed", "false"),
        ("night-10", "v2", "harmed", "true"),
        ("night-11", "v3", "harmed", "false"),
    ]
    assert float(rows[2]["latency_mean_ms_low"]) > 1.5


@pytest.mark.parametrize(("first", "second", "exit_status"), [(0, 1, 0), (1, 2, 1), (2, 1, 0)])
def test_comparison_has_the_same_gate(nights, first, second, exit_status):
    arguments = nights[first], nights[second], "--fail-on", "regression"
    run_gact("compare", *arguments, exit_status=exit_status)


def test_first_screen_shows_the_regression_and_links_to_it(nights, tmp_path, page):  # noqa: F811
    run_gact("trend", *nights, "-o", tmp_path)
    page.set_viewport_size({"width": 1280, "height": 650})
    page.goto((tmp_path / "trend.html").as_uri())
    expect(page.locator("h1")).to_have_text("1 finding regressed in night-10, of 4 nights.")
    expect(page.locator("#changes")).to_contain_text(MARKUP)
    expect(page.locator("#effects figure").first).to_be_visible()
    assert page.evaluate("document.documentElement.scrollWidth") <= 1280
    expect(page.locator(".regression")).to_be_in_viewport()
    page.click(".regression")
    expect(page.locator("#experiment")).to_contain_text("harmed")
    assert page.title().startswith("000")
    page.evaluate("location.hash = 'unknown'")
    expect(page.locator("#unknown-experiment")).to_contain_text("no finished experiment unknown")


def test_junit_has_a_case_for_each_finding(nights):
    suites = [ElementTree.parse(x / "junit.xml").find("testsuite") for x in nights[1:3]]
    assert [(x.get("tests"), x.get("failures")) for x in suites] == [("1", "0"), ("1", "1")]
    assert suites[1].find("testcase").get("classname") == MARKUP
    assert suites[1].find("testcase/failure").get("message").startswith("harm: ")


def test_summary_follows_the_verdicts_and_survives_damage(nights, tmp_path):
    copy = shutil.copytree(nights[2], tmp_path / "copy", symlinks=True)
    [expected] = load_nights([copy])
    (copy / NIGHT_FILE).write_text("{")
    assert load_nights([copy])[0].findings == expected.findings
    for directory in copy.glob("experiments/*"):
        shutil.rmtree(directory)
    [summary] = load_nights([copy])
    assert (summary.findings, summary.unfinished_count) == ([], 3)
    result = run_gact("compare", nights[1], copy, "--fail-on", "regression", exit_status=3)
    assert "3 experiments without a result" in result.stderr


def test_paths_without_results_block_no_other_night(nights, tmp_path):
    stray, unrelated, unstarted = (tmp_path / name for name in ("notes.txt", "plots", "failed"))
    stray.touch()
    unrelated.mkdir()
    with lock_output_directory(unstarted, "campaign.json"):
        pass
    paths = *nights[:2], stray, unrelated, unstarted, next(nights[2].glob("experiments/*"))
    trend = "trend", *paths, "-o", tmp_path, "--fail-on", "regression"
    assert "failed is the latest night" in run_gact(*trend, exit_status=3).stderr
    os.utime(unstarted, (1, 1))
    for result in (run_gact(*trend), run_gact("prune", *paths, "--dry-run")):
        assert result.stderr.count("skipped: ") == 4
    run_gact(*trend, tmp_path / "misspelled", exit_status=2)
    run_gact("prune", stray, exit_status=2)


def test_night_that_shares_nothing_does_not_pass(nights, tmp_path):
    run_gact("campaign", write_campaign(tmp_path), "-o", tmp_path / "other")
    arguments = nights[0], tmp_path / "other", "--fail-on", "regression"
    result = run_gact("trend", *arguments, "-o", tmp_path, exit_status=3)
    assert "No regression" not in result.stdout
    assert "no earlier night tested its settings" in result.stdout
    assert "tested no finding" in run_gact("compare", *arguments, exit_status=3).stderr


def test_summary_of_format_1_is_recomputed_and_keeps_its_start_time(nights, tmp_path):
    copy = shutil.copytree(nights[0], tmp_path / "copy", symlinks=True)
    [expected] = load_nights([copy])
    table = json.loads((copy / NIGHT_FILE).read_text())
    del table["checksum"], table["pending_identities"]
    table |= {"format_version": 1, "start_time_s": 5.0, "findings": [{"name": "old"}]}
    (copy / NIGHT_FILE).write_text(json.dumps(table | {"checksum": hash_table(table)}))
    [summary] = load_nights([copy])
    assert (summary.start_time_s, summary.findings) == (5, expected.findings)


def test_summary_follows_a_provisional_verdict(nights, tmp_path):
    copy = shutil.copytree(nights[0], tmp_path / "copy", symlinks=True)
    paths = sorted(copy.glob("experiments/*/verdict.json"))
    content = paths[0].read_bytes()
    for path in paths:
        path.unlink()
    assert load_nights([copy])[0].findings == []
    paths[0].with_name("provisional.json").write_bytes(content)
    assert len(load_nights([copy])[0].findings) == 1


def test_run_from_the_store_does_not_date_its_night(tmp_path):
    path = tmp_path / "campaign.toml"
    settings = {"duration_s": 3, "load.rate_per_s": 50, "advisor.kind": "none"}
    entry = {"name": "control", "set": settings}
    path.write_text(tomli_w.dumps({"runtime": "sim", "experiments": [entry]}))
    run_gact("campaign", path, "-o", tmp_path / "first")
    for manifest_path in (tmp_path / "first").rglob("manifest.json"):
        os.utime(manifest_path, (1, 1))
    run_gact("campaign", path, "-o", tmp_path / "second")
    [manifest_path] = tmp_path.glob("second/experiments/*/advised/manifest.json")
    assert manifest_path.stat().st_mtime == 1
    assert load_nights([tmp_path / "second"])[0].start_time_s > 1


def test_campaign_without_applied_advice_fails_only_as_untested(tmp_path):
    path = tmp_path / "campaign.toml"
    entry = {"set": {"duration_s": 12, "load.rate_per_s": 100, "advisor.kind": "silent"}}
    path.write_text(tomli_w.dumps({"runtime": "sim", "experiments": [entry]}))
    command = "campaign", path, "-o", tmp_path / "night", "--fail-on"
    run_gact(*command, "harm,inconclusive")
    assert ElementTree.parse(tmp_path / "night/junit.xml").find(".//skipped") is not None
    assert "in force 0.0%" in run_gact(*command, "untested", exit_status=1).stderr
    run_gact(*command, "untested", "--min-advised-fraction", 0)
    assert "gact trend" in run_gact(*command, "harm,regression", exit_status=2).stderr


def test_pruning_keeps_verdicts_and_the_evidence_of_harms(nights, tmp_path):
    unharmed, harmed = (
        shutil.copytree(nights[x], tmp_path / str(x), symlinks=True) for x in (1, 2)
    )
    files, expected = read_files(tmp_path), load_nights([unharmed])[0].findings
    for options in ((), ("--dry-run", "--yes"), ("--older-than", 1, "--yes")):
        run_gact("prune", unharmed, harmed, *options, stdin=subprocess.DEVNULL)
        assert read_files(tmp_path).keys() >= files.keys()
    run_gact("prune", unharmed, harmed, "--yes")
    deleted = files.keys() - read_files(tmp_path).keys()
    assert all(path.is_relative_to(unharmed) for path in deleted)
    assert not list(unharmed.rglob("*.trace"))
    (unharmed / NIGHT_FILE).unlink()
    run_gact("report", unharmed)
    assert load_nights([unharmed])[0].findings == expected


def test_check_verifies_what_pruning_kept(nights, tmp_path):
    night = shutil.copytree(nights[1], tmp_path / "night", symlinks=True)
    experiment, other = sorted(night.glob("experiments/*"))[:2]
    trace_path = experiment / "advised/trace/nodes.trace"
    trace = trace_path.read_bytes()
    trace_path.unlink()
    assert "it is missing" in run_gact("check", experiment, exit_status=1).stderr
    run_gact("prune", night, "--yes")
    files = read_files(night)
    assert "deleted the traces and logs of advised (" in run_gact("check", experiment).stdout
    options = "--set", "verdict.progress_deadline_ms=9000"
    assert "need a new run" in run_gact("check", experiment, *options, exit_status=2).stderr
    for command, *options in (
        ["replay"],
        ["trace"],
        ["export", "-o", tmp_path / "calls.parquet"],
    ):
        result = run_gact(command, experiment, *options, exit_status=2)
        assert "`gact prune` deleted" in result.stderr
    with pytest.raises(InputError, match="`gact prune` deleted"):  # as for explain and confirm
        require_intact_evidence(experiment, read_verdict(experiment))
    assert read_files(night) == files

    trace_path.write_bytes(trace)  # as after an interrupted pruning
    recheck_experiment(experiment)
    for path in (trace_path, experiment / "advised/advisor/status.json"):
        content = path.read_bytes()
        path.write_bytes(content + b" ")
        with pytest.raises(EvidenceError, match=f"{path.name}: its digest differs"):
            recheck_experiment(experiment)
        path.write_bytes(content)
    path.unlink()
    with pytest.raises(EvidenceError, match=r"status\.json: it is missing"):
        recheck_experiment(experiment)
    shutil.copytree(other / "advised", experiment / "advised", dirs_exist_ok=True)
    trace_path.unlink()
    with pytest.raises(EvidenceError, match="computed from another run"):
        recheck_experiment(experiment)


def test_pruning_keeps_runs_that_no_control_has_cleared(tmp_path):
    run_gact("campaign", write_campaign(tmp_path), "-o", tmp_path / "night", "--no-control")
    files = read_files(tmp_path)
    run_gact("prune", tmp_path / "night", "--yes")
    assert read_files(tmp_path).keys() >= files.keys()


def test_pruning_keeps_a_control_that_another_experiment_needs(tmp_path):
    path, output = write_campaign(tmp_path), tmp_path / "night"
    run_gact("campaign", path, "-o", output)
    first, second = sorted(output.glob("experiments/*"))
    shutil.rmtree(second)
    run_gact("prune", output, "--yes")
    assert not list((first / "advised").rglob("*.trace"))
    assert list(output.glob("controls/*/trace/nodes.trace"))
    assert "1 already finished" in run_gact("campaign", path, "-o", output).stderr
    run_gact("prune", output, "--yes")
    assert "2 already finished" in run_gact("campaign", path, "-o", output).stderr


def test_night_of_invalid_experiments_names_their_error_once_and_claims_no_result(tmp_path):
    path, night = tmp_path / "campaign.toml", tmp_path / "night"
    entry = {"file": "missing.toml", "sweep": {"seed": "1-5"}}
    path.write_text(tomli_w.dumps({"runtime": "sim", "experiments": [entry]}))
    result = run_gact("campaign", path, "-o", night, exit_status=2)
    for output in (result.stdout, result.stderr):
        [line] = [line for line in output.splitlines() if "missing.toml" in line]
        assert "seed1 and 4 more: " in line
    output = run_gact("trend", night, "-o", tmp_path).stdout
    assert "No regression" not in output
    assert ": 0 findings, and 5 experiments without a result" in output


def test_night_of_failed_jobs_names_their_error_once(tmp_path):
    (tmp_path / "model.py").write_text("raise ValueError('-'.join(['shared', 'error']))")
    settings = {"duration_s": 2, "load.rate_per_s": 20, "advisor.latency.p50_ms": 1}
    settings["advisor"] = {"kind": "python", "target": "model.py:Model"}
    campaign = {"runtime": "sim", "experiments": [{"set": settings, "sweep": {"seed": "1-2"}}]}
    (tmp_path / "campaign.toml").write_text(tomli_w.dumps(campaign | {"retry_count": 0}))
    arguments = "campaign", tmp_path / "campaign.toml", "-o", tmp_path / "night", "--workers", 1
    result = run_gact(*arguments, exit_status=3)
    assert [x.count("| ValueError: shared-error") for x in (result.stdout, result.stderr)] == [1, 1]
