"""Explains a campaign's worst harms, each in a job of its own and at a bounded cost."""

from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from functools import partial
from itertools import islice
from pathlib import Path

from msgspec.structs import replace

from gact.campaign.jobs import Job, compute_default_timeout_s
from gact.campaign.labels import build_labels
from gact.campaign.layout import STAGING_DIRECTORY
from gact.campaign.outcomes import Outcome, read_outcomes
from gact.campaign.progress import CampaignProgress
from gact.campaign.resources import estimate_run
from gact.campaign.runner import create_backend
from gact.campaign.scheduler import Scheduler
from gact.campaign.supervisor import CampaignObserver, Supervisor
from gact.errors import RunError
from gact.evidence.manifest import get_versions
from gact.explain.planning import estimate_min_cost_s
from gact.explain.results import read_explanation
from gact.explain.runner import DEFAULT_MAX_ARM_COUNT, explain_harm
from gact.report.overview import build_overview
from gact.report.ranking import rank_harms
from gact.runtime.workers.child import send_progress
from gact.runtime.workers.pool import RETRY_COUNT

CPU_LIMIT_S = 45  # per explanation at the end of a campaign, by the estimated cost of its run
_MEMORY_FACTOR = 3  # of a run's, for the checkpoints


class _ProgressObserver(CampaignObserver):
    def __init__(self, report_progress: Callable[[float], None]) -> None:
        self._report_progress = report_progress

    def handle_progress(self, progress: CampaignProgress) -> None:
        self._report_progress(progress.fraction)


def explain_worst_harms(
    directory: Path,
    count: int,
    worker_count: int | None,
    ray_address: str | None = None,
    report_progress: Callable[[float], None] = lambda fraction: None,
    cpu_limit_s: float = CPU_LIMIT_S,
) -> list[str]:
    """Explain the first `count` affordable worst cases of the report. Return a note per failure."""
    directory = directory.absolute()
    if not (tasks := list(islice(_iterate_tasks(directory, cpu_limit_s), count))):
        return [f"no harm can be explained in {cpu_limit_s} CPU-seconds; use `gact explain`"]
    if not (jobs := {job.id: job for job, is_finished in tasks if not is_finished}):
        return []
    scheduler, notes = Scheduler(list(jobs.values()), RETRY_COUNT, worker_count), []
    try:
        with closing(create_backend(get_versions().code_digest, directory, ray_address)) as backend:
            observer = _ProgressObserver(report_progress)
            Supervisor(scheduler, backend, directory, observer, writes_progress=False).run_jobs()
    except RunError as error:  # the campaign's results do not depend on an explanation
        notes.append(str(error))
    with suppress(OSError):
        (directory / STAGING_DIRECTORY).rmdir()
    return notes + [failure.message for failure in scheduler.graph.failures.values()]


def _iterate_tasks(directory: Path, cpu_limit_s: float) -> Iterator[tuple[Job, bool]]:
    outcomes = read_outcomes(directory).outcomes
    labels = build_labels(outcome.experiment for outcome in outcomes)
    outcomes_by_id = {outcome.experiment.id: outcome for outcome in outcomes}
    for finding in build_overview(outcomes, labels).findings:
        # If the worst run is too expensive, one with fewer nodes may show the same harm.
        tasks = (
            _plan_task(outcomes_by_id[item], directory, cpu_limit_s)
            for item in finding.experiment_ids
        )
        yield from islice(filter(None, tasks), 1)


def _plan_task(
    outcome: Outcome, campaign_directory: Path, cpu_limit_s: float
) -> tuple[Job, bool] | None:
    """Return the job, and whether its explanation exists."""
    spec, verdict = outcome.experiment.spec, outcome.verdict
    if spec is None or verdict is None:
        return None
    estimate = estimate_run(spec, "sim")
    cpu_s = verdict.advised.cpu_s if verdict.runtime == "sim" else estimate.wall_s
    arm_count = min(DEFAULT_MAX_ARM_COUNT, cpu_limit_s / max(cpu_s, 1))
    estimate = replace(
        estimate,
        wall_s=arm_count * estimate.wall_s,
        memory_bytes=_MEMORY_FACTOR * estimate.memory_bytes,
        retained_bytes=0,
    )
    for harm in rank_harms(verdict, spec):
        is_harmed = harm.is_confirmed and getattr(verdict, harm.dimension) == "harmed"
        if is_harmed and estimate_min_cost_s(spec, harm) <= arm_count * spec.duration_s:
            job = Job(
                id=f"{outcome.experiment.id}.explain",
                kind="explain",
                directory=str(outcome.directory.relative_to(campaign_directory)),
                control_directory=None,
                spec=spec,
                runtime="sim",
                estimate=estimate,
                timeout_s=compute_default_timeout_s(estimate),
                function=partial(
                    explain_harm, harm=harm, max_arm_count=arm_count, report_progress=send_progress
                ),
            )
            return job, read_explanation(outcome.directory, verdict) is not None
    return None
