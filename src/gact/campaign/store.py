"""A content-addressed store through which campaigns share equal controls and advisor files.

advisor-objects/DIGEST-MODE    a file of an advisor's copy
run-objects/KEY/DIGEST-MODE    a file of the control with these inputs
run-objects/KEY/index.json     the paths of that control's files

Each is a hard link to a file of a result directory, so no result depends on the store. Every use
verifies the content, so the store needs neither a lock nor syncing.
"""

import logging
import os
import shutil
import stat
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from gact.advisors.hosting.copies import COPIES_DIRECTORY
from gact.campaign.backends.staging import (
    create_staging_path,
    delete_staged_outputs,
    publish_directory,
)
from gact.campaign.jobs import Job
from gact.campaign.layout import CONTROLS_DIRECTORY, DAMAGED_INFIX
from gact.campaign.run_links import list_deleted_runs
from gact.campaign.run_summaries import find_stored_summary
from gact.durable_files import rename_durably, sync_tree
from gact.errors import EvidenceError, GactError, InputError
from gact.evidence.documents import SealedDocument, hash_table, read_document, write_document
from gact.evidence.forks import list_trial_directories
from gact.evidence.integrity import list_run_mismatches
from gact.evidence.layout import (
    CHECKPOINTS_DIRECTORY,
    PRUNED_FILE,
    REPETITION_FILE,
    REPLAY_RESULT_FILE,
    REPLICATES_DIRECTORY,
    TRIALS_DIRECTORY,
)
from gact.evidence.manifest import Versions, get_versions, read_manifest
from gact.experiment.identity import compute_input_digest
from gact.pinning.fingerprints import hash_file
from gact.pinning.index import read_index
from gact.spec.experiment import ExperimentSpec, Runtime
from gact.spec.output_directories import STORE_MARKER_FILE

_DEFAULT_NAME = ".gact-store"
_RUNS_DIRECTORY = "run-objects"
_ADVISORS_DIRECTORY = "advisor-objects"
_INDEX_FILE = "index.json"
# A campaign adds them to a finished run. Only the complete trials among them are shared.
_UNSHARED_NAMES = (
    PRUNED_FILE,
    REPETITION_FILE,
    REPLAY_RESULT_FILE,
    CHECKPOINTS_DIRECTORY,
    TRIALS_DIRECTORY,
)
_logger = logging.getLogger(__name__)


class RunIndex(SealedDocument, kw_only=True):
    FIRST_SEALED_VERSION = 1

    object_names: dict[str, str]  # by the path in the run directory


class CampaignStore:
    """One campaign's use of the store at `root`. A failure of it only costs time or space."""

    def __init__(self, root: Path, campaign_directory: Path) -> None:
        self._root, self._directory = root, campaign_directory
        self._deleted_runs = list_deleted_runs(campaign_directory)

    def restore_run(self, job: Job) -> bool:
        """Publish the stored result of `job` in the campaign, and return whether there was one."""
        key = _compute_key(job.spec, job.runtime, get_versions())
        # A run that no control is compared with has no forks.
        if job.kind != "run" or job.control_directory is None or key is None:
            return False
        entry = self._root / _RUNS_DIRECTORY / key
        if not (entry / _INDEX_FILE).exists():
            return False
        staging = create_staging_path(self._directory)
        try:
            if job.directory not in self._deleted_runs:  # a user deletes a run to repeat it
                _link_run(entry, staging)
                publish_directory(job, staging, self._directory)
                return True
        except (GactError, OSError):
            shutil.rmtree(staging, ignore_errors=True)
        shutil.rmtree(entry, ignore_errors=True)  # `share_outputs` stores the recomputed run
        return False

    def share_outputs(self) -> None:
        """Add the campaign's controls and advisors, and replace duplicates by links.

        Call it after the last job, so that no advisor runs from a file of another campaign.
        """
        if not _prepare_root(self._root):  # it may have been deleted meanwhile
            return
        delete_unused_entries(self._root)
        errors = []
        for parent, share_directory in (
            (CONTROLS_DIRECTORY, self._share_run),
            (REPLICATES_DIRECTORY, self._share_run),
            (COPIES_DIRECTORY, self._share_copy),
        ):
            for directory in sorted(self._directory.glob(f"{parent}/[!.]*")):
                try:
                    with suppress(GactError):  # a damaged directory is not shared
                        share_directory(directory)
                except OSError as error:
                    errors.append(error)
        delete_staged_outputs(self._directory)
        if errors:
            _logger.warning("note: some results are not in %r: %s", str(self._root), errors[0])

    def _share_run(self, run: Path) -> None:
        if (key := _read_key(run)) is None or DAMAGED_INFIX in run.name:
            return
        entry = self._root / _RUNS_DIRECTORY / key
        directories = run, *list_trial_directories(run)
        paths = [path for directory in directories for path in _iterate_files(directory)]
        files = {path.relative_to(run).as_posix(): path for path in paths}
        with suppress(GactError):  # a campaign may have added trials to a stored run
            if files.keys() <= read_document(entry / _INDEX_FILE, RunIndex).object_names.keys():
                return
        if any(map(list_run_mismatches, directories)):
            return
        if find_stored_summary(run) is not None:  # otherwise its checkers have failed
            names = {name: self._share_file(path, entry) for name, path in files.items()}
            write_document(entry / _INDEX_FILE, RunIndex(object_names=names))

    def _share_copy(self, root: Path) -> None:
        for name in read_index(root).file_digests:
            self._share_file(root / name, self._root / _ADVISORS_DIRECTORY)

    def _share_file(self, path: Path, object_directory: Path) -> str:
        """Make `path` and the object with its content one file. Return the object's name."""
        stored = object_directory / _compute_object_name(path)
        if stored.exists() and stored.samefile(path):
            return stored.name
        (link := create_staging_path(self._directory)).parent.mkdir(exist_ok=True)
        try:
            with suppress(OSError):  # it may be absent, or have the maximum number of links
                link.hardlink_to(stored)
            if link.exists() and _compute_object_name(link) == stored.name:
                rename_durably(link, path)
            else:
                object_directory.mkdir(parents=True, exist_ok=True)
                stored.unlink(missing_ok=True)
                with suppress(FileExistsError):  # another campaign has just added it
                    stored.hardlink_to(path)
        finally:
            link.unlink(missing_ok=True)
        return stored.name


