import os
import shutil

import polars as pl
import pytest
from msgspec.structs import replace

import gact
from gact.campaign.resumption import list_remaining_jobs
from gact.campaign.scheduling.supervisor import CampaignObserver
from gact.evidence.documents import write_document
from gact.experiment.recheck import recheck_experiment
from gact.report.page import write_report
from gact.verdict.experiment import read_verdict
from tests.campaign.support import find_borderline_experiment, run_gact, write_campaign

CAMPAIGN = """
runtime = "sim"
replay_fraction = 1
[[experiments]]
file = "harmful.toml"
sweep = { name = ["first", "second"] }
"""
FIRST = "experiments/0000-first"


@pytest.fixture(scope="module")
def finished_campaign(tmp_path_factory):
    directory = tmp_path_factory.mktemp("campaign")
    (directory / "harmful.toml").write_text(find_borderline_experiment())
    plan = gact.load_campaign(write_campaign(directory, CAMPAIGN))
    return plan, directory / "output", gact.run_campaign(plan, directory / "output", 2)


def test_replicates_are_shared_and_checked_once(finished_campaign):
    _, output, summary = finished_campaign
    results = pl.read_parquet(output / "results.parquet")
    assert results["liveness"].to_list() == ["harmed"] * 2
    links = list(output.glob("experiments/*/replicates/?"))
    replicates = {link.resolve() for link in links}
    assert len(replicates) == results["replicate_count"].max()
    assert len(replicates) < results["replicate_count"].sum() == summary.replicate_count
    used_runs = {link.resolve() for link in output.glob("experiments/*/replicates/*")}
    assert set(output.glob("replicates/*")) == used_runs
    assert len(used_runs) == len(replicates) + results["replicate_count"].sum()
    assert all(link.with_name(f"{link.name}-advised").is_dir() for link in links)
    for link in (*output.glob("experiments/*/control"), *links):
        assert (link / "summary.json.zst").stat().st_mtime_ns <= link.lstat().st_mtime_ns
    assert recheck_experiment(output / FIRST).verdict == read_verdict(output / FIRST)


def test_recheck_reports_progress_before_each_run(finished_campaign):
    directory, fractions = finished_campaign[1] / FIRST, []
    run_count = (
        2 + 2 * recheck_experiment(directory, None, fractions.append).verdict.replicate_count
    )
    assert fractions == [index / run_count for index in range(run_count)]


def test_tables_have_each_harm_and_the_recovery_times(finished_campaign):
    _, output, _ = finished_campaign
    verdict = read_verdict(output / FIRST)
    harms = pl.read_parquet(output / "harms.parquet").filter(id=(output / FIRST).name)
    assert harms["metric", "advised", "start_s"].rows() == [
        (harm.metric, harm.advised, harm.window_s[0]) for harm in verdict.harms
    ]
    row = pl.read_parquet(output / "results.parquet").row(0, named=True)
    for arm, (recovery,) in verdict.recoveries.items():
        assert row[f"{arm}_recovery_catch_up_ms"] == recovery.catch_up_ms > 0
        assert row[f"{arm}_recovery_first_commit_ms"] == recovery.first_commit_ms > 0


@pytest.mark.parametrize(
    "patterns",
    [
        ["campaign.json"],
        ["progress.json", "summary.json", "results.parquet"],
        [f"{FIRST}/timeseries.parquet"],
        [f"{FIRST}/verdict.json", f"{FIRST}/advised/replay.json", "controls/*/summary.json.zst"],
        [f"{FIRST}/verdict.json", f"{FIRST}/advised/manifest.json"],
    ],
)
def test_damaged_file_costs_neither_the_report_nor_a_result(finished_campaign, tmp_path, patterns):
    plan, original, summary = finished_campaign
    output = shutil.copytree(original, tmp_path / "output", symlinks=True)
    for pattern in patterns:
        (path,) = output.glob(pattern)
        os.truncate(path, 40)
    assert write_report(output).stat().st_size > 0
    assert gact.run_campaign(plan, output, 2) == summary
    assert list_remaining_jobs(plan, output) == []
    actual, expected = (gact.load_results(item) for item in (output, original))
    assert actual.drop("^.*_(cpu|wall)_s$").equals(expected.drop("^.*_(cpu|wall)_s$"))


def test_verdict_is_kept_if_its_evidence_was_deleted(finished_campaign, tmp_path):
    plan, original, summary = finished_campaign
    output = shutil.copytree(original, tmp_path / "output", symlinks=True)
    shutil.rmtree(output / FIRST / "advised/trace")
    (output / FIRST / "modes.parquet").unlink()
    assert list_remaining_jobs(plan, output) == []
    assert gact.run_campaign(plan, output) == summary


def test_control_that_is_damaged_during_a_campaign_yields_no_verdict_until_repeated(tmp_path):
    plan, output = gact.load_campaign(write_campaign(tmp_path)), tmp_path / "output"

    class DamagingObserver(CampaignObserver):
        def handle_verdict(self, experiment_directory):
            os.truncate(experiment_directory / "control/clients/outcomes.trace", 40)

    summary = gact.run_campaign(plan, output, 1, observer=DamagingObserver())
    (error,) = summary.errors.values()
    assert "outcomes.trace: its digest differs" in error
    assert gact.run_campaign(plan, output).finished_count == 2
    assert len(list(output.glob("controls/*.damaged-*/manifest.json"))) == 1


def test_controls_can_be_omitted_and_added_later(tmp_path):
    path, output = write_campaign(tmp_path), tmp_path / "output"
    run_gact("campaign", path, "-o", output, "--no-control", "--fail-on", "harm", exit_status=2)
    run_gact("campaign", path, "-o", output, "--no-control")
    first = pl.read_parquet(output / "results.parquet")
    assert first["liveness", "control_id"].rows() == [("not_checked", None)] * 2
    assert not (output / "controls").exists()
    assert pl.read_parquet(output / "harms.parquet")["metric"].to_list() == []
    run_gact("campaign", path, "-o", output)
    second = pl.read_parquet(output / "results.parquet")
    assert second["liveness"].to_list() == ["unharmed"] * 2
    assert second["advised_wall_s"].equals(first["advised_wall_s"])


def test_verdict_of_another_run_is_an_error_row(finished_campaign, tmp_path):
    plan, original, summary = finished_campaign
    output = shutil.copytree(original, tmp_path / "output", symlinks=True)
    path = output / FIRST / "verdict.json"
    write_document(path, replace(read_verdict(path.parent), trace_digest="0" * 64))
    (error,) = gact.run_campaign(plan, output).errors.values()
    assert "was computed from another run" in error
    path.unlink()
    assert gact.run_campaign(plan, output, 2) == summary
