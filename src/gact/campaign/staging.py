"""Prepares a job's directory, and publishes its outputs atomically and durably."""

import os
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp

from gact.campaign.jobs import Job, build_pair_jobs
from gact.campaign.layout import STAGING_DIRECTORY
from gact.durable_files import rename_durably, sync_path
from gact.evidence.layout import CONTROL_DIRECTORY, REPLICATES_DIRECTORY
from gact.experiment.output import write_spec_file


def create_staging_directory(campaign_directory: Path) -> TemporaryDirectory[str]:
    """Each attempt has its own, so a process of an earlier attempt cannot write into it."""
    parent = campaign_directory / STAGING_DIRECTORY
    parent.mkdir(exist_ok=True)
    return TemporaryDirectory(prefix="", dir=parent, ignore_cleanup_errors=True)


def prepare_experiment_directory(verdict_job: Job, root_directory: Path) -> None:
    """Complete the layout of `gact run`: the specification, and links to the shared controls."""
    directory = root_directory / verdict_job.directory
    write_spec_file(directory, verdict_job.spec)
    for link in directory.glob(f"{REPLICATES_DIRECTORY}/*"):
        if link.is_symlink():  # an earlier invocation's replicate is verified before it is reused
            link.unlink()
    targets = {directory / CONTROL_DIRECTORY: verdict_job.control_directory}
    if request := verdict_job.pair_request:
        runs = build_pair_jobs(verdict_job, request, request.needed_count)
        targets |= {directory / path: run.directory for path, run in runs.items()}
    for link, target in targets.items():
        if target is not None and not os.path.lexists(link):
            link.parent.mkdir(exist_ok=True)
            link.symlink_to(os.path.relpath(root_directory / target, link.parent))
            sync_path(link.parent)


def publish_path(source: Path, destination: Path) -> None:
    """A run directory at `destination` is a damaged one, which is renamed and not deleted."""
    destination.parent.mkdir(parents=True, exist_ok=True)
    if destination.is_dir():
        destination.replace(mkdtemp(prefix=f"{destination.name}.damaged-", dir=destination.parent))
    rename_durably(source, destination)
