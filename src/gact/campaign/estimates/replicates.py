"""The pairs and trials that a verdict will probably request, for estimates of time and disk."""

from math import ceil

from msgspec.structs import replace

from gact.campaign.jobs import Job, build_pair_jobs, build_trial_job
from gact.evidence.forks import iterate_fork_ids
from gact.faults.episodes import plan_forks
from gact.faults.fork_times import group_forks_by_time
from gact.verdict.assessment import count_max_pairs
from gact.verdict.pairs import PairRequest
from gact.verdict.screening import count_required_runs

# The mean cost of an experiment's differences, in both arms, over that of its advised run's forks.
# Noisy differences need more trials. journal/trial-cost.md has the measurements.
_ONE_REGION_TRIAL_RATIO, _MULTI_REGION_TRIAL_RATIO = 1.2, 5.0
_TRIAL_JOB_COUNT = 4


def list_expected_replicates(verdict_job: Job) -> list[Job]:
    """Return the runs that `verdict_job` has not requested yet. Shared runs have equal ids.

    An experiment is expected to need the pairs that it screens, and after a request for a
    difference, half of those that it may still request.
    """
    spec, request = verdict_job.spec, verdict_job.pair_request
    if verdict_job.control_directory is None:
        return []
    settings = spec, spec.verdict, verdict_job.runtime, _can_fork(verdict_job)
    limit, run_count = count_max_pairs(*settings), count_required_runs(*settings)
    last_index = min(run_count - 1, limit)
    if request is not None and request.needed_count > last_index:
        last_index = (request.needed_count + request.max_count) // 2
    first_index = request.needed_count + 1 if request else 1
    request = request or PairRequest(0, limit, spec.duration_s)
    return [
        job
        for index in range(first_index, last_index + 1)
        for job in build_pair_jobs(verdict_job, request, index).values()
    ]


def list_expected_trials(verdict_job: Job) -> list[Job]:
    """Return jobs that stand for the mean cost of its later trials; after a request, half of it."""
    spec = verdict_job.spec
    if verdict_job.control_directory is None or not _can_fork(verdict_job):
        return []
    if not (fork_ids := list(iterate_fork_ids(plan_forks(spec)))):
        return []
    last_us = max(group_forks_by_time(spec, fork_ids))
    job = build_trial_job(verdict_job, verdict_job.directory, spec, fork_ids, last_us)
    has_regions = len(spec.network.resolve_settings().regions) > 1
    ratio = (
        _MULTI_REGION_TRIAL_RATIO if has_regions else _ONE_REGION_TRIAL_RATIO
    ) / _TRIAL_JOB_COUNT
    estimate = replace(
        job.estimate,
        wall_s=ratio * job.estimate.wall_s,
        retained_bytes=ceil(ratio * job.estimate.retained_bytes),
        simulated_s=ratio * job.estimate.simulated_s,
    )
    count = _TRIAL_JOB_COUNT // (2 if verdict_job.trial_requests or verdict_job.pair_request else 1)
    return [replace(job, id=f"{job.id}-{index}", estimate=estimate) for index in range(count)]


def add_expected_replicates(jobs: list[Job], includes_trials: bool = False) -> list[Job]:
    """Return `jobs` in dependency order, with each verdict's expected jobs before it."""
    jobs_by_id: dict[str, Job] = {}
    for job in jobs:
        runs = list_expected_replicates(job) if job.kind == "verdict" else []
        runs += list_expected_trials(job) if job.kind == "verdict" and includes_trials else []
        for run in runs:
            jobs_by_id.setdefault(run.id, replace(run, dependency_ids=job.dependency_ids))
        dependency_ids = *job.dependency_ids, *(run.id for run in runs)
        jobs_by_id[job.id] = replace(job, dependency_ids=dependency_ids)
    return list(jobs_by_id.values())


def _can_fork(verdict_job: Job) -> bool:
    spec = verdict_job.spec
    return verdict_job.runtime == "sim" and spec.advisor.is_isolated and spec.simulator.forks != ()
