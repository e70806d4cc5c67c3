"""Checks a finished experiment again, without ever weakening its stored verdict."""

import re
from collections.abc import Callable, Container
from itertools import count
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from gact.checks.findings import Findings
from gact.errors import EvidenceError, InputError, VersionError
from gact.evidence.documents import write_document
from gact.evidence.integrity import require_unpruned_run
from gact.evidence.layout import (
    ADVISED_DIRECTORY,
    CONTROL_DIRECTORY,
    MANIFEST_FILE,
    REPLICATES_DIRECTORY,
    VERDICT_FILE,
)
from gact.evidence.manifest import ReplayResult, get_versions, read_manifest
from gact.evidence.source import require_current_rules
from gact.experiment.integrity import (
    describe_pruning,
    list_mismatches,
    list_repeated_controls,
    require_original_controls,
)
from gact.spec.verdict import VerdictSpec
from gact.system import suppress_read_only
from gact.verdict.assessment import Assessment
from gact.verdict.caveats import describe_missing_consent
from gact.verdict.document import build_verdict
from gact.verdict.experiment import assess_directory, read_verdict, store_assessment
from gact.verdict.results import DIMENSIONS, Verdict
from gact.verdict.summary import ArmSummary, compute_summary, load_summary
from gact.verdict.trials import has_requests

_PROMISE_FIELDS = {ADVISED_DIRECTORY: "promises", CONTROL_DIRECTORY: "control_promises"}


class Recheck(Struct, frozen=True):
    verdict: Verdict
    stored: Verdict | None  # the verdict before this check
    notes: list[str]
    is_finished: bool = True
    command: str = ""  # checks an earlier release's run with that release

    @property
    def has_failed_promise(self) -> bool:
        return any(item and item.has_failed_promise for item in (self.verdict, self.stored))


def read_stored_verdict(directory: Path) -> tuple[Verdict | None, list[str]]:
    """Return the verdict, or None if it is absent or damaged, and a note about any damage.

    Raise EvidenceError if a damaged one cannot be recomputed, because a control is lost.
    """
    if not (directory / VERDICT_FILE).exists():
        if not (directory / ADVISED_DIRECTORY / MANIFEST_FILE).exists():
            read_manifest(directory / ADVISED_DIRECTORY)  # raises InputError
        return None, []
    try:
        return read_verdict(directory), []
    except (EvidenceError, InputError) as error:
        if _names_control(directory) and not (directory / CONTROL_DIRECTORY).exists():
            _reject_mismatches([str(error), f"{directory / CONTROL_DIRECTORY}: it is missing"])
        require_original_controls(directory)
        return None, [f"{error}; the verdict is recomputed from the evidence"]


def require_intact_evidence(
    directory: Path,
    stored: Verdict | None,
    ignored_runs: Container[str] = (),
    allows_pruning: bool = False,
) -> None:
    """Pruned evidence of `stored` is no damage: unless it is allowed, it raises InputError."""
    runs = list_mismatches(directory, stored, allows_pruning or stored is not None).items()
    _reject_mismatches([text for name, texts in runs if name not in ignored_runs for text in texts])
    for name, _ in runs if stored and not allows_pruning else ():
        require_unpruned_run(directory / name)


def recheck_experiment(
    directory: Path,
    thresholds: VerdictSpec | None = None,
    report_progress: Callable[[float], None] | None = None,
) -> Recheck:
    """Recompute the verdict. Raise EvidenceError if one of its inputs has changed.

    With `thresholds` nothing is stored. The checkers know only the current rules, so the result
    for an earlier release's run is its stored verdict. So is that of a pruned experiment.
    """
    from gact.verdict.timeseries import has_intact_series, write_timeseries  # slow to import

    stored, notes = read_stored_verdict(directory)
    require_intact_evidence(directory, stored, allows_pruning=stored is not None)
    if stored is not None and (pruning := describe_pruning(directory, stored)):
        if thresholds is not None:
            raise InputError(f"{directory}: {pruning}; other thresholds need a new run")
        note = f"{pruning}. The remaining files match their digests; this is the stored verdict"
        return Recheck(stored, stored, [note])
    try:
        advised = directory / ADVISED_DIRECTORY
        require_current_rules(advised, read_manifest(advised))
    except VersionError as error:
        if stored is None or thresholds is not None:
            raise
        reason, _, command = str(error).partition(":\n")
        note = f"the evidence matches its digests, and this is the stored verdict. {reason}"
        return Recheck(stored, stored, [note], command=command)
    run_count, run_indexes = 2 + len(list(directory.glob(f"{REPLICATES_DIRECTORY}/*"))), count()

    def summarize_run(run_directory: Path) -> ArmSummary:
        if report_progress is not None:
            report_progress(next(run_indexes) / run_count)
        return compute_summary(run_directory, thresholds=thresholds)

    # A campaign may have raised the limits of the runs' own `[verdict]` table.
    table = thresholds or (stored.thresholds if stored else None)
    assessment = assess_directory(directory, summarize_run, table, rechecks_trials=True)
    verdict = build_verdict(assessment)
    if stored is not None:
        verdict = _keep_replay_results(stored, verdict)
    repeated_controls = list_repeated_controls(directory, stored)
    notes += [
        f"the run {name} was damaged, and the campaign repeated it; this check read the new run, "
        f"and {VERDICT_FILE} keeps the results of the original one"
        for name in repeated_controls
    ]
    if thresholds is not None:
        return Recheck(verdict, stored, notes)
    reasons = _list_reasons_to_keep(stored, verdict, assessment) if stored else []
    if reasons and not repeated_controls:
        notes.append(f"{VERDICT_FILE} is unchanged, because {'; '.join(reasons)}")
    if reason := describe_missing_consent(assessment.arms):
        return Recheck(verdict, stored, [*notes, f"this verdict is not stored, because {reason}"])
    if _is_unfinished(directory, assessment, stored):
        note = (
            "the experiment still needs trials, so this verdict is not stored; "
            "repeat the `gact run` or `gact campaign` command to finish it"
        )
        return Recheck(verdict, stored, [*notes, note], is_finished=False)
    if read_stored_verdict(directory)[0] != stored:
        return Recheck(verdict, stored, [*notes, f"another command has replaced {VERDICT_FILE}"])
    is_kept = stored is not None and (reasons or repeated_controls or _has_other_code(assessment))
    is_replaced = not is_kept and verdict != stored
    with suppress_read_only(directory):
        if is_replaced or not has_intact_series(directory):
            write_timeseries(directory, assessment.advised, assessment.control)
        if is_replaced:
            write_document(directory / VERDICT_FILE, verdict)
    # The pairs of a repeated control cannot be compared again.
    if stored and repeated_controls and not verdict.has_failed_promise:
        rechecked = ("safety", "warnings", *_PROMISE_FIELDS.values())
        verdict = replace(stored, **{name: getattr(verdict, name) for name in rechecked})
    return Recheck(verdict, stored, notes)


