"""Verifies a run's files against the digests in its manifest."""

from pathlib import Path

import msgspec

from gact.errors import EvidenceError, InputError
from gact.evidence.compare import verify_trace
from gact.evidence.documents import hash_table
from gact.evidence.layout import (
    MANIFEST_FILE,
    PRUNED_FILE,
    TRACE_DIRECTORY,
    UNVERIFIED_FILE,
    is_prunable,
)
from gact.evidence.manifest import hash_evidence_files, read_manifest


def compute_run_digest(run_directory: Path, reads_evidence: bool = True) -> str:
    """Return one digest of the manifest and the evidence as stored, whichever version reads it.

    Without `reads_evidence`, return the digest that the run has while its evidence is intact.
    """
    manifest = read_manifest(run_directory)  # its error explains a missing or damaged one
    table = msgspec.json.decode((run_directory / MANIFEST_FILE).read_bytes())
    file_digests = hash_evidence_files(run_directory) if reads_evidence else manifest.file_digests
    return hash_table([table, file_digests])


def list_pruned_files(run_directory: Path) -> list[str]:
    """Return the relative paths of the evidence that `gact prune` has deleted."""
    if not (run_directory / PRUNED_FILE).exists():
        return []
    names = filter(is_prunable, read_manifest(run_directory).file_digests or ())
    return [name for name in names if not (run_directory / name).exists()]


def require_unpruned_run(run_directory: Path) -> None:
    """Pruning is no damage, so it raises InputError and not EvidenceError."""
    if list_pruned_files(run_directory):
        raise InputError(
            f"{run_directory}: `gact prune` deleted its traces and logs; expected a whole run"
        )


def list_run_mismatches(run_directory: Path, allows_pruning: bool = False) -> list[str]:
    """Describe each file that was changed, deleted or added after the run finished."""
    if (run_directory / UNVERIFIED_FILE).exists():
        return [f"{run_directory}: it was interrupted, and may be void; repeat its `gact run`"]
    try:
        expected = read_manifest(run_directory).file_digests
    except (EvidenceError, InputError) as error:
        return [str(error)]
    actual = hash_evidence_files(run_directory)
    if expected == actual:
        return []
    pruned_names = list_pruned_files(run_directory)
    damage = None if pruned_names else verify_trace(run_directory)  # gives the byte offset
    mismatches = [damage] if damage else []
    if expected is None:
        return mismatches
    for name in sorted({name for name, _ in expected.items() ^ actual.items()}):
        if name in pruned_names:
            if not allows_pruning:
                mismatches.append(f"{run_directory / name}: `gact prune` deleted it")
        elif name not in actual:
            mismatches.append(f"{run_directory / name}: it is missing")
        elif not (damage and name.startswith(TRACE_DIRECTORY)):
            mismatches.append(f"{run_directory / name}: its digest differs from the manifest's")
    return mismatches


def require_intact_file(run_directory: Path, name: str) -> None:
    """Raise InputError if the file at the relative path `name` differs from its recorded digest."""
    has_manifest = (run_directory / MANIFEST_FILE).exists()
    expected = read_manifest(run_directory).file_digests if has_manifest else None
    if expected is not None and expected.get(name) != hash_evidence_files(run_directory).get(name):
        raise InputError(f"{run_directory / name}: its digest differs from the manifest's")
