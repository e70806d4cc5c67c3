"""Results that a release stored must keep opening whole. Never regenerate these fixtures.

Commit 99cec7e wrote the archive, which also holds its inputs, with these commands:

    gact run base.toml -o live --set duration_s=20
    gact run base.toml -o sim --runtime sim --set cluster.node_count=7 && gact replay sim
    gact campaign campaign.toml -o campaign
    gact trace|log sim|live --format jsonl > sim|live.trace|log.jsonl
"""

import json
import shutil
from pathlib import Path

import msgspec
import polars as pl
import pytest

import gact
from gact.errors import EvidenceError
from gact.evidence.manifest import read_manifest
from gact.evidence.upgrades import upgrade_spec_table
from gact.experiment.recheck import recheck_experiment
from gact.report.comparison import compare_directories
from gact.report.page import write_report
from gact.verdict.experiment import read_verdict
from tests.campaign.support import read_files, run_gact

ARCHIVE = Path(__file__).with_name("fixtures") / "results-99cec7e.tar.xz"
EXTERNAL = "campaign/experiments/0003-external"
HARMED = "campaign/experiments/0004-unguarded"


@pytest.fixture
def results(tmp_path):
    shutil.unpack_archive(ARCHIVE, tmp_path)
    return tmp_path


@pytest.mark.parametrize(
    "name", ["sim", "live", "campaign/experiments/0001-base-out-of-bounds", EXTERNAL, HARMED]
)
def test_check_shows_the_stored_verdict_and_changes_no_file(results, name):
    files = read_files(results)
    recheck = recheck_experiment(results / name)
    assert recheck.verdict == read_verdict(results / name)
    assert "archive 99cec7e" in recheck.command and '/gact" check ' in recheck.command
    assert read_files(results) == files


def test_check_names_the_commit_if_it_would_have_to_judge_the_run(results):
    arguments = "check", results / "sim"
    result = run_gact(*arguments, "--set=verdict.window_s=5", exit_status=4)
    assert "archive 99cec7e" in result.stderr
    (results / "sim/verdict.json").unlink()
    assert "archive 99cec7e" in run_gact(*arguments, exit_status=4).stderr


@pytest.mark.parametrize("name", ["sim", "live"])
@pytest.mark.parametrize("command", ["trace", "log"])
def test_rows_keep_every_value(results, name, command):
    lines = run_gact(command, results / name, "--format", "jsonl").stdout.splitlines()
    expected_lines = (results / f"{name}.{command}.jsonl").read_text().splitlines()
    assert len(lines) == len(expected_lines) > 100
    for line, expected_line in zip(lines, expected_lines, strict=True):
        assert json.loads(line).items() >= json.loads(expected_line).items()


@pytest.mark.parametrize("name", ["sim", "live", "campaign"])
def test_report_and_comparison_open(results, name):
    assert "unharmed" in write_report(results / name).read_text()
    pairs = compare_directories(results / name, results / name).pairs
    assert len(pairs) == len(gact.load_results(results / name))
    assert pairs[0].has_same_trace


def test_commands_compare_an_old_run_with_a_new_one(results):
    assert "this is the stored verdict" in run_gact("check", results / "sim").stdout
    gact.run_experiment(
        gact.load_experiment(results / "sim/experiment.toml"), results / "new", "sim"
    )
    assert "guard.budget_percent" in run_gact("compare", results / "sim", results / "new").stdout
    assert "4 of 5 experiments finished" in run_gact("status", results / "campaign").stdout


def test_results_table_keeps_every_column(results):
    stored = pl.read_parquet(results / "campaign/results.parquet")
    assert gact.load_results(results / "campaign").select(stored.columns).equals(stored)


def test_no_key_of_an_old_specification_takes_a_current_default(results):
    """A new key of these tables needs its earlier value in `gact.evidence.upgrades`."""
    run = results / EXTERNAL / "advised"
    table = json.loads((run / "manifest.json").read_text())["spec"]
    upgrade_spec_table(table)
    spec = read_manifest(run).spec
    for name in ("guard", "advisor", "verdict"):
        assert json.loads(msgspec.json.encode(getattr(spec, name))) == table[name]
    assert (spec.advisor.sandbox, spec.verdict.commit_gap_factor) == (False, 2)


@pytest.mark.parametrize("name", ["sim", "live"])
def test_replay_names_the_commit_and_changes_no_file(results, name):
    files = read_files(results)
    assert "archive 99cec7e" in run_gact("replay", results / name, exit_status=4).stderr
    assert read_files(results).items() >= files.items()


def test_changed_old_evidence_is_reported(results):
    directory = results / HARMED
    shutil.copy(results / "live/advised/clients/outcomes.trace", directory / "advised/clients")
    stored = (directory / "verdict.json").read_bytes()
    with pytest.raises(EvidenceError, match="acknowledged_count is"):
        recheck_experiment(directory)
    (directory / "control").unlink()
    with pytest.raises(EvidenceError, match="control: it is missing"):
        recheck_experiment(directory)
    assert (directory / "verdict.json").read_bytes() == stored
