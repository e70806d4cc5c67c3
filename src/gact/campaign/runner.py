"""Runs or resumes a campaign."""

import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from gact.campaign.advisors import prepare_advisors, restore_trials
from gact.campaign.backends.backend import Backend, LocalBackend
from gact.campaign.backends.staging import delete_staged_outputs
from gact.campaign.extension import align_plan
from gact.campaign.jobs import Job
from gact.campaign.layout import (
    LOGS_DIRECTORY,
    MISMATCH_SUFFIX,
    PLAN_BACKUP_FILE,
    PLAN_FILE,
    is_campaign_directory,
)
from gact.campaign.outcomes import read_outcomes
from gact.campaign.plan import CampaignPlan, refresh_digests, write_plan
from gact.campaign.repairs import CampaignRepair
from gact.campaign.resumption import (
    create_copier,
    list_remaining_jobs,
    list_unused_variable_names,
    require_continuation,
)
from gact.campaign.retries import archive_failed_attempts
from gact.campaign.run_links import SharedRuns
from gact.campaign.scheduling.deadline import Deadline, rank_seeds
from gact.campaign.scheduling.scheduler import Scheduler
from gact.campaign.scheduling.supervisor import CampaignObserver, Supervisor
from gact.campaign.store import open_store
from gact.campaign.summary import CampaignSummary, write_results
from gact.errors import EvidenceError, InputError
from gact.evidence.source import store_source
from gact.experiment.output import lock_output_directory
from gact.experiment.variables import store_variables
from gact.runtime.ray_connection import connect_to_ray
from gact.runtime.workers.polars_calls import call_with_polars


def run_campaign(
    plan: CampaignPlan,
    output_directory: str | Path,
    worker_count: int | None = None,
    ray_address: str | None = None,
    observer: CampaignObserver | None = None,
    store_fragment: Callable[..., object] | None = None,
    retry_failed: bool = False,
    store_directory: str | Path | None = None,
    deadline_s: float | None = None,
) -> CampaignSummary:
    """Run the jobs of `plan` that `output_directory` has no results for, and write the tables.

    After each verdict, its worker calls `store_fragment(directory, spec=spec)`, which is pickled.
    With `retry_failed`, it repeats the experiments whose advisor died or hung.
    Campaigns with the same `store_directory` share equal controls and advisor files.
    After `deadline_s` seconds it stops every job. The same call resumes the pending experiments.
    """
    end_s = None if deadline_s is None else time.monotonic() + deadline_s
    require_worker_count(worker_count)
    directory = Path(output_directory).absolute()
    observer = observer or CampaignObserver()
    marker_file = PLAN_BACKUP_FILE if (directory / PLAN_BACKUP_FILE).exists() else PLAN_FILE
    with lock_output_directory(directory, marker_file):
        plan = align_plan(plan, directory)
        copier = create_copier(plan, directory)
        plan = refresh_digests(plan, copier, directory)
        require_continuation(plan, directory)
        if retry_failed:
            archive_failed_attempts(directory)
        read_stored_outcomes = partial(read_outcomes, directory, only_stored_verdicts=True)
        outcomes = read_stored_outcomes().outcomes if is_campaign_directory(directory) else []
        repair = CampaignRepair(directory, outcomes)
        with suppress(OSError):  # the file system may not support symbolic links
            SharedRuns(directory, outcomes).restore_links()
        with suppress(OSError):
            repair.restore_files(copier)
        jobs = [*repair.list_control_jobs(), *list_remaining_jobs(plan, directory)]
        jobs = list({job.id: job for job in jobs}.values())
        repair.delete_damaged_trials(jobs)
        restored = restore_trials(plan, directory)
        with ExitStack() as resources:
            resources.callback(delete_staged_outputs, directory)
            backend = create_backend(plan.code_digest, directory, ray_address if jobs else None)
            resources.callback(backend.close)
            delete_staged_outputs(directory)
            write_plan(directory, plan)
            store_variables(directory, list_unused_variable_names(plan, directory))
            store_source(directory)
            store = open_store(Path(store_directory), directory) if store_directory else None
            restore_run = store.restore_run if store else lambda job: False
            jobs = [job for job in jobs if not restore_run(job)]
            observer.handle_start(sum(job.kind == "verdict" for job in jobs))
            try:
                if jobs:
                    jobs, failures = prepare_advisors(
                        plan,
                        jobs,
                        worker_count,
                        copier,
                        directory,
                        ray_address is not None,
                        restored,
                        end_s,
                    )
                    jobs = [_attach_function(job, store_fragment) for job in jobs]
                    deadline = None if end_s is None else Deadline(end_s, rank_seeds(plan, jobs))
                    scheduler = Scheduler(jobs, plan.retry_count, worker_count, deadline)
                    for job_id, failure in failures.items():
                        if job := scheduler.graph.unfinished.get(job_id):
                            observer.handle_failure(job, failure, False)
                            scheduler.abandon_job(job_id, failure)
                    Supervisor(
                        scheduler, backend, directory, observer, restore_run=restore_run
                    ).run_jobs()
            except BaseException:
                with suppress(OSError):  # a full disk must not replace the original error
                    call_with_polars(partial(write_results, directory))
                raise
        summary = call_with_polars(partial(write_results, directory))
        mismatch_paths = sorted(directory.glob(f"{LOGS_DIRECTORY}/*{MISMATCH_SUFFIX}"))
        if store and not mismatch_paths:
            store.share_outputs()
        shared_runs = SharedRuns(directory, read_stored_outcomes().outcomes)
        shared_runs.delete_unused_pairs()
        shared_runs.delete_unused_checkpoints()
        for path in mismatch_paths:
            raise EvidenceError(
                f"{path}: {path.read_text().strip()}; expected equal digests. A host may be "
                "defective. Run `gact replay` on the stored run, then delete that file and resume"
            )
        if damage := repair.list_remaining_damage():
            advice = (
                "these files cannot be rebuilt. Delete them to keep their verdicts without that "
                "evidence, or delete their experiments' directories to repeat them, and resume"
            )
            raise EvidenceError("\n".join([*damage, advice]))
        return summary


def require_worker_count(worker_count: int | None) -> None:
    if worker_count is not None and worker_count < 1:
        raise InputError(f"worker_count = {worker_count}: expected at least 1, or None")


def _attach_function(job: Job, store_fragment: Callable[..., object] | None) -> Job:
    if job.kind != "verdict" or store_fragment is None:
        return job
    return replace(job, function=partial(store_fragment, spec=job.spec))


def create_backend(code_digest: str, directory: Path, ray_address: str | None) -> Backend:
    if ray_address is None:
        return LocalBackend(directory, code_digest)
    connect_to_ray(ray_address)
    from gact.campaign.backends.ray_backend import RayBackend

    return RayBackend(directory, code_digest)
