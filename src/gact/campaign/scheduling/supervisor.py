"""The loop that starts jobs and reacts to their results. Threads do its I/O, and workers the rest.

An attempt passes through three events: its process ends, its outputs arrive, and they are durable.
"""

import logging
import shutil
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from math import inf
from pathlib import Path
from queue import Empty, SimpleQueue
from typing import Any

from msgspec.structs import replace

from gact.campaign.backends.backend import Backend, Execution
from gact.campaign.backends.execution import describe_failure
from gact.campaign.estimates.forecast import Forecast
from gact.campaign.jobs import Job, JobFailure, JobResult
from gact.campaign.layout import MISMATCH_SUFFIX, PROGRESS_FILE, PROVISIONAL_VERDICT_FILE
from gact.campaign.progress import CampaignProgress, read_progress
from gact.campaign.scheduling.checkpoints import CheckpointBudget
from gact.campaign.scheduling.deadline import find_tightened_bound
from gact.campaign.scheduling.hosts import LOCAL_HOST_ID, Attempt
from gact.campaign.scheduling.pairs import PairPlanner
from gact.campaign.scheduling.scheduler import Scheduler
from gact.campaign.scheduling.trials import TrialPlanner
from gact.errors import RunError
from gact.evidence.documents import write_document
from gact.experiment.trials import delete_checkpoints

_PROGRESS_INTERVAL_S = 1.0
_STORAGE_THREAD_COUNT = 16  # the file system commits their concurrent syncs together
_MIN_STORAGE_BACKLOG = 64
_WORKER_WARNING_DELAY_S = 20
_WORKER_TIMEOUT_S = 900
_MAX_UPDATE_INTERVAL_S = 2  # in a longer one, this process was suspended
_logger = logging.getLogger(__name__)


class CampaignObserver:
    """Receives a campaign's events. The default implementation ignores them."""

    def handle_start(self, remaining_experiment_count: int) -> None: ...

    def handle_progress(self, progress: CampaignProgress) -> None: ...

    def handle_verdict(self, experiment_directory: Path) -> None: ...

    def handle_failure(self, job: Job, failure: JobFailure, will_retry: bool) -> None: ...


