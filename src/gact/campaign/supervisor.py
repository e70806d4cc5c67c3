"""The loop that starts jobs, collects their outcomes and reports progress."""

import shutil
import time
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from gact.campaign.backend import Attempt, Backend
from gact.campaign.jobs import Job, build_pair_jobs
from gact.campaign.layout import PROGRESS_FILE
from gact.campaign.progress import CampaignProgress
from gact.campaign.resumption import is_job_finished
from gact.campaign.scheduler import Scheduler
from gact.campaign.staging import prepare_experiment_directory
from gact.errors import GactError, RunError
from gact.evidence.documents import write_document
from gact.experiment.worker_process import JobFailure
from gact.verdict.pairs import PairRequest

_POLL_INTERVAL_S = 0.05
_PROGRESS_INTERVAL_S = 1.0


class CampaignObserver:
    """Receives a campaign's events. The default implementation ignores them."""

    def handle_start(self, remaining_experiment_count: int) -> None: ...

    def handle_progress(self, progress: CampaignProgress) -> None: ...

    def handle_verdict(self, experiment_directory: Path) -> None: ...

    def handle_failure(self, job: Job, failure: JobFailure, will_retry: bool) -> None: ...


class Supervisor:
    def __init__(
        self, scheduler: Scheduler, backend: Backend, directory: Path, observer: CampaignObserver
    ) -> None:
        self._scheduler = scheduler
        self._backend = backend
        self._directory = directory
        self._observer = observer
        self._attempts: dict[str, Attempt] = {}
        self._retry_count = 0
        self._start_s = time.monotonic()
        self._total_work = self._compute_remaining_work()

    def run_jobs(self) -> None:
        next_report_s = 0.0
        try:
            while self._scheduler.unfinished:
                self._start_jobs()
                if time.monotonic() >= next_report_s:
                    self._report_progress()
                    next_report_s = time.monotonic() + _PROGRESS_INTERVAL_S
                time.sleep(_POLL_INTERVAL_S)
                self._collect_outcomes()
        finally:
            for attempt in self._attempts.values():
                attempt.cancel()
            while self._attempts:
                self._attempts.popitem()[1].close()
            self._report_progress()

    def _start_jobs(self) -> None:
        free_bytes = shutil.disk_usage(self._directory).free
        while job := self._scheduler.start_next_job(self._backend.get_capacity(), free_bytes):
            try:
                if job.kind == "verdict":
                    prepare_experiment_directory(job, self._directory)
                self._attempts[job.id] = self._backend.start_attempt(job)
            except (OSError, GactError) as error:
                self._record_outcome(job, JobFailure(str(error)))
        if self._scheduler.unfinished and not self._attempts:
            raise RunError(
                f"{self._directory}: the disk is full ({free_bytes} bytes free). Finished "
                "experiments are kept; free some space and run the same command to resume"
            )

    def _collect_outcomes(self) -> None:
        for job_id, attempt in list(self._attempts.items()):
            try:
                if not attempt.poll_completion():
                    continue
                failure = attempt.failure
            except (OSError, GactError) as error:
                failure = JobFailure(str(error))
            self._attempts.pop(job_id).close()
            job = self._scheduler.running[job_id]
            if failure is None and attempt.pair_request is not None:
                self._request_pairs(job, attempt.pair_request)
            else:
                self._record_outcome(job, failure)

    def _request_pairs(self, verdict_job: Job, request: PairRequest) -> None:
        previous = verdict_job.pair_request
        if previous and request.needed_count <= previous.needed_count:
            failure = JobFailure(f"replicate pair {request.needed_count} is missing after its runs")
            self._record_outcome(verdict_job, failure)
            return
        runs = build_pair_jobs(verdict_job, request, request.needed_count).values()
        jobs = [
            self._backend.adapt_job(job)
            for job in runs
            if job.id in self._scheduler.unfinished or not is_job_finished(job, self._directory)
        ]
        for job in jobs:
            if job.id not in self._scheduler.unfinished:
                self._total_work += job.estimate.wall_s * job.estimate.core_count
        self._scheduler.repeat_job(replace(verdict_job, pair_request=request), jobs)

    def _record_outcome(self, job: Job, failure: JobFailure | None) -> None:
        if failure is not None:
            will_retry = self._scheduler.record_failure(job, failure)
            self._retry_count += will_retry
            self._observer.handle_failure(job, failure, will_retry)
            return
        self._scheduler.record_success(job)
        if job.kind == "verdict":
            self._observer.handle_verdict(self._directory / job.directory)

    def _compute_remaining_work(self) -> float:
        """Return estimated core-seconds."""
        return sum(
            job.estimate.wall_s
            * job.estimate.core_count
            * (1 - self._attempts[job.id].fraction if job.id in self._attempts else 1)
            for job in self._scheduler.unfinished.values()
        )

    def _report_progress(self) -> None:
        progress = CampaignProgress(
            elapsed_s=time.monotonic() - self._start_s,
            fraction=1 - self._compute_remaining_work() / (self._total_work or 1),
            running={job_id: attempt.fraction for job_id, attempt in self._attempts.items()},
            failures=self._scheduler.failures,
            retry_count=self._retry_count,
        )
        with suppress(OSError):  # on a full disk, the running jobs may still finish
            write_document(self._directory / PROGRESS_FILE, progress)
        self._observer.handle_progress(progress)
