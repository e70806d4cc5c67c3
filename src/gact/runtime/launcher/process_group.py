"""The owner's side of a fork server."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from multiprocessing.reduction import send_handle
from pathlib import Path

import psutil
from msgspec import msgpack

from gact.errors import RunError
from gact.runtime.launcher.fork_protocol import (
    Detach,
    Event,
    Exit,
    ForkServerRequest,
    Poll,
    RegisterDirectory,
    Release,
    SendSignal,
    Spawn,
    Spawned,
)
from gact.system import read_last_line

POLL_INTERVAL_S = 0.02
STOP_TIMEOUT_S = 60.0
_EVENT_DECODER = msgpack.Decoder(list[Event])


class ProcessGroup:
    """Runs `python ARGUMENTS DESCRIPTOR`, which must serve a `ForkServer` on that descriptor."""

    def __init__(
        self,
        arguments: Sequence[str],
        log_directory: Path,
        environment: Mapping[str, str] = os.environ,
        wait_for_reply: Callable[[Connection], None] | None = None,
    ) -> None:
        """`wait_for_reply` is called after each request, and may raise RunError."""
        self._wait_for_reply = wait_for_reply
        self.running: set[str] = set()
        self.exits: list[Exit] = []
        self._starting: set[str] = set()
        self._pids: dict[str, int] = {}
        self._paused: set[str] = set()  # by `send_signal`
        self._log_directory = log_directory
        self._is_detached = False
        self.last_pid = 0
        self.server_log_path = self._get_log_path("fork server")
        log_directory.mkdir(parents=True, exist_ok=True)
        self._connection, server_connection = Pipe()
        with server_connection, self.server_log_path.open("ab") as log_file:
            self._server = subprocess.Popen(
                [sys.executable, "-P", "-u", *arguments, str(server_connection.fileno())],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                pass_fds=[server_connection.fileno()],
                start_new_session=True,
                env={"OPENBLAS_NUM_THREADS": "1", **environment},
            )
        self.server_pid = self._server.pid

    @property
    def is_ready(self) -> bool:
        """Whether every process waits for time zero, or has exited."""
        return not self._starting

    def spawn_process(
        self, name: str, job: bytes, dies_with_server: bool = True, descriptors: Sequence[int] = ()
    ) -> int:
        """Return the pid. `descriptors` become the child's standard input and standard output."""
        self.running.add(name)
        self._starting.add(name)
        log_path = str(self._get_log_path(name))
        request = Spawn(name, job, log_path, dies_with_server, len(descriptors))
        self._send_request(request, descriptors)
        self._pids[name] = self.last_pid
        self._paused.discard(name)
        return self.last_pid

    def list_unpaused_pids(self) -> dict[str, int]:
        """Return the server and its children by name. Any thread may call this."""
        names = self.running - self._paused
        pids = {name: pid for name, pid in self._pids.copy().items() if name in names}
        return pids | {f"fork server {self.server_pid}": self.server_pid}

    def send_signal(self, names: Iterable[str], signal_number: signal.Signals) -> None:
        names = tuple(names)
        if signal_number == signal.SIGSTOP:
            self._paused.update(names)
        self._send_request(SendSignal(names, signal_number))
        if signal_number == signal.SIGCONT:
            self._paused.difference_update(names)

    def release_processes(self, time_zero_ns: int) -> None:
        self._send_request(Release(time_zero_ns))

    def poll_events(self) -> None:
        """Bring `running` and `exits` up to date."""
        self._send_request(Poll())

    def wait_until_ready(self, timeout_s: float) -> None:
        """Return when every process waits for time zero. Raise if one has failed."""
        self.wait_until(lambda: self.is_ready or bool(self.exits), timeout_s)
        self.raise_on_failure()
        if self._starting:
            raise RunError(
                f"{len(self._starting)} processes, among them {min(self._starting)}, did not "
                f"start within live.start_timeout_s = {timeout_s:g}; see {self._log_directory}"
            )

    def raise_on_failure(self) -> None:
        for event in self.exits:
            if event.status:
                raise RunError(
                    f"{event.describe_failure()} (log: {self._get_log_path(event.name)})"
                )

    def get_server_cpu_s(self) -> float:
        times = psutil.Process(self.server_pid).cpu_times()
        return times.user + times.system

    def get_running_cpu_s(self) -> float:
        total_s = 0.0
        for child in psutil.Process(self.server_pid).children():
            with suppress(psutil.NoSuchProcess):
                times = child.cpu_times()
                total_s += times.user + times.system
        return total_s

    def wait_until(self, condition: Callable[[], bool], timeout_s: float) -> bool:
        deadline_s = time.monotonic() + timeout_s
        while not (is_met := condition()) and time.monotonic() < deadline_s:
            time.sleep(POLL_INTERVAL_S)
            self.poll_events()
        return is_met

    def stop_processes(self) -> None:
        """Send SIGTERM to every child, and SIGKILL after `STOP_TIMEOUT_S`."""
        names = list(self.running)
        self.send_signal(names, signal.SIGTERM)
        self.send_signal(names, signal.SIGCONT)
        self.wait_until(lambda: not self.running, STOP_TIMEOUT_S)
        self.send_signal(names, signal.SIGKILL)

    def register_temporary_directory(self, directory: Path) -> None:
        """The server deletes it if this process dies."""
        self._send_request(RegisterDirectory(os.fsencode(directory)))

    def detach_processes(self) -> None:
        self._send_request(Detach())
        self._is_detached = True

    def close(self) -> None:
        """Kill the server and all its descendants, unless they were detached."""
        self._connection.close()
        if not self._is_detached and self._server.returncode is None:
            with suppress(ProcessLookupError):
                os.killpg(self.server_pid, signal.SIGKILL)
            self._server.wait()

    def _send_request(self, request: ForkServerRequest, descriptors: Sequence[int] = ()) -> None:
        try:
            self._connection.send_bytes(msgpack.encode(request))
            for descriptor in descriptors:
                send_handle(self._connection, descriptor, self.server_pid)
            if self._wait_for_reply is not None:
                self._wait_for_reply(self._connection)
            events = _EVENT_DECODER.decode(self._connection.recv_bytes())
        except (EOFError, ConnectionError):
            reason = read_last_line(self.server_log_path) or "it was killed"
            raise RunError(f"the fork server has exited: {reason}") from None
        for event in events:
            if isinstance(event, Spawned):
                self.last_pid = event.pid
                continue
            self._starting.discard(event.name)
            if isinstance(event, Exit):
                self.running.discard(event.name)
                self.exits.append(event)

    def _get_log_path(self, name: str) -> Path:
        return self._log_directory / f"{name.replace(' ', '-')}.log"


def start_process_group(cluster_path: Path, log_directory: Path) -> ProcessGroup:
    """Start a fork server for the jobs of `jobs.py`."""
    return ProcessGroup(["-m", "gact.runtime.launcher", str(cluster_path)], log_directory)
