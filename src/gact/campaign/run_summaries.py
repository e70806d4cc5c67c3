"""The stored summaries that stand for runs whose evidence is deleted, or on another host."""

from contextlib import suppress
from pathlib import Path

from msgspec import DecodeError
from zstandard import ZstdError

from gact.checks.run import check_replay
from gact.errors import EvidenceError, GactError
from gact.evidence.layout import ADVISED_DIRECTORY, ARM_SUMMARY_FILE, VERDICT_FILE
from gact.evidence.manifest import get_versions, read_manifest
from gact.verdict.results import Verdict
from gact.verdict.summary import ArmSummary, read_summary


def has_decided_summary(directory: Path, stored: Verdict | None) -> bool:
    """Whether the advised run has the summary behind a verdict. `stored` is None if damaged."""
    with suppress(GactError, OSError, ZstdError, DecodeError):
        digest = read_stored_summary(directory / ADVISED_DIRECTORY).evidence_digest
        if stored is None:
            return (directory / VERDICT_FILE).exists()
        return digest == stored.evidence_digests[ADVISED_DIRECTORY]
    return False


def read_stored_summary(run_directory: Path) -> ArmSummary:
    summary = read_summary(run_directory / ARM_SUMMARY_FILE)
    expected = get_versions().code_digest, read_manifest(run_directory)
    if (summary.code_digest, summary.manifest) != expected:
        raise EvidenceError(f"{run_directory / ARM_SUMMARY_FILE} describes another run")
    summary.promises["replay"] = check_replay(run_directory, summary.manifest)
    return summary
