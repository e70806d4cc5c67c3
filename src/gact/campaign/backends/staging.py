"""Publishes the outputs of a job atomically and durably."""

import errno
import shutil
from collections.abc import Sequence
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp
from uuid import uuid4

from msgspec import DecodeError
from msgspec.structs import replace
from zstandard import ZstdError

from gact.advisors.hosting.copies import COPIES_DIRECTORY
from gact.campaign.backends.archives import Entry, unpack_entries
from gact.campaign.jobs import Job
from gact.campaign.layout import DAMAGED_INFIX, STAGING_DIRECTORY
from gact.durable_files import sync_path, sync_tree, write_durably
from gact.errors import GactError
from gact.evidence.documents import write_document
from gact.evidence.integrity import compute_run_digest
from gact.evidence.layout import (
    ARM_SUMMARY_FILE,
    MANIFEST_FILE,
    REPETITION_FILE,
    REPLICATES_DIRECTORY,
    TRIALS_DIRECTORY,
    VERDICT_FILE,
)
from gact.evidence.manifest import Manifest, read_manifest
from gact.experiment.trials import publish_trials
from gact.verdict.summary import read_summary, write_summary


def create_staging_path(campaign_directory: Path) -> Path:
    """Each attempt has its own, so a process of an earlier attempt cannot write into it."""
    return campaign_directory / STAGING_DIRECTORY / uuid4().hex


def delete_staged_outputs(campaign_directory: Path) -> None:
    copies = campaign_directory.glob(f"*/{_compute_copy_prefix(campaign_directory)}*")
    for path in (campaign_directory / STAGING_DIRECTORY, *copies):
        shutil.rmtree(path, ignore_errors=True)


def _compute_copy_prefix(campaign_directory: Path) -> str:
    """It differs between the campaigns that share a linked directory, even on several hosts."""
    identity = str(campaign_directory.resolve()), campaign_directory.stat().st_ino
    return f".{STAGING_DIRECTORY}-{sha256(ascii(identity).encode()).hexdigest()[:16]}."


def publish_directory(job: Job, source: Path, campaign_directory: Path) -> None:
    """Move the synced `source`. An existing run is damaged, and is kept under a new name."""
    destination = campaign_directory / job.directory
    destination.parent.mkdir(parents=True, exist_ok=True)
    if destination.is_dir():
        if not _restore_manifest(destination, source):
            write_durably(source / REPETITION_FILE, b"")
        elif (destination / TRIALS_DIRECTORY).is_dir():  # other verdicts have used them
            sync_tree(shutil.copytree(destination / TRIALS_DIRECTORY, source / TRIALS_DIRECTORY))
    elif job.is_repetition:
        write_durably(source / REPETITION_FILE, b"")
    try:
        _rename_run(source, destination)
    except OSError as error:
        if error.errno != errno.EXDEV:
            raise
        prefix = _compute_copy_prefix(campaign_directory)
        with TemporaryDirectory(prefix=prefix, dir=destination.parent) as parent:
            sync_tree(copy := shutil.copytree(source, Path(parent, destination.name)))
            _rename_run(copy, destination)
        shutil.rmtree(source, ignore_errors=True)
    # Another thread may have created an ancestor, and not synced it yet.
    for name in Path(job.directory).parents:
        sync_path(campaign_directory / name)


def _rename_run(source: Path, destination: Path) -> None:
    """Raise EXDEV before an existing `destination` is renamed, so it remains during the copy."""
    try:
        source.replace(destination)
    except OSError as error:
        if error.errno == errno.EXDEV or not destination.is_dir():
            raise
        prefix = destination.name + DAMAGED_INFIX
        destination.replace(mkdtemp(prefix=prefix, dir=destination.parent))
        source.replace(destination)


def _restore_manifest(damaged: Path, repeated: Path) -> bool:
    """Verdicts bind a manifest with its wall times, so equal evidence keeps the original one.

    Return whether it did. A live run never has equal evidence.
    """
    with suppress(GactError, FileNotFoundError, ZstdError, DecodeError):
        try:
            original = read_manifest(damaged)
        except GactError:
            original = read_summary(damaged / ARM_SUMMARY_FILE).manifest
        current = read_manifest(repeated)
        if (original.spec, original.file_digests) == (current.spec, current.file_digests):
            write_document(repeated / MANIFEST_FILE, original)
            _update_summary(repeated, original)
            return True
    return False


def _update_summary(run: Path, manifest: Manifest) -> None:
    """Make the stored summary describe the restored `manifest`, of which it is the backup."""
    with suppress(FileNotFoundError):
        summary = read_summary(run / ARM_SUMMARY_FILE)
        metrics = replace(
            summary.metrics, cpu_s=round(manifest.cpu_s, 3), wall_s=round(manifest.wall_s, 3)
        )
        digest = compute_run_digest(run)
        summary = replace(summary, manifest=manifest, evidence_digest=digest, metrics=metrics)
        write_summary(run / ARM_SUMMARY_FILE, summary)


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
        if job.kind == "trials":
            publish_trials(staging, destination)
            shutil.rmtree(staging)
            return
        names = {entry.name for entry in entries if "/" not in entry.name}
        if job.kind == "verdict":
            for name in (REPLICATES_DIRECTORY, COPIES_DIRECTORY):  # they have only links
                shutil.rmtree(destination / name, ignore_errors=True)
        for group in filter(None, (names - {VERDICT_FILE}, names & {VERDICT_FILE})):
            for name in group:
                (staging / name).replace(destination / name)
            sync_path(destination)
        staging.rmdir()
    except OSError:
        shutil.rmtree(staging, ignore_errors=True)
        raise
