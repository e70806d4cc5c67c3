"""Calls functions in child processes. journal/worker-processes.md compares it with libraries.

A killed worker fails only its own task. No worker, descendant or temporary file outlives the pool.
"""

import pickle
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from itertools import islice
from math import inf
from multiprocessing.spawn import prepare
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, Generic, TypeVar

from gact.runtime.workers.child import Reply
from gact.runtime.workers.process import Preload, WorkerError, WorkerProcess, WorkerServer
from gact.system import Stopwatch

MapFunction = Callable[[Callable[[Any], Any], Iterable[Any]], Iterator[Any]]
RETRY_COUNT = 2
_POLL_INTERVAL_S = 0.1
_MAP_QUEUE_LENGTH = 64  # per worker, so that one slow item does not idle the others
_ItemT = TypeVar("_ItemT")
_ResultT = TypeVar("_ResultT")


class Task(Generic[_ResultT]):
    """`future` has the function's value or exception, or a WorkerError."""

    def __init__(self) -> None:
        self.future: Future[_ResultT] = Future()
        self.fraction = 0.0  # the function sets it with `send_progress`
        self.start_s = inf  # by `time.monotonic`, after the preload
        self.log = b""  # standard error, once `future` is done
        self.is_stopped = False

    @property
    def elapsed_s(self) -> float:
        return max(0.0, time.monotonic() - self.start_s)

    def stop(self) -> None:
        """Do not wait. `future` is done when the worker has exited."""
        self.is_stopped = True


class WorkerPool:
    def __init__(self, worker_count: int = sys.maxsize, reuses_workers: bool = False) -> None:
        """Reuse saves a fork and keeps caches warm, but a worker then retains its peak memory."""
        self._worker_count = worker_count
        self._reuses_workers = reuses_workers
        self._threads = ThreadPoolExecutor(worker_count)  # each waits for one worker
        self._directory = TemporaryDirectory(prefix="gact-workers-", ignore_cleanup_errors=True)
        self._lock = threading.Lock()
        self._servers: list[tuple[Preload, WorkerServer]] = []
        self._idle_workers: list[WorkerProcess] = []
        self._is_closed = False

    def submit_task(
        self,
        function: Callable[[], _ResultT],
        preload: Preload = None,
        timeout_s: float = inf,
        retry_count: int = 0,
    ) -> Task[_ResultT]:
        """`function` and `preload` are pickled. `retry_count` applies to a WorkerError.

        Tasks with one `preload` are forked from a process that has called it, and share its hash
        seed. It must leave no thread running.
        """
        task = Task[_ResultT]()

        def execute_task() -> _ResultT:
            for _ in range(retry_count):
                try:
                    return self._call_function(task, function, preload, timeout_s)
                except WorkerError:
                    continue
            return self._call_function(task, function, preload, timeout_s)

        task.future = self._threads.submit(execute_task)
        return task

    def map_items(
        self,
        function: Callable[[_ItemT], _ResultT],
        items: Iterable[_ItemT],
        preload: Preload = None,
    ) -> Iterator[_ResultT]:
        """A lazy, order-preserving `map` that retries the item of a killed worker."""
        tasks = (
            self.submit_task(partial(function, item), preload, retry_count=RETRY_COUNT)
            for item in items
        )
        queue = deque(islice(tasks, min(_MAP_QUEUE_LENGTH * self._worker_count, sys.maxsize)))
        while queue:
            task = queue.popleft()
            queue.extend(islice(tasks, 1))
            task.future.exception()
            sys.stderr.write(task.log.decode(errors="replace"))
            yield task.future.result()

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
        for _, server in self._servers:
            server.interrupt_preload()
        self._threads.shutdown(cancel_futures=True)
        while self._idle_workers:
            self._idle_workers.pop().stop()
        for _, server in self._servers:
            server.close()
        self._directory.cleanup()

    def _call_function(
        self,
        task: Task[_ResultT],
        function: Callable[[], _ResultT],
        preload: Preload,
        timeout_s: float,
    ) -> _ResultT:
        try:
            worker = self._acquire_worker(preload)
        except WorkerError:  # the task has not started, so another server may take it
            worker = self._acquire_worker(preload)
        reply = None
        try:
            reply = self._wait_for_reply(task, worker, function, timeout_s)
        finally:
            is_reusable = self._reuses_workers and reply is not None
            exit_status = None if is_reusable else worker.stop()
            task.log += worker.take_log()
            with self._lock:
                self._idle_workers.append(worker) if is_reusable else worker.delete_log()
        if reply is None:
            raise WorkerError(f"the worker process ended{_describe_exit(exit_status)}")
        if reply.error is not None:
            raise reply.error
        result: _ResultT = reply.value
        return result

    def _acquire_worker(self, preload: Preload) -> WorkerProcess:
        with self._lock:
            if self._is_closed:
                raise WorkerError("the worker pool is closed")
            servers = (item for key, item in self._servers if key == preload and item.is_running)
            if (server := next(servers, None)) is None:
                server = WorkerServer(preload, Path(self._directory.name))
                self._servers.append((preload, server))
            if worker := next((item for item in self._idle_workers if item.server is server), None):
                self._idle_workers.remove(worker)
        return worker or WorkerProcess(server)

    def _wait_for_reply(
        self, task: Task[Any], worker: WorkerProcess, function: object, timeout_s: float
    ) -> Reply | None:
        """Return None if the worker has died."""
        stopwatch, task.start_s = Stopwatch(), time.monotonic()
        try:
            worker.connection.send(function)
            while not (task.is_stopped or self._is_closed):
                if worker.connection.poll(_POLL_INTERVAL_S):
                    if isinstance(message := worker.connection.recv(), Reply):
                        return message
                    task.fraction = message
                if stopwatch.read_elapsed_s() > timeout_s:
                    raise WorkerError(f"not finished after timeout_s = {timeout_s:g}")
        except (EOFError, OSError):
            return None
        raise WorkerError("the task was stopped")


@contextmanager
def open_workers(worker_count: int) -> Iterator[MapFunction]:
    """Yield `WorkerPool.map_items`, or for at most one worker the built-in `map`."""
    if worker_count <= 1:
        yield map
        return
    with closing(WorkerPool(worker_count, reuses_workers=True)) as pool:

        def map_items(function: Callable[[Any], Any], items: Iterable[Any]) -> Iterator[Any]:
            is_in_script = b"__main__" in pickle.dumps(function)
            return pool.map_items(function, items, import_script if is_in_script else None)

        main_path = getattr(sys.modules["__main__"], "__file__", "")
        import_script = partial(
            prepare, {"sys_path": sys.path, "sys_argv": sys.argv, "init_main_from_path": main_path}
        )
        yield map_items


def _describe_exit(exit_status: int | None) -> str:
    if exit_status is None:
        return ""
    return f" with signal {-exit_status}" if exit_status < 0 else f" with exit status {exit_status}"
