"""Copies a standing cluster's advisor, and reports its failures."""

from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from gact.advisors.hosting.copies import (
    AdvisorCopier,
    require_copied_scripts,
)
from gact.advisors.hosting.trial import try_advisor
from gact.errors import GactError, InputError
from gact.evidence.advisor_status import ADVISOR_DIRECTORY, STATUS_FILE, AdvisorStatus
from gact.evidence.documents import read_document
from gact.spec.experiment import ExperimentSpec
from gact.standing.directory import read_settings
from gact.transport.membership import (
    ClusterDirectory,
)


def prepare_advisor(cluster: ClusterDirectory, spec: ExperimentSpec) -> ExperimentSpec:
    """Try and copy an advisor other than the stored one, whose failure must not stop a restart."""
    stored = read_settings(cluster).spec.advisor
    if spec.advisor == stored:
        return spec
    # This precedes the trial, which would report a file outside the copy as missing.
    if AdvisorCopier().compute_digest(spec.advisor, cluster.path) == stored.digest:
        copied = copy_advisor(spec, cluster.path)
        if copied.advisor == stored:  # `spec` names the originals of the stored copy
            return copied
    try:
        try_advisor(spec)
    except GactError as error:
        try:
            require_copied_scripts(spec.advisor)
        except InputError as cause:
            raise InputError(f"{error}\nA possible cause: {cause}") from error
        raise
    return copy_advisor(spec, cluster.path)


def has_advisor_failed(cluster: ClusterDirectory) -> bool:
    with suppress(GactError):
        return read_document(
            cluster.path / ADVISOR_DIRECTORY / STATUS_FILE, AdvisorStatus
        ).has_failed
    return False


def list_advisor_warnings(cluster: ClusterDirectory, should_verify_copy: bool = False) -> list[str]:
    """The nodes run without advice if the advisor fails, so nothing else shows it."""
    path = cluster.path / ADVISOR_DIRECTORY / STATUS_FILE
    if not (path.exists() and (advisor := read_settings(cluster).spec.advisor).is_external):
        return []
    warnings = []
    try:
        warnings += read_document(path, AdvisorStatus).list_warnings()
        if should_verify_copy:
            AdvisorCopier().compute_digest(advisor)
    except GactError as error:
        warnings.append(str(error))
    return warnings


def copy_advisor(spec: ExperimentSpec, path: Path) -> ExperimentSpec:
    return replace(spec, advisor=AdvisorCopier().copy_files(spec.advisor, path))
