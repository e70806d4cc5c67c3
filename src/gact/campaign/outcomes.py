"""Reads the current state of each experiment from an output directory."""

from contextlib import suppress
from pathlib import Path
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from gact.campaign.jobs import get_advised_job_id, get_verdict_job_id
from gact.campaign.layout import (
    EXPERIMENTS_DIRECTORY,
    PLAN_FILE,
    PROVISIONAL_VERDICT_FILE,
    is_campaign_directory,
)
from gact.campaign.plan import PlannedExperiment, read_plan
from gact.campaign.progress import CampaignProgress, read_progress
from gact.errors import GactError, InputError
from gact.evidence.documents import read_document
from gact.evidence.layout import ADVISED_DIRECTORY, VERDICT_FILE
from gact.evidence.manifest import read_manifest
from gact.verdict.experiment import read_verdict
from gact.verdict.results import Verdict

OutcomeStatus = Literal["finished", "invalid", "failed", "pending"]


class ExperimentOutcome(Struct, frozen=True):
    experiment: PlannedExperiment
    directory: Path
    status: OutcomeStatus  # "failed": it could not be completed
    verdict: Verdict | None = None  # unless "finished", a provisional one or one without control
    error: str | None = None
    code_digest: str = ""  # of the gact that ran it
    is_interrupted: bool = False  # a deadline stopped its advised run, which advice may prolong


class OutcomeSet(Struct, frozen=True):
    name: str
    is_campaign: bool
    outcomes: list[ExperimentOutcome]


def read_outcomes(directory: Path) -> OutcomeSet:
    """`directory` is the output of `gact run`, or of `gact campaign`, which may be running."""
    if is_campaign_directory(directory):
        plan = read_plan(directory)
        progress = read_progress(directory)
        outcomes = [
            _read_outcome(directory, item, progress, plan.has_controls) for item in plan.experiments
        ]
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
        if verdict.is_complete(expects_control):
            return ExperimentOutcome(experiment, directory, "finished", verdict)
    if failure:
        status: OutcomeStatus = "invalid" if failure.is_bad_input else "failed"
        return ExperimentOutcome(experiment, directory, status, verdict, failure.message)
    verdict = verdict or _find_provisional_verdict(directory)
    is_interrupted = get_advised_job_id(experiment) in progress.interrupted_ids
    return ExperimentOutcome(
        experiment, directory, "pending", verdict, is_interrupted=is_interrupted
    )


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
