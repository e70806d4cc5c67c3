"""The pool's side of a fork server, and of one worker process."""

import os
import pickle
import shutil
import signal
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from pathlib import Path
from tempfile import mkdtemp

import psutil

from gact.errors import RunError
from gact.runtime.launcher.process_group import ProcessGroup
from gact.runtime.workers.child import STOP_TIMEOUT_S
from gact.system import Stopwatch

Preload = Callable[[], object] | None

# A worker accounts for one core.
_THREAD_LIMITS = {"POLARS_MAX_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
# glibc otherwise returns each large array to the system, and the next one faults its pages in.
_HEAP_SETTINGS = {"MALLOC_MMAP_THRESHOLD_": str(16 << 20), "MALLOC_TRIM_THRESHOLD_": str(128 << 20)}
_HEAP_SETTINGS["GLIBC_TUNABLES"] = "glibc.malloc.hugetlb=1"  # transparent huge pages
_MAX_LOG_BYTES = 1 << 20
_REAP_INTERVAL_S = 0.002
_POLL_INTERVAL_S = 0.2
_PRELOAD_TIMEOUT_S = 900
_REPLY_TIMEOUT_S = 60


class WorkerError(RunError):
    """The worker process was killed or stopped, so another one may succeed."""


class WorkerServer:
    """Forks workers that inherit what `preload` has loaded. Any thread may use it."""

    def __init__(self, preload: Preload, parent_directory: Path) -> None:
        self.directory = Path(mkdtemp(dir=parent_directory))
        self.is_running = True
        self._pickled_preload = pickle.dumps(preload)
        self._lock = threading.Lock()
        environment = _THREAD_LIMITS | _HEAP_SETTINGS | dict(os.environ)
        self._group = ProcessGroup(
            ["-m", "gact.runtime.workers"], self.directory, environment, self._wait_for_reply
        )

    def fork_worker(self, name: str, descriptors: tuple[int, int]) -> int:
        """Return the pid. The first call waits for `preload`."""
        with self._lock:
            try:
                return self._group.spawn_process(name, self._pickled_preload, False, descriptors)
            except (RunError, OSError) as error:
                self.is_running = False
                raise WorkerError(str(error)) from None

    def reap_worker(self, name: str) -> int | None:
        """Wait for the exit status of a killed worker. It is None if the server has died."""
        while self.is_running:
            with self._lock:
                try:
                    self._group.poll_events()
                except (RunError, OSError):
                    self.is_running = False
                if event := next((item for item in self._group.exits if item.name == name), None):
                    self._group.exits.remove(event)
                    return event.status
            time.sleep(_REAP_INTERVAL_S)
        return None

    def interrupt_preload(self) -> None:
        """Kill a server that has no worker yet, because a compilation can take a minute."""
        if self._group.last_pid == 0:
            self._kill_server()

    def close(self) -> None:
        self._group.close()

    def _kill_server(self) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self._group.server_pid, signal.SIGKILL)

    def _wait_for_reply(self, connection: Connection) -> None:
        """Kill a server that hangs. A task's timeout omits this wait, which includes compiling."""
        is_preloading = self._group.last_pid == 0
        timeout_s = _PRELOAD_TIMEOUT_S if is_preloading else _REPLY_TIMEOUT_S
        stopwatch, running_s = Stopwatch(), 0.0
        while not connection.poll(_POLL_INTERVAL_S):
            elapsed_s = stopwatch.read_elapsed_s()
            if not _is_stopped(self._group.server_pid, includes_children=is_preloading):
                running_s = elapsed_s
            if elapsed_s > min(timeout_s, running_s + STOP_TIMEOUT_S):
                self._kill_server()
                raise RunError(f"the fork server did not answer for {elapsed_s:.0f} s")


def _is_stopped(pid: int, includes_children: bool) -> bool:
    with suppress(psutil.NoSuchProcess):
        processes = [process := psutil.Process(pid)]
        processes += process.children() if includes_children else []
        stopped_statuses = psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP
        return any(item.status() in stopped_statuses for item in processes)
    return False


class WorkerProcess:
    def __init__(self, server: WorkerServer) -> None:
        self.server = server
        self._directory = Path(mkdtemp(dir=server.directory))
        self._log_path = self._directory.with_suffix(".log")
        self.connection, child_connection = Pipe()
        input_reader, self._input = Pipe(duplex=False)
        with child_connection, input_reader:
            descriptors = input_reader.fileno(), child_connection.fileno()
            self._pid = server.fork_worker(self._directory.name, descriptors)
        with suppress(ConnectionError):  # the first call reports the exit
            self.connection.send(str(self._directory))

    def take_log(self) -> bytes:
        """Return the end of what it wrote to standard error since the previous call."""
        with self._log_path.open("a+b") as log_file:
            log_file.seek(max(0, log_file.tell() - _MAX_LOG_BYTES))
            content = log_file.read()
            log_file.truncate(0)
        return content

    def stop(self) -> int | None:
        """Let it stop its own children, then kill its process group. Return the exit status."""
        self._input.close()
        deadline_s = time.monotonic() + STOP_TIMEOUT_S
        with self.connection, suppress(EOFError, OSError):
            while self.connection.poll(max(0, deadline_s - time.monotonic())):
                if not os.read(self.connection.fileno(), 1 << 16):
                    break
        with suppress(ProcessLookupError):
            os.killpg(self._pid, signal.SIGKILL)
        exit_status = self.server.reap_worker(self._directory.name)
        shutil.rmtree(self._directory, ignore_errors=True)
        return exit_status

    def delete_log(self) -> None:
        self._log_path.unlink(missing_ok=True)
