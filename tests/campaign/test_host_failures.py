"""A failure of the host costs time or a retry, and never changes a verdict."""

import signal
import subprocess
import time
from contextlib import suppress

import psutil
import pytest

import gact
from gact.campaign.progress import read_progress
from tests.campaign.support import GACT, list_processes, write_campaign
from tests.runtime.launcher.processes import wait_until

SUPERVISOR = "gact.advisors.hosting.supervisor"
CAMPAIGN = """
runtime = "sim"
[[experiments]]
file = "base.toml"
[experiments.set.advisor]
kind = "python"
target = "model.py:Model"
response_timeout_s = 5
latency = %s
"""
# In its fifth call it changes its process name, and waits until the test has seen that.
MODEL = """
import ctypes, itertools, signal
import gact

calls = itertools.count()

class Model(gact.Advisor):
    def advise(self, observation):
        if next(calls) == 5:
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
            ctypes.CDLL(None).prctl(15, b"waiting", 0, 0, 0)
            signal.sigwait([signal.SIGUSR1])
            ctypes.CDLL(None).prctl(15, b"released", 0, 0, 0)
        return {"timeout_ms": 2000}
"""


def find_waiting_advisor(runner):
    for process in runner.children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            if process.name() == "waiting":
                return process


def freeze_processes(runner):
    """The duration is the fault: it exceeds `response_timeout_s`."""
    processes = [runner, *runner.children(recursive=True)]
    for signal_number, duration_s in ((signal.SIGSTOP, 7), (signal.SIGCONT, 0)):
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)
        time.sleep(duration_s)


def kill_supervisor(runner):
    list_processes(runner, SUPERVISOR)[0].kill()


def kill_confined_supervisor(runner):
    list_processes(runner, SUPERVISOR)[-1].kill()


@pytest.mark.parametrize(
    ("inject_fault", "latency", "expected_cause"),
    [
        (freeze_processes, "{ p50_ms = 5 }", None),
        (freeze_processes, '"measured"', "its host was frozen"),
        (kill_supervisor, "{ p50_ms = 5 }", "the advisor's supervisor exited"),
        (kill_confined_supervisor, "{ p50_ms = 5 }", "the advisor's supervisor exited"),
    ],
)
def test_host_failure_is_not_blamed_on_the_advisor(tmp_path, inject_fault, latency, expected_cause):
    (tmp_path / "model.py").write_text(MODEL)
    path, output = write_campaign(tmp_path, CAMPAIGN % latency), tmp_path / "output"
    command = [*GACT, "campaign", path, "--output", output, "--fail-on", "harm"]
    with psutil.Popen(command, stderr=subprocess.PIPE, text=True) as runner:

        def release_advisor():
            with suppress(psutil.NoSuchProcess):
                if advisor := find_waiting_advisor(runner):
                    advisor.send_signal(signal.SIGUSR1)
            return runner.poll() is not None

        wait_until(lambda: find_waiting_advisor(runner), 300)
        inject_fault(runner)
        wait_until(release_advisor, 300)
        messages = runner.stderr.read()
    assert runner.returncode == 0, messages
    results = gact.load_results(output)
    assert results["liveness", "has_advisor_failed"].rows() == [("unharmed", False)]
    assert read_progress(output).retry_count == bool(expected_cause)
    assert (expected_cause or "") in messages
