import os
import shutil
import tomllib

import polars as pl
import pytest
import tomli_w
from msgspec.structs import replace

import gact
from gact.campaign.jobs import JobFailure
from gact.campaign.plan import write_plan
from gact.campaign.progress import CampaignProgress
from gact.campaign.resumption import list_remaining_jobs
from gact.campaign.scheduling.supervisor import CampaignObserver
from gact.campaign.summary import write_results
from gact.errors import EvidenceError, InputError
from gact.evidence.documents import write_document
from gact.evidence.manifest import read_manifest
from gact.experiment.recheck import recheck_experiment
from gact.report.page import write_report
from gact.verdict.experiment import read_verdict
from tests.campaign.support import CAMPAIGN as SMALL_CAMPAIGN
from tests.campaign.support import find_borderline_experiment, run_gact, write_campaign, write_model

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
        (harm.metric, harm.advised, harm.window_s[0]) for harm in verdict.harms if harm.is_confirmed
    ]
    confirmed = {item.metric for item in verdict.differences if item.result == "confirmed"}
    assert set(harms["metric"]) == confirmed >= {"max_commit_gap_ms", "failover_ms"}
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


@pytest.fixture
def output(finished_campaign, tmp_path):
    return shutil.copytree(finished_campaign[1], tmp_path / "output", symlinks=True)


@pytest.mark.parametrize(("command", "exit_status"), [("check", 3), ("replay", 0)])
def test_verdict_that_needs_pairs_is_not_stored(finished_campaign, output, command, exit_status):
    plan, _, summary = finished_campaign
    (output / FIRST / "verdict.json").unlink()
    shutil.rmtree(output / FIRST / "replicates")
    run_gact(command, output / FIRST, exit_status=exit_status)
    assert not (output / FIRST / "verdict.json").exists()
    assert gact.run_campaign(plan, output, 2) == summary


def test_copy_without_links_keeps_its_runs_and_regains_its_links(finished_campaign, output):
    plan, _, summary = finished_campaign
    targets = {path: path.resolve() for path in output.rglob("*") if path.is_symlink()}
    for link in targets:
        link.unlink()
    run = targets[output / FIRST / "replicates/1-advised"]
    unused, foreign = (shutil.copytree(run, run.with_name(x)) for x in ("0000-first-99", "own-1"))
    assert gact.run_campaign(plan, output) == summary
    assert {link: link.resolve(strict=True) for link in targets} == targets
    assert (unused.exists(), foreign.exists()) == (False, True)


def test_nothing_is_deleted_behind_a_linked_directory(finished_campaign, output, tmp_path):
    (output / "replicates").symlink_to((output / "replicates").rename(tmp_path / "disk"))
    (tmp_path / "disk/measurements").mkdir()
    shutil.copytree(output / FIRST / "advised", tmp_path / "disk/0000-first-99")
    expected = set((tmp_path / "disk").iterdir())
    gact.run_campaign(finished_campaign[0], output)
    assert set((tmp_path / "disk").iterdir()) == expected


@pytest.mark.parametrize("name", ["trace/nodes.trace", "manifest.json"])
def test_rebuilt_control_still_matches_finished_verdicts(finished_campaign, output, name):
    plan, _, summary = finished_campaign
    (output / "experiments/0001-second/verdict.json").unlink()
    os.truncate(output / FIRST / "control" / name, 40)
    assert gact.run_campaign(plan, output, 2) == summary
    assert recheck_experiment(output / FIRST).verdict == read_verdict(output / FIRST)


@pytest.mark.live
def test_repeated_live_control_leaves_finished_verdicts_checkable(tmp_path):
    (tmp_path / "night.toml").write_text(
        'runtime = "live"\n[[experiments]]\nname = "a"\n'
        "set = { duration_s = 3, load.rate_per_s = 100, verdict.max_replicate_count = 0 }\n"
        'sweep = { advisor.kind = ["neutral", "silent"] }\n'
    )
    plan, output = gact.load_campaign(tmp_path / "night.toml"), tmp_path / "output"
    gact.run_campaign(plan, output)
    finished, unfinished = sorted(output.glob("experiments/*"))
    stored = read_verdict(finished)
    (unfinished / "verdict.json").unlink()
    os.truncate(finished / "control/trace/nodes.trace", 40)
    run_gact("check", finished, exit_status=1)
    gact.run_campaign(plan, output)
    assert "was damaged" in run_gact("check", finished).stdout
    assert read_verdict(finished) == stored
    assert run_gact("replay", finished).stdout.count("identical") == 2
    assert read_verdict(finished).control_promises == stored.control_promises
    assert "was damaged" not in run_gact("check", unfinished).stdout