def get_default_store_directory(campaign_directory: Path) -> Path:
    """A sibling is on the campaign's file system, which hard links require."""
    return campaign_directory.resolve().parent / _DEFAULT_NAME


def open_store(root: Path, campaign_directory: Path) -> CampaignStore | None:
    return CampaignStore(root, campaign_directory) if _prepare_root(root) else None


def _prepare_root(root: Path) -> bool:
    """Return False if `root` is not writable, or if another user could put results there."""
    try:
        root.mkdir(0o700, parents=True, exist_ok=True)
        names = set(os.listdir(root)) - {_RUNS_DIRECTORY, _ADVISORS_DIRECTORY}
        if names and STORE_MARKER_FILE not in names:
            raise InputError(f"{root} holds other files; expected a store or an empty directory")
        status = root.stat()
        if status.st_uid != os.geteuid() or status.st_mode & (stat.S_IWGRP | stat.S_IWOTH):
            raise PermissionError("other users may write there")
        (root / STORE_MARKER_FILE).touch()
    except OSError as error:
        _logger.warning("note: the store %r is not used: %s", str(root), error)
        return False
    return True


def delete_unused_entries(root: Path) -> None:
    """Delete the advisor files that no result directory has, and the runs that none has whole."""
    if not os.path.exists(root / STORE_MARKER_FILE):
        return
    for path in root.glob(f"{_ADVISORS_DIRECTORY}/*"):
        with suppress(OSError):
            if path.stat().st_nlink == 1:
                path.unlink()
    for entry in root.glob(f"{_RUNS_DIRECTORY}/*"):
        with suppress(OSError):
            if any(x.stat().st_nlink == 1 for x in entry.iterdir() if x.name != _INDEX_FILE):
                shutil.rmtree(entry)


def _compute_key(spec: ExperimentSpec, runtime: Runtime, versions: Versions) -> str | None:
    """Return None unless `spec`, which embeds its input files, and `versions` determine the run.

    A plug-in may read any file, variable or installed package.
    """
    if runtime != "sim" or spec.advisor.kind != "none" or spec.plugins.list_targets():
        return None
    return hash_table([compute_input_digest(spec, runtime), versions])


def _read_key(run: Path) -> str | None:
    manifest = read_manifest(run)
    return _compute_key(manifest.spec, manifest.runtime, manifest.versions)


def _compute_object_name(path: Path) -> str:
    """Hard links share their mode too."""
    return f"{hash_file(path)}-{stat.S_IMODE(path.stat().st_mode):o}"


def _iterate_files(run: Path) -> Iterator[Path]:
    for path in sorted(run.rglob("*")):
        if path.is_file() and path.relative_to(run).parts[0] not in _UNSHARED_NAMES:
            yield path


def _link_run(entry: Path, run: Path) -> None:
    """Create the synced directory `run`. Raise GactError or OSError if `entry` is damaged."""
    for name, object_name in read_document(entry / _INDEX_FILE, RunIndex).object_names.items():
        (path := run / name).parent.mkdir(parents=True, exist_ok=True)
        path.hardlink_to(entry / object_name)
        if _compute_object_name(path) != object_name:
            raise EvidenceError(f"{entry / object_name}: its content or mode has changed")
    if _read_key(run) != entry.name:
        raise EvidenceError(f"{entry} holds a run with other inputs")
    sync_tree(run)
