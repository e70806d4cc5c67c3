"""Selects the bulky evidence that no harm, failure or open question needs."""

from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from gact.campaign.analysis.findings import compute_findings
from gact.campaign.layout import CONTROLS_DIRECTORY
from gact.campaign.outcomes import ExperimentOutcome, read_outcomes
from gact.campaign.results import list_statuses
from gact.durable_files import write_durably
from gact.errors import InputError
from gact.evidence.forks import list_trial_directories
from gact.evidence.layout import ARM_SUMMARY_FILE, EVIDENCE_PATTERNS, PRUNED_FILE, is_prunable

_SETTLED_STATUSES = frozenset(("unharmed", "not_checked"))


def list_prunable_files(directory: Path) -> dict[Path, list[Path]]:
    """Return the traces and logs of each run that only unharmed experiments use.

    A finding's harm can rest on all its seeds, so an experiment's finding must be unharmed too.
    Manifests, summaries and verdicts stay, and so does everything outside `directory`.
    """
    outcome_set = read_outcomes(directory)
    if not outcome_set.is_campaign:
        raise InputError(f"{directory} is one run; expected the directory of a campaign")
    settled_ids = {
        outcome.experiment.id
        for finding in compute_findings(outcome_set.outcomes)
        if _SETTLED_STATUSES.issuperset(finding.decision.statuses.values())
        for outcome in finding.outcomes
        if _is_settled(outcome)
    }
    prunable_runs, needed_runs = set[Path](), set[Path]()
    for outcome in outcome_set.outcomes:
        runs = prunable_runs if outcome.experiment.id in settled_ids else needed_runs
        runs.update(path.resolve() for path in _iterate_runs(directory, outcome))
    root = directory.resolve()
    files_by_run = {
        run: sorted(
            path
            for pattern in EVIDENCE_PATTERNS
            for path in run.glob(pattern)
            if is_prunable(path.name) and path.resolve().is_relative_to(root)
        )
        for owner in sorted(prunable_runs - needed_runs)
        for run in (owner, *list_trial_directories(owner))
        if (run / ARM_SUMMARY_FILE).exists()
    }
    return {run: paths for run, paths in files_by_run.items() if paths}


def prune_runs(files_by_run: Mapping[Path, Sequence[Path]]) -> None:
    """The marker is durable before the first deletion, so no interruption looks like damage."""
    for run, paths in files_by_run.items():
        write_durably(run / PRUNED_FILE, b"")
        for path in paths:
            path.unlink()


def _is_settled(outcome: ExperimentOutcome) -> bool:
    verdict = outcome.verdict
    if verdict is None or outcome.status != "finished" or verdict.has_failed_promise:
        return False
    if verdict.control is None:  # nothing was compared, and a resumption may add the control
        return False
    return _SETTLED_STATUSES.issuperset(list_statuses(verdict)) and not verdict.has_advisor_failed


def _iterate_runs(directory: Path, outcome: ExperimentOutcome) -> Iterator[Path]:
    """An unfinished experiment has no verdict that names its control."""
    if outcome.experiment.control_id:
        yield directory / CONTROLS_DIRECTORY / outcome.experiment.control_id
    if outcome.verdict:
        yield from (outcome.directory / name for name in outcome.verdict.evidence_digests)
