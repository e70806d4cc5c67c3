"""An unfinished experiment keeps what it has recorded, and clears no advice."""

from xml.etree import ElementTree

import pytest
from msgspec.structs import replace

import gact
from gact.campaign.analysis.findings import compute_findings
from gact.campaign.outcomes import read_outcomes
from gact.evidence.documents import write_document
from gact.evidence.integrity import list_run_mismatches
from gact.evidence.layout import PRUNED_FILE
from gact.experiment import runner
from gact.experiment.recheck import recheck_experiment
from gact.series.retention import prune_runs
from gact.verdict.experiment import assess_directory, read_verdict
from gact.verdict.results import Harm
from gact.verdict.summary import load_summary
from gact.verdict.trials import list_trial_requests
from tests.campaign.support import disturb_jobs, run_command, run_gact, write_campaign

HEADER = """
runtime = "sim"
replay_fraction = 0
retry_count = 0
[[experiments]]
file = "base.toml"
"""
FAILED_PROMISE = f"""{HEADER}
[experiments.set]
duration_s = 24
guard.level = "off"
advisor = {{ kind = "scripted", phases = [{{ timeout_ms = 12000 }}] }}
faults = [{{ kind = "crash", nodes = "leader", window_s = [8, 22] }}]
verdict.progress_deadline_ms = 7000
"""
GOOD = f"""{HEADER}
set.advisor.kind = "good"
"""


def count_junit_results(directory):
    suite = ElementTree.parse(directory / "junit.xml").getroot()[0]
    return int(suite.get("failures")), int(suite.get("errors"))


@pytest.mark.parametrize(
    ("kind", "fault"), [("control", "failure"), ("trials", "disk"), ("verdict", "deadline")]
)
def test_failed_promise_outlasts_a_later_job(tmp_path, monkeypatch, kind, fault):
    path, output = write_campaign(tmp_path, FAILED_PROMISE), tmp_path / "output"
    arguments = "campaign", path, "-o", output, "--workers", 1, "--explain", 0
    if kind == "control":
        assert run_command(*arguments, "--no-control") == 1
        next(output.glob("experiments/*/verdict.json")).unlink()
    disturb_jobs(monkeypatch, lambda job: job.id.endswith(kind), fault)
    assert run_command(*arguments) == 1
    [row] = gact.load_results(output).rows(named=True)
    assert row["status"] != "finished" and row["failed_promises"] == "progress"
    assert "unharmed" not in (row["liveness"], row["safety"])
    assert count_junit_results(output) == (1, 1)


def test_failed_promise_outlasts_an_error_of_a_single_run(tmp_path, monkeypatch):
    def fail_control(spec, *arguments, **options):
        if spec.advisor.kind == "none":
            raise OSError("No space left on device")
        execute_run(spec, *arguments, **options)

    execute_run, path = runner.execute_run, tmp_path / "experiment.toml"
    path.write_text("load.rate_per_s = 200\n" + FAILED_PROMISE.partition("[experiments.set]")[2])
    monkeypatch.setattr(runner, "execute_run", fail_control)
    monkeypatch.setattr("gact.campaign.estimates.resources.can_overlap_runs", lambda *_: False)
    assert run_command("run", path, "--runtime", "sim", "-o", tmp_path / "output") == 1
    assert not (tmp_path / "output/verdict.json").exists()


def run_with_limits(directory, text=GOOD, **limits):
    plan = gact.load_campaign(write_campaign(directory, text), {"verdict": limits})
    return gact.run_campaign(plan, directory / "output", 2)


@pytest.mark.parametrize(("fault", "status"), [("deadline", "pending"), ("failure", "failed")])
def test_unfinished_extension_is_no_finished_experiment(tmp_path, monkeypatch, fault, status):
    assert run_with_limits(tmp_path, max_harm_probability=0.8).replicate_count == 1
    [directory] = tmp_path.glob("output/experiments/*")
    stored = read_verdict(directory)
    with monkeypatch.context() as patch:
        # The first verdict job has run, and has not yet been given the stored pair.
        disturb_jobs(patch, lambda job: job.kind == "verdict", fault)
        assert run_with_limits(tmp_path, max_harm_probability=0.7).exit_status == 3
    assert gact.load_results(tmp_path / "output")["status"].to_list() == [status]
    assert recheck_experiment(directory).verdict == stored
    assert run_with_limits(tmp_path, max_harm_probability=0.7).replicate_count == 2
    assert recheck_experiment(directory).notes == []
    output = run_gact("check", directory, "--set", "verdict.mean_latency_factor=1.2").stdout
    assert "replicate pairs: 2" in output  # the extension's limits apply, and not the run's


