"""The replicate runs that a verdict will probably request, for estimates of time and disk."""

from msgspec.structs import replace

from gact.campaign.jobs import Job, build_pair_jobs
from gact.spec.experiment import ExperimentSpec
from gact.verdict.assessment import MAX_PAIR_COUNTS
from gact.verdict.pairs import PairRequest
from gact.verdict.phases import list_phases


def list_expected_replicates(verdict_job: Job) -> list[Job]:
    """Return the runs that `verdict_job` has not requested yet. Shared runs have equal ids.

    Only a harm ends the pairs of a risky experiment early. Any other experiment is expected to need
    none at first, and after a request, half of those that it may still request.
    """
    spec, request = verdict_job.spec, verdict_job.pair_request
    if verdict_job.control_directory is None:
        return []
    if _is_risky(spec):
        limit = spec.verdict.max_replicate_count
        last_index = MAX_PAIR_COUNTS[verdict_job.runtime] if limit is None else limit
        request = request or PairRequest(0, last_index, spec.duration_s)
    elif request is not None:
        last_index = (request.needed_count + request.max_count) // 2
    else:
        return []
    return [
        job
        for index in range(request.needed_count + 1, last_index + 1)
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


def _is_risky(spec: ExperimentSpec) -> bool:
    """Whether advice meets a disturbance under a weakened guard."""
    is_weakened = spec.guard.level != "full" or bool(spec.guard.disabled_rules)
    is_advised = spec.advisor.kind != "none"
    return is_weakened and is_advised and not all(phase.is_quiet for phase in list_phases(spec))
