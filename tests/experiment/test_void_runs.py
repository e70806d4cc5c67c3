"""A live run that its host disturbed is void."""

import shutil
import signal
import subprocess
import time
from contextlib import nullcontext
from itertools import count

import psutil
import pytest

from gact.checks.results import PromiseResult
from gact.errors import EvidenceError, RunError
from gact.evidence.advisor_status import AdvisorStatus
from gact.evidence.documents import read_document
from gact.evidence.manifest import read_manifest
from gact.experiment.recheck import recheck_experiment
from gact.experiment.runner import run_experiment
from gact.experiment.runtimes import execute_run
from gact.runtime.launcher import experiment as launcher
from gact.runtime.launcher.process_locks import ADVISOR_PROCESS, find_process
from gact.runtime.live.status import read_status
from tests.campaign.support import GACT
from tests.runtime.launcher.processes import wait_until
from tests.runtime.launcher.runs import build_fast_spec

pytestmark = pytest.mark.live


def suspend_processes(processes):
    for signal_number, duration_s in ((signal.SIGSTOP, 1.5), (signal.SIGCONT, 0)):
        for process in processes:
            process.send_signal(signal_number)
        time.sleep(duration_s)


def run_with_stopped_node(directory, **tables):
    call_indexes = count()

    def stop_node(_fraction):
        if next(call_indexes) == 1:
            suspend_processes([psutil.Process(find_process(directory / "cluster", "node 3"))])

    execute_run(build_fast_spec(3, **tables), directory, "live", stop_node)


def test_node_that_is_stopped_from_outside_makes_the_run_void(tmp_path):
    with pytest.raises(RunError, match="void, because node 3 was stopped"):
        run_with_stopped_node(tmp_path)
    assert not (tmp_path / "manifest.json").exists()


def test_disturbed_run_is_kept_if_it_violates_fallback(tmp_path, monkeypatch):
    def add_violation(checker, _decisions):
        checker._findings.add_violation("planted")

    monkeypatch.setattr("gact.checks.fallback.FallbackChecker.check_decisions", add_violation)
    run_with_stopped_node(tmp_path)
    assert any("node 3 was stopped" in text for text in read_manifest(tmp_path).saturation)


@pytest.mark.parametrize("checker", ["trace.TraceChecker", "budget.BudgetChecker"])
def test_disturbed_run_is_kept_if_it_violates_trace_or_budget(tmp_path, monkeypatch, checker):
    def add_violation(checker, _decisions):
        checker._findings.add_violation("planted")

    monkeypatch.setattr(f"gact.checks.{checker}.check_decisions", add_violation)
    run_with_stopped_node(tmp_path, advisor={"kind": "good"})
    assert any("node 3 was stopped" in text for text in read_manifest(tmp_path).saturation)


def test_stopped_node_fails_no_check_under_advice(tmp_path):
    phases = [{"timeout_ms": 600, "peers": [3]}]
    with pytest.raises(RunError, match="void, because node 3 was stopped"):
        run_with_stopped_node(tmp_path, advisor={"kind": "scripted", "phases": phases})


@pytest.mark.parametrize(("attribute", "is_kept"), [("command_count", True), ("latency_us", False)])
def test_plugin_failure_keeps_a_disturbed_run_unless_it_reads_times(tmp_path, attribute, is_kept):
    (path := tmp_path / "lab.py").write_text(
        "class Checker:\n    def check_run(self, evidence):\n"
        f"        yield str(evidence.get_requests().{attribute})\n"
    )
    with nullcontext() if is_kept else pytest.raises(RunError, match="void, because node 3"):
        run_with_stopped_node(tmp_path / "run", plugins={"checkers": [f"{path}:Checker"]})
    assert (tmp_path / "run/manifest.json").exists() == is_kept


def test_disturbed_run_is_kept_if_it_violates_safety(tmp_path, monkeypatch):
    monkeypatch.setattr("gact.checks.run.check_validity", lambda *_: PromiseResult("fail", 1))
    run_with_stopped_node(tmp_path)
    assert any("node 3 was stopped" in text for text in read_manifest(tmp_path).saturation)


