import json
import os
import shutil
import subprocess
from pkgutil import resolve_name

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

import gact
from gact.cli.main import app
from gact.errors import EvidenceError
from gact.evidence.documents import write_document
from gact.evidence.integrity import list_run_mismatches
from gact.evidence.manifest import (
    ReplayResult,
    get_versions,
    read_manifest,
    write_manifest,
    write_replay_result,
)
from gact.experiment.recheck import recheck_experiment
from gact.runtime.replay.experiment import replay_run
from gact.verdict.experiment import read_verdict
from tests.campaign.support import GACT, find_borderline_experiment, read_files, run_gact
from tests.support.verdicts import compute_verdict

CLIENT_RECORDS = "clients/outcomes.trace"


@pytest.fixture(scope="module")
def recorded_experiment(tmp_path_factory):
    path = tmp_path_factory.mktemp("recheck") / "harmful.toml"
    path.write_text(find_borderline_experiment())
    verdict = gact.run_experiment(gact.load_experiment(path), path.with_name("output"), "sim")
    assert verdict.liveness == "harmed"
    assert verdict.replicate_count == len(list(path.parent.glob("output/replicates/*-advised"))) > 0
    return path.with_name("output")


@pytest.fixture
def directory(recorded_experiment, tmp_path):
    return shutil.copytree(recorded_experiment, tmp_path / "copied results")


def swap_client_records(directory):
    shutil.copy(directory / "control" / CLIENT_RECORDS, directory / "advised" / CLIENT_RECORDS)


def delete_control(directory):
    shutil.rmtree(directory / "control")


def delete_replicate(directory):
    shutil.rmtree(directory / "replicates/1")


def delete_advisor_status(directory):
    (directory / "advised/advisor/status.json").unlink()


def edit_threshold(directory):
    path = directory / "advised/manifest.json"
    manifest = json.loads(path.read_text())
    manifest["spec"]["verdict"]["commit_gap_factor"] = 100.0
    path.write_text(json.dumps(manifest))


def rewrite_manifest(directory):
    run = directory / "advised"
    write_manifest(run, replace(read_manifest(run), faults=()))


def copy_advised_arm(directory):
    delete_control(directory)
    shutil.copytree(directory / "advised", directory / "control")
    (directory / "verdict.json").unlink()


def truncate_verdict_and_delete_control(directory):
    delete_control(directory)
    os.truncate(directory / "verdict.json", (directory / "verdict.json").stat().st_size - 10)


def flip_version_bit(directory, name="advised/manifest.json"):
    table = json.loads((directory / name).read_text())
    table["format_version"] ^= 4
    (directory / name).write_text(json.dumps(table))


def truncate_trace(directory):
    os.truncate(directory / "advised/trace/nodes.trace", 100)


@pytest.mark.parametrize(
    ("change_evidence", "message"),
    [
        (swap_client_records, "outcomes.trace: its digest differs"),
        (delete_control, "control: it is missing"),
        (delete_replicate, "replicates/1: it is missing"),
        (delete_advisor_status, "status.json: it is missing"),
        (edit_threshold, "manifest.json: its content does not match its checksum"),
        (rewrite_manifest, "was computed from another run"),
        (copy_advised_arm, "is not a control"),
        (truncate_trace, "nodes.trace"),
        (truncate_verdict_and_delete_control, "control: it is missing"),
        (flip_version_bit, "manifest.json: its content does not match its checksum"),
    ],
)
def test_changed_evidence_is_reported_and_nothing_is_written(directory, change_evidence, message):
    change_evidence(directory)
    files = read_files(directory)
    with pytest.raises(EvidenceError, match=message):
        recheck_experiment(directory)
    result = run_gact("replay", directory, exit_status=1)
    output = result.stdout + result.stderr
    assert message in output
    assert "identical" not in output
    assert read_files(directory) == files


def test_a_bit_flip_in_any_byte_of_recorded_advice_is_detected(directory):
    path = directory / "advised/advisor/answers.jsonl.zst"
    content = path.read_bytes()
    assert list_run_mismatches(directory / "advised") == []
    for index, byte in enumerate(content):
        path.write_bytes(content[:index] + bytes([byte ^ 1 << index % 8]) + content[index + 1 :])
        assert "answers.jsonl.zst" in list_run_mismatches(directory / "advised")[0]


def test_replay_compares_client_records_even_if_the_manifest_accepts_them(directory):
    swap_client_records(directory)
    write_manifest(directory / "advised", read_manifest(directory / "advised"))
    assert "client records differ" in replay_run(directory / "advised").difference


def test_replay_changes_only_its_promise_which_outlives_its_file(directory):
    stored = read_verdict(directory)
    run_gact("replay", directory)
    replayed = read_verdict(directory)
    assert (
        replayed.promises["replay"].status == replayed.control_promises["replay"].status == "pass"
    )
    assert stored == replace(
        replayed, promises=stored.promises, control_promises=stored.control_promises
    )
    (directory / "advised/replay.json").write_text("{")
    assert recheck_experiment(directory).verdict == read_verdict(directory) == replayed


def test_replay_difference_is_never_cleared(directory):
    digest = read_verdict(directory).trace_digest
    result = ReplayResult(trace_digest=digest, checked_count=9, difference="node 1, record 7")
    write_replay_result(directory / "advised", result)
    assert "node 1, record 7" in run_gact("replay", directory, exit_status=1).stdout
    (directory / "advised/replay.json").unlink()
    run_gact("check", directory, exit_status=1)
    assert read_verdict(directory).promises["replay"].status == "fail"


