"""The replicas of one model on one host, and the queue of calls that they batch."""

import itertools
import threading
import time
from collections import deque
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from math import inf
from pathlib import Path
from random import Random
from typing import NamedTuple

import psutil

from gact.advisors.hosting.batching.messages import Batch, BatchResult, Failure, Model, ModelInfo
from gact.advisors.hosting.batching.replica import Replica
from gact.advisors.hosting.batching.worker import Reply, Request
from gact.advisors.hosting.gpus import list_gpu_ids
from gact.advisors.hosting.pinned import PinnedAdvisor
from gact.advisors.status import AdvisorStartError
from gact.system import count_available_cores

_ATTEMPT_COUNT = 3  # of a call alone, and of a setup
_CORES_PER_REPLICA = 2
_MIN_GATHER_S = 0.02
_ACTIVE_RUN_S = 1.0  # a run that has not called for so long after its answer is not awaited
_CLOSE_TIMEOUT_S = 3.0
_COMPARISON_INTERVAL = 32  # of the shared batches, of which a call is repeated alone


class _Work(NamedTuple):
    batch: Batch
    future: Future[BatchResult | Failure]
    run: object

    def can_share_batch(self, other: "_Work") -> bool:
        first, second = self.batch, other.batch
        is_padded = first.padded_size or second.padded_size
        return not is_padded and first.node_count == second.node_count