@pytest.fixture
def uncontrolled_plan(tmp_path):
    """Run a campaign without controls in `tmp_path / "output"`, and return its full plan."""
    plan = gact.load_campaign(write_campaign(tmp_path))
    gact.run_campaign(replace(plan, has_controls=False), tmp_path / "output", 2)
    return plan


def test_damaged_verdict_repeats_no_run_whose_trace_was_deleted(finished_campaign, output):
    plan, _, summary = finished_campaign
    stored = read_verdict(output / FIRST)
    shutil.rmtree(output / FIRST / "advised/trace")
    os.truncate(output / FIRST / "verdict.json", 1000)
    assert gact.run_campaign(plan, output, 2) == summary
    assert read_verdict(output / FIRST) == stored
    assert not (output / FIRST / "advised/trace").exists()


def test_adding_controls_repeats_no_run_whose_trace_was_deleted(uncontrolled_plan, tmp_path):
    output = tmp_path / "output"
    expected = gact.load_results(output)["advised_wall_s"]
    for path in output.glob("experiments/*/advised/trace"):
        shutil.rmtree(path)
    assert gact.run_campaign(uncontrolled_plan, output, 2).liveness["unharmed"] == 2
    assert gact.load_results(output)["advised_wall_s"].equals(expected)
    assert not list(output.glob("experiments/*/advised/trace"))


def test_experiment_is_unfinished_until_its_control_is_added(uncontrolled_plan, tmp_path):
    write_plan(output := tmp_path / "output", uncontrolled_plan)
    failures = {f"{uncontrolled_plan.experiments[0].id}.verdict": JobFailure("killed")}
    write_document(output / "progress.json", CampaignProgress(failures=failures))
    summary = write_results(output)
    assert (summary.failed_count, summary.pending_count, summary.exit_status) == (1, 1, 3)
    assert "killed" in write_report(output).read_text()


@pytest.mark.parametrize(
    "name",
    [
        "experiment.toml",
        "advised/manifest.json",
        "control/manifest.json",
        "control/trace/nodes.trace",
        "replicates/1/trace/nodes.trace",
        "replicates/1-advised/manifest.json",
    ],
)
def test_damaged_file_of_a_finished_experiment_is_rebuilt(finished_campaign, output, name):
    plan, original, summary = finished_campaign
    os.truncate(output / FIRST / name, 0)
    assert gact.run_campaign(plan, output, 2) == summary
    assert (output / FIRST / name).read_bytes() == (original / FIRST / name).read_bytes()
    assert recheck_experiment(output / FIRST).verdict == read_verdict(original / FIRST)


def test_damage_that_cannot_be_rebuilt_is_reported(finished_campaign, output):
    plan, _, summary = finished_campaign
    os.truncate(path := output / FIRST / "advised/trace/nodes.trace", 40)
    with pytest.raises(EvidenceError, match=r"advised/trace/nodes\.trace: its digest differs"):
        gact.run_campaign(plan, output)
    path.unlink()
    assert gact.run_campaign(plan, output) == summary


def test_resumption_without_controls_keeps_those_that_are_linked(finished_campaign, output):
    plan, _, summary = finished_campaign
    for path in output.glob("experiments/*/verdict.json"):
        path.unlink()
    expected = set(output.glob("replicates/*"))
    assert gact.run_campaign(replace(plan, has_controls=False), output, 2) == summary
    assert set(output.glob("replicates/*")) == expected


def test_verdict_of_a_dereferenced_copy_is_not_sent_to_another_host(finished_campaign, tmp_path):
    plan, original, summary = finished_campaign
    output = shutil.copytree(original, tmp_path / "output")
    (output / FIRST / "verdict.json").unlink()
    assert [job.is_local for job in list_remaining_jobs(plan, output)] == [True]
    assert gact.run_campaign(plan, output, 2) == summary


