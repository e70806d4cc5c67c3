"""The verdict of an experiment directory, computed from the recorded evidence of its runs."""

from collections.abc import Callable, Iterator
from functools import partial
from itertools import count
from pathlib import Path

from msgspec.structs import asdict, replace

from gact.errors import InputError
from gact.evidence.documents import read_document, write_document
from gact.evidence.layout import (
    ADVISED_DIRECTORY,
    CONTROL_DIRECTORY,
    MANIFEST_FILE,
    VERDICT_FILE,
    get_replicate_directory,
)
from gact.evidence.manifest import Manifest
from gact.spec.experiment import ExperimentSpec, build_control_spec
from gact.spec.verdict import VerdictSpec
from gact.verdict.assessment import Assessment, assess_arms
from gact.verdict.comparison import get_max_replicate_count
from gact.verdict.document import build_verdict
from gact.verdict.pairs import PairRequest
from gact.verdict.results import Verdict
from gact.verdict.summary import ArmSummary, compute_summary, load_summary


def read_verdict(directory: Path) -> Verdict:
    return read_document(directory / VERDICT_FILE, Verdict)


def write_verdict(directory: Path, *, use_cache: bool = True) -> Verdict:
    """Write the time series and then the verdict of the experiment in `directory`."""
    from gact.verdict.timeseries import write_timeseries  # polars is slow to import

    assessment = assess_directory(directory, load_summary if use_cache else compute_summary)
    verdict = build_verdict(assessment)
    write_timeseries(directory, {arm: assessment.arms[arm] for arm in verdict.recoveries})
    write_document(directory / VERDICT_FILE, verdict)
    return verdict


def compute_verdict(directory: Path, *, thresholds: VerdictSpec | None = None) -> Verdict:
    """Use no stored summary and write nothing. `thresholds` replaces the `[verdict]` table."""
    summarize_run = partial(compute_summary, thresholds=thresholds)
    return build_verdict(assess_directory(directory, summarize_run))


def find_next_replicate(directory: Path) -> ExperimentSpec | None:
    """Return the specification of the replicate control that the verdict still needs, if any."""
    assessment = assess_directory(directory, load_summary)
    if not assessment.needs_replicate:
        return None
    return replace(assessment.controls[0].manifest.spec, replicate=len(assessment.controls))


def request_pairs(directory: Path) -> PairRequest | None:
    """Return the replicate pairs that the verdict still needs, or None if it is decided."""
    assessment = assess_directory(directory, load_summary)
    if not assessment.needs_replicate:
        return None
    manifest = assessment.advised.manifest
    max_count = get_max_replicate_count(assessment.thresholds, manifest.runtime)
    return PairRequest(len(assessment.controls), max_count, manifest.spec.duration_s)


def assess_directory(
    directory: Path,
    summarize_run: Callable[[Path], ArmSummary],
    thresholds: VerdictSpec | None = None,
) -> Assessment:
    advised = summarize_run(directory / ADVISED_DIRECTORY)

    def iterate_controls() -> Iterator[ArmSummary]:
        for index, run_directory in enumerate(_iterate_control_directories(directory)):
            control = summarize_run(run_directory)
            if key := _find_differing_key(advised.manifest, control.manifest, index):
                raise InputError(
                    f"{run_directory} is not the control of {directory / ADVISED_DIRECTORY}: "
                    f"{key} differs"
                )
            yield control

    return assess_arms(advised, iterate_controls(), thresholds or advised.manifest.spec.verdict)


def _iterate_control_directories(directory: Path) -> Iterator[Path]:
    control_directory = directory / CONTROL_DIRECTORY
    if control_directory.exists() or control_directory.is_symlink():
        yield control_directory
        for index in count(1):
            if not (get_replicate_directory(directory, index) / MANIFEST_FILE).exists():
                return
            yield get_replicate_directory(directory, index)


def _find_differing_key(advised: Manifest, control: Manifest, replicate_index: int) -> str | None:
    """Return a setting in which `control` is not that replicate of the advised run's control."""
    if advised.runtime != control.runtime:
        return "runtime"
    if control.spec.advisor.kind != "none":
        return "advisor"
    expected, actual = (asdict(build_control_spec(item.spec)) for item in (advised, control))
    ignored_keys = ("verdict", "live", "simulator", *["replicate"] * bool(replicate_index))
    keys = (key for key in expected if key not in ignored_keys)
    return next((key for key in keys if expected[key] != actual[key]), None)
