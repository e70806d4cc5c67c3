"""Starts and stops the advisor host process of a live cluster."""

import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil

from gact.advisors.hosting.live.wire import LINK_FILE
from gact.advisors.hosting.supervised import SupervisedProcess
from gact.advisors.status import STDERR_FILE, AdvisorStartError, describe_exit
from gact.core.config import ClusterConfig
from gact.errors import InputError, RunError
from gact.evidence.advisor_status import ADVISOR_DIRECTORY, HOST_NAME, STATUS_FILE, AdvisorStatus
from gact.evidence.documents import read_document, write_document
from gact.spec.experiment import ExperimentSpec

_STOP_TIMEOUT_S = 20.0


class HostJob(msgspec.Struct, frozen=True):
    spec: ExperimentSpec
    config: ClusterConfig
    cluster_path: str
    run_directory: str
    bind_host: str
    is_recorded: bool
    reporter_count: int | None


class AdvisorHost:
    """The process, and the advisor's own, also end when the caller's process does."""

    def __init__(self, job: HostJob) -> None:
        self._directory = Path(job.run_directory, ADVISOR_DIRECTORY)
        self._is_recorded = job.is_recorded
        self._directory.mkdir(parents=True, exist_ok=True)
        with (self._directory / STDERR_FILE).open("ab") as stderr:
            self._process = SupervisedProcess(
                [sys.executable, "-P", "-m", "gact.advisors.hosting.live.host"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=stderr,
                bufsize=0,
            )
        self._child = child = self._process.child
        self.pid = child.pid
        try:
            self._write_line(msgspec.json.encode(job))
            if child.stdout is None or not child.stdout.readline():
                if exit_status := child.wait():
                    raise RunError(self._describe_exit(exit_status))
                status = read_document(self._directory / STATUS_FILE, AdvisorStatus)
                raise AdvisorStartError(status.message)
        except BaseException:
            self._process.kill_group()
            raise

    def start_clock(self) -> None:
        self._write_line(b"")

    def get_cpu_s(self) -> float:
        """Return the CPU time of the host and the advisor. Call it before `stop`."""
        cpu_s = 0.0
        with suppress(psutil.Error):
            host = psutil.Process(self.pid)
            for process in (host, *host.children(recursive=True)):
                cpu_s += sum(process.cpu_times()[:4])
        return cpu_s

    def stop(self) -> None:
        """Raise InputError if the advisor of a recorded run was changed meanwhile."""
        exit_status = self._child.poll()
        try:
            if exit_status is None and psutil.Process(self.pid).status() != psutil.STATUS_STOPPED:
                with suppress(subprocess.TimeoutExpired):
                    self._child.communicate(timeout=_STOP_TIMEOUT_S)
                    exit_status = self._child.returncode
        finally:
            self._process.kill_group()
        status = read_document(self._directory / STATUS_FILE, AdvisorStatus)
        if status.state == "changed" and self._is_recorded:
            raise InputError(status.message)
        if exit_status == 0 or status.state != "ok":
            return
        if exit_status is None:
            status.state, status.message = "unresponsive", f"{HOST_NAME} stopped responding"
        else:
            status.state, status.message = "crashed", self._describe_exit(exit_status)
        write_document(self._directory / STATUS_FILE, status)

    def _describe_exit(self, exit_status: int) -> str:
        return f"{HOST_NAME} {describe_exit(exit_status, self._directory / STDERR_FILE)}"

    def _write_line(self, line: bytes) -> None:
        if self._child.stdin is not None:
            with suppress(BrokenPipeError):
                self._child.stdin.write(line + b"\n")


def start_advisor_host(
    spec: ExperimentSpec,
    config: ClusterConfig,
    cluster_path: Path,
    run_directory: Path,
    bind_host: str = "127.0.0.1",
    is_recorded: bool = True,
    reporter_count: int | None = None,
) -> AdvisorHost | None:
    """Return after the advisor's setup, with the link file written to `cluster_path`.

    Raise AdvisorStartError if the advisor of a recorded run never starts. A standing cluster
    clears `is_recorded`: its log of answers would have no bound, and its nodes start regardless.
    It has one advisor per machine, to which that machine's `reporter_count` nodes report.
    """
    (cluster_path / LINK_FILE).unlink(missing_ok=True)
    if spec.advisor.kind == "none":
        return None
    return AdvisorHost(
        HostJob(
            spec,
            config,
            str(cluster_path),
            str(run_directory),
            bind_host,
            is_recorded,
            reporter_count,
        )
    )
