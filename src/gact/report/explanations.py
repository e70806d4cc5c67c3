"""Explains a campaign's worst harms, each in a job of its own and at a bounded cost."""

from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from functools import partial
from itertools import islice
from pathlib import Path
from typing import cast

from msgspec.structs import replace

from gact.campaign.analysis.labels import build_labels
from gact.campaign.estimates.resources import estimate_run
from gact.campaign.jobs import Job, compute_default_timeout_s
from gact.campaign.layout import STAGING_DIRECTORY
from gact.campaign.outcomes import ExperimentOutcome, OutcomeSet
from gact.campaign.progress import CampaignProgress
from gact.campaign.runner import create_backend
from gact.campaign.scheduling.scheduler import Scheduler
from gact.campaign.scheduling.supervisor import CampaignObserver, Supervisor
from gact.errors import RunError
from gact.evidence.manifest import get_versions
from gact.explain.planning import estimate_min_cost_s
from gact.explain.results import Explanation, read_explanation
from gact.explain.runner import DEFAULT_MAX_ARM_COUNT, explain_harm
from gact.report.ranking import rank_harms
from gact.report.worst_cases import list_worst_cases
from gact.runtime.workers.child import send_progress
from gact.runtime.workers.pool import WorkerPool
from gact.system import count_available_cores

CPU_LIMIT_S = 45  # per explanation at the end of a campaign, by the estimated cost of its run
MAX_EXPLANATION_S = 3 * CPU_LIMIT_S
_RETRY_COUNT = 1
_MEMORY_FACTOR = 3  # of a run's, for the checkpoints


class _ProgressObserver(CampaignObserver):
    def __init__(self, report_progress: Callable[[float], None]) -> None:
        self._report_progress = report_progress

    def handle_progress(self, progress: CampaignProgress) -> None:
        self._report_progress(progress.fraction)


def explain_worst_harms(
    outcome_set: OutcomeSet,
    directory: Path,
    count: int | None,
    worker_count: int | None,
    ray_address: str | None,
    report_progress: Callable[[float], None],
    max_arm_count: float | None = None,
) -> tuple[list[ExperimentOutcome], list[str]]:
    """Explain the first `count` worst cases of the report. Return them, and a note per failure.

    Without `max_arm_count`, each may cost CPU_LIMIT_S, and existing explanations are kept.
    """
    cases = list(islice(_iterate_cases(outcome_set.outcomes, directory, max_arm_count), count))
    if not cases and max_arm_count is None:
        return [], [f"no harm can be explained in {CPU_LIMIT_S} CPU-seconds; use `gact explain`"]
    outcomes = {job.id: outcome for outcome, job in cases}
    jobs = {job.id: job for outcome, job in cases if max_arm_count or not _is_explained(outcome)}
    scheduler, notes = Scheduler(list(jobs.values()), _RETRY_COUNT, worker_count), []
    if jobs:
        try:
            _run_jobs(scheduler, directory.absolute(), ray_address, report_progress)
        except RunError as error:  # the campaign's results do not depend on an explanation
            notes.append(str(error))
    failures = scheduler.graph.failures
    explained = [outcome for job_id, outcome in outcomes.items() if job_id not in failures]
    return explained, notes + [failure.message for failure in failures.values()]


def compute_worst_explanations(
    outcome_set: OutcomeSet,
    directory: Path,
    count: int | None,
    worker_count: int | None,
    max_arm_count: float,
) -> dict[str, Explanation]:
    """For read-only results, in which a job cannot store its explanation. The keys are ids."""
    cases = list(islice(_iterate_cases(outcome_set.outcomes, directory, max_arm_count), count))
    with closing(WorkerPool(worker_count or count_available_cores())) as pool:
        tasks = {
            outcome.experiment.id: pool.submit_task(
                partial(job.function, outcome.directory), None, job.timeout_s, _RETRY_COUNT
            )
            for outcome, job in cases
            if job.function is not None
        }
        return {name: cast(Explanation, task.future.result()) for name, task in tasks.items()}


def _run_jobs(
    scheduler: Scheduler,
    directory: Path,
    ray_address: str | None,
    report_progress: Callable[[float], None],
) -> None:
    observer = _ProgressObserver(report_progress)
    with closing(create_backend(get_versions().code_digest, directory, ray_address)) as backend:
        Supervisor(scheduler, backend, directory, observer, writes_progress=False).run_jobs()
    with suppress(OSError):
        (directory / STAGING_DIRECTORY).rmdir()


def _is_explained(outcome: ExperimentOutcome) -> bool:
    explanation = outcome.verdict and read_explanation(outcome.directory, outcome.verdict)
    return bool(explanation and explanation.harm and explanation.harm.is_confirmed)


def _iterate_cases(
    outcomes: list[ExperimentOutcome], directory: Path, max_arm_count: float | None
) -> Iterator[tuple[ExperimentOutcome, Job]]:
    labels = build_labels(outcome.experiment for outcome in outcomes)
    outcomes_by_id = {outcome.experiment.id: outcome for outcome in outcomes}
    for finding in list_worst_cases(outcomes, labels):
        # If the worst run is too expensive, one with fewer nodes may show the same harm.
        for outcome in map(outcomes_by_id.__getitem__, finding.experiment_ids):
            if job := _build_job(outcome, directory, max_arm_count):
                yield outcome, job
                break


def _build_job(
    outcome: ExperimentOutcome, directory: Path, max_arm_count: float | None
) -> Job | None:
    spec, verdict = outcome.experiment.spec, outcome.verdict
    if spec is None or verdict is None:
        return None
    run = estimate_run(spec, "sim")
    cpu_s = verdict.advised.cpu_s if verdict.runtime == "sim" else run.wall_s
    arm_count = max_arm_count or min(DEFAULT_MAX_ARM_COUNT, CPU_LIMIT_S / max(cpu_s, 1))
    estimate = replace(
        run,
        wall_s=arm_count * run.wall_s,
        memory_bytes=_MEMORY_FACTOR * run.memory_bytes,
        retained_bytes=0,
    )
    for harm in rank_harms(verdict, spec):
        is_harmed = harm.is_confirmed and getattr(verdict, harm.dimension) == "harmed"
        is_affordable = estimate_min_cost_s(spec, harm) <= arm_count * spec.duration_s
        if is_harmed and (max_arm_count or is_affordable):
            return Job(
                id=f"{outcome.experiment.id}.explain",
                kind="explain",
                directory=str(outcome.directory.relative_to(directory)),
                control_directory=None,
                spec=spec,
                runtime="sim",
                estimate=estimate,
                timeout_s=compute_default_timeout_s(estimate)
                if max_arm_count
                else MAX_EXPLANATION_S,
                function=partial(
                    explain_harm, harm=harm, max_arm_count=arm_count, report_progress=send_progress
                ),
            )
    return None
