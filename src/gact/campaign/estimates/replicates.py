"""The replicate runs that a verdict will probably request, for estimates of time and disk."""

from msgspec.structs import replace

from gact.campaign.jobs import Job, build_pair_jobs
from gact.verdict.assessment import MAX_PAIR_COUNTS
from gact.verdict.pairs import PairRequest
from gact.verdict.screening import count_required_runs


def list_expected_replicates(verdict_job: Job) -> list[Job]:
    """Return the runs that `verdict_job` has not requested yet. Shared runs have equal ids.

    An experiment is expected to need the pairs that it screens, and after a request for a
    difference, half of those that it may still request.
    """
    spec, request = verdict_job.spec, verdict_job.pair_request
    if verdict_job.control_directory is None:
        return []
    limit = spec.verdict.max_replicate_count
    limit = MAX_PAIR_COUNTS[verdict_job.runtime] if limit is None else limit
    can_copy = spec.advisor.is_isolated or not spec.advisor.is_external
    can_fork = verdict_job.runtime == "sim" and can_copy and spec.simulator.forks != ()
    run_count = count_required_runs(spec, spec.verdict, verdict_job.runtime, can_fork)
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


def add_expected_replicates(jobs: list[Job]) -> list[Job]:
    """Return `jobs` in dependency order, with each verdict's expected runs before it."""
    jobs_by_id: dict[str, Job] = {}
    for job in jobs:
        runs = list_expected_replicates(job) if job.kind == "verdict" else []
        for run in runs:
            jobs_by_id.setdefault(run.id, replace(run, dependency_ids=job.dependency_ids))
        dependency_ids = *job.dependency_ids, *(run.id for run in runs)
        jobs_by_id[job.id] = replace(job, dependency_ids=dependency_ids)
    return list(jobs_by_id.values())
