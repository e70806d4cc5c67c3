"""Confirms or rejects one harm of a finished, simulated experiment."""

import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from gact.advisors.hosting.copies import AdvisorCopier
from gact.confirm.cases import CaseLimits, locate_harm
from gact.confirm.comparison import PAIR_PREFIX, RuntimeComparison
from gact.confirm.results import (
    CONFIRMATION_FILE,
    Confirmation,
)
from gact.confirm.trials import read_failed_promises
from gact.errors import GactError, InputError, VersionError
from gact.evidence.documents import read_document, write_document
from gact.evidence.layout import ADVISED_DIRECTORY, CONTROL_DIRECTORY, SPEC_FILE, get_pair_paths
from gact.evidence.manifest import read_manifest
from gact.experiment.output import lock_output_directory
from gact.experiment.recheck import require_intact_evidence
from gact.spec.experiment import ExperimentSpec
from gact.spec.loading import load_experiment
from gact.spec.plugins.consent import require_consent
from gact.verdict.experiment import read_verdict
from gact.verdict.results import DIMENSIONS, Harm, Verdict


def confirm_harm(
    directory: Path,
    harm: Harm | None,
    output_directory: Path,
    ray_address: str | None,
    limits: CaseLimits,
    report_step: Callable[[str], None],
) -> Confirmation:
    """Write and return the confirmation of `harm`, which is None if the verdict has no harm.

    It replaces an earlier one in `output_directory`, unless a live run of that one has failed a
    promise. It then returns that one, because no repetition may show the failure again.
    """
    directory, output_directory = directory.absolute(), output_directory.absolute()
    verdict = read_verdict(directory)
    if verdict.runtime != "sim":
        raise InputError(f"{directory} already ran on live nodes; expected a simulated experiment")
    if harm is None:
        statuses = ", ".join(f"{name} is {getattr(verdict, name)}" for name in DIMENSIONS)
        summary = f"The verdict lists no harm to confirm: {statuses}."
        return Confirmation(status="no_harm", summary=summary, trace_digest=verdict.trace_digest)
    paths = ADVISED_DIRECTORY, CONTROL_DIRECTORY
    paths = get_pair_paths(harm.pair_index) if harm.pair_index else paths
    runs = directory / paths[0], directory / paths[1]
    spec = _load_spec(directory, verdict, runs[0])
    confirmation = Confirmation(
        status="inconclusive",
        summary="The command was interrupted.",
        trace_digest=verdict.trace_digest,
        harm=harm,
    )
    with lock_output_directory(output_directory, CONFIRMATION_FILE):
        if kept := _find_kept_confirmation(output_directory):
            return kept
        write_document(output_directory / CONFIRMATION_FILE, confirmation)
        for path in output_directory.glob(f"{PAIR_PREFIX}*"):
            shutil.rmtree(path)
        spec = replace(spec, advisor=AdvisorCopier().copy_files(spec.advisor, output_directory))
        comparison = RuntimeComparison(
            confirmation, harm, spec, output_directory, ray_address, report_step
        )
        try:
            comparison.run_cases(locate_harm(spec, harm, runs), limits)
        except (GactError, OSError) as error:
            if not _add_failed_promises(confirmation, output_directory):
                raise
            confirmation.summary = f"An error ended the live runs: {error}"
        write_document(output_directory / CONFIRMATION_FILE, confirmation)
    return confirmation


def _add_failed_promises(confirmation: Confirmation, output_directory: Path) -> bool:
    """Add those of runs whose batch was interrupted. Return whether any promise has failed."""
    runs = sorted(output_directory.glob(f"{PAIR_PREFIX}*/*"))
    names = *confirmation.failed_promises, *read_failed_promises(filter(Path.is_dir, runs))
    confirmation.failed_promises = tuple(dict.fromkeys(names))
    return bool(names)


def _find_kept_confirmation(output_directory: Path) -> Confirmation | None:
    with suppress(GactError):  # it may be absent
        earlier = read_document(output_directory / CONFIRMATION_FILE, Confirmation)
        stored_names = earlier.failed_promises
        if _add_failed_promises(earlier, output_directory):
            if earlier.failed_promises != stored_names:
                write_document(output_directory / CONFIRMATION_FILE, earlier)
            note = (
                f"this is the earlier result, because {output_directory} holds the evidence of a "
                "failed promise; move that directory or pass --output to run another"
            )
            return replace(earlier, notes=(*earlier.notes, note))
    return None


def _load_spec(directory: Path, verdict: Verdict, advised_directory: Path) -> ExperimentSpec:
    """An external advisor keeps the seed with which it did the harm."""
    manifest = read_manifest(advised_directory)
    if manifest.protocol is None:
        raise VersionError(
            f"{directory}: gact {manifest.versions.gact} recorded it, under other rules; expected "
            f"a new result of `gact run {directory / SPEC_FILE} --runtime sim`"
        )
    require_intact_evidence(directory, verdict)
    spec = load_experiment(directory / SPEC_FILE)
    require_consent(spec.plugins)
    seed = manifest.spec.select_advisor_seed() if spec.advisor.is_external else spec.advisor.seed
    advisor = replace(spec.advisor, seed=seed)
    return replace(spec, advisor=advisor, verdict=verdict.thresholds or spec.verdict)
