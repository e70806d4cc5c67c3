"""Notices the loss of a Ray cluster's head before Ray does, which ends the process with 1."""

import atexit
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from contextlib import suppress
from typing import TypeVar

from gact.errors import RunError
from gact.system import Stopwatch

_HEAD_TIMEOUT_S = 45  # the other hosts leave the cluster after 60 s
_PROBE_TIMEOUT_S = 5
_PROBE_INTERVAL_S = 1
_TICK_INTERVAL_S = 0.1
_ResultT = TypeVar("_ResultT")

_error: RunError | None = None
_loss_handlers: list[Callable[[RunError], None]] = []


def add_loss_handler(handler: Callable[[RunError], None]) -> None:
    """A background thread calls `handler`. The other threads may be blocked in Ray."""
    _loss_handlers.append(handler)


def is_head_lost() -> bool:
    return _error is not None


def require_head() -> None:
    if _error is not None:
        raise _error


def call_head(function: Callable[[], _ResultT]) -> _ResultT:
    """Raise RunError if the head is lost, because `function` would then never return."""
    future = Future[_ResultT]()

    def store_outcome() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    require_head()
    threading.Thread(target=store_outcome, daemon=True).start()
    while wait([future], _TICK_INTERVAL_S).not_done:
        require_head()
    return future.result()


def _disconnect_at_exit() -> None:
    """Replace Ray's exit handler, which would wait for frozen processes."""
    import ray

    if is_head_lost():
        _skip_native_destructors()
    else:  # the program has connected again
        ray.shutdown()


def _skip_native_destructors() -> None:
    """Ray's crash without a shutdown. `_exit` precedes them, with the program's exit status."""
    import ctypes

    libc = ctypes.CDLL(None)
    libc.on_exit(libc._exit, None)


class HeadMonitor:
    """It ends with Ray's connection. Its clock stops while this process is suspended."""

    def __init__(self, address: str) -> None:
        global _error
        from ray._raylet import GcsClient  # type: ignore[attr-defined]

        _error = None
        self._address = address
        self._client = GcsClient(address=address)
        self._stopwatch = Stopwatch()
        self._now_s = self._answer_s = 0.0
        self._is_stopped = threading.Event()
        self._prober = threading.Thread(target=self._probe_head, daemon=True)
        self._prober.start()
        threading.Thread(target=self._detect_loss, daemon=True).start()
        atexit.register(self._stop_probes)  # a thread in native code can abort the interpreter

    def _stop_probes(self) -> None:
        import ray

        is_connected = ray.is_initialized() and not self._is_stopped.is_set()
        self._is_stopped.set()
        self._prober.join(_PROBE_TIMEOUT_S)
        if is_connected and not self._does_head_answer():  # it froze within the last timeout
            atexit.unregister(ray.shutdown)
            _skip_native_destructors()

    def _does_head_answer(self) -> bool:
        with suppress(Exception):  # Ray has several types for an unreachable server
            self._client.check_alive([], timeout=_PROBE_TIMEOUT_S)
            return True
        return False

    def _probe_head(self) -> None:
        while not self._is_stopped.wait(_PROBE_INTERVAL_S):
            if self._does_head_answer():
                self._answer_s = self._now_s

    def _detect_loss(self) -> None:
        global _error
        import ray

        while self._now_s < self._answer_s + _HEAD_TIMEOUT_S:
            time.sleep(_TICK_INTERVAL_S)
            self._now_s = self._stopwatch.read_elapsed_s()
            if self._is_stopped.is_set() or not ray.is_initialized():
                self._is_stopped.set()
                return
        self._is_stopped.set()
        atexit.unregister(ray.shutdown)
        atexit.register(_disconnect_at_exit)
        _error = RunError(
            f"the Ray head at {self._address} has not answered for {_HEAD_TIMEOUT_S} s; "
            "start the cluster again, and run the same command to resume"
        )
        for handler in _loss_handlers:
            handler(_error)