def test_finding_of_another_version_is_kept(directory):
    stored = replace(read_verdict(directory), safety="harmed")
    write_document(directory / "verdict.json", stored)
    recheck = recheck_experiment(directory)
    assert recheck.verdict.safety == "unharmed"
    assert "it has safety = harmed" in recheck.notes[0]
    assert read_verdict(directory) == stored


@pytest.mark.parametrize("name", ["verdict.json", "timeseries.parquet", "modes.parquet"])
def test_check_rebuilds_a_damaged_derived_file(directory, name):
    verdict = read_verdict(directory)
    series = {path: path.read_bytes() for path in directory.glob("*.parquet")}
    os.truncate(directory / name, 50)
    recheck_experiment(directory)
    assert read_verdict(directory) == verdict
    assert read_files(directory).items() >= series.items()


def test_check_rebuilds_a_readable_series_with_other_content(directory):
    expected = (directory / "timeseries.parquet").read_bytes()
    shutil.copy(directory / "modes.parquet", directory / "timeseries.parquet")
    recheck_experiment(directory)
    assert (directory / "timeseries.parquet").read_bytes() == expected


def test_verdict_with_a_damaged_version_is_rebuilt(directory):
    verdict = read_verdict(directory)
    flip_version_bit(directory, "verdict.json")
    recheck_experiment(directory)
    assert read_verdict(directory) == verdict


def test_other_thresholds_change_the_printed_verdict_and_no_file(directory):
    files = read_files(directory)
    option = "verdict.progress_deadline_ms=100"
    output = run_gact("check", directory, "--set", option, exit_status=1).stdout
    assert "violation of progress in the control run" in output
    assert "violation of progress in the control run" not in run_gact("check", directory).stdout
    assert "verdict.KEY" in run_gact("check", directory, "--set", "seed=2", exit_status=2).stderr
    assert read_files(directory) == files


def test_check_and_replay_work_on_read_only_results(directory):
    # Root ignores permissions unless it gives up that capability.
    prefix = [] if os.geteuid() else ["setpriv", "--bounding-set=-dac_override"]
    (directory / "timeseries.parquet").unlink()
    files = read_files(directory)
    subprocess.run(["chmod", "-R", "a-w", directory], check=True)
    try:
        for command, expected in (("check", "liveness: harmed"), ("replay", "control: identical")):
            result = subprocess.run(
                [*prefix, *GACT, command, directory], capture_output=True, text=True
            )
            assert result.returncode == 0, result.stderr
            assert expected in result.stdout
            assert "read-only" in result.stderr
    finally:
        subprocess.run(["chmod", "-R", "u+w", directory], check=True)
    assert read_files(directory) == files


def test_interrupted_replicate_is_repeated_and_gives_the_same_verdict(directory):
    harms = read_verdict(directory).harms
    for name in ("verdict.json", "replicates/1/manifest.json"):
        (directory / name).unlink()
    spec, steps = gact.load_experiment(directory / "experiment.toml"), set()
    verdict = gact.run_experiment(
        spec, directory, "sim", report_progress=lambda _, step: steps.add(step)
    )
    assert steps == {"checking", "replicate pair 1 of at most 8: control run"}
    assert verdict.harms == harms


@pytest.mark.parametrize("missing_runs", [["replicates"], ["replicates", "control"]])
def test_check_of_an_interrupted_run_does_not_prevent_its_resumption(
    recorded_experiment, directory, missing_runs
):
    (directory / "verdict.json").unlink()
    for name in missing_runs:
        shutil.rmtree(directory / name)
    (directory / "replicates/2026").mkdir(parents=True)
    recheck_experiment(directory)
    spec = gact.load_experiment(recorded_experiment.with_name("harmful.toml"))
    assert gact.run_experiment(spec, directory, "sim").liveness == "harmed"
    assert (directory / "replicates/2026").exists()


def test_unfinished_experiment_of_other_code_gets_no_verdict(directory, monkeypatch):
    """That code can still resume it, and would take a stored verdict for the final one."""
    (directory / "verdict.json").unlink()
    shutil.rmtree(directory / "replicates")
    versions = replace(get_versions(), code_digest="other")
    monkeypatch.setattr("gact.experiment.recheck.get_versions", lambda: versions)
    assert not recheck_experiment(directory).is_finished
    assert not (directory / "verdict.json").exists()


def test_verdict_of_other_code_is_kept_and_each_other_status_is_named(directory, monkeypatch):
    stored = replace(read_verdict(directory), liveness="not_checked", harms=())
    write_document(directory / "verdict.json", stored)
    versions = replace(get_versions(), code_digest="other")
    monkeypatch.setattr("gact.experiment.recheck.get_versions", lambda: versions)
    [note] = recheck_experiment(directory).notes
    assert "liveness = not_checked, and the recomputed verdict has harmed" in note
    assert read_verdict(directory) == stored


@pytest.mark.parametrize(
    ("command", "slow_step"),
    [
        ("check", "gact.experiment.recheck.assess_directory"),
        ("replay", "gact.runtime.replay.experiment.replay_run"),
    ],
)
def test_verdict_that_is_stored_meanwhile_is_kept(directory, monkeypatch, command, slow_step):
    """A resumption adds the control while the command reads the evidence."""
    final = read_verdict(directory)
    (directory / "control").rename(directory / "hidden")
    write_document(directory / "verdict.json", replace(compute_verdict(directory), warnings=("x",)))
    execute_step = resolve_name(slow_step)

    def finish_experiment(*arguments, **options):
        result = execute_step(*arguments, **options)
        (directory / "hidden").rename(directory / "control")
        write_document(directory / "verdict.json", final)
        return result

    monkeypatch.setattr(slow_step, finish_experiment)
    assert CliRunner().invoke(app, [command, str(directory)]).exit_code == 0
    assert read_verdict(directory).liveness == "harmed"