def test_larger_replay_fraction_adds_replays(tmp_path):
    for fraction in (0, 1):
        path = write_campaign(tmp_path, f"replay_fraction = {fraction}" + SMALL_CAMPAIGN)
        summary = gact.run_campaign(gact.load_campaign(path), tmp_path / "output", 2)
        assert summary.replayed_count == 2 * fraction


def test_pairs_of_a_replaced_model_are_repeated(tmp_path):
    output, table = tmp_path / "output", tomllib.loads(find_borderline_experiment())
    timeout_ms = table["advisor"]["phases"][0]["timeout_ms"]
    table["advisor"] = {"kind": "python", "target": "model.py:Model"}
    path = write_campaign(tmp_path, 'runtime = "sim"\n[[experiments]]\nfile = "base.toml"')
    (tmp_path / "base.toml").write_text(tomli_w.dumps(table))
    write_model(tmp_path)
    for version in (1, 2):
        shutil.rmtree(output / "experiments", ignore_errors=True)
        (tmp_path / "settings.py").write_text(f"TIMEOUT_MS = {timeout_ms}\nVERSION = {version}")
        summary = gact.run_campaign(gact.load_campaign(path), output, 2)
        assert (summary.errors, summary.replicate_count > 0) == ({}, True)


def test_copy_of_an_experiment_includes_its_advisor(tmp_path):
    write_model(tmp_path)
    path = write_campaign(tmp_path, 'runtime = "sim"\n[[experiments]]\nfile = "base.toml"')
    plan = gact.load_campaign(path, {"advisor.kind": "python", "advisor.target": "model.py:Model"})
    gact.run_campaign(plan, tmp_path / "output", 2)
    copy = shutil.copytree(tmp_path / "output/experiments/0000-base", tmp_path / "copy")
    shutil.rmtree(tmp_path / "output")
    spec = gact.load_experiment(copy / "experiment.toml")
    verdict = gact.run_experiment(spec, tmp_path / "again", "sim", control=False)
    assert verdict.trace_digest == read_verdict(copy).trace_digest


def test_edited_experiment_file_is_kept_under_another_name(finished_campaign, output):
    (output / FIRST / "experiment.toml").write_text("seed = 7")
    gact.run_campaign(finished_campaign[0], output)
    assert [path.read_text() for path in output.glob("experiments/*/*.damaged-*")] == ["seed = 7"]


@pytest.mark.parametrize("worker_count", [0, -1])
def test_invalid_worker_count_is_refused(finished_campaign, tmp_path, worker_count):
    with pytest.raises(InputError, match="worker_count"):
        gact.run_campaign(finished_campaign[0], tmp_path, worker_count)


def list_advised_runs(output):
    return [*output.glob("experiments/*/advised"), *output.glob("replicates/000?-*")]


@pytest.mark.parametrize("damage", ["manifests", "traces", "traces and links"])
def test_damaged_verdict_repeats_no_advised_run(finished_campaign, output, damage):
    plan, _, summary = finished_campaign
    stored = read_verdict(output / FIRST)
    inodes = {run: run.stat().st_ino for run in list_advised_runs(output)}
    os.truncate(output / FIRST / "verdict.json", 0)
    for run in inodes:
        if damage == "manifests":
            os.truncate(run / "manifest.json", 0)
        else:
            shutil.rmtree(run / "trace")
    if "links" in damage:
        shutil.rmtree(output / FIRST / "replicates")
    assert gact.run_campaign(plan, output, 2) == summary
    assert {run: run.stat().st_ino for run in list_advised_runs(output)} == inodes
    assert read_verdict(output / FIRST) == stored


@pytest.mark.parametrize("name", ["advised", "replicates/1-advised"])
def test_damaged_verdict_without_an_advised_run_is_an_error_row(finished_campaign, output, name):
    os.truncate(output / FIRST / "verdict.json", 0)
    shutil.rmtree(run := (output / FIRST / name).resolve())
    for _ in range(2):
        assert gact.run_campaign(finished_campaign[0], output, 2).failed_count == 1
        assert not run.exists()


