"""The verdict of an experiment directory, computed from the recorded evidence of its runs."""

import os
from collections.abc import Callable, Iterator, Mapping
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
from gact.evidence.manifest import Manifest, read_manifest
from gact.runtime.workers.polars_calls import call_with_polars
from gact.spec.experiment import ExperimentSpec, build_control_spec
from gact.spec.verdict import VerdictSpec
from gact.verdict.assessment import Assessment, assess_arms
from gact.verdict.comparison import Pair
from gact.verdict.document import build_verdict
from gact.verdict.pairs import list_pair_runs
from gact.verdict.recorded import retain_findings
from gact.verdict.results import Verdict
from gact.verdict.summary import ArmSummary, load_summary
from gact.verdict.trials import add_pair_trials


def read_verdict(directory: Path) -> Verdict:
    return read_document(directory / VERDICT_FILE, Verdict)


def write_verdict(directory: Path) -> Verdict:
    return store_assessment(directory, assess_directory(directory, load_summary))


def store_assessment(
    directory: Path, assessment: Assessment, previous: Verdict | None = None
) -> Verdict:
    """Write the time series and then the verdict, which keeps the findings of `previous`.

    No run directory is read.
    """
    verdict = retain_findings(previous, build_verdict(assessment))
    call_with_polars(partial(_write_series, directory, assessment.advised, assessment.control))
    write_document(directory / VERDICT_FILE, verdict)
    return verdict


def _write_series(directory: Path, advised: ArmSummary, control: ArmSummary | None) -> None:
    from gact.verdict.timeseries import write_timeseries  # polars is slow to import

    write_timeseries(directory, advised, control)


def assess_directory(
    directory: Path,
    summarize_run: Callable[[Path], ArmSummary],
    thresholds: VerdictSpec | None = None,
    rechecks_trials: bool = False,
    pair_directories: Mapping[str, Path] | None = None,
) -> Assessment:
    """Read the replicate pairs in order, up to the first that is incomplete or not needed.

    `pair_directories` replaces the pairs in `directory`. Its keys are their relative paths.
    """
    advised = summarize_run(directory / ADVISED_DIRECTORY)
    spec = advised.manifest.spec

    def get_run_directory(path: str) -> Path:
        return (pair_directories or {}).get(path, directory / path)

    def has_run(path: str) -> bool:
        is_listed = pair_directories is None or path in pair_directories
        return is_listed and (get_run_directory(path) / MANIFEST_FILE).exists()

    def load_run(path: str, expected: ExperimentSpec) -> ArmSummary:
        run = summarize_run(run_directory := get_run_directory(path))
        if key := find_differing_key(run.manifest, expected, advised.manifest.runtime):
            raise InputError(f"{run_directory} is a run of another experiment: {key} differs")
        return run

    def add_trials(paths: tuple[str, str], pair: Pair) -> Pair:
        directories = get_run_directory(paths[0]), get_run_directory(paths[1])
        return add_pair_trials(directories, pair, rechecks_trials)

    def iterate_pairs() -> Iterator[Pair]:
        for index in count(1):
            if not all(map(has_run, paths := get_pair_paths(index))):
                return
            own = read_manifest(get_run_directory(paths[0])).spec
            duration_s = min(own.duration_s, spec.duration_s)
            seed = own.advisor.seed if spec.advisor.seed is None else None
            first, second = list_pair_runs(spec, index, duration_s, advisor_seed=seed)
            yield add_trials((first.path, second.path), (load_run(*first), load_run(*second)))

    control = None
    if os.path.lexists(directory / CONTROL_DIRECTORY):
        pair = advised, load_run(CONTROL_DIRECTORY, build_control_spec(spec))
        advised, control = add_trials((ADVISED_DIRECTORY, CONTROL_DIRECTORY), pair)
    return assess_arms(advised, control, iterate_pairs(), thresholds or spec.verdict)


def find_differing_key(manifest: Manifest, expected: ExperimentSpec, runtime: str) -> str | None:
    """Return a setting that affects results, and in which the run is not the `expected` one."""

    def tabulate_settings(spec: ExperimentSpec, runtime: str) -> dict[str, Any]:
        spec = build_control_spec(spec) if spec.advisor.kind == "none" else spec
        # The results may have been moved, or resumed under another version at the user's risk.
        advisor = replace(spec.advisor, directory=".", version=None)
        ignored = dict.fromkeys(("name", "verdict", "live", "simulator"))
        return asdict(spec) | ignored | {"runtime": runtime, "advisor": advisor}

    actual = tabulate_settings(manifest.spec, manifest.runtime)
    expected_items = tabulate_settings(expected, runtime).items()
    return next((key for key, value in expected_items if value != actual[key]), None)