class Supervisor:
    def __init__(
        self,
        scheduler: Scheduler,
        backend: Backend,
        directory: Path,
        observer: CampaignObserver,
        writes_progress: bool = True,
        restore_run: Callable[[Job], bool] | None = None,
    ) -> None:
        self._scheduler = scheduler
        self._backend = backend
        self._directory = directory
        self._observer = observer
        self._writes_progress = writes_progress
        self._pairs = PairPlanner(scheduler.graph, directory, restore_run)
        self._trials = TrialPlanner(scheduler.graph, self._pairs, directory)
        self._checkpoints = CheckpointBudget()
        self._forecast = Forecast(scheduler)
        self._executions: dict[Attempt, Execution] = {}
        self._storing: dict[Attempt, Future[None]] = {}
        self._trace_digests: dict[str, str] = {}  # by the id of a run with several attempts
        self._events: SimpleQueue[Callable[[], None]] = SimpleQueue()
        self._storage = ThreadPoolExecutor(_STORAGE_THREAD_COUNT)
        self._progress_write: Future[None] | None = None
        self._retry_count = 0
        self._cpu_s = defaultdict[str, float](float)
        self._fraction = 0.0
        self._is_disk_full = self._has_reached_deadline = False
        previous = read_progress(directory)
        started_ids = {*previous.interrupted_ids, *previous.running}
        self._started_ids = started_ids & scheduler.graph.unfinished.keys()
        self._worker_wait_s = 0.0
        self._start_s = self._last_update_s = time.monotonic()

    def run_jobs(self) -> None:
        """Raise RunError at the end if the disk had no space left for some jobs."""
        try:
            self._reject_oversized_jobs()
            self._update_hosts()
            next_report_s = 0.0
            while not self._check_deadline() and self._start_attempts():
                if time.monotonic() >= next_report_s:
                    self._update_hosts()
                    self._report_progress()
                    next_report_s = time.monotonic() + _PROGRESS_INTERVAL_S
                    self._start_attempts()
                self._handle_events(next_report_s)
        finally:
            for attempt, execution in self._executions.items():
                if attempt not in self._storing or self._storing[attempt].cancel():
                    execution.close()
            self._storage.shutdown(cancel_futures=True)
            self._executions.clear()
            self._write_progress(progress := self._build_progress())
        self._observer.handle_progress(progress)
        if self._is_disk_full:
            raise RunError(
                f"{self._directory}: the disk is full ({self._measure_free_bytes()} bytes free). "
                "Finished experiments are kept; free some space and run the same command to resume"
            )

    def _check_deadline(self) -> bool:
        """Return whether it has passed, or no waiting job could end before it."""
        scheduler = self._scheduler
        if scheduler.deadline is None or not scheduler.graph.unfinished:
            return False
        remaining_s = scheduler.deadline.end_s - time.monotonic()
        slowdown = self._forecast.estimate_slowdown()  # a live run takes its real time
        scheduler.limit_duration(remaining_s / slowdown if slowdown else inf, remaining_s)
        if remaining_s <= 0 or not (scheduler.attempts or scheduler.get_next_job()):
            self._has_reached_deadline = True
        return self._has_reached_deadline

    def _measure_free_bytes(self) -> int:
        return shutil.disk_usage(self._directory).free

    def _reject_oversized_jobs(self) -> None:
        free_bytes, unfinished = self._measure_free_bytes(), self._scheduler.graph.unfinished
        for job in list(unfinished.values()):
            if job.id in unfinished and job.estimate.retained_bytes > free_bytes:
                failure = JobFailure(
                    f"its results need about {job.estimate.retained_bytes:,} bytes, and the disk "
                    f"of {self._directory} has {free_bytes:,} free"
                )
                self._scheduler.abandon_job(job.id, failure)
                self._observer.handle_failure(job, failure, False)

    def _start_attempts(self) -> bool:
        """Return whether a job is unfinished."""
        scheduler, free_bytes = self._scheduler, self._measure_free_bytes()
        # A slow disk holds back new jobs, so that waiting outputs cannot exhaust the memory.
        while 2 * len(self._storing) < len(self._executions) + _MIN_STORAGE_BACKLOG:
            attempt = scheduler.start_attempt(free_bytes)
            self._stop_cancelled_attempts()
            if attempt is not None:
                self._start_execution(attempt)
                continue
            job = scheduler.get_next_job()
            if not job or scheduler.attempts or job.estimate.retained_bytes <= free_bytes:
                break
            if job.id not in scheduler.graph.unfinished:
                break
            scheduler.abandon_job(job.id, None)  # smaller jobs may still fit
            self._is_disk_full = True
        return bool(scheduler.graph.unfinished)

    def _start_execution(self, attempt: Attempt) -> None:
        try:
            execution = self._backend.start_job(self._pairs.link_job(attempt.job), attempt.host.id)
        except OSError as error:
            self._record_failure(attempt, describe_failure(error))
            return
        self._executions[attempt] = execution
        if attempt.job.kind == "run" and attempt.job.id in self._scheduler.graph.unfinished:
            self._started_ids.add(attempt.job.id)
        self._subscribe(execution.end, attempt, self._handle_end)

    def _stop_cancelled_attempts(self) -> None:
        while self._scheduler.cancelled:
            self._executions.pop(self._scheduler.cancelled.pop()).close()

    def _subscribe(
        self, future: Future[Any], attempt: Attempt, handler: Callable[[Attempt], None]
    ) -> None:
        def handle_event() -> None:
            if attempt in self._executions:
                handler(attempt)
                self._stop_cancelled_attempts()

        future.add_done_callback(lambda _: self._events.put(handle_event))

    def _handle_events(self, deadline_s: float) -> None:
        with suppress(Empty):
            self._events.get(timeout=max(0.01, deadline_s - time.monotonic()))()
        for _ in range(self._events.qsize()):
            self._events.get()()

    def _handle_end(self, attempt: Attempt) -> None:
        job, execution = attempt.job, self._executions[attempt]
        result = execution.get_result()
        self._cpu_s[job.kind] += result.cpu_s
        if result.log:
            with suppress(OSError):
                _append_log(job.get_log_path(self._directory), result.log)
        if result.failure is None:
            attempt.host.record_progress(attempt, 1, result.wall_s)
        if result.needs_evidence:
            self._executions.pop(attempt).close()
            self._scheduler.repeat_job(attempt, replace(job, needs_evidence=True), (), ())
        elif result.failure:
            self._record_failure(attempt, result.failure)
        elif result.is_unfinished:
            self._serve_requests(attempt, result)
        else:
            if attempt.host.id != LOCAL_HOST_ID:  # its next job overlaps the transfer
                attempt.host.remove_attempt(attempt)
            self._subscribe(execution.transfer, attempt, partial(self._handle_transfer, result))

    def _serve_requests(self, attempt: Attempt, result: JobResult) -> None:
        previous, request, trials = attempt.job, result.pair_request, result.trial_requests
        last_index = previous.pair_request.needed_count if previous.pair_request else 0
        if trials and trials == previous.trial_requests:
            message = f"the trials of the run {min(trials)} are missing after their jobs"
        elif request and not trials and request.needed_count <= last_index:
            message = f"replicate pair {request.needed_count} is missing after its runs"
        else:
            self._executions.pop(attempt).close()
            replay_id = previous.replay_id if request or trials else None
            job = replace(
                previous, pair_request=request, trial_requests=trials, replay_id=replay_id
            )
            required, speculative = self._pairs.list_missing_runs(job)
            idle_count = self._scheduler.count_idle_cores() + 1 - len(required)  # with its own
            required += self._trials.list_jobs(job, idle_count)
            bound, verdict, deadline = None, result.provisional_verdict, self._scheduler.deadline
            # A later job may fail. `read_outcomes` finds the violations itself, but no harm.
            if verdict and (deadline or verdict.harms or verdict.has_failed_promise):
                bound = find_tightened_bound(verdict)
                with suppress(OSError):  # the verdict job's next attempt reports a full disk
                    path = self._directory / job.directory / PROVISIONAL_VERDICT_FILE
                    write_document(path, verdict)
            self._scheduler.repeat_job(attempt, job, required, speculative, bound)
            return
        self._record_failure(attempt, JobFailure(message))

    def _handle_transfer(self, result: JobResult, attempt: Attempt) -> None:
        job, execution = attempt.job, self._executions[attempt]
        if not self._scheduler.accept_result(attempt):
            self._executions.pop(attempt).close()
            self._compare_digests(attempt, result.trace_digest)
            return
        if len(self._scheduler.attempts[job.id]) > 1:
            self._trace_digests[job.id] = result.trace_digest
        self._forecast.record_duration(job, result.wall_s)
        future = self._storing[attempt] = self._storage.submit(_store_outputs, execution)
        self._subscribe(future, attempt, partial(self._handle_storage, future))

    def _compare_digests(self, attempt: Attempt, digest: str) -> None:
        job = attempt.job
        if job.is_deterministic_run and self._trace_digests.get(job.id, digest) != digest:
            text = (
                f"the stored run {job.directory} has the trace digest "
                f"{self._trace_digests[job.id]}, and a second attempt on the Ray node "
                f"{attempt.host.id[:12]} had {digest}\n"
            )
            path = job.get_log_path(self._directory).with_suffix(MISMATCH_SUFFIX)
            _append_log(path, text.encode())

    def _handle_storage(self, future: Future[None], attempt: Attempt) -> None:
        del self._storing[attempt]
        if error := future.exception():
            self._record_failure(attempt, describe_failure(error))
            return
        del self._executions[attempt]
        self._scheduler.record_success(attempt)
        if attempt.job.kind == "verdict":
            (self._directory / attempt.job.directory / PROVISIONAL_VERDICT_FILE).unlink(True)
            for run in (runs := self._trials.release_runs(attempt.job)):
                self._checkpoints.remove_run(run)
            self._storage.submit(delete_checkpoints, runs)
            self._observer.handle_verdict(self._directory / attempt.job.directory)
        elif attempt.job.calls_advisor:
            run = self._directory / attempt.job.directory
            self._checkpoints.add_run(run, self._measure_free_bytes())

    def _record_failure(self, attempt: Attempt, failure: JobFailure) -> None:
        if execution := self._executions.pop(attempt, None):
            execution.close()
        will_retry = self._scheduler.record_failure(attempt, failure)
        self._stop_cancelled_attempts()
        if will_retry is not None:
            self._retry_count += will_retry
            self._observer.handle_failure(attempt.job, failure, will_retry)

    def _update_hosts(self) -> None:
        previous_s, self._last_update_s = self._last_update_s, time.monotonic()
        states = self._backend.list_hosts()
        self._backend.request_cores(self._count_usable_cores())
        for attempt, execution in self._executions.items():
            fraction, elapsed_s = execution.get_progress()
            if fraction >= attempt.fraction:
                attempt.host.record_progress(attempt, fraction, elapsed_s)
        for attempt in self._scheduler.update_hosts(states, self._last_update_s - previous_s):
            if attempt in self._executions:
                message = f"its host was lost (Ray node {attempt.host.id[:12]})"
                self._record_failure(attempt, JobFailure(message))
        self._require_usable_worker(min(self._last_update_s - previous_s, _MAX_UPDATE_INTERVAL_S))

    def _count_usable_cores(self) -> int:
        """Return 0 while a live experiment is unfinished, whose runs must reserve every CPU."""
        jobs = self._scheduler.graph.unfinished.values()
        if any(job.runtime == "live" for job in jobs):
            return 0
        # The jobs with dependencies follow the others, and at least one core must remain for them.
        count = max(1, sum(not job.dependency_ids for job in jobs))
        return min(count, self._scheduler.worker_count or count)

    def _require_usable_worker(self, duration_s: float) -> None:
        """Raise RunError if no responsive host has had a job for `_WORKER_TIMEOUT_S`."""
        is_running = any(not attempt.host.state.is_silent for attempt in self._executions)
        if is_running or not self._scheduler.hosts.is_distributed:
            self._worker_wait_s = 0
            return
        previous_s, self._worker_wait_s = self._worker_wait_s, self._worker_wait_s + duration_s
        states = [host.state for host in self._scheduler.hosts.by_id.values()]
        message = (
            f"no Ray host has been able to run a job for {self._worker_wait_s:.0f} s "
            f"(hosts with a CPU: {sum(state.is_worker for state in states)}, "
            f"of which unresponsive: {sum(state.is_silent for state in states)})"
        )
        if self._worker_wait_s >= _WORKER_TIMEOUT_S:
            raise RunError(f"{message}; add a host, and run the same command to resume")
        if previous_s < _WORKER_WARNING_DELAY_S <= self._worker_wait_s:
            _logger.warning("warning: %s; waiting up to %d s for one", message, _WORKER_TIMEOUT_S)

    def _build_progress(self) -> CampaignProgress:
        elapsed_s = time.monotonic() - self._start_s
        remaining_s = self._forecast.estimate_remaining_s()
        if remaining_s is not None:
            self._scheduler.remaining_s = remaining_s
            self._fraction = max(self._fraction, elapsed_s / (elapsed_s + remaining_s))
        graph = self._scheduler.graph
        running = {attempt.job.id: attempt.fraction for attempt in self._executions}
        return CampaignProgress(
            elapsed_s=elapsed_s,
            remaining_s=remaining_s,
            fraction=self._fraction,
            running=running,
            failures=dict(graph.failures),
            retry_count=self._retry_count,
            cpu_s=dict(self._cpu_s),
            has_reached_deadline=self._has_reached_deadline,
            interrupted_ids=tuple(sorted(self._started_ids - graph.finished_ids - running.keys())),
            unfinished_verdict_ids=tuple(sorted(graph.verdict_ids - graph.finished_ids)),
        )

    def _report_progress(self) -> None:
        progress = self._build_progress()
        if self._progress_write is None or self._progress_write.done():
            self._progress_write = self._storage.submit(self._write_progress, progress)
        self._observer.handle_progress(progress)

    def _write_progress(self, progress: CampaignProgress) -> None:
        with suppress(OSError):  # on a full disk, the running jobs may still finish
            if self._writes_progress:
                write_document(self._directory / PROGRESS_FILE, progress)


def _store_outputs(execution: Execution) -> None:
    try:
        execution.store_outputs()
    finally:
        execution.close()


def _append_log(path: Path, content: bytes) -> None:
    path.parent.mkdir(exist_ok=True)
    with path.open("ab") as log_file:
        log_file.write(content)
