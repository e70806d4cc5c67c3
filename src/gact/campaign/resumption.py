"""Decides whether a plan continues the campaign in a directory, and which jobs remain."""

import os
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from gact.advisors.hosting.copies import AdvisorCopier
from gact.campaign.extension import find_plan_change
from gact.campaign.jobs import Job, build_jobs
from gact.campaign.layout import EXPERIMENTS_DIRECTORY, is_campaign_directory
from gact.campaign.limits import has_other_limits, remove_limits
from gact.campaign.plan import CampaignPlan, PlannedExperiment, read_plan, refresh_digests
from gact.campaign.run_links import list_replicate_owners
from gact.campaign.run_summaries import has_damaged_verdict
from gact.errors import GactError, InputError
from gact.evidence.integrity import list_run_mismatches
from gact.evidence.layout import (
    ADVISED_DIRECTORY,
    CONTROL_DIRECTORY,
    REPLICATES_DIRECTORY,
    VERDICT_FILE,
)
from gact.evidence.manifest import get_versions, read_manifest, read_replay_result
from gact.experiment.integrity import list_mismatches
from gact.experiment.variables import require_equal_variables
from gact.verdict.experiment import find_differing_key, read_verdict
from gact.verdict.results import Verdict
from gact.verdict.timeseries import has_intact_series


def create_copier(plan: CampaignPlan, directory: Path) -> AdvisorCopier:
    """Return a copier that keeps the copies which the results in `directory` have used."""
    copier = AdvisorCopier()
    if is_campaign_directory(directory):
        previous, started_ids = read_plan(directory).experiments, _list_started_ids(directory)
        used_digests = {item.advisor_digest for item in previous if item.id in started_ids}
        for old, new in zip(previous, plan.experiments, strict=False):
            is_equal = old.spec and new.spec and remove_limits(old.spec) == remove_limits(new.spec)
            if new.spec and old.advisor_digest in used_digests and is_equal:
                copier.resume_copy(new.spec.advisor, old.advisor_digest, directory)
    return copier


def require_continuation(plan: CampaignPlan, directory: Path) -> None:
    """Raise InputError if `directory` holds a campaign that `plan` does not continue."""
    if is_campaign_directory(directory):
        previous, started_ids = read_plan(directory), _list_started_ids(directory)
        if find_plan_change(previous, plan, started_ids):
            copier = create_copier(plan, directory)
            plan = refresh_digests(plan, copier, directory)
            if change := find_plan_change(previous, plan, started_ids):
                change += _describe_file_change(previous, plan, copier, directory)
                raise InputError(
                    f"{directory}: cannot resume the campaign, because {change}; "
                    "expected the original inputs, or a new output directory"
                )


def list_unused_variable_names(plan: CampaignPlan, directory: Path) -> set[str]:
    return _list_variable_names(plan.experiments) - _list_used_variable_names(plan, directory)


def _list_used_variable_names(plan: CampaignPlan, directory: Path) -> set[str]:
    """Return the names in `advisor.environment` that an advised run in `directory` has used."""
    return _list_variable_names(list_used_experiments(plan, directory))


def list_used_experiments(plan: CampaignPlan, directory: Path) -> list[PlannedExperiment]:
    """Return those that have an advised run or a verdict in `directory`."""
    started_ids = _list_started_ids(directory)
    # A deleted experiment reuses its pairs, except behind a link, where their names have a digest.
    if not (directory / REPLICATES_DIRECTORY).is_symlink():
        started_ids |= list_replicate_owners(directory)
    return [item for item in plan.experiments if item.id in started_ids]


def _list_variable_names(experiments: Iterable[PlannedExperiment]) -> set[str]:
    advisors = (item.spec.advisor for item in experiments if item.spec)
    return {name for advisor in advisors if advisor.is_external for name in advisor.environment}


