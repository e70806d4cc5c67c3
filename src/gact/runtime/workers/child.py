"""The worker's side. Standard output is its connection, and standard input only ever ends."""

import os
import signal
import sys
import tempfile
import threading
import time
import traceback
from contextlib import suppress
from multiprocessing.connection import Connection
from typing import Any, NamedTuple

from gact.errors import GactError

STOP_TIMEOUT_S = 5
_MIN_PROGRESS_STEP = 0.005

_connection: Connection | None = None
_sent_fraction = 0.0


class Reply(NamedTuple):
    value: Any = None
    error: Exception | None = None


def send_progress(fraction: float) -> None:
    """Set the `fraction` of the task that this process executes. Outside a worker, do nothing."""
    global _sent_fraction
    if _connection is not None and fraction >= _sent_fraction + _MIN_PROGRESS_STEP:
        _sent_fraction = min(float(fraction), 1.0)
        _connection.send(_sent_fraction)


def serve_calls() -> None:
    """Receive a temporary directory, then functions. Send fractions and a `Reply` for each."""
    global _connection, _sent_fraction
    os.setsid()  # so that the pool can kill its descendants, and Ctrl-C reaches only the pool
    _connection = Connection(os.dup(sys.stdout.fileno()))
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with suppress(KeyboardInterrupt, EOFError, ConnectionError):
        threading.Thread(target=_stop_at_end_of_input, daemon=True).start()
        tempfile.tempdir = _connection.recv()
        while _connection.poll(None):
            _sent_fraction = 0.0
            _connection.send(_execute_call(_connection))


def _execute_call(connection: Connection) -> Reply:
    try:
        return Reply(connection.recv()())
    except Exception as error:
        if not isinstance(error, GactError | OSError | EOFError):
            traceback.print_exc()
        return Reply(error=error)


def _stop_at_end_of_input() -> None:
    """Only the pool holds the other end, so no worker outlives it, however it ends."""
    os.read(sys.stdin.fileno(), 1)
    os.kill(os.getpid(), signal.SIGTERM)
    time.sleep(STOP_TIMEOUT_S)
    os.killpg(os.getpid(), signal.SIGKILL)