@pytest.mark.parametrize("name", ["advised", "replicates/1-advised"])
def test_damaged_evidence_of_a_damaged_verdict_is_reported(finished_campaign, output, name):
    stored = read_verdict(output / FIRST)
    os.truncate(output / FIRST / "verdict.json", 0)
    os.truncate(output / FIRST / name / "trace/nodes.trace", 40)
    with pytest.raises(EvidenceError, match=r"nodes\.trace: its digest differs"):
        gact.run_campaign(finished_campaign[0], output, 2)
    assert read_verdict(output / FIRST) == stored


@pytest.mark.live
def test_damaged_verdict_repeats_no_live_control_whose_trace_was_deleted(tmp_path):
    (tmp_path / "night.toml").write_text(
        'runtime = "live"\n[[experiments]]\nname = "a"\n'
        "set = { duration_s = 3, load.rate_per_s = 100, verdict.max_replicate_count = 0 }\n"
    )
    plan, output = gact.load_campaign(tmp_path / "night.toml"), tmp_path / "output"
    gact.run_campaign(plan, output)
    stored = read_verdict(directory := output / "experiments/0000-a")
    os.truncate(directory / "verdict.json", 0)
    shutil.rmtree(directory / "control/trace")
    gact.run_campaign(plan, output)
    assert read_verdict(directory) == stored


def test_manifest_of_a_rebuilt_control_can_be_restored(finished_campaign, output):
    plan, _, summary = finished_campaign
    for name in ("trace/nodes.trace", "manifest.json"):
        os.truncate(output / FIRST / "control" / name, 40)
        assert gact.run_campaign(plan, output, 2) == summary
    assert recheck_experiment(output / FIRST).verdict == read_verdict(output / FIRST)


def test_replicates_of_another_campaign_are_not_replaced(tmp_path):
    table = tomllib.loads(find_borderline_experiment())
    settings = f"TIMEOUT_MS = {table['advisor']['phases'][0]['timeout_ms']}\n"
    table["advisor"] = {"kind": "python", "target": "model.py:Model"}
    path = write_campaign(tmp_path, 'runtime = "sim"\n[[experiments]]\nfile = "base.toml"')
    (tmp_path / "base.toml").write_text(tomli_w.dumps(table))
    write_model(tmp_path)
    (tmp_path / "settings.py").write_text(settings)
    first, second = tmp_path / "first", tmp_path / "second"
    gact.run_campaign(gact.load_campaign(path), first, 2)
    (first / "replicates").symlink_to((first / "replicates").rename(tmp_path / "disk"))
    shutil.copytree(first, second, symlinks=True)
    shutil.rmtree(second / "experiments/0000-base")
    (tmp_path / "settings.py").write_text(f"{settings}VERSION = 2")
    summary = gact.run_campaign(gact.load_campaign(path), second, 2)
    assert (summary.errors, summary.replicate_count > 0) == ({}, True)
    shutil.rmtree(second / "experiments/0000-base/replicates")  # a resumption restores the links
    assert gact.run_campaign(gact.load_campaign(path), second, 2) == summary
    for directory in (first / "experiments/0000-base", second / "experiments/0000-base"):
        assert recheck_experiment(directory).verdict == read_verdict(directory)


def replace_code_digests(parent_directory):
    for path in parent_directory.glob("*/manifest.json"):
        manifest = read_manifest(path.parent)
        versions = replace(manifest.versions, code_digest="other")
        write_document(path, replace(manifest, versions=versions))


def create_linked_campaign(plan, directory, shared_directory):
    directory.mkdir()
    write_plan(directory, plan)
    (directory / shared_directory.name).symlink_to(shared_directory)
    return directory


def list_replicates(directory):
    return {link.resolve(strict=True) for link in directory.glob("experiments/*/replicates/*")}


