"""The job that links an experiment's runs, and requests replicate pairs or writes the verdict."""

import os
from collections.abc import Container
from pathlib import Path

from msgspec import DecodeError
from zstandard import ZstdError

from gact.campaign.jobs import Job, JobContext, JobResult
from gact.campaign.limits import has_other_limits
from gact.campaign.run_links import follow_link, link_runs, store_spec_file
from gact.campaign.run_summaries import (
    has_damaged_verdict,
    read_decided_summaries,
    read_stored_summary,
)
from gact.errors import GactError, InputError
from gact.evidence.layout import (
    ADVISED_DIRECTORY,
    CONTROL_DIRECTORY,
    REPLICATES_DIRECTORY,
    SPEC_FILE,
)
from gact.evidence.manifest import read_replay_result
from gact.experiment.integrity import require_original_controls
from gact.experiment.recheck import (
    read_stored_verdict,
    recheck_experiment,
    require_intact_evidence,
    store_replay_results,
)
from gact.verdict.document import build_verdict
from gact.verdict.experiment import assess_directory, read_verdict, store_assessment
from gact.verdict.recorded import retain_findings
from gact.verdict.summary import ArmSummary, load_summary
from gact.verdict.trials import list_trial_requests


def decide_verdict(job: Job, context: JobContext) -> JobResult:
    try:
        return _assess_runs(job, context)
    except (GactError, OSError, ZstdError, DecodeError):
        if context.has_evidence:
            raise
        return JobResult(is_unfinished=True, needs_evidence=True)


def _assess_runs(job: Job, context: JobContext) -> JobResult:
    root = context.root_directory
    directory = root / job.directory
    control = {CONTROL_DIRECTORY: job.control_directory} if job.control_directory else {}
    link_runs(directory, root, control)
    stored, _ = read_stored_verdict(directory)
    is_extended = stored is not None and has_other_limits(stored, job.spec)
    if stored is not None and stored.control is not None and not is_extended:
        if job.replay_id:
            return JobResult(is_unfinished=True)
        recheck_experiment(directory)  # rebuilds the time series, and keeps every finding
        # It stores nothing if a control was repeated.
        replay = read_replay_result(directory / ADVISED_DIRECTORY)
        lacks_replay = read_verdict(directory).promises["replay"].status == "not_checked"
        if lacks_replay and replay and replay.trace_digest == stored.trace_digest:
            store_replay_results(directory, {ADVISED_DIRECTORY: replay})
        return JobResult()
    pair_directories: dict[str, Path] | None = None
    if is_extended:  # the stored verdict keeps its links until the new one replaces it
        if not job.lacks_evidence:
            pair_directories = {name: root / path for name, path in job.pair_directories.items()}
    else:
        # The pairs of an earlier invocation are not verified. If its verdict is damaged, the links
        # to advised runs are the only record of those that must not be repeated.
        is_damaged = has_damaged_verdict(directory)
        links = directory.glob(f"{REPLICATES_DIRECTORY}/*") if is_damaged else ()
        names = (str(link.relative_to(directory)) for link in links)
        _unlink_pairs(directory, {name for name in names if name.endswith(ADVISED_DIRECTORY)})
        link_runs(directory, root, job.pair_directories)
    # The traces may be deleted after a verdict, which may now be damaged or lack its control.
    summaries = read_decided_summaries(directory, stored)

    def summarize_run(run_directory: Path) -> ArmSummary:
        if summary := summaries.get(os.path.relpath(run_directory, directory)):
            return summary
        return (load_summary if context.has_evidence else read_stored_summary)(run_directory)

    if context.has_evidence:
        require_intact_evidence(directory, None, summaries)
    assessment = assess_directory(
        directory, summarize_run, job.spec.verdict, pair_directories=pair_directories
    )
    if has_damaged_verdict(directory):  # another job may have repeated a control meanwhile
        require_original_controls(directory)
    pair_request, trial_requests = assessment.pair_request, list_trial_requests(assessment)
    if job.lacks_evidence and (pair_request or trial_requests):
        raise InputError(
            "the new limits in [verdict] need further trials, but its evidence is pruned, deleted "
            f"or damaged; delete {job.directory} to repeat the experiment, or use a new output "
            "directory"
        )
    if pair_request or trial_requests or job.replay_id:
        return JobResult(
            is_unfinished=True,
            pair_request=pair_request,
            trial_requests=trial_requests,
            provisional_verdict=retain_findings(stored, build_verdict(assessment)),
        )
    if is_extended:  # it has the earlier limits
        (directory / SPEC_FILE).unlink(missing_ok=True)
    store_spec_file(directory, root, job.spec)
    for name, target in (pair_directories or {}).items():
        if (link := directory / name).is_symlink() and follow_link(link) != target:
            link.unlink()
    link_runs(directory, root, job.pair_directories)
    _unlink_pairs(directory, store_assessment(directory, assessment, stored).evidence_digests)
    return JobResult()


def _unlink_pairs(directory: Path, kept_names: Container[str]) -> None:
    for link in directory.glob(f"{REPLICATES_DIRECTORY}/*"):
        if link.is_symlink() and str(link.relative_to(directory)) not in kept_names:
            link.unlink()
