"""Copies and tries a campaign's advisors before its first job."""

import os
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from concurrent.futures import wait
from contextlib import closing
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from gact.advisors.hosting.copies import AdvisorCopier
from gact.campaign.backends.execution import describe_failure
from gact.campaign.estimates.resources import AdvisorCosts, estimate_run
from gact.campaign.jobs import Job, JobFailure, compute_default_timeout_s
from gact.campaign.layout import EXPERIMENTS_DIRECTORY
from gact.campaign.plan import CampaignPlan, PlannedExperiment
from gact.campaign.resumption import list_used_experiments
from gact.errors import GactError
from gact.experiment.advisor_trials import (
    AdvisorTrial,
    TrialKey,
    apply_trial,
    build_trial_key,
    may_queue,
    needs_latency,
    read_stored_advisor,
    restore_trial,
    run_shared_trial,
)
from gact.experiment.variables import HOST_VARIABLES
from gact.runtime.workers.pool import RETRY_COUNT, WorkerPool
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ExperimentSpec
from gact.system import count_available_cores, measure_available_memory_bytes

_MIN_CONCURRENT_TRIAL_COUNT, _TRIAL_MEMORY_BYTES = 4, 4 << 30  # each may load a large model
_MAX_DEFAULT_BATCH_SIZE = 16  # journal/batch-advisor.md has the cost of each size


def select_sent_variables(advisor: AdvisorSpec) -> dict[str, str]:
    """Return the values of `advisor.environment` that replace those of a Ray host."""
    names = os.environ.keys() & set(advisor.environment) - HOST_VARIABLES
    return {name: os.environ[name] for name in names}


def restore_trials(plan: CampaignPlan, directory: Path) -> dict[TrialKey, AdvisorTrial]:
    """Return what the results in `directory` have used. Raise InputError if a model has changed."""
    groups: dict[TrialKey, list[tuple[ExperimentSpec, AdvisorSpec | None]]] = defaultdict(list)
    for item in list_used_experiments(plan, directory):
        if item.spec and item.spec.advisor.is_external:
            stored = read_stored_advisor(directory / EXPERIMENTS_DIRECTORY / item.id)
            groups[build_trial_key(item.spec)].append((item.spec, stored))

    def rank_run(run: tuple[ExperimentSpec, AdvisorSpec | None]) -> tuple[bool, bool]:
        spec, stored = run
        return stored is not None, stored is not None and stored.latency != spec.advisor.latency

    return {key: restore_trial(*max(runs, key=rank_run), directory) for key, runs in groups.items()}


def prepare_advisors(
    plan: CampaignPlan,
    jobs: Sequence[Job],
    worker_count: int | None,
    copier: AdvisorCopier,
    directory: Path,
    uses_ray: bool = False,
    restored: Mapping[TrialKey, AdvisorTrial] = {},
    end_s: float | None = None,
) -> tuple[list[Job], dict[str, JobFailure]]:
    """Like `try_advisors`, but the jobs run copies of the advisors, which are in `directory`."""
    copied_jobs, failed_jobs, failures = [], [], {}
    copy_failures: dict[bytes, JobFailure] = {}  # a large copy is attempted only once
    for job in jobs:
        if (key := job.spec.advisor.encode_program()) not in copy_failures:
            try:
                trial = restored.get(build_trial_key(job.spec), AdvisorTrial())
                spec = replace(job.spec, advisor=copier.copy_files(job.spec.advisor, directory))
                copied_jobs.append(replace(job, spec=apply_trial(spec, job.runtime, trial)))
                continue
            except GactError as error:
                copy_failures[key] = describe_failure(error)
        failed_jobs.append(job)
        failures[job.id] = copy_failures[key]
    copied_jobs, trial_failures = try_advisors(
        copied_jobs, worker_count, uses_ray, plan.experiments, end_s
    )
    jobs_by_id = {job.id: job for job in (*copied_jobs, *failed_jobs)}
    return [jobs_by_id[job.id] for job in jobs], failures | trial_failures