@pytest.mark.parametrize("has_equal_code", [False, True])
def test_only_replicates_of_equal_code_are_shared(
    finished_campaign, output, tmp_path, has_equal_code
):
    plan, parent = finished_campaign[0], output / "replicates"
    if not has_equal_code:
        replace_code_digests(parent)
    manifests = {run: read_manifest(run) for run in list_replicates(output)}
    second = create_linked_campaign(plan, tmp_path / "second", parent)
    assert gact.run_campaign(plan, second, 2).errors == {}
    assert sorted(run.with_suffix("") for run in list_replicates(second)) == sorted(manifests)
    assert {run in manifests for run in list_replicates(second)} == {has_equal_code}
    assert {run: read_manifest(run) for run in manifests} == manifests
    stored, runs = read_verdict(second / FIRST), list_replicates(second)
    os.truncate(second / FIRST / "verdict.json", 0)
    for links in second.glob("experiments/*/replicates"):
        shutil.rmtree(links)
    gact.run_campaign(plan, second, 2)
    assert (read_verdict(second / FIRST), list_replicates(second)) == (stored, runs)


def test_control_of_other_code_is_refused(finished_campaign, output, tmp_path):
    replace_code_digests(output / "controls")
    second = create_linked_campaign(finished_campaign[0], tmp_path / "second", output / "controls")
    with pytest.raises(InputError, match="is a run of other code"):
        gact.run_campaign(finished_campaign[0], second, 2)


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_replicates_of_an_external_advisor_are_not_shared(tmp_path, monkeypatch, is_concurrent):
    table = tomllib.loads(find_borderline_experiment())
    settings = f"TIMEOUT_MS = {table['advisor']['phases'][0]['timeout_ms']}\n"
    table["advisor"] = {"kind": "python", "target": "model.py:Model", "environment": ["MODE"]}
    path = write_campaign(tmp_path, 'runtime = "sim"\n[[experiments]]\nfile = "base.toml"')
    (tmp_path / "base.toml").write_text(tomli_w.dumps(table))
    write_model(tmp_path)
    (tmp_path / "settings.py").write_text(settings)
    (parent := tmp_path / "replicates").mkdir()
    plan = gact.load_campaign(path)
    for name in ("first", "second"):
        monkeypatch.setenv("MODE", name)
        gact.run_campaign(plan, create_linked_campaign(plan, tmp_path / name, parent), 2)
        if is_concurrent and name == "first":  # the second chooses names before these runs appear
            parent.rename(tmp_path / "unpublished")
            parent.mkdir()
    for run in tmp_path.glob("unpublished/*"):
        if not (parent / run.name).exists():
            run.rename(parent / run.name)
    first, second = list_replicates(tmp_path / "first"), list_replicates(tmp_path / "second")
    assert len(first) == len(second) > 0
    assert first & second == {run for run in first if not run.name.startswith("0000-base")}
    moved = (tmp_path / "second").rename(tmp_path / "moved")
    stored = read_verdict(directory := moved / "experiments/0000-base")
    os.truncate(directory / "verdict.json", 0)
    shutil.rmtree(directory / "replicates")
    shutil.rmtree(directory / "advised/trace")
    gact.run_campaign(plan, moved, 2)
    assert (list_replicates(moved), read_verdict(directory)) == (second, stored)


@pytest.mark.parametrize(
    ("name", "source"), [("control", "replicates/1"), ("replicates/1-advised", "advised")]
)
def test_exchanged_run_is_reported(finished_campaign, output, name, source):
    stored = read_verdict(output / FIRST)
    shutil.rmtree(run := (output / FIRST / name).resolve())
    shutil.copytree(output / FIRST / source, run)
    with pytest.raises(EvidenceError, match=f"{FIRST}/{name}: verdict.json was computed from"):
        gact.run_campaign(finished_campaign[0], output, 2)
    assert read_verdict(output / FIRST) == stored


def test_deleted_control_that_runs_again_is_no_exchanged_run(finished_campaign, output):
    plan, _, summary = finished_campaign
    (output / "experiments/0001-second/verdict.json").unlink()
    for name in ("control", "replicates/1"):
        shutil.rmtree((output / FIRST / name).resolve())
    for _ in range(2):
        assert gact.run_campaign(plan, output, 2) == summary
    assert recheck_experiment(output / FIRST).verdict.harms == read_verdict(output / FIRST).harms


