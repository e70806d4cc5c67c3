"""Starts a model server, and connects to one."""

import os
import pickle
import resource
import secrets
import socket
import struct
import subprocess
import sys
from contextlib import suppress
from math import ceil
from multiprocessing.connection import Connection, answer_challenge, deliver_challenge
from pathlib import Path
from typing import NamedTuple

from gact.spec.advisor import AdvisorSpec
from gact.system import count_available_cores

SILENCE_TIMEOUT_S = 20
_SERVER_VARIABLE = "GACT_MODEL_SERVER"
_STOP_TIMEOUT_S = 20.0
_CORES_PER_SERVER = 8


class ServerAddress(NamedTuple):
    name: str  # of an abstract Unix socket, which no sandbox can reach
    secret: bytes


def get_shared_server() -> ServerAddress | None:
    name, _, secret = os.environ.get(_SERVER_VARIABLE, "").partition(" ")
    return ServerAddress(name, secret.encode()) if name else None


class ModelServer:
    """Its process starts on demand, and ends with `close` or with the caller's process."""

    def __init__(self, log_directory: Path, is_shared: bool = True) -> None:
        self.process: subprocess.Popen[bytes] | None = None
        self._log_directory, self._is_shared = log_directory, is_shared
        self._address = ServerAddress("", b"")

    def acquire_address(self) -> ServerAddress:
        """Start the process, unless it is running."""
        if self.process is None or self.process.poll() is not None:
            self.close()
            self._log_directory.mkdir(parents=True, exist_ok=True)
            name, secret = secrets.token_hex(8), secrets.token_hex()
            self._address = ServerAddress(f"gact-models-{name}", secret.encode())
            with socket.socket(socket.AF_UNIX) as listener:
                listener.bind("\0" + self._address.name)
                listener.listen(socket.SOMAXCONN)
                module = "gact.advisors.hosting.batching.server"
                self.process = subprocess.Popen(
                    [sys.executable, "-P", "-m", module, str(listener.fileno())],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.DEVNULL,
                    bufsize=0,
                    pass_fds=[listener.fileno()],
                    start_new_session=True,
                )
            assert self.process.stdin is not None
            settings = self._address.secret, self._log_directory.absolute(), self._is_shared
            self.process.stdin.write(pickle.dumps(settings))
        return self._address

    def close(self) -> None:
        process, self.process = self.process, None
        if process is not None:
            with process, suppress(subprocess.TimeoutExpired):
                try:
                    process.communicate(timeout=_STOP_TIMEOUT_S)
                finally:
                    process.kill()


class SharedServers:
    """A host's servers. Each has one interpreter lock, so a large host divides its models."""

    def __init__(self, log_directory: Path) -> None:
        count = ceil(count_available_cores() / _CORES_PER_SERVER)
        self._servers = [ModelServer(log_directory) for _ in range(count)]
        self._indexes: dict[bytes, int] = {}  # by model

    def build_variables(self, advisor: AdvisorSpec) -> dict[str, str]:
        """Return the variables with which another process's runs of `advisor` use its server."""
        if advisor.kind != "python" or advisor.max_batch_size is None:
            return {}
        # A host may then have hundreds of workers, each with several descriptors in the caller.
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        # Only the server of an idle model can free its GPU for another.
        index = 0 if advisor.gpu_count else len(self._indexes) % len(self._servers)
        index = self._indexes.setdefault(advisor.encode_program(), index)
        name, secret = self._servers[index].acquire_address()
        return {_SERVER_VARIABLE: f"{name} {secret.decode()}"}

    def close(self) -> None:
        for server in self._servers:
            server.close()


def connect_to_server(address: ServerAddress) -> Connection:
    """An operation that makes no progress for SILENCE_TIMEOUT_S raises OSError."""
    with socket.socket(socket.AF_UNIX) as endpoint:
        for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
            endpoint.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", SILENCE_TIMEOUT_S, 0))
        endpoint.connect("\0" + address.name)
        connection = Connection(endpoint.detach())
    try:
        answer_challenge(connection, address.secret)
        deliver_challenge(connection, address.secret)
    except BaseException:
        connection.close()
        raise
    return connection
