"""Where jobs execute: the interface, and its implementation for one machine."""

from pathlib import Path
from typing import Protocol

from gact.campaign.jobs import Job
from gact.campaign.resources import Capacity, measure_local_capacity
from gact.campaign.staging import create_staging_directory, publish_path
from gact.experiment.forked_workers import WorkerServers
from gact.experiment.worker_process import JobFailure, WorkerProcess, WorkerStarter
from gact.verdict.pairs import PairRequest


class Attempt(Protocol):
    """One execution of a job."""

    @property
    def fraction(self) -> float: ...

    @property
    def failure(self) -> JobFailure | None: ...

    @property
    def pair_request(self) -> PairRequest | None:
        """The pairs that a verdict job needs before it can write the verdict."""

    def poll_completion(self) -> bool:
        """Return whether it has ended. Without a failure, its outputs are then published."""

    def cancel(self) -> None:
        """Request a stop, without waiting."""

    def close(self) -> None:
        """Stop it if necessary, and delete its unpublished outputs."""


class Backend(Protocol):
    def get_capacity(self) -> Capacity: ...

    def adapt_job(self, job: Job) -> Job:
        """Return `job` with the resources that it occupies on this backend."""

    def start_attempt(self, job: Job) -> Attempt: ...

    def close(self) -> None:
        """Call this after every attempt is closed."""


class LocalBackend:
    def __init__(self, directory: Path, code_digest: str, ray_address: str | None = None) -> None:
        self._directory = directory
        self._code_digest = code_digest
        self._ray_address = ray_address
        self._capacity = measure_local_capacity()
        self._servers = WorkerServers()

    def get_capacity(self) -> Capacity:
        return self._capacity

    def adapt_job(self, job: Job) -> Job:
        return job

    def start_attempt(self, job: Job) -> Attempt:
        fork_worker = self._servers.fork_worker
        if job.kind in ("run", "forks"):
            return _StagedRun(
                job, self._directory, self._code_digest, self._ray_address, fork_worker
            )
        # A replay or a verdict replaces its own result file atomically.
        request = job.build_request(self._directory, self._code_digest)
        return WorkerProcess(request, job.get_log_path(self._directory), fork_worker)

    def close(self) -> None:
        self._servers.close()


class _StagedRun(WorkerProcess):
    def __init__(
        self,
        job: Job,
        directory: Path,
        code_digest: str,
        ray_address: str | None,
        start_worker: WorkerStarter,
    ) -> None:
        self._staging = create_staging_directory(directory)
        self._source = Path(self._staging.name, job.directory)
        self._destination = directory / job.directory
        request = job.build_request(Path(self._staging.name), code_digest, ray_address)
        super().__init__(request, job.get_log_path(directory), start_worker)

    def poll_completion(self) -> bool:
        has_ended = super().poll_completion()
        if has_ended and self.failure is None:
            publish_path(self._source, self._destination)
        return has_ended

    def close(self) -> None:
        super().close()
        self._staging.cleanup()
