"""`gact.Client`: an `AsyncClient` on an event loop in a background thread."""

import asyncio
import os
import sys
import threading
import weakref
from collections.abc import Coroutine
from functools import partial
from typing import Any, Self, TypeVar

from gact.client.asynchronous import DEFAULT_TIMEOUT_S, AsyncClient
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
        self._lock = threading.Lock()  # no call is scheduled after the request to stop
        self._loop = asyncio.new_event_loop()
        stop_event = asyncio.Event()
        self._request_stop = partial(self._loop.call_soon_threadsafe, stop_event.set)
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
            if self._finalizer.detach():  # calling a finalizer has no effect at interpreter exit
                self._request_stop()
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
            raise RuntimeError("a Client does not survive a fork: create one in each process")
        with self._lock:
            if not self._finalizer.alive:
                call.close()
                raise RunError("the client is closed")
            future = asyncio.run_coroutine_threadsafe(call, self._loop)
        try:
            return future.result()
        finally:
            future.cancel()  # has an effect only after a KeyboardInterrupt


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
