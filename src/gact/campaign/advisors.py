"""Copies and tries a campaign's advisors before its first job."""

import os
from collections.abc import Sequence
from contextlib import closing
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from gact.advisors.hosting.copies import AdvisorCopier
from gact.advisors.hosting.trial import get_trial_key, try_advisor
from gact.campaign.backends.execution import describe_failure
from gact.campaign.estimates.resources import estimate_run
from gact.campaign.jobs import Job, JobFailure
from gact.errors import GactError
from gact.experiment.variables import HOST_VARIABLES
from gact.runtime.workers.pool import RETRY_COUNT, WorkerPool
from gact.spec.advisor import AdvisorSpec
from gact.system import count_available_cores

_MAX_CONCURRENT_TRIAL_COUNT = 4  # each may load a large model


def select_sent_variables(advisor: AdvisorSpec) -> dict[str, str]:
    """Return the values of `advisor.environment` that replace those of a Ray host."""
    names = os.environ.keys() & set(advisor.environment) - HOST_VARIABLES
    return {name: os.environ[name] for name in names}


def prepare_advisors(
    jobs: Sequence[Job],
    worker_count: int | None,
    copier: AdvisorCopier,
    directory: Path,
    uses_ray: bool = False,
) -> tuple[list[Job], dict[str, JobFailure]]:
    """Like `try_advisors`, but the jobs run copies of the advisors, which are in `directory`."""
    copied_jobs, failed_jobs, failures = [], [], {}
    copy_failures: dict[bytes, JobFailure] = {}  # a large copy is attempted only once
    for job in jobs:
        if (key := get_trial_key(job.spec.advisor)) not in copy_failures:
            try:
                advisor = copier.copy_files(job.spec.advisor, directory)
                copied_jobs.append(replace(job, spec=replace(job.spec, advisor=advisor)))
                continue
            except GactError as error:
                copy_failures[key] = describe_failure(error)
        failed_jobs.append(job)
        failures[job.id] = copy_failures[key]
    copied_jobs, trial_failures = try_advisors(copied_jobs, worker_count, uses_ray)
    jobs_by_id = {job.id: job for job in (*copied_jobs, *failed_jobs)}
    return [jobs_by_id[job.id] for job in jobs], failures | trial_failures


def try_advisors(
    jobs: Sequence[Job], worker_count: int | None, uses_ray: bool = False
) -> tuple[list[Job], dict[str, JobFailure]]:
    """Start each distinct external advisor once.

    Return `jobs` with their advisors' memory, and the failure of each run that would fail, by id.
    """
    keys = {job.id: get_trial_key(job.spec.advisor) for job in jobs if job.spec.advisor.is_external}
    runs = [job for job in jobs if job.kind == "run" and job.id in keys]
    specs = {keys[job.id]: job.spec for job in reversed(runs)}
    count = min(worker_count or count_available_cores(), _MAX_CONCURRENT_TRIAL_COUNT)
    memory_bytes, failures = dict[bytes, int](), dict[bytes, JobFailure]()
    with closing(WorkerPool(count, reuses_workers=True)) as pool:
        tasks = {
            key: pool.submit_task(partial(try_advisor, spec), retry_count=RETRY_COUNT)
            for key, spec in specs.items()
        }
        for key, task in tasks.items():
            if error := task.future.exception():
                failures[key] = describe_failure(error)
            else:
                memory_bytes[key] = task.future.result()

    def add_memory(job: Job) -> Job:
        size_bytes = memory_bytes.get(keys.get(job.id, b""), 0)
        if job.kind == "run" and size_bytes:
            return replace(job, estimate=estimate_run(job.spec, job.runtime, size_bytes))
        return replace(job, advisor_memory_bytes=size_bytes)

    def has_trial_environment(job: Job) -> bool:
        advisor = job.spec.advisor
        host_names = set(advisor.environment) - select_sent_variables(advisor).keys()
        return not uses_ray or job.is_local or not host_names

    failed_runs = (job for job in runs if keys[job.id] in failures and has_trial_environment(job))
    return list(map(add_memory, jobs)), {job.id: failures[keys[job.id]] for job in failed_runs}
