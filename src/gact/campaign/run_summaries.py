"""The stored summaries that stand for runs whose evidence is deleted, or on another host."""

from contextlib import suppress
from pathlib import Path

from msgspec import DecodeError
from zstandard import ZstdError

from gact.checks.run import check_replay
from gact.errors import EvidenceError, GactError
from gact.evidence.layout import (
    ADVISED_DIRECTORY,
    ARM_SUMMARY_FILE,
    CONTROL_DIRECTORY,
    REPLICATES_DIRECTORY,
    VERDICT_FILE,
)
from gact.evidence.manifest import get_versions, read_manifest
from gact.verdict.experiment import read_verdict
from gact.verdict.results import Verdict
from gact.verdict.summary import ArmSummary, read_summary


def has_damaged_verdict(directory: Path) -> bool:
    try:
        read_verdict(directory)
    except GactError:
        return (directory / VERDICT_FILE).exists()
    return False


def find_stored_summary(run_directory: Path) -> ArmSummary | None:
    with suppress(GactError, OSError, ZstdError, DecodeError):
        return read_stored_summary(run_directory)
    return None


def list_linked_runs(directory: Path) -> list[str]:
    """Return the relative paths of an experiment's runs, without reading its verdict."""
    pairs = sorted(directory.glob(f"{REPLICATES_DIRECTORY}/*"))
    paths = directory / ADVISED_DIRECTORY, directory / CONTROL_DIRECTORY, *pairs
    return [str(path.relative_to(directory)) for path in paths if path.is_dir()]


def read_decided_summaries(directory: Path, stored: Verdict | None) -> dict[str, ArmSummary]:
    """Return the summaries behind an existing verdict, by the relative paths of their runs.

    `stored` is None if the verdict is absent or damaged.
    """
    if not (directory / VERDICT_FILE).exists():
        return {}
    return {
        name: summary
        for name in (stored.evidence_digests if stored else list_linked_runs(directory))
        if (summary := find_stored_summary(directory / name))
        and (stored is None or summary.evidence_digest == stored.evidence_digests[name])
    }


def read_stored_summary(run_directory: Path) -> ArmSummary:
    summary = read_summary(run_directory / ARM_SUMMARY_FILE)
    expected = get_versions().code_digest, read_manifest(run_directory)
    if (summary.code_digest, summary.manifest) != expected:
        raise EvidenceError(f"{run_directory / ARM_SUMMARY_FILE} describes another run")
    summary.promises["replay"] = check_replay(run_directory, summary.manifest)
    return summary
