"""Executes jobs as Ray tasks. A live run spreads its nodes over the cluster's hosts instead."""

import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import cache
from pathlib import Path
from typing import Any

import ray
from msgspec.structs import replace
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from gact.advisors.hosting.copies import get_copy_root
from gact.campaign.backend import Attempt, LocalBackend
from gact.campaign.jobs import Job
from gact.campaign.ray_hosts import HostPool
from gact.campaign.ray_task import (
    ADVISOR_COPY_DIRECTORY,
    TaskResult,
    execute_task,
    get_output_path,
    pack_archive,
    unpack_archive,
)
from gact.campaign.resources import Capacity
from gact.campaign.staging import create_staging_directory, publish_path
from gact.experiment.worker_process import JobFailure

_MAX_ESTIMATED_FRACTION = 0.9
# The task enforces the job's timeout. This further time covers queueing and transfers.
_TIMEOUT_MARGIN_S = 3600


@ray.remote
def _execute_remotely(job: Job, code_digest: str, input_archive: bytes) -> TaskResult:
    return execute_task(job, code_digest, input_archive)


def _store_advisor_copy(copy_root: Path) -> Any:
    return ray.put(pack_archive({ADVISOR_COPY_DIRECTORY: copy_root}))


class RayBackend:
    """Ray must be connected. Hosts may join and leave while the campaign runs."""

    def __init__(self, directory: Path, code_digest: str) -> None:
        self._directory = directory
        self._code_digest = code_digest
        self._local = LocalBackend(directory, code_digest, ray.get_runtime_context().gcs_address)
        self._pool = HostPool()
        self._store_copy = cache(_store_advisor_copy)  # one transfer per host, not per job

    def get_capacity(self) -> Capacity:
        hosts = self._pool.list_hosts().values()
        return Capacity(
            sum(host.core_count for host in hosts), sum(host.memory_bytes for host in hosts)
        )

    def adapt_job(self, job: Job) -> Job:
        """A live run uses every host, so nothing else may run beside it."""
        return replace(job, estimate=replace(job.estimate, is_exclusive=job.is_live_run))

    def start_attempt(self, job: Job) -> Attempt:
        # A verdict job only compares summaries, which costs less than transferring its runs.
        if job.is_live_run or job.kind == "verdict":
            return self._local.start_attempt(job)
        return _RayAttempt(job, self._directory, self._code_digest, self._pool, self._store_copy)

    def close(self) -> None:
        self._local.close()


class _RayAttempt:
    """Its task is submitted by the first poll at which the cluster has a host."""

    pair_request = None

    def __init__(
        self,
        job: Job,
        directory: Path,
        code_digest: str,
        pool: HostPool,
        store_copy: Callable[[Path], Any],
    ) -> None:
        self.failure: JobFailure | None = None
        self._job = job
        self._directory = directory
        self._code_digest = code_digest
        self._pool = pool
        self._store_copy = store_copy
        self._start_s = time.monotonic()
        self._host_id: str | None = None
        self._reference: Any = None  # of the task, while it can be cancelled
        self._future: Future[TaskResult] = Future()

    @property
    def fraction(self) -> float:
        elapsed_s = time.monotonic() - self._start_s
        return min(elapsed_s / self._job.estimate.wall_s, _MAX_ESTIMATED_FRACTION)

    def poll_completion(self) -> bool:
        if self._host_id is None and (assignment := self._pool.assign_job(self._job)):
            self._submit_task(*assignment)
        elapsed_s = time.monotonic() - self._start_s
        if self._future.done():
            self._reference = None
            try:
                self._store_result(self._future.result())
            except ray.exceptions.RayError as error:
                self.failure = JobFailure(f"{type(error).__name__}: {error}")
        elif self._host_id is not None and self._host_id not in self._pool.list_hosts():
            self._reference = None
            self.failure = JobFailure(f"its host was lost (Ray node {self._host_id[:12]})")
        elif elapsed_s > self._job.timeout_s + _TIMEOUT_MARGIN_S:
            self.failure = JobFailure(f"Ray returned no result in {elapsed_s:.0f} s")
        else:
            return False
        return True

    def cancel(self) -> None:
        if self._reference is not None:
            ray.cancel(self._reference)
            self._reference = None

    def close(self) -> None:
        self.cancel()
        if self._host_id is not None:
            self._pool.release_job(self._job, self._host_id)

    def _submit_task(self, host_id: str, host: Capacity) -> None:
        self._host_id = host_id
        task = _execute_remotely.options(
            name=self._job.id,
            num_cpus=min(self._job.estimate.core_count, host.core_count),
            memory=min(self._job.estimate.memory_bytes, host.memory_bytes),
            max_retries=0,  # the campaign's scheduler retries
            scheduling_strategy=NodeAffinitySchedulingStrategy(host_id, soft=False),
        )
        self._reference = task.remote(self._job, self._code_digest, self._pack_inputs())
        self._future = self._reference.future()

    def _pack_inputs(self) -> Any:
        """Return an archive, or a reference that Ray resolves to one."""
        job = self._job
        if job.kind == "replay":
            return pack_archive({job.directory: self._directory / job.directory})
        copy_root = get_copy_root(job.spec.advisor)
        return self._store_copy(copy_root) if copy_root else pack_archive({})

    def _store_result(self, result: TaskResult) -> None:
        self.failure = result.failure
        if result.log:
            log_path = self._job.get_log_path(self._directory)
            log_path.parent.mkdir(exist_ok=True)
            with log_path.open("ab") as log_file:
                log_file.write(result.log)
        if result.failure is None:
            with create_staging_directory(self._directory) as staging_name:
                unpack_archive(result.output_archive, Path(staging_name))
                name = get_output_path(self._job)
                publish_path(Path(staging_name, name), self._directory / name)
