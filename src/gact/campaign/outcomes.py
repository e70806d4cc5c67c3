"""Reads the current state of each experiment from an output directory."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from gact.campaign.jobs import get_advised_job_id, get_verdict_job_id
from gact.campaign.layout import (
    CONTROLS_DIRECTORY,
    EXPERIMENTS_DIRECTORY,
    PLAN_FILE,
    PROVISIONAL_VERDICT_FILE,
    REPLICATE_NAME,
    is_campaign_directory,
)
from gact.campaign.limits import has_other_limits
from gact.campaign.plan import PlannedExperiment, read_plan
from gact.campaign.progress import CampaignProgress, read_progress
from gact.errors import GactError, InputError
from gact.evidence.documents import read_document
from gact.evidence.layout import ADVISED_DIRECTORY, REPLICATES_DIRECTORY, VERDICT_FILE
from gact.evidence.manifest import read_manifest
from gact.verdict.experiment import read_verdict
from gact.verdict.recorded import read_violations, retain_findings
from gact.verdict.results import DIMENSIONS, Dimension, Verdict

OutcomeStatus = Literal["finished", "invalid", "failed", "pending"]


class ExperimentOutcome(Struct, frozen=True):
    experiment: PlannedExperiment
    directory: Path
    status: OutcomeStatus  # "failed": it could not be completed
    verdict: Verdict | None = None  # unless "finished", a provisional or an earlier one
    error: str | None = None
    code_digest: str = ""  # of the gact that ran it
    has_started: bool = False  # it is unfinished, and its advised run has at least begun
    unfinished_failures: tuple[str, ...] = ()  # the promises that fail in an unfinished one's runs

    @property
    def failed_promises(self) -> list[str]:
        names = self.verdict.list_failed_promises() if self.verdict else []
        return list(dict.fromkeys((*names, *self.unfinished_failures)))

    def list_open_dimensions(self) -> list[Dimension]:
        """Return those in which an unfinished experiment may hide a harm that its finding lacks.

        One that has not started hides none: the order of the jobs does not depend on their results.
        """
        if self.verdict is None:
            return list(DIMENSIONS) if self.has_started or self.error else []
        return [name for name in DIMENSIONS if getattr(self.verdict, name) == "inconclusive"]


class OutcomeSet(Struct, frozen=True):
    name: str
    is_campaign: bool
    outcomes: list[ExperimentOutcome]


def read_outcomes(directory: Path, only_stored_verdicts: bool = False) -> OutcomeSet:
    """`directory` is the output of `gact run`, or of `gact campaign`, which may be running.

    Unless `only_stored_verdicts` is set, an unfinished experiment has all that its jobs recorded.
    """
    if is_campaign_directory(directory):
        plan = read_plan(directory)
        progress = read_progress(directory)
        outcomes = [
            _read_outcome(directory, item, progress, plan.has_controls) for item in plan.experiments
        ]
        if not only_stored_verdicts:
            outcomes = list(_add_partial_results(directory, outcomes, progress))
        outcomes = [replace(item, code_digest=plan.code_digest) for item in outcomes]
        return OutcomeSet(plan.name, True, outcomes)
    if not (directory / VERDICT_FILE).exists():
        raise InputError(
            f"{directory}: found neither {PLAN_FILE} nor {VERDICT_FILE}; "
            "expected the output directory of a campaign or of a finished run"
        )
    verdict = read_verdict(directory)
    manifest = read_manifest(directory / ADVISED_DIRECTORY)
    experiment = PlannedExperiment(
        id=directory.resolve().name.encode(errors="backslashreplace").decode(),
        name=manifest.spec.name,
        runtime=manifest.runtime,
        spec=manifest.spec,
    )
    outcome = ExperimentOutcome(
        experiment, directory, "finished", verdict, code_digest=manifest.versions.code_digest
    )
    return OutcomeSet(experiment.name, False, [outcome])


def _read_outcome(
    campaign_directory: Path,
    experiment: PlannedExperiment,
    progress: CampaignProgress,
    expects_control: bool,
) -> ExperimentOutcome:
    directory = campaign_directory / EXPERIMENTS_DIRECTORY / experiment.id
    if experiment.spec is None:
        return ExperimentOutcome(experiment, directory, "invalid", error=experiment.error)
    verdict, failure = None, progress.failures.get(get_verdict_job_id(experiment))
    if (directory / VERDICT_FILE).exists():
        try:
            verdict = read_verdict(directory)
        except GactError as error:
            message = f"{error}; `gact check` or a resumption recomputes it"
            if failure:
                message = (
                    f"{error}; a resumption could not recompute it, and repeats lost runs only if "
                    f"it is deleted: {failure.message}"
                )
            return ExperimentOutcome(experiment, directory, "failed", error=message)
        if _is_from_another_run(verdict, directory):
            message = (
                f"{directory / VERDICT_FILE} was computed from another run; delete it and resume"
            )
            return ExperimentOutcome(experiment, directory, "failed", error=message)
        # A replay that an extension adds is due, unless the resumption found no evidence for it.
        lacks_replay = experiment.is_replayed and verdict.promises["replay"].status == "not_checked"
        is_due = has_other_limits(verdict, experiment.spec) or (
            lacks_replay and get_verdict_job_id(experiment) in progress.unfinished_verdict_ids
        )
        if verdict.is_complete(expects_control) and not is_due:
            return ExperimentOutcome(experiment, directory, "finished", verdict)
    if failure:
        status: OutcomeStatus = "invalid" if failure.is_bad_input else "failed"
        return ExperimentOutcome(experiment, directory, status, verdict, failure.message)
    return ExperimentOutcome(experiment, directory, "pending", verdict)


def _add_partial_results(
    campaign_directory: Path, outcomes: list[ExperimentOutcome], progress: CampaignProgress
) -> Iterator[ExperimentOutcome]:
    """An experiment that could not be completed keeps its findings, and is never `unharmed`."""
    read_run_violations = cache(lambda run: read_violations([run]))  # controls are shared
    replicates = defaultdict[str, list[Path]](list)  # by the id of their experiment or control
    # Behind a link, another campaign may have runs with equal ids.
    if not (parent := campaign_directory / REPLICATES_DIRECTORY).is_symlink():
        for path in sorted(parent.glob("*")):
            if match := REPLICATE_NAME.fullmatch(path.name):
                replicates[match["owner"]].append(path)
    started_ids = {*progress.interrupted_ids, *progress.running}
    for outcome in outcomes:
        experiment, advised = outcome.experiment, outcome.directory / ADVISED_DIRECTORY
        if outcome.status == "finished" or experiment.spec is None:
            yield outcome
            continue
        runs = [advised, campaign_directory / CONTROLS_DIRECTORY / experiment.control_id]
        runs += (*replicates[experiment.id], *replicates[experiment.control_id])
        runs += sorted(outcome.directory.glob(f"{REPLICATES_DIRECTORY}/*"))
        verdict = outcome.verdict
        if provisional := _find_provisional_verdict(outcome.directory):
            verdict = retain_findings(verdict, provisional)
        failures = tuple(name for run in runs for name in read_run_violations(run))
        if verdict and (outcome.error or set(failures) - set(verdict.list_failed_promises())):
            verdict = _withhold_clearance(verdict)
        yield replace(
            outcome,
            verdict=verdict,
            has_started=advised.exists() or get_advised_job_id(experiment) in started_ids,
            unfinished_failures=failures,
        )


def _withhold_clearance(verdict: Verdict) -> Verdict:
    names = [name for name in DIMENSIONS if getattr(verdict, name) == "unharmed"]
    reasons = verdict.reasons | dict.fromkeys(names, "the experiment is incomplete")
    return replace(verdict, **{str(name): "inconclusive" for name in names}, reasons=reasons)


def _find_provisional_verdict(directory: Path) -> Verdict | None:
    with suppress(GactError):
        verdict = read_document(directory / PROVISIONAL_VERDICT_FILE, Verdict)
        if read_manifest(directory / ADVISED_DIRECTORY).trace.digest == verdict.trace_digest:
            return verdict
    return None


def _is_from_another_run(verdict: Verdict, directory: Path) -> bool:
    """A verdict stays valid if its evidence was deleted."""
    try:
        return read_manifest(directory / ADVISED_DIRECTORY).trace.digest != verdict.trace_digest
    except GactError:
        return False
