import json
from contextlib import nullcontext

import pytest

from gact.confirm import comparison, trials
from gact.confirm.cases import CaseLimits
from gact.confirm.results import ComparedPair, Confirmation, MeasuredPair, read_confirmation
from gact.confirm.runner import confirm_harm
from gact.confirm.trials import PairResult
from gact.errors import RunError
from gact.evidence.advisor_status import AdvisorStatus
from gact.evidence.documents import read_document, write_document
from gact.experiment.runtimes import execute_run
from gact.spec.experiment import build_control_spec
from gact.verdict.experiment import read_verdict
from gact.verdict.results import Harm
from tests.campaign.support import read_files, run_command, run_gact

SCENARIO = """
duration_s = 30
drain_timeout_s = 2
cluster = { node_count = 7, min_round_interval_ms = 100, base_timeout_ms = 500 }
load.rate_per_s = 500
guard.level = "off"
"""
LONG_TIMEOUT = """
advisor = { kind = "scripted", phases = [{ timeout_ms = 2500 }] }
faults = [{ kind = "crash", nodes = "leader", window_s = [20, 24] }]
"""
# A round takes over 250 ms only with these disks.
INVENTED = """
hardware.disk = { fsync_p50_ms = 120, fsync_p99_ms = 125, fsync_p999_ms = 130 }
advisor = { kind = "scripted", phases = [{ timeout_ms = 250, window_s = [20, 24] }] }
"""


def run_simulation(directory, text, exit_status=0):
    (directory / "spec.toml").write_text(text)
    options = "--runtime", "sim", "--output", directory / "result"
    run_gact("run", directory / "spec.toml", *options, exit_status=exit_status)
    return directory / "result"


@pytest.mark.live
def test_campaign_confirms_its_worst_harm_on_live_nodes(tmp_path):
    (tmp_path / "spec.toml").write_text(SCENARIO + LONG_TIMEOUT)
    (tmp_path / "night.toml").write_text('runtime = "sim"\n[[experiments]]\nfile = "spec.toml"')
    output = tmp_path / "night"
    run_gact("campaign", tmp_path / "night.toml", "-o", output, "--confirm", "1", "--explain", "0")
    [path] = output.glob("experiments/*/confirmation/confirmation.json")
    confirmation = json.loads(path.read_text())
    assert confirmation["status"] == "confirmed", confirmation
    assert confirmation["case"]["excerpt_s"][0] > 10
    assert confirmation["summary"] in (output / "report.html").read_text()
    pair_directory = path.parent / confirmation["pairs"][0]["directory"]
    assert json.loads((pair_directory / "advised/manifest.json").read_text())["runtime"] == "live"
    run_gact("check", path.parent.parent)


@pytest.mark.live
def test_harm_that_a_wrong_hardware_model_invents_is_rejected(tmp_path):
    directory = run_simulation(tmp_path, SCENARIO + INVENTED)
    output = run_gact("confirm", directory, "--max-nodes", "4").stdout
    assert "rejected: Live nodes do not show the harm" in output
    assert "the case was shrunk from 7 nodes" in output
    assert "only the simulator applies [hardware]" in output


def test_excerpt_that_is_too_long_names_the_option(tmp_path):
    directory = run_simulation(tmp_path, SCENARIO + LONG_TIMEOUT)
    options = "--json", "--max-duration", "2", "--output", tmp_path / "elsewhere"
    confirmation = json.loads(run_gact("confirm", directory, *options).stdout)
    assert (confirmation["status"], confirmation["pairs"]) == ("inconclusive", [])
    assert "--max-duration" in confirmation["summary"]
    assert not (directory / "confirmation").exists()
    result = run_gact("confirm", directory, "--metric", "agreement", exit_status=2)
    assert "max_commit_gap_ms" in result.stderr


