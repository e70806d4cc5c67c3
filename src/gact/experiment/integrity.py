"""Verifies that an experiment directory still holds what its verdict was computed from."""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from gact.errors import EvidenceError, GactError
from gact.evidence.forks import list_trial_directories
from gact.evidence.integrity import compute_run_digest, list_pruned_files, list_run_mismatches
from gact.evidence.layout import (
    ADVISED_DIRECTORY,
    CONTROL_DIRECTORY,
    MANIFEST_FILE,
    REPETITION_FILE,
    REPLICATES_DIRECTORY,
    TRIALS_DIRECTORY,
    VERDICT_FILE,
)
from gact.evidence.manifest import read_manifest
from gact.experiment.upgrades import list_count_mismatches
from gact.verdict.results import Verdict

_EXCHANGE_MESSAGE = f"{VERDICT_FILE} was computed from another run"


def list_mismatches(
    directory: Path, stored: Verdict | None, allows_pruning: bool = False
) -> dict[str, list[str]]:
    """Return the mismatches of each run that exists or that `stored` used, by relative path."""
    names = {ADVISED_DIRECTORY, *(stored.evidence_digests if stored else ())}
    if os.path.lexists(directory / CONTROL_DIRECTORY) or (stored and stored.control):
        names.add(CONTROL_DIRECTORY)
    for path in directory.glob(f"{REPLICATES_DIRECTORY}/*/{MANIFEST_FILE}"):
        names.add(str(path.parent.relative_to(directory)))
    return {
        name: _list_arm_mismatches(directory / name, name, stored, allows_pruning)
        for name in sorted(names)
    }


def describe_pruning(directory: Path, stored: Verdict) -> str:
    """Name the runs of `stored` whose evidence was pruned, or return an empty string."""
    counts = {name: len(list_pruned_files(directory / name)) for name in stored.evidence_digests}
    runs = [f"{name} ({count} files)" for name, count in counts.items() if count]
    return f"`gact prune` deleted the traces and logs of {', '.join(runs)}" if runs else ""


def list_repeated_controls(directory: Path, stored: Verdict | None) -> list[str]:
    """Return the controls of `stored` that were damaged, and that a campaign then ran again."""
    return [
        name
        for name, digest in (stored.evidence_digests if stored else {}).items()
        if _is_repeated_control(directory / name, name)
        and compute_run_digest(directory / name) != digest
    ]


def describe_exchanged_run(run_directory: Path, name: str, expected_digest: str) -> list[str]:
    """Read only the manifest, so that deleted evidence is no mismatch."""
    with suppress(GactError):
        digest = compute_run_digest(run_directory, reads_evidence=False)
        if digest != expected_digest and not _is_repeated_control(run_directory, name):
            return [f"{run_directory}: {_EXCHANGE_MESSAGE}"]
    return []


def require_original_controls(directory: Path) -> None:
    """A damaged verdict does not say whether it used a repeated live control, or the original."""
    for run in (directory / CONTROL_DIRECTORY, *directory.glob(f"{REPLICATES_DIRECTORY}/*")):
        if _is_repeated_control(run, run.name) and read_manifest(run).runtime == "live":
            raise EvidenceError(
                f"{run} was repeated, so the damaged {VERDICT_FILE} may have had other results; "
                f"restore it, or delete {VERDICT_FILE} to compare with the new run"
            )


def _is_repeated_control(run_directory: Path, name: str) -> bool:
    return not name.endswith(ADVISED_DIRECTORY) and (run_directory / REPETITION_FILE).exists()


def _list_arm_mismatches(
    run_directory: Path, name: str, stored: Verdict | None, allows_pruning: bool
) -> list[str]:
    if not run_directory.exists():
        return [f"{run_directory}: it is missing"]
    if mismatches := list_run_mismatches(run_directory, allows_pruning):
        return mismatches
    manifest = read_manifest(run_directory)
    if not name.endswith(ADVISED_DIRECTORY) and (kind := manifest.spec.advisor.kind) != "none":
        return [f'{run_directory} is not a control: advisor.kind = {kind!r}; expected "none"']
    if mismatches := list(_iterate_trial_mismatches(run_directory, name, stored, allows_pruning)):
        return mismatches
    if stored is None or _is_repeated_control(run_directory, name):
        return []
    if name in stored.evidence_digests:
        # The files match the manifest's digests, if it has any.
        digest = compute_run_digest(run_directory, reads_evidence=manifest.file_digests is None)
        is_same_run = digest == stored.evidence_digests[name]
    else:
        is_same_run = name != ADVISED_DIRECTORY or manifest.trace.digest == stored.trace_digest
    if is_same_run and manifest.file_digests is None:
        return list_count_mismatches(run_directory, manifest, getattr(stored, name, None))
    return [] if is_same_run else [f"{run_directory}: {_EXCHANGE_MESSAGE}"]


def _iterate_trial_mismatches(
    run_directory: Path, name: str, stored: Verdict | None, allows_pruning: bool
) -> Iterator[str]:
    """Without `stored`, verify only an advised run's. A control also has other verdicts' trials."""
    if stored is None and name.endswith(ADVISED_DIRECTORY):
        for directory in list_trial_directories(run_directory):
            yield from list_run_mismatches(directory)
    if stored is not None and not _is_repeated_control(run_directory, name):
        for path, digest in stored.trial_digests.items():
            if Path(path).parent == Path(name, TRIALS_DIRECTORY):
                directory = run_directory / Path(path).relative_to(name)
                if mismatches := list_run_mismatches(directory, allows_pruning):
                    yield from mismatches
                elif read_manifest(directory).trace.digest != digest:
                    yield f"{directory}: {_EXCHANGE_MESSAGE}"
