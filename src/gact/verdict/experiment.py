"""The verdict of an experiment directory, computed from the recorded evidence of its runs."""

import os
from collections.abc import Callable, Iterator
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any

from msgspec.structs import asdict, replace

from gact.errors import InputError
from gact.evidence.documents import read_document, write_document
from gact.evidence.layout import (
    ADVISED_DIRECTORY,
    CONTROL_DIRECTORY,
    MANIFEST_FILE,
    VERDICT_FILE,
    get_pair_paths,
)
from gact.evidence.manifest import Manifest
from gact.spec.experiment import ExperimentSpec, build_control_spec
from gact.spec.verdict import VerdictSpec
from gact.verdict.assessment import Assessment, assess_arms
from gact.verdict.document import build_verdict
from gact.verdict.pairs import PairRequest
from gact.verdict.results import Verdict
from gact.verdict.summary import ArmSummary, compute_summary, load_summary


def read_verdict(directory: Path) -> Verdict:
    return read_document(directory / VERDICT_FILE, Verdict)


def write_verdict(directory: Path) -> Verdict:
    return store_assessment(directory, assess_directory(directory, load_summary))


def store_assessment(directory: Path, assessment: Assessment) -> Verdict:
    """Write the time series and then the verdict. No run directory is read."""
    from gact.verdict.timeseries import write_timeseries  # polars is slow to import

    verdict = build_verdict(assessment)
    write_timeseries(directory, assessment.advised, assessment.control)
    write_document(directory / VERDICT_FILE, verdict)
    return verdict


def compute_verdict(directory: Path, *, thresholds: VerdictSpec | None = None) -> Verdict:
    """Use no stored summary and write nothing. `thresholds` replaces the `[verdict]` table."""
    summarize_run = partial(compute_summary, thresholds=thresholds)
    return build_verdict(assess_directory(directory, summarize_run))


def request_pairs(directory: Path) -> PairRequest | None:
    """Return the replicate pairs that the verdict still needs, or None if it is decided."""
    return assess_directory(directory, load_summary).pair_request


def assess_directory(
    directory: Path,
    summarize_run: Callable[[Path], ArmSummary],
    thresholds: VerdictSpec | None = None,
) -> Assessment:
    """Read the replicate pairs in order, up to the first that is incomplete or not needed."""
    advised = summarize_run(directory / ADVISED_DIRECTORY)
    spec = advised.manifest.spec

    def load_run(path: str, expected: ExperimentSpec) -> ArmSummary:
        run = summarize_run(directory / path)
        if key := _find_differing_key(run.manifest, expected, advised.manifest.runtime):
            role = "the control" if path == CONTROL_DIRECTORY else "a replicate"
            raise InputError(
                f"{directory / path} is not {role} of {directory / ADVISED_DIRECTORY}: "
                f"{key} differs"
            )
        return run

    def iterate_pairs() -> Iterator[tuple[ArmSummary, ArmSummary]]:
        for index in count(1):
            if not all(
                (directory / path / MANIFEST_FILE).exists() for path in get_pair_paths(index)
            ):
                return
            first, second = PairRequest(index, index, spec.duration_s).list_runs(spec, index)
            yield load_run(first.path, first.spec), load_run(second.path, second.spec)

    has_control = os.path.lexists(directory / CONTROL_DIRECTORY)
    control = load_run(CONTROL_DIRECTORY, build_control_spec(spec)) if has_control else None
    return assess_arms(advised, control, iterate_pairs(), thresholds or spec.verdict)


def _find_differing_key(manifest: Manifest, expected: ExperimentSpec, runtime: str) -> str | None:
    """Return a setting that affects results, and in which the run is not the `expected` one."""
    if manifest.runtime != runtime:
        return "runtime"
    if manifest.spec.advisor.kind != expected.advisor.kind:
        return "advisor"
    actual_table, expected_table = map(_tabulate_settings, (manifest.spec, expected))
    keys = (key for key in expected_table if key not in ("verdict", "live", "simulator"))
    return next((key for key in keys if expected_table[key] != actual_table[key]), None)


def _tabulate_settings(spec: ExperimentSpec) -> dict[str, Any]:
    """The directory of the advisor's copy changes if the results are moved between two runs."""
    if spec.advisor.kind == "none":
        return asdict(build_control_spec(spec))
    return asdict(spec) | {"advisor": replace(spec.advisor, directory=".")}
