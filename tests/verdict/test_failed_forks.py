"""Each planned fork is valid or is repeated, or else the verdict says why it is missing."""

import os
import signal
import sys

import psutil
import pytest
from msgspec.structs import replace

import gact
from gact.advisors.hosting.command_session import CommandSession
from gact.evidence.forks import ForkId, read_forks
from gact.experiment.runtimes import execute_run
from gact.experiment.trials import add_trials
from gact.explore.findings import ERROR, run_for_findings
from gact.faults.episodes import list_episodes
from gact.runtime.sim import forks
from gact.spec.loading import build_experiment
from gact.spec.simulator import ForksSpec
from gact.spec.verdict import VerdictSpec
from gact.verdict.summary import compute_summary, load_summary
from gact.verdict.trials import add_pair_trials

TABLES = {
    "duration_s": 20,
    "cluster": {"node_count": 16, "leader_schedule": "round-robin"},
    "load": {"rate_per_s": 50, "session_count": 2},
    # In the run, the node is down only between its views.
    "faults": [{"kind": "crash", "nodes": "15", "window_s": [10, 14]}],
    "simulator": {"forks": [{"start_s": 8, "count": 1, "has_faulty_leader": True}]},
}
MODEL = """
import logging, os, gact

class Model(gact.Advisor):
    def advise(self, observation):
        %s
        return {"timeout_ms": 2000 + observation.round %% 7}
"""
COMMAND = """
import json, sys

print('{"ready": true}', flush=True)
for line in sys.stdin:
    call_id = json.loads(line)["call_id"]
    print(json.dumps({"call_id": call_id, "hints": [{"timeout_ms": 2000 + call_id}]}), flush=True)
"""
ADVISORS = {
    "python": {"kind": "python", "target": "model.py:Model"},
    "command": {"kind": "command", "argv": [sys.executable, "command.py"]},
}


def build_spec(directory, name="python", statement="pass", **settings):
    (sources := directory / "sources").mkdir(exist_ok=True)
    (sources / "model.py").write_text(MODEL % statement)
    (sources / "command.py").write_text(COMMAND)
    advisor = ADVISORS[name] | {"directory": str(sources), "latency": {"p50_ms": 1}} | settings
    return build_experiment(TABLES | {"advisor": advisor})


def inject_kills(monkeypatch, directory, is_target, max_count):
    """Kill the advisor that serves a matching call. Return the file that counts the kills."""
    start_call, counter = CommandSession.start_call, directory / "kills"
    counter.touch()

    def kill_and_call(session, observation, limit_s):
        if counter.stat().st_size < max_count and is_target(observation):
            counter.write_bytes(counter.read_bytes() + b".")
            max(session.list_processes(), key=lambda item: len(item.parents())).kill()
        start_call(session, observation, limit_s)

    monkeypatch.setattr(CommandSession, "start_call", kill_and_call)
    return counter


def list_digests(run):
    return [load_summary(run).manifest.trace.digest, *(x.trace.digest for _, x in read_forks(run))]


@pytest.mark.parametrize("name", ADVISORS)
@pytest.mark.parametrize("location", ["run", "fork"])
def test_killed_advisor_is_retried_and_fails_if_each_attempt_dies(
    tmp_path, monkeypatch, name, location
):
    spec, process_id = build_spec(tmp_path, name), os.getpid()
    execute_run(spec, tmp_path / "undisturbed", "sim")

    def is_target(observation):
        is_fork = os.getpid() != process_id
        return is_fork == (location == "fork") and observation.time_us > 12e6

    counter = inject_kills(monkeypatch, tmp_path, is_target, 2 + forks.MAX_ATTEMPT_COUNT)
    execute_run(spec, tmp_path / "failed", "sim")
    summary = load_summary(tmp_path / "failed")
    assert "signal 9" in (summary.advisor.message or summary.fork_advisor_failure)
    execute_run(spec, tmp_path / "retried", "sim")
    assert len(counter.read_bytes()) == 2 + forks.MAX_ATTEMPT_COUNT
    assert list_digests(tmp_path / "retried") == list_digests(tmp_path / "undisturbed")
    assert load_summary(tmp_path / "retried").can_fork


@pytest.mark.parametrize(("kill_count", "fork_count"), [(1, 2), (forks.MAX_ATTEMPT_COUNT, 1)])
def test_advisor_that_is_killed_before_a_trial_is_no_uncopyable_one(
    tmp_path, monkeypatch, kill_count, fork_count
):
    execute_run(spec := build_spec(tmp_path, "command"), run := tmp_path / "run", "sim")
    summary = load_summary(run)
    inject_kills(monkeypatch, tmp_path, lambda x: 7e6 < x.time_us < 8e6, kill_count)
    add_trials(spec, run, [ForkId(8, False, 0)])
    summary, _ = add_pair_trials((run, run), (summary, summary), rechecks=False)
    assert len(read_forks(run)) == fork_count
    assert ("signal 9" in summary.fork_advisor_failure) == (fork_count == 1)


