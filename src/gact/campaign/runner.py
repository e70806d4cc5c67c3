"""Runs or resumes a campaign."""

import shutil
from contextlib import suppress
from pathlib import Path

from gact.campaign.advisors import copy_advisors, try_advisors
from gact.campaign.backend import Backend, LocalBackend
from gact.campaign.layout import PLAN_BACKUP_FILE, PLAN_FILE, STAGING_DIRECTORY
from gact.campaign.plan import CampaignPlan, refresh_digests, write_plan
from gact.campaign.resumption import create_copier, list_remaining_jobs
from gact.campaign.scheduler import Scheduler
from gact.campaign.summary import CampaignSummary, write_results
from gact.campaign.supervisor import CampaignObserver, Supervisor
from gact.evidence.source import store_source
from gact.experiment.output import lock_output_directory
from gact.runtime.ray_connection import connect_to_ray


def run_campaign(
    plan: CampaignPlan,
    output_directory: str | Path,
    worker_count: int | None = None,
    ray_address: str | None = None,
    observer: CampaignObserver | None = None,
) -> CampaignSummary:
    """Run the jobs of `plan` that `output_directory` has no results for, and write the tables."""
    directory = Path(output_directory).absolute()
    observer = observer or CampaignObserver()
    marker_file = PLAN_BACKUP_FILE if (directory / PLAN_BACKUP_FILE).exists() else PLAN_FILE
    with lock_output_directory(directory, marker_file):
        copier = create_copier(plan, directory)
        plan = refresh_digests(plan, copier, directory)
        jobs = list_remaining_jobs(plan, directory)
        backend = create_backend(plan.code_digest, directory, ray_address if jobs else None)
        jobs = [backend.adapt_job(job) for job in jobs]
        shutil.rmtree(directory / STAGING_DIRECTORY, ignore_errors=True)
        write_plan(directory, plan)
        jobs = copy_advisors(jobs, copier, directory)
        store_source(directory)
        observer.handle_start(sum(job.kind == "verdict" for job in jobs))
        try:
            if jobs:
                scheduler = Scheduler(jobs, plan.retry_count, worker_count)
                for job_id, failure in try_advisors(jobs, worker_count).items():
                    observer.handle_failure(scheduler.unfinished[job_id], failure, False)
                    scheduler.abandon_job(scheduler.unfinished[job_id], failure)
                Supervisor(scheduler, backend, directory, observer).run_jobs()
        except BaseException:
            with suppress(OSError):  # a full disk must not replace the original error
                write_results(directory)
            raise
        finally:
            backend.close()
            shutil.rmtree(directory / STAGING_DIRECTORY, ignore_errors=True)
        return write_results(directory)


def create_backend(code_digest: str, directory: Path, ray_address: str | None) -> Backend:
    if ray_address is None:
        return LocalBackend(directory, code_digest)
    connect_to_ray(ray_address)
    from gact.campaign.ray_backend import RayBackend

    return RayBackend(directory, code_digest)
