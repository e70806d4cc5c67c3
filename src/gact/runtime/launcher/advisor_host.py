"""Starts and stops the advisor host process of a live experiment."""

import time
from contextlib import closing, suppress
from math import inf
from pathlib import Path
from signal import SIGTERM

import psutil

from gact.advisors.hosting.live.launch import AdvisorLaunch
from gact.advisors.status import STDERR_FILE, AdvisorStartError, describe_exit
from gact.errors import InputError, RunError
from gact.evidence.advisor_status import ADVISOR_DIRECTORY, HOST_NAME, STATUS_FILE, AdvisorStatus
from gact.evidence.documents import read_document, write_document
from gact.runtime.launcher.jobs import AdvisorJob, encode_job
from gact.runtime.launcher.process_group import start_process_group
from gact.runtime.launcher.process_locks import ADVISOR_PROCESS
from gact.runtime.launcher.provisioning import LOG_DIRECTORY
from gact.runtime.suspensions import SuspensionMonitor

_STOP_TIMEOUT_S = 20.0
_LISTING_INTERVAL_S = 1.0  # listing the descendants reads the state of every process of the host


class AdvisorHost:
    """The process, and the advisor's own, also end when the caller's process does."""

    def __init__(self, launch: AdvisorLaunch) -> None:
        """Return after the advisor's setup, or raise GactError."""
        self._directory = Path(launch.run_directory, ADVISOR_DIRECTORY)
        self._is_recorded = launch.is_recorded
        self._is_stopped = False
        self._is_monitored = launch.is_recorded and launch.spec.advisor.is_external
        self._suspensions = SuspensionMonitor(launch.spec, self._list_advisor_pids)
        self._advisor_pids, self._listing_time_s = dict[str, int](), -inf
        self.group = group = start_process_group(
            Path(launch.cluster_directory), Path(launch.run_directory, LOG_DIRECTORY)
        )
        try:
            self.pid = group.spawn_process(ADVISOR_PROCESS, encode_job(AdvisorJob(launch)))
            group.wait_until(lambda: group.is_ready, inf)  # the host limits the advisor's setup
            for event in group.exits:
                if event.status:
                    raise RunError(self._describe_exit(event.status))
                status = self._read_status()
                raise (InputError if status.is_bad_input else AdvisorStartError)(status.message)
        except BaseException:
            group.close()
            raise

    def start_clock(self) -> None:
        self.group.release_processes(time.time_ns())
        if self._is_monitored:
            self._suspensions.start_sampling()

    def get_cpu_s(self) -> float:
        """Return the CPU time of the host and the advisor. Call it before `stop`."""
        cpu_s = 0.0
        with suppress(psutil.Error):
            server = psutil.Process(self.group.server_pid)
            for process in (server, *server.children(recursive=True)):
                cpu_s += sum(process.cpu_times()[:4])
        return cpu_s

    def stop(self) -> None:
        """Raise InputError if the advisor of a recorded run was changed meanwhile."""
        if self._is_stopped:
            return
        self._is_stopped = True
        suspensions = self._suspensions.stop_sampling()
        with closing(self.group) as group:
            group.poll_events()
            # An exited process stays a zombie until the next request, so the pid is valid.
            if group.running and psutil.Process(self.pid).status() != psutil.STATUS_STOPPED:
                group.send_signal([ADVISOR_PROCESS], SIGTERM)
                group.wait_until(lambda: not group.running, _STOP_TIMEOUT_S)
        exit_status, status = next((item.status for item in group.exits), None), self._read_status()
        if status.state == "changed" and self._is_recorded:
            raise InputError(status.message)
        if (exit_status == 0 and not suspensions) or status.state != "ok":
            return
        if exit_status == 0:  # not a void run, because the advisor may have stopped itself
            status.state, status.message = "unresponsive", suspensions[0]
        elif exit_status is None:
            status.state, status.message = "unresponsive", f"{HOST_NAME} stopped responding"
        else:
            status.state, status.message = "crashed", self._describe_exit(exit_status)
        write_document(self._directory / STATUS_FILE, status)

    def _list_advisor_pids(self) -> dict[str, int]:
        if time.monotonic() >= self._listing_time_s + _LISTING_INTERVAL_S:
            self._listing_time_s = time.monotonic()
            with suppress(psutil.Error):
                processes = psutil.Process(self.pid).children(recursive=True)
                self._advisor_pids = {f"its process {item.pid}": item.pid for item in processes}
        return self._advisor_pids

    def _read_status(self) -> AdvisorStatus:
        return read_document(self._directory / STATUS_FILE, AdvisorStatus)

    def _describe_exit(self, exit_status: int) -> str:
        return f"{HOST_NAME} {describe_exit(exit_status, self._directory / STDERR_FILE)}"
