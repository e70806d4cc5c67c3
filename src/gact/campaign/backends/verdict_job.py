"""The job that links an experiment's runs, and requests replicate pairs or writes the verdict."""

import os
from collections.abc import Container, Mapping
from pathlib import Path

from msgspec import DecodeError
from zstandard import ZstdError

from gact.campaign.jobs import Job, JobContext, JobResult
from gact.checks.run import check_replay
from gact.durable_files import sync_path
from gact.errors import EvidenceError, GactError
from gact.evidence.layout import (
    ARM_SUMMARY_FILE,
    CONTROL_DIRECTORY,
    REPLICATES_DIRECTORY,
    SPEC_FILE,
)
from gact.evidence.manifest import get_versions, read_manifest
from gact.experiment.recheck import read_stored_verdict, recheck_experiment, require_intact_evidence
from gact.spec.loading import format_experiment
from gact.verdict.experiment import assess_directory, store_assessment
from gact.verdict.summary import ArmSummary, load_summary, read_summary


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
    _link_runs(directory, root, control)
    stored, _ = read_stored_verdict(directory)
    if stored is not None and stored.control is not None:
        recheck_experiment(directory)  # rebuilds the time series, and keeps every finding
        return JobResult()
    _unlink_pairs(directory, ())  # those of an earlier invocation are not verified
    _link_runs(directory, root, job.pair_directories)
    if context.has_evidence:
        require_intact_evidence(directory, None)
    assessment = assess_directory(
        directory, load_summary if context.has_evidence else _read_stored_summary
    )
    if assessment.pair_request or job.replay_id:
        return JobResult(is_unfinished=True, pair_request=assessment.pair_request)
    text = format_experiment(job.spec, context.campaign_directory / job.directory)
    (directory / SPEC_FILE).write_text(text, encoding="utf-8")
    sync_path(directory / SPEC_FILE)
    _unlink_pairs(directory, store_assessment(directory, assessment).evidence_digests)
    return JobResult()


def _link_runs(directory: Path, root_directory: Path, targets: Mapping[str, str]) -> None:
    for name, target in targets.items():
        if not os.path.lexists(link := directory / name):
            link.parent.mkdir(exist_ok=True)
            link.symlink_to(os.path.relpath(root_directory / target, link.parent))
            sync_path(link.parent)


def _unlink_pairs(directory: Path, kept_names: Container[str]) -> None:
    for link in directory.glob(f"{REPLICATES_DIRECTORY}/*"):
        if link.is_symlink() and str(link.relative_to(directory)) not in kept_names:
            link.unlink()


def _read_stored_summary(run_directory: Path) -> ArmSummary:

    summary = read_summary(run_directory / ARM_SUMMARY_FILE)
    expected = get_versions().code_digest, read_manifest(run_directory)
    if (summary.code_digest, summary.manifest) != expected:
        raise EvidenceError(f"{run_directory / ARM_SUMMARY_FILE} describes another run")
    summary.promises["replay"] = check_replay(run_directory, summary.manifest)
    return summary
