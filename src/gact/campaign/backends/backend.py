"""Where jobs execute: the interface, and its implementation for one machine."""

import shutil
from concurrent.futures import Future
from pathlib import Path
from typing import Any, Protocol

from msgspec.structs import replace

from gact.advisors.hosting.batching.connection import SharedServers
from gact.campaign.backends.execution import get_job_result, submit_job
from gact.campaign.backends.staging import create_staging_path, publish_directory
from gact.campaign.estimates.resources import measure_local_capacity
from gact.campaign.jobs import Job, JobContext, JobResult
from gact.campaign.layout import LOGS_DIRECTORY
from gact.campaign.scheduling.hosts import LOCAL_HOST_ID, HostState
from gact.experiment.trials import publish_trials
from gact.runtime.checkpoint_key import build_key_variables
from gact.runtime.workers.pool import WorkerPool


class Execution(Protocol):
    """The process of an attempt. Only `store_outputs` blocks."""

    @property
    def end(self) -> Future[Any]:
        """It is done when the process has ended."""

    @property
    def transfer(self) -> Future[Any]:
        """It is done when the outputs are on this host, or have been lost."""

    def get_progress(self) -> tuple[float, float]:
        """Return the completed fraction, and the time that it took."""

    def get_result(self) -> JobResult:
        """Call this after `end`."""

    def store_outputs(self) -> None:
        """Call this after `transfer`. When it returns, they are durable in the campaign."""

    def close(self) -> None:
        """Stop the process if necessary, and delete the outputs that are not stored."""


class Backend(Protocol):
    def list_hosts(self) -> dict[str, HostState]:
        """Return the hosts by id, among them LOCAL_HOST_ID. Call it about once a second."""

    def request_cores(self, core_count: int) -> None:
        """State how many cores the unfinished jobs can use, for a cluster that can grow."""

    def start_job(self, job: Job, host_id: str) -> Execution: ...

    def close(self) -> None:
        """Wait until the local processes have ended."""


class LocalBackend:
    def __init__(self, directory: Path, code_digest: str, ray_address: str | None = None) -> None:
        self._context = JobContext(
            code_digest=code_digest,
            campaign_directory=directory.resolve(),
            root_directory=directory,
            ray_address=ray_address,
            variables=build_key_variables(directory),
        )
        self._state = HostState(measure_local_capacity(), is_worker=ray_address is None)
        self._pool = WorkerPool()
        self._models = SharedServers(directory / LOGS_DIRECTORY)

    def list_hosts(self) -> dict[str, HostState]:
        return {LOCAL_HOST_ID: self._state}

    def request_cores(self, core_count: int) -> None:
        pass

    def start_job(self, job: Job, host_id: str) -> Execution:
        return _LocalExecution(self._pool, job, share_models(self._models, job, self._context))

    def close(self) -> None:
        self._pool.close()
        self._models.close()


def share_models(servers: SharedServers, job: Job, context: JobContext) -> JobContext:
    """Return the context in which `job` uses the replicas of this host's `servers`."""
    if not job.calls_advisor or job.spec.advisor.is_timed(job.runtime):
        return context
    return replace(context, variables=context.variables | servers.build_variables(job.spec.advisor))


class _LocalExecution:
    """The worker syncs its files. One that creates no directory also publishes them."""

    def __init__(self, pool: WorkerPool, job: Job, context: JobContext) -> None:
        self._job, self._directory, self._staging = job, context.root_directory, None
        if job.creates_directory:
            self._staging = create_staging_path(self._directory)
            context = replace(context, root_directory=self._staging)
        elif job.kind == "trials":
            self._staging = create_staging_path(self._directory)
            context = replace(context, output_directory=self._staging)
        self._task = submit_job(pool, job, context)
        self.end = self.transfer = self._task.future

    def get_progress(self) -> tuple[float, float]:
        return self._task.fraction, self._task.elapsed_s

    def get_result(self) -> JobResult:
        return get_job_result(self._task)

    def store_outputs(self) -> None:
        if self._staging is not None and self._job.kind == "trials":
            publish_trials(self._staging, self._directory / self._job.directory)
        elif self._staging is not None:
            publish_directory(self._job, self._staging / self._job.directory, self._directory)

    def close(self) -> None:
        self._task.stop()
        if (staging := self._staging) is not None:
            self.end.add_done_callback(lambda _: shutil.rmtree(staging, ignore_errors=True))
