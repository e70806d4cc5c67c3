"""`gact.Client`: an `AsyncClient` on an event loop in a background thread."""

import asyncio
import os
import sys
import threading
import weakref
from collections.abc import Callable, Coroutine
from functools import partial
from queue import SimpleQueue
from typing import Any, Generic, Self, TypeVar

from gact.client.asynchronous import DEFAULT_TIMEOUT_S, AsyncClient, ClientContextError
from gact.errors import RunError

_Result = TypeVar("_Result")


class Client:
    """Owns one free session of the cluster in `directory` until it is closed or collected.

    Any number of threads may share it. Their concurrent calls are batched.
    """

    # A finalizing interpreter runs no other thread, and may have set module globals to None.
    _is_finalizing = staticmethod(sys.is_finalizing)
    _build_exit_error = staticmethod(
        partial(RunError, "the interpreter is exiting; use the client in an `atexit` handler")
    )

    def __init__(
        self, directory: str | os.PathLike[str], *, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> None:
        if self._is_finalizing():
            raise self._build_exit_error()
        self._client = AsyncClient(directory, timeout_s=timeout_s)
        self.session = self._client.session
        self._lock = threading.RLock()  # no other thread schedules a call after a request to stop
        self._loop = asyncio.new_event_loop()
        stop_event = asyncio.Event()
        self._request_stop = partial(_schedule_callback, self._loop, stop_event.set)
        self._finalizer = weakref.finalize(self, self._request_stop)
        self._finalizer.atexit = False  # an `atexit` handler may still use the client
        self._thread = threading.Thread(
            target=_run_loop,
            args=(self._loop, self._client, stop_event),
            name="gact-client",
            daemon=True,
        )
        self._thread.start()

    def put(self, key: bytes, value: bytes) -> None:
        """Return once a commit certificate proves that the put is in the log."""
        self._run_call(self._client.put(key, value))

    def get(self, key: bytes) -> bytes | None:
        """Return the certified value of `key`, or None if it has none."""
        return self._run_call(self._client.get(key))

    def close(self) -> None:
        """Fail the open calls, close the connections and release the session."""
        if self._is_finalizing() or self._client.is_inherited:
            return
        with self._lock:
            self._finalizer.detach()  # calling it would have no effect at interpreter exit
            # This is repeated, because a signal handler may have interrupted another `close`.
            if not self._request_stop():
                return
        if threading.current_thread() is not self._thread:
            self._thread.join()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _run_call(self, call: Coroutine[Any, Any, _Result]) -> _Result:
        if self._is_finalizing():
            call.close()
            raise self._build_exit_error()
        if self._client.is_inherited:
            call.close()
            raise ClientContextError("a Client does not survive a fork: create one in each process")
        if threading.current_thread() is self._thread:  # the garbage collector runs in any thread
            call.close()
            raise RunError("a call in the client's own thread, as by `__del__`, cannot be answered")
        loop, pending = self._loop, _PendingCall(call)
        try:
            with self._lock:
                is_queued = self._finalizer.alive and _schedule_callback(loop, pending.start_task)
                if is_queued and self._finalizer.alive:  # a signal handler may have closed it
                    pending.is_accepted = True
            if not pending.is_accepted:
                call.close()
                raise RunError("the client is closed")
            task = pending.finished_tasks.get()
        except BaseException:  # such as a KeyboardInterrupt
            _schedule_callback(loop, pending.cancel_task)
            raise
        return task.result()


class _PendingCall(Generic[_Result]):
    """Unlike a `concurrent.futures.Future`, it has no lock that an interrupted caller can hold."""

    def __init__(self, call: Coroutine[Any, Any, _Result]) -> None:
        self.is_accepted = False  # `start_task` has run, or precedes any request to stop
        self.finished_tasks: SimpleQueue[asyncio.Task[_Result]] = SimpleQueue()
        self._call = call
        self._task: asyncio.Task[_Result] | None = None

    def start_task(self) -> None:
        self.is_accepted, self._task = True, asyncio.create_task(self._call)
        self._task.add_done_callback(self._publish_task)

    def cancel_task(self) -> None:
        if self._task is not None:
            self._task.cancel()

    def _publish_task(self, task: asyncio.Task[_Result]) -> None:
        if not task.cancelled():
            task.exception()  # asyncio logs one that an interrupted caller never retrieves
        self.finished_tasks.put(task)


def _schedule_callback(loop: asyncio.AbstractEventLoop, callback: Callable[[], None]) -> bool:
    """Return False if `loop` is closed."""
    try:
        loop.call_soon_threadsafe(callback)
    except RuntimeError:
        if not loop.is_closed():
            raise
        return False
    return True


def _run_loop(
    loop: asyncio.AbstractEventLoop, client: AsyncClient, stop_event: asyncio.Event
) -> None:
    async def serve_calls() -> None:
        async with client:
            await stop_event.wait()
        await asyncio.gather(
            *asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True
        )

    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        runner.run(serve_calls())