def test_failed_live_promise_outlasts_an_interruption_and_fails_the_campaign(tmp_path, monkeypatch):
    """No later live run can replace the evidence of that failure."""
    (tmp_path / "spec.toml").write_text(SCENARIO + LONG_TIMEOUT)
    (tmp_path / "night.toml").write_text('runtime = "sim"\n[[experiments]]\nfile = "spec.toml"')
    arguments = "campaign", tmp_path / "night.toml", "-o", tmp_path / "night", "--explain", "0"
    run_gact(*arguments)
    [directory] = tmp_path.glob("night/experiments/*")
    evidence = directory / "confirmation/pair-1/evidence"
    loss = MeasuredPair(advised=2, control=1, is_loss=True, is_gain=False)
    tie = MeasuredPair(advised=1, control=1, is_loss=False, is_gain=False)

    def fail_agreement_once(draws, *_):
        if evidence.exists():
            raise KeyboardInterrupt
        evidence.mkdir(parents=True)
        return [PairResult(x, ("agreement",), "") for x, _ in zip((loss, tie), draws, strict=False)]

    monkeypatch.setattr(comparison, "simulate_pairs", lambda draws, *_: [loss] * len(draws))
    monkeypatch.setattr(comparison, "execute_live_pairs", fail_agreement_once)
    harm = read_verdict(directory).harms[0]
    with pytest.raises(KeyboardInterrupt):
        confirm_harm(directory, harm, directory / "confirmation", None, CaseLimits(7), print)
    result = run_gact("confirm", directory, "--max-duration", "2", exit_status=1)
    assert "agreement failed in a live run" in result.stdout and evidence.exists()
    result = run_gact(*arguments, "--confirm", "1", exit_status=1)
    assert "agreement failed in a live run" in result.stderr and evidence.exists()


def simulate_live_runs(monkeypatch, prepare_run):
    """Every simulated pair loses, and the simulator in this process stands for the live nodes."""

    def simulate_run(spec, directory, *_, **__):
        execute_run(prepare_run(spec, directory), directory, "sim", has_forks=False)

    loss = MeasuredPair(advised=2, control=1, is_loss=True, is_gain=False)
    monkeypatch.setattr(comparison, "simulate_pairs", lambda draws, *_: [loss] * len(draws))
    monkeypatch.setattr(trials, "open_workers", lambda _: nullcontext(map))
    monkeypatch.setattr(trials, "execute_run", simulate_run)


def test_live_runs_whose_advisor_died_reject_no_harm(tmp_path, monkeypatch):
    def remove_advice(spec, directory):
        if spec.advisor.kind != "none":
            (directory / "advisor").mkdir(parents=True)
            status = AdvisorStatus(kind="python", state="crashed", message="it raised")
            write_document(directory / "advisor/status.json", status)
        return build_control_spec(spec)

    directory = run_simulation(tmp_path, SCENARIO + LONG_TIMEOUT)
    simulate_live_runs(monkeypatch, remove_advice)
    harm = read_verdict(directory).harms[0]
    result = confirm_harm(directory, harm, tmp_path / "live", None, CaseLimits(7), print)
    assert result.status == "inconclusive" and "the advisor failed: it raised" in str(result.notes)


@pytest.mark.parametrize("error", [None, RunError, OSError, KeyboardInterrupt])
def test_promise_that_fails_live_is_kept_whatever_its_control_does(tmp_path, monkeypatch, error):
    def fail_control(spec, _directory):
        if error and spec.advisor.kind == "none":
            raise error("the control has failed")
        return spec

    tables = "verdict = { progress_deadline_ms = 2000, max_replicate_count = 0 }"
    directory = run_simulation(tmp_path, SCENARIO + LONG_TIMEOUT + tables, exit_status=1)
    simulate_live_runs(monkeypatch, fail_control)
    arguments = "confirm", directory, "--metric", "progress", "--max-nodes", 7
    assert run_command(*arguments) == (130 if error is KeyboardInterrupt else 1)
    files = read_files(directory / "confirmation/pair-1")
    assert run_command(*arguments, "--max-duration", 2) == 1
    assert read_files(directory / "confirmation/pair-1") == files
    assert read_confirmation(directory, read_verdict(directory)).failed_promises == ("progress",)


def test_failed_promise_of_the_harm_is_read_from_format_version_1(tmp_path):
    values = {"advised": 1, "control": 0, "threshold": 0, "window_s": (0, 1), "description": ""}
    loss = MeasuredPair(advised=1, control=0, is_loss=True, is_gain=False)
    stored = Confirmation(
        format_version=1,
        status="confirmed",
        summary="",
        trace_digest="",
        harm=Harm(dimension="liveness", metric="progress", **values),
        pairs=(ComparedPair(directory="pair-1", window_s=(0, 1), simulated=loss, live=loss),),
    )
    write_document(path := tmp_path / "confirmation.json", stored)
    assert read_document(path, Confirmation).failed_promises == ("progress",)


def test_experiment_without_a_harm_starts_no_run(tmp_path):
    directory = run_simulation(tmp_path, SCENARIO)
    assert "no harm to confirm" in run_gact("confirm", directory).stdout
    assert not (directory / "confirmation").exists()
