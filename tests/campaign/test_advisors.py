import shutil

import polars as pl
import pytest

import gact
from gact.campaign import advisors
from gact.campaign.resumption import list_remaining_jobs
from gact.campaign.scheduling.supervisor import CampaignObserver
from gact.errors import InputError
from tests.campaign.support import MODEL, run_gact, write_campaign, write_model

CAMPAIGN = """
runtime = "sim"
[[experiments]]
file = "base.toml"
set.advisor = { kind = "python", target = "model.py:Model", files = ["."] }
sweep = { name = ["first", "second"] }
"""


@pytest.fixture
def path(tmp_path):
    write_model(tmp_path)
    return write_campaign(tmp_path, CAMPAIGN)


def test_one_copy_is_tried_once_and_serves_the_campaign_and_a_colleague(path, monkeypatch):
    output, settings, trials = path.with_name("output"), path.with_name("settings.py"), []

    class TrialCountingPool(advisors.WorkerPool):
        def submit_task(self, function, **options):
            trials.append(function)
            return super().submit_task(function, **options)

    monkeypatch.setattr(advisors, "WorkerPool", TrialCountingPool)

    class ModelSavingObserver(CampaignObserver):
        def handle_verdict(self, experiment_directory):
            settings.write_text("TIMEOUT_MS = 3000")

    gact.run_campaign(gact.load_campaign(path), output, 1, observer=ModelSavingObserver())
    first, second = gact.load_results(output).to_dicts()
    assert first["trace_digest"] == second["trace_digest"]
    assert first["advised_applied_hint_count"] > 0
    assert len(trials) == len(list(output.glob("advisors/*"))) == 1
    with pytest.raises(InputError, match="advisor's files of 0000-first changed"):
        gact.run_campaign(gact.load_campaign(path), output)
    write_model(path.parent)
    assert gact.run_campaign(gact.load_campaign(path), output).finished_count == 2

    settings.unlink()
    moved = shutil.move(output, path.with_name("moved"))
    spec = gact.load_experiment(moved / "experiments/0000-first/experiment.toml")
    verdict = gact.run_experiment(spec, path.with_name("repeated"), "sim", control=False)
    assert verdict.trace_digest == first["trace_digest"]


def test_advisor_that_never_starts_is_an_error_row_that_a_resumption_retries(path):
    output = path.with_name("output")
    path.with_name("settings.py").unlink()
    assert "No module named" in run_gact("campaign", path, "--dry-run", exit_status=3).stdout
    assert gact.run_campaign(gact.load_campaign(path), output).exit_status == 3
    results = pl.read_parquet(output / "results.parquet")
    assert results["status"].to_list() == ["failed"] * 2
    assert all("No module named" in error for error in results["error"])
    assert not (output / "controls").exists()
    write_model(path.parent)
    run_gact("campaign", path, "-o", output, "--fail-on", "harm")
    assert gact.load_results(output)["status"].to_list() == ["finished"] * 2


def test_run_exits_with_status_3_until_its_advisor_is_corrected(path):
    arguments = [
        "run",
        path.with_name("base.toml"),
        "--runtime",
        "sim",
        "-o",
        path.with_name("out"),
    ]
    arguments += ["--set", "advisor.kind=python", "--set", "advisor.target=model.py:Model"]
    path.with_name("settings.py").unlink()
    assert "No module named" in run_gact(*arguments, exit_status=3).stderr
    write_model(path.parent)
    run_gact(*arguments)


def test_fail_on_harm_is_not_satisfied_by_an_advisor_that_died(path):
    death = "if observation.round > 5: __import__('os')._exit(9)\n        return"
    path.with_name("model.py").write_text(MODEL.replace("return", death))
    output = path.with_name("output")
    run_gact("campaign", path, "-o", output, "--fail-on", "harm", exit_status=3)
    results = gact.load_results(output)
    assert results["liveness", "has_advisor_failed"].rows() == [("inconclusive", True)] * 2


def test_infinite_option_costs_neither_the_report_nor_a_resumption(path):
    path.write_text(CAMPAIGN.replace('name = ["first", "second"]', "advisor.options.x = [1, inf]"))
    output = path.with_name("output")
    for _ in range(2):
        run_gact("campaign", path, "-o", output)
        (output / "report.html").unlink()
    assert gact.load_results(output)["status"].to_list() == ["finished"] * 2


@pytest.mark.parametrize("files", ["[]", '["."]'])
def test_campaign_resumes_from_its_copy_unless_the_model_was_edited(path, files, caplog):
    path.write_text(CAMPAIGN.replace('["."]', files))
    output, notes = path.with_name("output"), path.with_name("notes.py")
    notes.touch()
    gact.run_campaign(gact.load_campaign(path, control=False), output)
    expected = gact.load_results(output)["trace_digest"].to_list()
    shutil.rmtree(output / "experiments/0001-second")
    path.with_name("plot.py").touch()
    if files == "[]":
        notes.write_text("# edited")
    else:
        notes.unlink()
    assert len(list_remaining_jobs(gact.load_campaign(path, control=False), output)) == 2
    gact.run_campaign(gact.load_campaign(path, control=False), output)
    assert gact.load_results(output)["trace_digest"].to_list() == expected
    assert len(list(output.glob("advisors/*"))) == 1
    assert "resumes from its copy" in caplog.text
    path.with_name("settings.py").write_text("TIMEOUT_MS = 3000")
    with pytest.raises(InputError, match=r"settings\.py differs"):
        gact.run_campaign(gact.load_campaign(path, control=False), output)


@pytest.mark.parametrize("key", ["environment", "read_paths"])
def test_model_on_another_path_is_edited_during_the_campaign(path, monkeypatch, key):
    library, output = path.with_name("library"), path.with_name("output")
    library.mkdir()
    settings = path.with_name("settings.py").rename(library / "settings.py")
    monkeypatch.setenv("PYTHONPATH", str(library))
    value = "PYTHONPATH"
    if key == "read_paths":
        value, prelude = "library", f"import sys; sys.path.append({str(library)!r})"
        path.with_name("model.py").write_text(prelude + MODEL)
    path.write_text(CAMPAIGN.replace('files = ["."]', f'{key} = ["{value}"]'))

    class ModelSavingObserver(CampaignObserver):
        def handle_verdict(self, experiment_directory):
            settings.write_text("TIMEOUT_MS = 3000")

    plan = gact.load_campaign(path, control=False)
    gact.run_campaign(plan, output, 1, observer=ModelSavingObserver())
    first, second = gact.load_results(output).sort("error").to_dicts()
    if key == "environment":
        assert first["trace_digest"] == second["trace_digest"] is not None
    else:
        assert first["status"] == "finished" and "advisor.read_paths" in second["error"]
    with pytest.raises(InputError, match=r"cannot resume.*library"):
        gact.run_campaign(gact.load_campaign(path, control=False), output)