def try_advisors(
    jobs: Sequence[Job],
    worker_count: int | None,
    uses_ray: bool = False,
    experiments: Sequence[PlannedExperiment] = (),
    end_s: float | None = None,
) -> tuple[list[Job], dict[str, JobFailure]]:
    """Start each distinct external advisor once per cluster size.

    Return `jobs` with the trials' values, and the failure of each run that would fail, by id.
    The trials stop at the deadline `end_s`, by `time.monotonic`, after which no job may start.
    """
    keys = {job.id: build_trial_key(job.spec) for job in jobs if job.spec.advisor.is_external}
    runs = [job for job in jobs if job.kind == "run" and job.id in keys]
    specs: dict[TrialKey, list[ExperimentSpec]] = defaultdict(list)
    for job in runs:
        specs[keys[job.id]].append(job.spec)
    measured_keys = {keys[job.id] for job in runs if needs_latency(job.spec, job.runtime)}
    if len(runs) > 1:
        measured_keys |= {keys[job.id] for job in runs if may_queue(job.spec, job.runtime)}
    uses_gpu = any(job.spec.advisor.gpu_count for job in runs)
    count = 0 if uses_gpu else measure_available_memory_bytes() // _TRIAL_MEMORY_BYTES
    count = min(worker_count or count_available_cores(), max(count, _MIN_CONCURRENT_TRIAL_COUNT))
    count = min([count, *(job.spec.advisor.get_run_limit(job.runtime) or count for job in runs)])
    trials, failures = dict[TrialKey, AdvisorTrial](), dict[TrialKey, JobFailure]()
    # A measurement has the host, and any model server, to itself.
    with closing(WorkerPool(1 if measured_keys else count, reuses_workers=True)) as pool:
        tasks = {
            key: pool.submit_task(
                partial(
                    run_shared_trial,
                    group,
                    key in measured_keys,
                    _select_batch_size(experiments, group[0]),
                ),
                retry_count=RETRY_COUNT,
            )
            for key, group in specs.items()
        }
        timeout_s = None if end_s is None else max(0, end_s - time.monotonic())
        done, _ = wait([task.future for task in tasks.values()], timeout_s)
        for key, task in (item for item in tasks.items() if item[1].future in done):
            if error := task.future.exception():
                failures[key] = describe_failure(error)
            else:
                trials[key] = task.future.result()

    def complete_job(job: Job) -> Job:
        if job.id not in keys:
            return job
        if keys[job.id] in failures and needs_latency(job.spec, job.runtime):
            # It may start on a Ray host, and nothing is known of its response time.
            advisor = replace(job.spec.advisor, latency="measured")
            return replace(job, spec=replace(job.spec, advisor=advisor))
        trial = trials.get(keys[job.id], AdvisorTrial())
        return _apply_costs(replace(job, spec=apply_trial(job.spec, job.runtime, trial)), trial)

    def has_trial_environment(job: Job) -> bool:
        advisor = job.spec.advisor
        host_names = set(advisor.environment) - select_sent_variables(advisor).keys()
        return not uses_ray or job.is_local or not (host_names or advisor.gpu_count)

    failed_runs = (job for job in runs if keys[job.id] in failures and has_trial_environment(job))
    return list(map(complete_job, jobs)), {job.id: failures[keys[job.id]] for job in failed_runs}


def _select_batch_size(experiments: Sequence[PlannedExperiment], spec: ExperimentSpec) -> int:
    """Return a power of two that the runs can fill. It depends on the plan alone, not on hosts."""
    model = spec.advisor.target, spec.advisor.options
    advisors = [item.spec.advisor for item in experiments if item.spec]
    count = sum(item.is_external and (item.target, item.options) == model for item in advisors)
    limit = min(count, spec.advisor.max_concurrent_run_count or count, _MAX_DEFAULT_BATCH_SIZE)
    return 1 << (max(1, limit).bit_length() - 1)


def _apply_costs(job: Job, trial: AdvisorTrial) -> Job:
    """A default timeout grows with the estimate."""
    lone_ms = trial.latency.p50_ms if trial.latency and may_queue(job.spec, job.runtime) else None
    costs = AdvisorCosts(trial.memory_bytes, trial.batch_s, lone_ms)
    estimate = estimate_run(job.spec, job.runtime, costs)
    job = replace(job, advisor_costs=costs)
    if job.run_timeout_s == compute_default_timeout_s(estimate_run(job.spec, job.runtime)):
        job = replace(job, run_timeout_s=compute_default_timeout_s(estimate))
    return (
        replace(job, estimate=estimate, timeout_s=job.run_timeout_s) if job.kind == "run" else job
    )
