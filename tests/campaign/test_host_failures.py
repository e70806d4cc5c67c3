"""A failure of the host costs time or a retry, and never changes a verdict."""

import signal
import subprocess
import time
from contextlib import suppress

import psutil
import pytest

import gact
from gact.campaign.progress import read_progress
from tests.campaign.support import (
    GACT,
    WAITING_MODEL,
    find_waiting_advisor,
    list_processes,
    release_waiting_advisor,
    write_campaign,
)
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
    (tmp_path / "model.py").write_text(WAITING_MODEL)
    path, output = write_campaign(tmp_path, CAMPAIGN % latency), tmp_path / "output"
    command = [*GACT, "campaign", path, "--output", output, "--fail-on", "harm"]
    with psutil.Popen(command, stderr=subprocess.PIPE, text=True) as runner:

        def release_advisor():
            release_waiting_advisor(runner)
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