def test_extension_keeps_a_stored_harm(tmp_path):
    run_with_limits(tmp_path, max_replicate_count=1)
    [directory] = tmp_path.glob("output/experiments/*")
    values = {"advised": 9, "control": 1, "threshold": 2, "window_s": (0, 1), "description": "slow"}
    harms = (Harm(dimension="liveness", metric="latency_mean_ms", **values),)
    harmed = replace(read_verdict(directory), liveness="harmed", harms=harms)
    write_document(directory / "verdict.json", harmed)
    assert run_with_limits(tmp_path, max_replicate_count=2).harmed == [directory.name]
    verdict = read_verdict(directory)
    assert (verdict.harms, verdict.thresholds.max_replicate_count) == (harms, 2)


def test_pruned_experiment_is_extended_only_if_it_needs_no_trial(tmp_path):
    run_with_limits(tmp_path, max_replicate_count=1)
    run_gact("prune", tmp_path / "output", "--yes")
    assert run_with_limits(tmp_path, max_replicate_count=2).exit_status == 0
    summary = run_with_limits(tmp_path, max_replicate_count=2, max_harm_probability=0.5)
    assert summary.exit_status == 2 and "pruned" in str(summary.errors)


def test_new_experiment_repeats_the_pruned_trials_of_its_control(tmp_path):
    text = f"""{HEADER}
        set.faults = [{{ kind = "crash", nodes = "1", window_s = [6, 8] }}]
        set.simulator.forks = [{{ start_s = 2, count = 1 }}]
        set.advisor.kind = "neutral"
        sweep."advisor.seed" = [1]
    """
    run_with_limits(tmp_path, text, max_harm_probability=0.7)
    run_gact("prune", tmp_path / "output", "--yes")
    assert list(tmp_path.glob(f"output/controls/*/trials/*/{PRUNED_FILE}"))
    run_with_limits(tmp_path, text.replace("[1]", "[1, 2]"), max_harm_probability=0.7)
    old, new = read_outcomes(tmp_path / "output").outcomes
    trials = [new.directory / name for name in new.verdict.trial_digests if "control" in name]
    assert trials and not any(map(list_run_mismatches, trials))
    assert recheck_experiment(new.directory).verdict == new.verdict
    assert recheck_experiment(old.directory).verdict == old.verdict
    # As after an interruption, only the advised run has its new trial.
    prune_runs({trials[0]: list(trials[0].glob("trace/*"))})
    assert list(list_trial_requests(assess_directory(new.directory, load_summary))) == ["control"]


def test_resumption_restores_a_link_that_an_interrupted_extension_changed(tmp_path):
    run_with_limits(tmp_path, max_harm_probability=0.7)
    [directory] = tmp_path.glob("output/experiments/*")
    target = (link := directory / "replicates/1-advised").readlink()
    link.unlink()
    link.symlink_to((directory / "replicates/2-advised").readlink())
    assert run_with_limits(tmp_path, max_harm_probability=0.7).exit_status == 0
    assert link.readlink() == target


@pytest.mark.parametrize("fault", ["failure", "deadline"])
def test_finding_is_not_unharmed_until_its_stopped_run_has_finished(tmp_path, monkeypatch, fault):
    def get_status():
        [finding] = compute_findings(read_outcomes(output).outcomes)
        [by_node_count] = finding.decisions_by_node_count.values()
        assert finding.decision.statuses == by_node_count.statuses
        return finding.decision.statuses["liveness"]

    output = tmp_path / "output"
    run_with_limits(tmp_path, GOOD + 'sweep.seed = "1-3"', max_replicate_count=8)
    # Pooling does not clear the `inconclusive` of a provisional verdict either.
    first, *others = read_outcomes(output).outcomes
    first = replace(first, verdict=replace(first.verdict, liveness="inconclusive"))
    for status, expected in (("finished", "unharmed"), ("pending", "inconclusive")):
        [finding] = compute_findings([replace(first, status=status), *others])
        assert finding.decision.statuses["liveness"] == expected

    path = write_campaign(tmp_path, GOOD + 'sweep.seed = "1-4"')
    plan = gact.load_campaign(path, {"verdict.max_replicate_count": 8})
    assert gact.run_campaign(plan, output, deadline_s=0).pending_count == 1
    assert get_status() == "unharmed"  # the fourth seed has not started
    with monkeypatch.context() as patch:
        disturb_jobs(patch, lambda job: job.id.endswith(".advised"), fault)
        gact.run_campaign(plan, output, 2)
    assert get_status() == "inconclusive"
    gact.run_campaign(plan, output, deadline_s=0)
    assert get_status() == "inconclusive"
    gact.run_campaign(plan, output, 2)
    assert get_status() == "unharmed"