def list_remaining_jobs(plan: CampaignPlan, directory: Path) -> list[Job]:
    """Raise InputError if an input changed. An experiment that has a control keeps it."""
    require_continuation(plan, directory)
    require_equal_variables(directory, _list_used_variable_names(plan, directory))
    controlled_ids = {
        name
        for name in _list_started_ids(directory)
        if os.path.lexists(directory / EXPERIMENTS_DIRECTORY / name / CONTROL_DIRECTORY)
    }
    # Only unfinished verdicts need runs, so the traces of finished experiments may be deleted.
    required_ids: set[str] = set()
    remaining_jobs = []
    jobs = {job.id: job for job in build_jobs(plan, controlled_ids)}
    for job in reversed(jobs.values()):
        is_required = job.kind == "verdict" or job.id in required_ids
        if is_required and job.directory == job.control_directory:
            _require_equal_code(directory / job.directory, plan.code_digest)
        if is_required and not is_job_finished(job, directory):
            if job.kind == "verdict" and _lacks_evidence(job, directory):
                remaining_jobs.append(
                    replace(job, replay_id=None, needs_evidence=True, lacks_evidence=True)
                )
                continue
            required_ids.update(
                job_id
                for job_id in job.dependency_ids
                if jobs[job_id].directory != job.control_directory
                or not is_run_retained(jobs[job_id], job, CONTROL_DIRECTORY, directory)
            )
            # A copy of the campaign may have runs in place of links, which only this host can read.
            control = directory / job.directory / CONTROL_DIRECTORY
            is_copied = control.is_dir() and not control.is_symlink()
            needs_evidence = is_copied or has_damaged_verdict(directory / job.directory)
            remaining_jobs.append(replace(job, needs_evidence=needs_evidence))
    return remaining_jobs[::-1]


def _require_equal_code(control_directory: Path, code_digest: str) -> None:
    try:
        versions = read_manifest(control_directory).versions
    except GactError:
        return  # the run is repeated
    if versions.code_digest != code_digest:
        raise InputError(
            f"{control_directory} is a run of other code (gact {versions.gact}); expected "
            f"{control_directory.parent} not to be linked or copied from another version's campaign"
        )


def _list_started_ids(directory: Path) -> set[str]:
    return {path.name for path in directory.glob(f"{EXPERIMENTS_DIRECTORY}/*")}


def _describe_file_change(
    previous: CampaignPlan, current: CampaignPlan, copier: AdvisorCopier, directory: Path
) -> str:
    for old, new in zip(previous.experiments, current.experiments, strict=False):
        digest = old.advisor_digest
        if new.spec and digest and new.advisor_digest not in ("", digest):
            for difference in copier.list_differences(new.spec.advisor, digest, directory):
                return f"; {difference.description}"
    return ""


def is_job_finished(job: Job, campaign_directory: Path) -> bool:
    """A job whose outputs are damaged is not finished, except an advised run with a verdict.

    Repeating that run could replace a failed promise with a pass.
    """
    directory = campaign_directory / job.directory
    if job.kind != "verdict":
        if list_run_mismatches(directory):
            return (
                directory.name == ADVISED_DIRECTORY and (directory.parent / VERDICT_FILE).exists()
            )
        return job.kind == "run" or read_replay_result(directory) is not None
    verdict = _find_verdict(directory)
    if verdict is None or not verdict.is_complete(job.control_directory is not None):
        return False
    if has_other_limits(verdict, job.spec):
        return False
    lacks_replay = job.replay_id and verdict.promises["replay"].status == "not_checked"
    # Without its evidence, the verdict is kept although its series or replay cannot be added.
    return (has_intact_series(directory) and not lacks_replay) or _lacks_evidence(
        job, campaign_directory
    )


def _lacks_evidence(verdict_job: Job, campaign_directory: Path) -> bool:
    """Whether it has a complete verdict whose runs are not intact."""
    verdict = _find_verdict(directory := campaign_directory / verdict_job.directory)
    if verdict is None or not verdict.is_complete(verdict_job.control_directory is not None):
        return False
    return any(list_mismatches(directory, verdict).values())


def is_replicate_finished(job: Job, campaign_directory: Path) -> bool:
    """The pairs of a deleted experiment remain, although its advisor may have been corrected."""
    return is_job_finished(job, campaign_directory) and has_equal_inputs(job, campaign_directory)


def has_equal_inputs(run: Job, campaign_directory: Path) -> bool:
    """Whether the stored run has the settings of `run`, and this code. It needs a manifest."""
    manifest = read_manifest(campaign_directory / run.directory)
    has_equal_code = manifest.versions.code_digest == get_versions().code_digest
    return has_equal_code and not find_differing_key(manifest, run.spec, run.runtime)


def is_run_retained(run: Job, verdict_job: Job, link: str, campaign_directory: Path) -> bool:
    """Whether a damaged verdict must be rebuilt from the existing `run`, even without evidence.

    `link` is the run's path in the experiment. A repetition could remove a harm or a failure.
    """
    directory = campaign_directory / verdict_job.directory
    if not has_damaged_verdict(directory):
        return False
    path = campaign_directory / run.directory
    if not link.endswith(ADVISED_DIRECTORY):
        return not run.is_deterministic_run
    if os.path.lexists(directory / link):
        return True
    try:  # a copy of the campaign may lack its links
        return has_equal_inputs(run, campaign_directory)
    except GactError:
        return path.exists()


def _find_verdict(directory: Path) -> Verdict | None:
    try:
        return read_verdict(directory)
    except GactError:
        return None