def test_model_that_raises_only_in_a_fork_has_failed(tmp_path):
    statement = "assert vars(self).setdefault('pid', os.getpid()) == os.getpid(), 'in a fork'"
    verdict = gact.run_experiment(
        build_spec(tmp_path, "python", statement), tmp_path / "out", "sim"
    )
    assert verdict.has_advisor_failed and verdict.advisor["state"] == "ok"
    assert verdict.liveness == verdict.recovery == "inconclusive"
    assert "in the fork 8s-faulty-leader-0" in verdict.reasons["liveness"]


def test_model_that_needs_the_start_of_its_run_gets_pairs_for_its_other_seeds(tmp_path):
    statement = "assert vars(self).setdefault('first_round', observation.round) < 5"
    spec = build_spec(tmp_path, "python", statement)
    simulator = replace(spec.simulator, forks=(ForksSpec(start_s=list_episodes(spec)[0].start_s),))
    spec = replace(spec, simulator=simulator, verdict=VerdictSpec(max_replicate_count=2))
    verdict = gact.run_experiment(spec, tmp_path / "out", "sim")
    assert any("-advisor-" in name for name in verdict.trial_digests)
    assert (verdict.liveness, verdict.has_advisor_failed) == ("unharmed", False)
    assert verdict.replicate_count == 2


def test_model_that_opens_a_log_in_a_call_keeps_its_forks(tmp_path):
    statement = "self.log = vars(self).get('log') or open(os.environ['TMPDIR'] + '/log', 'w')"
    execute_run(build_spec(tmp_path, "python", statement), run := tmp_path / "run", "sim")
    summary = load_summary(run)
    assert summary.can_fork and any(sample.fork_id for sample in summary.samples)
    assert not summary.fork_advisor_failure


def test_uncopyable_advisor_is_recorded_in_a_run_without_forks(tmp_path):
    spec = build_spec(tmp_path, allow_network=True)
    execute_run(spec, tmp_path / "run", "sim", has_forks=False)
    assert not load_summary(tmp_path / "run").can_fork


def test_other_progress_deadline_applies_to_forks_and_trials(tmp_path):
    advisor = {"kind": "scripted", "phases": [{"timeout_ms": 3000}]}
    spec = build_experiment(TABLES | {"guard": {"level": "off"}, "advisor": advisor})
    execute_run(spec, run := tmp_path / "run", "sim")
    execute_run(spec, unforked := tmp_path / "unforked", "sim", has_forks=False)
    summary = compute_summary(unforked, thresholds := VerdictSpec(progress_deadline_ms=500))
    assert load_summary(run).promises["progress"].status != "fail"
    assert summary.promises["progress"].status != "fail"
    load_summary(unforked)
    add_trials(spec, unforked, [ForkId(8, True, 0)])
    summary, _ = add_pair_trials((unforked, unforked), (summary, summary), rechecks=True)
    for item in (summary, compute_summary(run, thresholds)):
        assert item.promises["progress"].violations[0].startswith("fork 8s-faulty-leader-0")


def test_killed_fork_is_retried(tmp_path, monkeypatch):
    spec, run_episode = build_spec(tmp_path), forks.run_fork_episode

    def run_or_die(*arguments):
        record = run_episode(*arguments)
        if not (marker := tmp_path / "killed").exists():
            marker.touch()
            psutil.Process().send_signal(signal.SIGKILL)
        return record

    execute_run(spec, tmp_path / "undisturbed", "sim")
    monkeypatch.setattr(forks, "run_fork_episode", run_or_die)
    execute_run(spec, tmp_path / "retried", "sim")
    assert (tmp_path / "killed").exists()
    assert list_digests(tmp_path / "retried") == list_digests(tmp_path / "undisturbed")


@pytest.mark.parametrize("kind", ["neutral", "none"])
def test_fork_that_failed_with_its_run_is_repeated_as_a_trial(tmp_path, monkeypatch, kind):
    def run_or_fail(simulation, arm_spec, *arguments):
        if arm_spec.advisor.kind == kind and not (output / "control/manifest.json").exists():
            raise OSError("No space left on device")
        return run_episode(simulation, arm_spec, *arguments)

    run_episode, output = forks.run_fork_episode, tmp_path / "output"
    monkeypatch.setattr(forks, "run_fork_episode", run_or_fail)
    spec = build_experiment(TABLES | {"advisor": {"kind": "neutral"}})
    verdict = gact.run_experiment(spec, output, "sim")
    arm = "control" if kind == "none" else "advised"
    assert f"{arm}/trials/8s-faulty-leader-0" in verdict.trial_digests
    assert (verdict.safety, verdict.liveness) == ("unharmed", "unharmed")
    assert "No space" not in str(verdict.warnings)


@pytest.mark.parametrize("kind", ["good", "none"])
def test_crash_in_a_fork_is_a_finding_beside_the_violation_of_its_run(monkeypatch, kind):
    monkeypatch.setattr(forks, "run_fork_episode", lambda *_: 1 / 0)
    crash = {"kind": "crash", "nodes": "leader", "window_s": [10, 14]}
    tables = {
        "advisor": {"kind": kind},
        "faults": [crash],
        "verdict": {"progress_deadline_ms": 900},
    }
    findings = run_for_findings(build_experiment(TABLES | tables), with_harm=True)
    assert "ZeroDivisionError" in findings[ERROR] and "progress" in findings
