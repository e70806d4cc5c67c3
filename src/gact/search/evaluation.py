"""Runs experiments and their controls as campaign jobs. No input is ever run twice."""

import shutil
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from math import ceil
from pathlib import Path

from msgspec.structs import replace

from gact.campaign.backends.backend import Backend
from gact.campaign.estimates.resources import estimate_run
from gact.campaign.jobs import Job, JobFailure
from gact.campaign.progress import CampaignProgress
from gact.campaign.scheduling.hosts import sum_capacities
from gact.campaign.scheduling.scheduler import Scheduler
from gact.campaign.scheduling.supervisor import CampaignObserver, Supervisor
from gact.errors import GactError, InputError, RunError
from gact.evidence.documents import hash_table, read_document
from gact.experiment.identity import compute_input_digest
from gact.runtime.workers.child import send_progress
from gact.search.branches import RESULTS_FILE, RunResult, RunResults, replace_evidence, run_forks
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ExperimentSpec, build_control_spec

RUNS_DIRECTORY = "runs"
_MAX_FORK_COUNT = 16  # per job; an interruption loses the running jobs
_MAX_JOB_DURATION_S = 600  # of virtual time, beyond which a process's start is negligible
_RETRY_COUNT = 2
# The timeout only ends a hung job. Harmful advice can make a run many times slower than estimated.
_TIMEOUT_FACTOR = 100
_TIMEOUT_MARGIN_S = 900


class Evaluator:
    def __init__(self, directory: Path, backend: Backend, worker_count: int | None) -> None:
        self.violating_runs: dict[str, tuple[ExperimentSpec, RunResult]] = {}  # by input digest
        self.used_digests: set[str] = set()
        self._directory = directory
        self._backend = backend
        self._worker_count = worker_count
        self._results: dict[str, RunResult] = {}
        for path in (directory / RUNS_DIRECTORY).glob("*"):
            with suppress(GactError):  # a damaged result is computed again
                self._load_results(path)

    def run_arms(
        self, specs: Sequence[ExperimentSpec], report_progress: Callable[[float], None]
    ) -> list[tuple[RunResult, RunResult]]:
        """Return the advised run and the control of each of `specs`."""
        arms = [arm for spec in specs for arm in (spec, build_control_spec(spec))]
        results = self.run_experiments(arms, report_progress)
        return list(zip(results[::2], results[1::2], strict=True))

    def run_experiments(
        self, specs: Sequence[ExperimentSpec], report_progress: Callable[[float], None]
    ) -> list[RunResult]:
        arms = list(map(remove_metrics, specs))
        digests = [compute_input_digest(arm, "sim") for arm in arms]
        runs = dict(zip(digests, arms, strict=True))
        if missing := [arm for digest, arm in runs.items() if digest not in self._results]:
            jobs = self._build_jobs(missing)
            for job in jobs:
                shutil.rmtree(self._directory / job.directory, ignore_errors=True)
            self.run_jobs(jobs, report_progress)
            for job in jobs:
                self._load_results(self._directory / job.directory)
        self.used_digests.update(runs)
        for digest, arm in runs.items():
            if self._results[digest].violations:
                self.violating_runs[digest] = arm, self._results[digest]
        return [self._results[digest] for digest in digests]

    def run_jobs(self, jobs: list[Job], report_progress: Callable[[float], None]) -> None:
        scheduler = Scheduler(jobs, _RETRY_COUNT, self._worker_count)
        observer = _Observer(self._directory, report_progress)
        Supervisor(scheduler, self._backend, self._directory, observer).run_jobs()

    def _build_jobs(self, specs: Sequence[ExperimentSpec]) -> list[Job]:
        """Runs that differ only in scripted advice share a job, as far as all cores stay busy."""
        capacity = sum_capacities(self._backend.list_hosts())
        worker_count = self._worker_count or max(1, capacity.core_count)
        groups: dict[str, list[ExperimentSpec]] = defaultdict(list)
        for spec in specs:
            scenario = (
                replace(spec, advisor=AdvisorSpec(kind="scripted")) if _can_share(spec) else spec
            )
            groups[compute_input_digest(scenario, "sim")].append(spec)
        jobs, remaining_count = [], len(specs)
        for group in groups.values():
            max_count = min(_MAX_FORK_COUNT, ceil(_MAX_JOB_DURATION_S / group[0].duration_s))
            while group:
                # Job sizes decrease, so that the workers finish at nearly the same time.
                count = min(max_count, ceil(remaining_count / (1.5 * worker_count)))
                jobs.append(_build_job(group[:count]))
                remaining_count -= len(group[:count])
                del group[:count]
        return jobs

    def _load_results(self, job_directory: Path) -> None:
        self._results |= read_document(job_directory / RESULTS_FILE, RunResults).results


class _Observer(CampaignObserver):
    def __init__(self, directory: Path, report_progress: Callable[[float], None]) -> None:
        self._directory = directory
        self._report_progress = report_progress

    def handle_progress(self, progress: CampaignProgress) -> None:
        self._report_progress(progress.fraction)

    def handle_failure(self, job: Job, failure: JobFailure, will_retry: bool) -> None:
        """Skipping the job could hide the most harmful advice, so the search ends."""
        if not will_retry:
            raise (InputError if failure.is_bad_input else RunError)(
                f"job {job.id} failed: {failure.message}. Its log, if any, is "
                f"{job.get_log_path(self._directory)}. The same command resumes the search"
            )


def remove_metrics(spec: ExperimentSpec) -> ExperimentSpec:
    """No objective reads a plug-in metric, and one may raise on a shortened scenario."""
    return replace(spec, plugins=replace(spec.plugins, metrics=()))


def _can_share(spec: ExperimentSpec) -> bool:
    """Whether the advisor has only phases, none of which makes it fail."""
    advisor = spec.advisor
    can_fail = any(phase.behavior in ("hang", "crash") for phase in advisor.phases)
    return advisor == AdvisorSpec(kind="scripted", phases=advisor.phases) and not can_fail


def _build_job(specs: Sequence[ExperimentSpec]) -> Job:
    digests = [compute_input_digest(spec, "sim") for spec in specs]
    job_id, advisors = hash_table(digests)[:16], [spec.advisor for spec in specs]
    is_shared = _can_share(specs[0]) or advisors[0].kind == "none"
    estimate = estimate_run(specs[0], "sim")
    wall_s = estimate.wall_s * len(specs)
    return Job(
        id=job_id,
        kind="forks" if is_shared else "run",
        directory=f"{RUNS_DIRECTORY}/{job_id}",
        control_directory=None,
        spec=specs[0],
        function=partial(run_forks, specs[0], advisors, report_progress=send_progress)
        if is_shared
        else partial(replace_evidence, digests[0]),
        runtime="sim",
        estimate=replace(
            estimate, wall_s=wall_s, memory_bytes=estimate.memory_bytes * min(len(specs), 2)
        ),
        timeout_s=_TIMEOUT_FACTOR * wall_s + _TIMEOUT_MARGIN_S,
    )