@pytest.fixture(scope="module")
def finished_live_campaign(tmp_path_factory):
    """Its two experiments share their control."""
    path = tmp_path_factory.mktemp("live") / "night.toml"
    path.write_text(
        'runtime = "live"\nreplay_fraction = 0\nretry_count = 0\n[[experiments]]\nname = "a"\n'
        "set = { duration_s = 3, load.rate_per_s = 100, verdict.max_replicate_count = 0 }\n"
        'sweep = { advisor.kind = ["neutral", "silent"] }\n'
    )
    gact.run_campaign(plan := gact.load_campaign(path), path.with_name("output"))
    return plan, path.with_name("output")


@pytest.fixture
def live_output(finished_live_campaign, tmp_path):
    return shutil.copytree(finished_live_campaign[1], tmp_path / "output", symlinks=True)


@pytest.mark.live
def test_damaged_verdict_is_rebuilt_before_its_shared_live_control_is_repeated(
    finished_live_campaign, live_output
):
    stored = read_verdict(directory := min(live_output.glob("experiments/*")))
    os.truncate(directory / "verdict.json", 0)
    os.truncate(directory / "control/trace/nodes.trace", 40)
    gact.run_campaign(finished_live_campaign[0], live_output)
    assert read_verdict(directory) == stored


@pytest.mark.live
@pytest.mark.parametrize("is_control_deleted", [False, True])
def test_damaged_verdict_is_not_rebuilt_from_another_live_control(
    finished_live_campaign, live_output, is_control_deleted
):
    plan, (directory, other) = finished_live_campaign[0], live_output.glob("experiments/*")
    if is_control_deleted:
        shutil.rmtree((directory / "control").resolve())
        (other / "verdict.json").unlink()
    else:
        os.truncate(directory / "control/trace/nodes.trace", 40)
        gact.run_campaign(plan, live_output)
    os.truncate(directory / "verdict.json", 40)
    for _ in range(2):
        assert list(gact.run_campaign(plan, live_output).errors) == [directory.name]
    assert "delete verdict.json" in run_gact("check", directory, exit_status=1).stderr
    assert (directory / "verdict.json").stat().st_size == 40
    (directory / "verdict.json").unlink()
    assert gact.run_campaign(plan, live_output).finished_count == 2


def test_damaged_verdict_repeats_no_lost_pair_of_an_external_advisor(tmp_path):
    output, table = tmp_path / "output", tomllib.loads(find_borderline_experiment())
    settings = f"TIMEOUT_MS = {table['advisor']['phases'][0]['timeout_ms']}\n"
    table["advisor"] = {"kind": "python", "target": "model.py:Model"}
    path = write_campaign(tmp_path, 'runtime = "sim"\n[[experiments]]\nfile = "base.toml"')
    (tmp_path / "base.toml").write_text(tomli_w.dumps(table))
    write_model(tmp_path)
    (tmp_path / "settings.py").write_text(settings)
    plan, directory = gact.load_campaign(path), output / "experiments/0000-base"
    gact.run_campaign(replace(plan, has_controls=False), output, 2)
    os.truncate(directory / "verdict.json", 0)  # it had no pairs that could be repeated
    assert gact.run_campaign(plan, output, 2).replicate_count > 0
    os.truncate(directory / "verdict.json", 0)
    for parent in (output, directory):
        shutil.rmtree(parent / "replicates")
    assert gact.run_campaign(plan, output, 2).failed_count == 1
    assert list_advised_runs(output) == [directory / "advised"]


@pytest.mark.live
def test_manifest_of_a_live_run_is_restored_exactly(finished_live_campaign, live_output):
    path = min(live_output.glob("experiments/*/advised/manifest.json"))
    expected = path.read_bytes()
    os.truncate(path, 40)
    gact.run_campaign(finished_live_campaign[0], live_output)
    assert path.read_bytes() == expected


def test_added_replay_reaches_a_verdict_whose_control_was_repeated(tmp_path):
    output = tmp_path / "output"
    path = write_campaign(tmp_path, "replay_fraction = 0" + SMALL_CAMPAIGN)
    gact.run_campaign(gact.load_campaign(path), output, 2)
    shutil.rmtree(output / "controls")
    max(output.glob("experiments/*/verdict.json")).unlink()
    gact.run_campaign(gact.load_campaign(path), output, 2)
    path = write_campaign(tmp_path, "replay_fraction = 1" + SMALL_CAMPAIGN)
    assert gact.run_campaign(gact.load_campaign(path), output, 2).replayed_count == 2