def store_replay_results(directory: Path, results: dict[str, ReplayResult]) -> None:
    """Change only the stored verdict's `replay` promises. `results` is by run directory name."""
    stored, _ = read_stored_verdict(directory)  # a resumption may have replaced it meanwhile
    with suppress_read_only(directory):
        if (verdict := stored) is None:
            assessment = assess_directory(directory, load_summary)
            if _is_unfinished(directory, assessment, None):
                return  # the final verdict reads the results from the run directories
            verdict = store_assessment(directory, assessment)
        arms = results.keys() & _PROMISE_FIELDS.keys()
        for arm in arms.difference(list_repeated_controls(directory, stored)):
            findings, field = Findings(), _PROMISE_FIELDS[arm]
            findings.checked_count = results[arm].checked_count
            if difference := results[arm].difference:
                findings.add_violation(difference)
            promises = getattr(verdict, field)  # empty while the control is being added
            if promises and promises["replay"].status != "fail":
                verdict = replace(
                    verdict, **{field: promises | {"replay": findings.build_result()}}
                )
        if verdict != stored:
            write_document(directory / VERDICT_FILE, verdict)


def _is_unfinished(directory: Path, assessment: Assessment, stored: Verdict | None) -> bool:
    """Whether a resumption would add trials or pairs.

    A damaged verdict shows that other code had finished, with the pairs that its rules required.
    """
    if stored is None and (directory / VERDICT_FILE).exists() and _has_other_code(assessment):
        return False
    is_complete = stored is not None and stored.is_complete(expects_control=True)
    return has_requests(assessment) and not is_complete


def _has_other_code(assessment: Assessment) -> bool:
    return assessment.advised.manifest.versions.code_digest != get_versions().code_digest


def _names_control(directory: Path) -> bool:
    """Return whether the verdict, which need not be valid JSON, has a control's metrics."""
    return bool(re.search(rb'"control":\s*\{', (directory / VERDICT_FILE).read_bytes()))


def _reject_mismatches(mismatches: list[str]) -> None:
    if mismatches:
        raise EvidenceError(
            "\n".join([f"evidence mismatch; {VERDICT_FILE} is unchanged:", *mismatches])
        )


def _keep_replay_results(stored: Verdict, verdict: Verdict) -> Verdict:
    """The evidence is unchanged, so an earlier replay still counts if its own file is lost."""
    for field in _PROMISE_FIELDS.values():
        previous, promises = getattr(stored, field).get("replay"), getattr(verdict, field)
        if previous and (previous.status == "fail" or promises["replay"].status == "not_checked"):
            verdict = replace(verdict, **{field: promises | {"replay": previous}})
    return verdict


def _list_reasons_to_keep(stored: Verdict, verdict: Verdict, assessment: Assessment) -> list[str]:
    """Name each result of `stored` that `verdict` would weaken, or change if other code ran."""
    previous, current = _get_statuses(stored), _get_statuses(verdict)
    reasons = [
        f"it has {name} = {status}, and the recomputed verdict has {current.get(name)}"
        for name, status in previous.items()
        if current.get(name) != status
        and (
            _has_other_code(assessment)
            or (status != "not_checked" and current.get(name) not in ("fail", "harmed"))
        )
    ]
    if lost := {harm.metric for harm in stored.harms} - {harm.metric for harm in verdict.harms}:
        reasons.append(f"only it has harm in {', '.join(sorted(lost))}")
    return reasons


def _get_statuses(verdict: Verdict) -> dict[str, str]:
    return {str(dimension): getattr(verdict, dimension) for dimension in DIMENSIONS} | {
        f"{field}.{name}": result.status
        for field in _PROMISE_FIELDS.values()
        for name, result in getattr(verdict, field).items()
    }
