"""Publishes the outputs of a job atomically and durably."""

from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp

from gact.campaign.jobs import Job
from gact.campaign.layout import DAMAGED_INFIX, STAGING_DIRECTORY
from gact.durable_files import sync_path, sync_tree
from gact.evidence.layout import VERDICT_FILE


def create_staging_directory(campaign_directory: Path) -> TemporaryDirectory[str]:
    """Each attempt has its own, so a process of an earlier attempt cannot write into it."""
    parent = campaign_directory / STAGING_DIRECTORY
    parent.mkdir(exist_ok=True)
    return TemporaryDirectory(prefix="", dir=parent, ignore_cleanup_errors=True)


def publish_outputs(job: Job, staging_directory: Path, campaign_directory: Path) -> None:
    """Move a new run directory as a whole, or else each new file, with the verdict last.

    A run directory at the destination is a damaged one, which is renamed and not deleted.
    """
    source, destination = staging_directory / job.directory, campaign_directory / job.directory
    sync_tree(source)
    paths = [source]
    if not job.creates_directory:
        paths = [path for path in source.rglob("*") if path.is_symlink() or path.is_file()]
    elif destination.is_dir():
        destination.replace(
            mkdtemp(prefix=f"{destination.name}{DAMAGED_INFIX}", dir=destination.parent)
        )
    for is_verdict in (False, True):
        directories: set[Path] = set()
        for path in (path for path in paths if (path.name == VERDICT_FILE) == is_verdict):
            name = path.relative_to(staging_directory)
            (campaign_directory / name).parent.mkdir(parents=True, exist_ok=True)
            path.replace(campaign_directory / name)
            # Another thread may have created an ancestor of a run, and not synced it yet.
            directories.update(name.parents if job.creates_directory else [name.parent])
        for directory in directories:
            sync_path(campaign_directory / directory)
