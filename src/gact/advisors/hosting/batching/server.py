"""The model server of a host: `python -m gact.advisors.hosting.batching.server SOCKET`.

Standard input has its settings. It ends its replicas and exits when that input closes.
"""

import os
import pickle
import socket
import sys
import tempfile
import threading
from collections import Counter
from concurrent.futures import Future
from contextlib import suppress
from multiprocessing import AuthenticationError
from multiprocessing.connection import Connection, answer_challenge, deliver_challenge
from pathlib import Path
from typing import Any

from gact.advisors.hosting.batching.messages import HEARTBEAT_INTERVAL_S, Model
from gact.advisors.hosting.batching.pool import ReplicaPool
from gact.advisors.status import STDERR_FILE
from gact.crypto.hashing import hash_bytes
from gact.errors import GactError

_MAX_IDLE_POOL_COUNT = 4


class _Server:
    def __init__(self, secret: bytes, log_directory: Path, is_shared: bool) -> None:
        self._secret, self._log_directory, self._is_shared = secret, log_directory, is_shared
        self._lock = threading.Lock()
        self._pools: dict[bytes, ReplicaPool] = {}  # the most recently opened is the last
        self._run_counts = Counter[ReplicaPool]()

    def accept_runs(self, listener: socket.socket) -> None:
        while True:
            connection = Connection(listener.accept()[0].detach())
            threading.Thread(target=self._serve_run, args=[connection], daemon=True).start()

    def close(self) -> None:
        for pool in list(self._pools.values()):
            pool.close()

    def _serve_run(self, connection: Connection) -> None:
        with connection, suppress(OSError, EOFError, AuthenticationError):
            deliver_challenge(connection, self._secret)
            answer_challenge(connection, self._secret)
            try:
                pool = self._acquire_pool(connection.recv())
            except GactError as error:
                connection.send(error)
                return
            try:
                _send_outcome(connection, pool.info)
                while not pool.info.exception():
                    _send_outcome(connection, pool.submit_batch(connection, connection.recv()))
            finally:
                pool.remove_run(connection)
                with self._lock:
                    self._run_counts[pool] -= 1

    def _acquire_pool(self, model: Model) -> ReplicaPool:
        key = model.spec.encode_program()
        with self._lock:
            pool = self._pools.pop(key, None)
            if pool is None or (pool.info.done() and pool.info.exception()):
                if pool is not None:
                    pool.close()
                self._close_idle_pools(model)
                os.environ.update(model.variables)  # they are equal in all runs of a campaign
                name = f"replica-{hash_bytes(key).hex()[:8]}.log"
                path = self._log_directory / (name if self._is_shared else STDERR_FILE)
                pool = ReplicaPool(model, path, self._is_shared)
            self._pools[key] = pool
            self._run_counts[pool] += 1
            return pool

    def _close_idle_pools(self, new_model: Model) -> None:
        """A model that needs a GPU may need all of its memory."""
        keys = [key for key, pool in self._pools.items() if not self._run_counts[pool]]
        for age, key in enumerate(reversed(keys)):
            shares_gpu = new_model.spec.gpu_count and self._pools[key].model.spec.gpu_count
            if shares_gpu or age >= _MAX_IDLE_POOL_COUNT:
                del self._run_counts[self._pools[key]]
                self._pools.pop(key).close()


def _send_outcome(connection: Connection, future: Future[Any]) -> None:
    while True:
        try:
            connection.send(future.exception(HEARTBEAT_INTERVAL_S) or future.result())
            return
        except TimeoutError:
            connection.send(None)


def _exit_on_defect(arguments: threading.ExceptHookArgs) -> None:
    """The runs of a dead thread would wait for ever. Without a server, each starts its own."""
    threading.__excepthook__(arguments)
    os._exit(1)


if __name__ == "__main__":
    threading.excepthook = _exit_on_defect
    with tempfile.TemporaryDirectory(prefix="gact-models-", ignore_cleanup_errors=True) as root:
        tempfile.tempdir = root
        server = _Server(*pickle.load(sys.stdin.buffer))
        listening_socket = socket.socket(fileno=int(sys.argv[1]))
        threading.Thread(target=server.accept_runs, args=[listening_socket], daemon=True).start()
        sys.stdin.buffer.read()
        server.close()
