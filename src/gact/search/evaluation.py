"""Runs experiments and their controls as campaign jobs. No input is ever run twice."""

import shutil
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from math import ceil, nan
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from gact.campaign.backends.backend import Backend
from gact.campaign.estimates.resources import estimate_run
from gact.campaign.jobs import Job, JobFailure
from gact.campaign.progress import CampaignProgress
from gact.campaign.scheduling.hosts import sum_capacities
from gact.campaign.scheduling.scheduler import Scheduler
from gact.campaign.scheduling.supervisor import CampaignObserver, Supervisor
from gact.checks.results import RECOVERY_METRICS
from gact.errors import GactError, InputError, RunError
from gact.evidence.documents import hash_table, read_document
from gact.experiment.identity import compute_input_digest
from gact.runtime.workers.child import send_progress
from gact.search.branches import RESULTS_FILE, ForkResult, ForkResults, run_forks
from gact.search.results import MAXIMIZED_METRICS, Objective
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ExperimentSpec, build_control_spec
from gact.verdict.measurements import Measurement, is_comparable, iterate_recovery_pairs

RUNS_DIRECTORY = "runs"
_MAX_FORK_COUNT = 16  # per job; an interruption loses the running jobs
_MAX_JOB_DURATION_S = 600  # of virtual time, beyond which a process's start is negligible
_RETRY_COUNT = 2
# The timeout only ends a hung job. Harmful advice can make a run many times slower than estimated.
_TIMEOUT_FACTOR = 100
_TIMEOUT_MARGIN_S = 900
# By objective: the metric that marks its value as a lower bound.
_OPEN_FLAGS = {"max_commit_gap_ms": "is_commit_gap_open", "max_node_lag_ms": "is_node_lag_open"}


class Pair(Struct, frozen=True):
    spec: ExperimentSpec
    advised: ForkResult
    control: ForkResult
    harm_ratio: float  # above 1 if the advised arm is worse

    @property
    def has_advised_violation(self) -> bool:
        """Whether a promise failed that the control kept."""
        return not self.advised.violations.keys() <= self.control.violations.keys()


class Evaluator:
    def __init__(
        self, directory: Path, backend: Backend, worker_count: int | None, objective: Objective
    ) -> None:
        self.violating_runs: dict[str, tuple[ExperimentSpec, ForkResult]] = {}  # by input digest
        self.used_digests: set[str] = set()
        self._directory = directory
        self._backend = backend
        self._worker_count = worker_count
        self._objective = objective
        self._results: dict[str, ForkResult] = {}
        for path in (directory / RUNS_DIRECTORY).glob("*"):
            with suppress(GactError):  # a damaged result is computed again
                self._load_results(path)

    def evaluate_experiments(
        self, specs: Sequence[ExperimentSpec], report_progress: Callable[[float], None]
    ) -> list[Pair]:
        arms = [arm for spec in specs for arm in (spec, build_control_spec(spec))]
        digests = [compute_input_digest(arm, "sim") for arm in arms]
        runs = dict(zip(digests, arms, strict=True))
        if missing := [arm for digest, arm in runs.items() if digest not in self._results]:
            self._run_jobs(self._build_jobs(missing), report_progress)
        self.used_digests.update(runs)
        for digest, arm in runs.items():
            if self._results[digest].violations:
                self.violating_runs[digest] = arm, self._results[digest]
        results = [self._results[digest] for digest in digests]
        return [
            self._build_pair(spec, advised, control)
            for spec, advised, control in zip(specs, results[::2], results[1::2], strict=True)
        ]

    def _build_pair(self, spec: ExperimentSpec, advised: ForkResult, control: ForkResult) -> Pair:
        """A recovery, gap or lag objective is the longest of the comparable times of both arms.

        Without such a time, it is NaN in both arms, and the harm ratio is 1.
        """
        if (name := self._objective) in RECOVERY_METRICS or name in _OPEN_FLAGS:
            pairs = _list_time_pairs(advised, control, name)
            times = [pair for pair in pairs if is_comparable(*pair)]

            def add_objective(arm: ForkResult, arm_index: int) -> ForkResult:
                time_ms = max((pair[arm_index].value for pair in times), default=nan)
                return replace(arm, metrics={**arm.metrics, name: time_ms})

            advised, control = add_objective(advised, 0), add_objective(control, 1)
            if not times:
                return Pair(spec, advised, control, 1.0)
        return Pair(spec, advised, control, self._compute_harm_ratio(advised, control))

    def _compute_harm_ratio(self, advised: ForkResult, control: ForkResult) -> float:
        """A value below 1, such as no view change, counts as 1."""
        key = self._objective
        ratio = max(advised.metrics[key], 1) / max(control.metrics[key], 1)
        return 1 / ratio if key in MAXIMIZED_METRICS else ratio

    def _build_jobs(self, specs: Sequence[ExperimentSpec]) -> list[Job]:
        """Runs that differ only in their advisor share a job, as far as all cores stay busy."""
        capacity = sum_capacities(self._backend.list_hosts())
        worker_count = self._worker_count or max(1, capacity.core_count)
        groups: dict[str, list[ExperimentSpec]] = defaultdict(list)
        for spec in specs:
            scenario = replace(spec, advisor=AdvisorSpec(kind=spec.advisor.kind))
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

    def _run_jobs(self, jobs: list[Job], report_progress: Callable[[float], None]) -> None:
        for job in jobs:
            shutil.rmtree(self._directory / job.directory, ignore_errors=True)
        scheduler = Scheduler(jobs, _RETRY_COUNT, self._worker_count)
        observer = _Observer(self._directory, report_progress)
        Supervisor(scheduler, self._backend, self._directory, observer).run_jobs()
        for job in jobs:
            self._load_results(self._directory / job.directory)

    def _load_results(self, job_directory: Path) -> None:
        self._results |= read_document(job_directory / RESULTS_FILE, ForkResults).results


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


def _list_time_pairs(
    advised: ForkResult, control: ForkResult, objective: Objective
) -> list[tuple[Measurement, Measurement]]:
    if flag := _OPEN_FLAGS.get(objective):
        time, control_time = (
            Measurement(arm.metrics[objective], window_s=(0, 0), is_open=bool(arm.metrics[flag]))
            for arm in (advised, control)
        )
        return [(time, control_time)]
    pairs = iterate_recovery_pairs(advised.recoveries, control.recoveries, [objective])
    return [(time, control_time) for _, _, time, control_time in pairs]


def _build_job(specs: Sequence[ExperimentSpec]) -> Job:
    job_id = hash_table([compute_input_digest(spec, "sim") for spec in specs])[:16]
    estimate = estimate_run(specs[0], "sim")
    wall_s = estimate.wall_s * len(specs)
    return Job(
        id=job_id,
        kind="forks",
        directory=f"{RUNS_DIRECTORY}/{job_id}",
        control_directory=None,
        spec=specs[0],
        function=partial(
            run_forks, specs[0], [spec.advisor for spec in specs], report_progress=send_progress
        ),
        runtime="sim",
        estimate=replace(
            estimate, wall_s=wall_s, memory_bytes=estimate.memory_bytes * min(len(specs), 2)
        ),
        timeout_s=_TIMEOUT_FACTOR * wall_s + _TIMEOUT_MARGIN_S,
    )