def test_scheduled_pause_is_no_host_failure(tmp_path):
    faults = [{"kind": "pause", "nodes": "3", "window_s": [0.5, 2.5]}]
    execute_run(build_fast_spec(3, faults=faults), tmp_path, "live")
    assert [fault.kind for fault in read_manifest(tmp_path).faults] == ["pause"]


def test_disk_that_is_briefly_full_makes_the_run_void(tmp_path, monkeypatch):
    sizes = iter([1 << 30, 0])
    target = "gact.runtime.launcher.host_agent.measure_free_bytes"
    monkeypatch.setattr(target, lambda _: next(sizes, 1 << 30))
    with pytest.raises(RunError, match=r"void, because the disk of .* was full"):
        execute_run(build_fast_spec(2), tmp_path, "live")


@pytest.mark.parametrize(
    ("are_disks_full", "expected"),
    [([True, False, True], "kept"), ([True, False, False], "repeated"), ([True, True], "void")],
)
def test_full_disk_is_a_result_only_if_it_recurs_with_the_advice_alone(
    tmp_path, monkeypatch, are_disks_full, expected
):
    advisor_kinds, run_live = [], launcher.run_live

    def record_attempt(spec, *arguments):
        advisor_kinds.append(spec.advisor.kind)
        return run_live(spec, *arguments)

    monkeypatch.setattr(launcher, "run_live", record_attempt)
    monkeypatch.setattr(
        "gact.runtime.launcher.host_agent.measure_free_bytes",
        lambda _: 0 if are_disks_full[len(advisor_kinds) - 1] else 1 << 30,
    )
    spec, directory = build_fast_spec(1, advisor={"kind": "good"}), tmp_path / "advised"
    if expected == "void":
        with pytest.raises(RunError, match=r"void, because the disk of .* was full"):
            execute_run(spec, directory, "live")
        assert not (directory / "manifest.json").exists()
    else:
        execute_run(spec, directory, "live")
        assert bool(read_manifest(directory).saturation) == (expected == "kept")
    assert advisor_kinds == ["good", "none", "good"][: len(are_disks_full)]


def test_short_freeze_makes_the_run_void(tmp_path):
    (path := tmp_path / "run.toml").write_text("duration_s = 6\nload.rate_per_s = 100")
    command = [*GACT, "run", path, "--output", tmp_path / "output", "--no-control"]
    cluster = tmp_path / "output/advised/cluster"
    with psutil.Popen(command, stderr=subprocess.PIPE, text=True) as runner:
        wait_until(lambda: (status := read_status(cluster, 0)) and status.committed_height, 300)
        suspend_processes([runner])
        messages = runner.stderr.read()
    assert runner.returncode == 3 and "its host was frozen" in messages


def test_external_advisor_that_is_stopped_has_failed(tmp_path):
    """A void run would let an advisor that stops itself discard its own results."""
    (tmp_path / "model.py").write_text(
        "import gact\nclass Model(gact.Advisor):\n    def advise(self, observation): pass\n"
    )
    advisor = {"kind": "python", "target": f"{tmp_path}/model.py:Model"}
    call_indexes = count()

    def stop_advisor(_fraction):
        if next(call_indexes) == 1:
            host = psutil.Process(find_process(tmp_path / "run/cluster", ADVISOR_PROCESS))
            suspend_processes([x for x in host.children(recursive=True) if not x.children()])

    execute_run(build_fast_spec(4, advisor=advisor), tmp_path / "run", "live", stop_advisor)
    status = read_document(tmp_path / "run/advisor/status.json", AdvisorStatus)
    assert status.has_failed and "was stopped for" in status.message


def test_run_that_is_killed_before_it_is_declared_void_is_repeated(tmp_path, monkeypatch):
    spec, output = build_fast_spec(1), tmp_path / "output"

    def copy_and_interrupt(run_directory, _failures):
        shutil.copytree(run_directory.parent, output)  # as SIGKILL would leave it
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("gact.experiment.runtimes._check_hosts", copy_and_interrupt)
        run_experiment(spec, tmp_path / "killed", "live", control=False)
    with pytest.raises(EvidenceError, match="may be void"):
        recheck_experiment(output)
    digest = read_manifest(output / "advised").trace.digest
    assert run_experiment(spec, output, "live", control=False).trace_digest != digest