class ReplicaPool:
    """A replica holds no state of a run, so any replica can answer or repeat any call.

    Each has a thread. Without `replica_count`, one is added whenever a full batch has to wait.
    """

    def __init__(self, model: Model, log_path: Path, is_shared: bool) -> None:
        spec = model.spec
        self.info: Future[ModelInfo] = Future()
        self.model = model
        self._log_path, self._is_shared = log_path, is_shared
        self._batch_size = spec.max_batch_size or 1
        default_count = count_available_cores() // _CORES_PER_REPLICA
        if spec.gpu_count:
            default_count = len(list_gpu_ids()) // spec.gpu_count
        self._max_count = max(1, spec.replica_count or default_count) if is_shared else 1
        self._pinned = PinnedAdvisor(spec, model.run_directory, ExitStack())
        self._condition = threading.Condition()
        self._gather_lock = threading.Lock()  # one replica at a time waits for its batch to fill
        self._queue: deque[_Work] = deque()
        # The node count and the latest answer's time of each run that has no open call
        self._idle_runs: dict[object, tuple[int, float]] = {}
        self._threads: dict[Replica, threading.Thread] = {}
        self._idle_count = 0  # of the replicas that are starting or have no batch
        self._gather_s = _MIN_GATHER_S
        self._shared_batch_counter = itertools.count(1)
        self._is_closed = self._is_batch_dependent = False
        with self._condition:
            for _ in range(self._max_count if spec.replica_count else 1):
                self._add_replica()

    def submit_batch(self, run: object, batch: Batch) -> Future[BatchResult | Failure]:
        work = _Work(batch, Future(), run)
        with self._condition:
            # Only calls share a batch, so all other requests precede them.
            (self._queue.append if batch.padded_size is None else self._queue.appendleft)(work)
            self._idle_runs.pop(run, None)
            if self._needs_replica():
                self._add_replica()
            self._condition.notify()
        return work.future

    def remove_run(self, run: object) -> None:
        with self._condition:
            self._idle_runs.pop(run, None)
            self._queue = deque(work for work in self._queue if work.run is not run)
            self._condition.notify()

    def close(self) -> None:
        with self._condition:
            self._is_closed = True
            self._condition.notify()
        for replica in self._threads:
            replica.interrupt_batch()
        for thread in self._threads.values():
            thread.join(_CLOSE_TIMEOUT_S)

    def _needs_replica(self) -> bool:
        return (
            not (self._idle_count or self._is_closed)
            and len(self._threads) < self._max_count
            and len(self._queue) >= max(2, self._batch_size)
            and psutil.virtual_memory().available > 4 * self.info.result().memory_bytes
        )

    def _add_replica(self) -> None:
        index, path = len(self._threads), self._log_path
        path = path.with_stem(f"{path.stem}-{index}") if self._is_shared else path
        replica = Replica(self.model, self._pinned, index, path)
        self._threads[replica] = threading.Thread(
            target=self._serve_calls, args=(replica, index == 0), daemon=True
        )
        self._idle_count += 1
        self._threads[replica].start()

    def _serve_calls(self, replica: Replica, is_first: bool) -> None:
        """Only the first replica must start. One that does not still counts as starting."""
        try:
            info = self._start_replica(replica)
        except Exception as error:
            if is_first:
                self.info.set_exception(error)
            return
        if is_first:
            self.info.set_result(info)
        try:
            while works := self._take_works():
                self._answer_works(replica, works)
                with self._condition:
                    self._idle_count += 1
        finally:
            replica.stop_process()

    def _start_replica(self, replica: Replica) -> ModelInfo:
        """A shared model has passed its trial, so the process was probably killed."""
        for _ in range(self._is_shared * (_ATTEMPT_COUNT - 1)):
            with suppress(AdvisorStartError):
                return replica.start_process()
        return replica.start_process()

    def _take_works(self) -> list[_Work]:
        """Return the calls of one batch, or one other request. Return none after `close`."""
        with self._gather_lock, self._condition:
            while not self._is_closed:
                self._condition.wait_for(lambda: self._queue or self._is_closed)
                end_s = time.monotonic() + self._gather_s
                while self._should_gather() and (now_s := time.monotonic()) < end_s:
                    self._condition.wait(end_s - now_s)
                if self._queue and not self._is_closed:
                    self._idle_count -= 1
                    works = self._select_works()
                    for work in works:
                        self._queue.remove(work)
                    return works
            return []

    def _select_works(self) -> list[_Work]:
        """Return the queue's first work, and those that can share its batch."""
        first, *others = self._queue
        return [first, *filter(first.can_share_batch, others)][: self._batch_size]

    def _should_gather(self) -> bool:
        """A padded batch costs as much as a full one, so it waits for the runs that are active."""
        if not self._queue or (batch := self._queue[0].batch).padded_size:
            return False
        start_s = time.monotonic() - _ACTIVE_RUN_S
        return len(self._select_works()) < self._batch_size and any(
            node_count == batch.node_count and time_s > start_s
            for node_count, time_s in self._idle_runs.values()
        )

    def _answer_works(self, replica: Replica, works: list[_Work]) -> None:
        """If the batch fails, its calls are repeated alone, so an input fails only its own run."""
        requests = [request for work in works for request in work.batch.requests]
        padded_size = works[0].batch.padded_size or self._batch_size
        limit_s = min(work.batch.limit_s for work in works)
        for _ in range(_ATTEMPT_COUNT if len(works) == 1 else 1):
            start_s = time.monotonic()
            result = replica.compute_batch(requests, padded_size, limit_s)
            if self._is_closed or isinstance(result, BatchResult):
                break
            if result.state == "unresponsive" and self.model.shared_core_count:
                break  # a live run has a newer call by now
        if isinstance(result, Failure):
            if len(works) == 1 or self._is_closed:
                works[0].future.set_result(result)
                return
            for work in works:
                self._answer_works(replica, [work])
            return
        with self._condition:
            self._gather_s = min(max(_MIN_GATHER_S, time.monotonic() - start_s), _ACTIVE_RUN_S)
            idle_run = works[0].batch.node_count, time.monotonic()
            self._idle_runs |= dict.fromkeys((work.run for work in works), idle_run)
        if len(works) > 1:
            self._compare_lone_reply(replica, requests, result.replies)
        result = result._replace(is_batch_dependent=self._is_batch_dependent)
        size, cpu_s = len(requests) // len(works), result.cpu_s / len(works)
        for index, work in enumerate(works):
            replies = result.replies[index * size : (index + 1) * size]
            work.future.set_result(result._replace(replies=replies, cpu_s=cpu_s))

    def _compare_lone_reply(
        self, replica: Replica, requests: list[Request], replies: list[Reply]
    ) -> None:
        """A trial has the calls of one run, so it misses a dependence on other runs' inputs."""
        count = next(self._shared_batch_counter)
        is_due = count % _COMPARISON_INTERVAL == 0 or count.bit_count() == 1
        if is_due and not self._is_batch_dependent:
            index = Random(count).randrange(len(requests))
            result = replica.compute_batch([requests[index]], self._batch_size, inf)
            if isinstance(result, BatchResult) and result.replies != [replies[index]]:
                self._is_batch_dependent = True
