"""A small simulated campaign, and the `gact` command as a subprocess."""

import signal
import subprocess
import sys
import tomllib
from contextlib import suppress
from functools import cache
from tempfile import TemporaryDirectory

import psutil
from typer.testing import CliRunner

import gact
from gact.campaign.jobs import JobFailure
from gact.campaign.scheduling.deadline import Deadline
from gact.campaign.scheduling.supervisor import Supervisor
from gact.cli.main import app
from gact.errors import GactError, RunError
from gact.spec.loading import build_experiment

GACT = [sys.executable, "-m", "gact"]
WORKER_SERVER = "gact.runtime.workers"
EXPERIMENT = """
duration_s = 12
[load]
rate_per_s = 200
"""
CAMPAIGN = """
runtime = "sim"
[[experiments]]
file = "base.toml"
sweep = { "advisor.kind" = ["good", "silent"] }
"""
_UNGUARDED_EXPERIMENT = """
duration_s = 40
load = { rate_per_s = 50, session_count = 2 }
guard.level = "off"
simulator.forks = []  # they would confirm the harm without a replicate
advisor = { kind = "scripted", phases = [{ timeout_ms = %d }] }
faults = [{ kind = "crash", nodes = "leader", window_s = [12, 26] }]
"""
MODEL = """
import gact
from settings import TIMEOUT_MS

class Model(gact.Advisor):
    def advise(self, observation):
        return {"timeout_ms": TIMEOUT_MS}
"""
# In its fifth call it changes its process name, and waits until the test has seen that.
WAITING_MODEL = """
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


@cache
def find_borderline_experiment():
    """Return an experiment whose harm, a long timeout on a crashed leader, needs a replicate."""
    for timeout_ms in range(4000, 9000, 100):
        text = _UNGUARDED_EXPERIMENT % timeout_ms
        with TemporaryDirectory() as directory:
            verdict = gact.run_experiment(build_experiment(tomllib.loads(text)), directory, "sim")
        if verdict.liveness == "harmed" and verdict.replicate_count:
            return text
    raise AssertionError("no timeout_ms causes a harm that needs a replicate control")


def write_model(directory):
    (directory / "model.py").write_text(MODEL)
    (directory / "settings.py").write_text("TIMEOUT_MS = 2500")


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def write_campaign(directory, text=CAMPAIGN):
    (directory / "base.toml").write_text(EXPERIMENT)
    (directory / "campaign.toml").write_text(text)
    return directory / "campaign.toml"


def run_gact(*arguments, exit_status=0, **options):
    command = [*GACT, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, **options)
    assert result.returncode == exit_status, result.stdout + result.stderr
    assert "Traceback" not in result.stderr
    return result


def run_command(*arguments):
    """Return the exit status of the command, which runs in this process."""
    result = CliRunner().invoke(app, list(map(str, arguments)))
    if isinstance(result.exception, OSError):
        return RunError.exit_status
    if not isinstance(result.exception, GactError | SystemExit | None):
        raise result.exception
    return getattr(result.exception, "exit_status", result.exit_code)


def disturb_jobs(monkeypatch, is_target, fault):
    """Let each matching job fail at its end, or let the deadline or a full disk stop it there."""
    handle_end = Supervisor._handle_end

    def disturb_end(self, attempt):
        if not is_target(attempt.job):
            handle_end(self, attempt)
        elif fault == "deadline":
            self._scheduler.deadline = Deadline(0, {})
        else:
            self._is_disk_full = fault == "disk"
            self._record_failure(attempt, JobFailure("it exceeded timeout_s"))

    monkeypatch.setattr(Supervisor, "_handle_end", disturb_end)


def list_processes(ancestor, module):
    processes = []
    for process in ancestor.children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            if module in process.cmdline():
                processes.append(process)
    return processes


def find_waiting_advisor(ancestor):
    for process in ancestor.children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            if process.name() == "waiting":
                return process


def release_waiting_advisor(ancestor):
    with suppress(psutil.NoSuchProcess):
        if advisor := find_waiting_advisor(ancestor):
            advisor.send_signal(signal.SIGUSR1)


def list_workers(ancestor):
    """A worker has the command line of its server, which is its parent."""
    processes, workers = list_processes(ancestor, WORKER_SERVER), []
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            workers += [process] if process.parent() in processes else []
    return workers
