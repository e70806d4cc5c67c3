"""Starts, kills and restarts the recording clients of one standing cluster."""

import json
import secrets
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count
from pathlib import Path
from threading import Event, Lock

from tests.audit.history import SESSION_COUNT

REPOSITORY = Path(__file__).parents[2]
SHORT_TIMEOUT_S = 3  # of the first session; it expires in outages, which tests `may_commit`
CLIENT_TIMEOUT_S = 120
FINAL_READ_TIMEOUT_S = 180


class ClientProcesses:
    """One process per session. Each runs the deployment's installation at its start."""

    def __init__(self, deployment, record_directory, value_bytes, load):
        self._deployment, self._load = deployment, load
        self._timeouts_s = [SHORT_TIMEOUT_S] + [CLIENT_TIMEOUT_S] * (SESSION_COUNT - 1)
        self._indexes, self._lock = count(), Lock()
        self._arguments = {
            "directory": str(deployment.directory.resolve()),
            "record_directory": str(record_directory.resolve()),
            "key_prefix": secrets.token_hex(4),
            "value_bytes": value_bytes,
        }
        self._next_session = 0
        self.processes = [self.start_client(timeout_s, load) for timeout_s in self._timeouts_s]

    def start_client(self, timeout_s, load):
        own = {"index": next(self._indexes), "timeout_s": timeout_s, "load": load}
        module = "tests.audit.client_process"
        command = [self._deployment.python, "-m", module, json.dumps(self._arguments | own)]
        # With Linux's autogroups, the processes of one session share a single CPU weight.
        return subprocess.Popen(
            command, stdin=subprocess.PIPE, cwd=REPOSITORY, start_new_session=True
        )

    def restart_next(self):
        """Kill the oldest process, and let a new one take over its session."""
        with self._lock:
            session = self._next_session
            if (status := self.processes[session].poll()) is not None:
                raise RuntimeError(f"{self.processes[session].args[-1]} exited with {status}")
            self.processes[session].kill()
            self.processes[session].communicate()
            self.processes[session] = self.start_client(self._timeouts_s[session], self._load)
            self._next_session = (session + 1) % SESSION_COUNT

    def restart_all(self):
        for _ in range(SESSION_COUNT):
            self.restart_next()


@contextmanager
def record_clients(
    deployment,
    record_directory,
    rate_per_s,
    read_fraction,
    value_bytes,
    kill_interval_s,
):
    """Offer the load during the `with` block; then drain it, and read every key.

    Every `kill_interval_s`, unless it is None, one client gets SIGKILL and a new process takes
    over its session.
    """
    record_directory.mkdir(parents=True)
    load = {"rate_per_s": rate_per_s / SESSION_COUNT, "read_fraction": read_fraction}
    clients = ClientProcesses(deployment, record_directory, value_bytes, load)
    stop_event = Event()

    def restart_clients():
        while not stop_event.wait(kill_interval_s):
            clients.restart_next()

    try:
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(restart_clients)
            try:
                yield clients
            finally:
                stop_event.set()
            future.result()
        _stop_clients(clients.processes)
        clients.processes.append(clients.start_client(FINAL_READ_TIMEOUT_S, None))
        _stop_clients(clients.processes[-1:])
    finally:
        for process in clients.processes:
            process.kill()
            process.wait()


def _stop_clients(clients):
    for client in clients:
        client.stdin.close()
    deadline_s = time.monotonic() + 2 * FINAL_READ_TIMEOUT_S
    for client in clients:
        if client.wait(deadline_s - time.monotonic()) != 0:
            raise RuntimeError(f"client {client.args[-1]} exited with {client.returncode}")
