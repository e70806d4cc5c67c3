"""Publishes the outputs of a job atomically and durably."""

import shutil
from collections.abc import Sequence
from pathlib import Path
from tempfile import mkdtemp
from uuid import uuid4

from gact.campaign.backends.archives import Entry, unpack_entries
from gact.campaign.jobs import Job
from gact.campaign.layout import DAMAGED_INFIX, STAGING_DIRECTORY
from gact.durable_files import sync_path
from gact.evidence.layout import REPLICATES_DIRECTORY, VERDICT_FILE


def create_staging_path(campaign_directory: Path) -> Path:
    """Each attempt has its own, so a process of an earlier attempt cannot write into it."""
    return campaign_directory / STAGING_DIRECTORY / uuid4().hex


def publish_directory(job: Job, source: Path, campaign_directory: Path) -> None:
    """Rename the synced `source`. An existing run is damaged, and is kept under a new name."""
    destination = campaign_directory / job.directory
    destination.parent.mkdir(parents=True, exist_ok=True)
    if destination.is_dir():
        prefix = destination.name + DAMAGED_INFIX
        destination.replace(mkdtemp(prefix=prefix, dir=destination.parent))
    source.replace(destination)
    # Another thread may have created an ancestor, and not synced it yet.
    for name in Path(job.directory).parents:
        sync_path(campaign_directory / name)


def publish_entries(job: Job, entries: Sequence[Entry], campaign_directory: Path) -> None:
    """`entries` are the new contents of the job's directory. A verdict is renamed last."""
    staging, destination = (
        create_staging_path(campaign_directory),
        campaign_directory / job.directory,
    )
    try:
        unpack_entries(entries, staging, is_durable=True)
        if job.creates_directory:
            publish_directory(job, staging, campaign_directory)
            return
        names = {entry.name for entry in entries if "/" not in entry.name}
        if job.kind == "verdict":  # it has only links
            shutil.rmtree(destination / REPLICATES_DIRECTORY, ignore_errors=True)
        for group in filter(None, (names - {VERDICT_FILE}, names & {VERDICT_FILE})):
            for name in group:
                (staging / name).replace(destination / name)
            sync_path(destination)
        staging.rmdir()
    except OSError:
        shutil.rmtree(staging, ignore_errors=True)
        raise
