"""Writes the advisor calls of a run or a campaign as one Parquet file."""

from collections.abc import Callable, Generator
from contextlib import closing, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

import polars as pl

from gact.campaign.layout import EFFECTS_FILE, FINDINGS_FILE, HARMS_FILE, PARQUET_FILE
from gact.campaign.outcomes import ExperimentOutcome, read_outcomes
from gact.durable_files import rename_durably
from gact.errors import EvidenceError, GactError, InputError
from gact.evidence.integrity import list_pruned_files, list_run_mismatches
from gact.evidence.layout import ADVISED_DIRECTORY, MODES_FILE, TIMESERIES_FILE
from gact.evidence.manifest import read_manifest
from gact.experiment.calls import tabulate_calls
from gact.runtime.workers.pool import open_workers
from gact.system import count_available_cores, open_utf8_alias

_RESULT_FILES = (EFFECTS_FILE, FINDINGS_FILE, HARMS_FILE, PARQUET_FILE, MODES_FILE, TIMESERIES_FILE)
_RUNS_PER_PROCESS = 4


class ExportResult(NamedTuple):
    row_count: int
    experiment_count: int
    notes: list[str]  # one per omitted experiment
    has_damaged_run: bool


def export_calls(
    directory: Path,
    output_path: Path,
    worker_count: int | None = None,
    report_progress: Callable[[float], None] = lambda fraction: None,
) -> ExportResult:
    """Replace `output_path` atomically. Raise if no experiment has calls to export."""
    outcome_set = read_outcomes(directory)
    _check_output_path(directory, output_path)
    outcomes, notes = [], []
    for outcome in outcome_set.outcomes:
        if outcome.verdict is None or outcome.experiment.spec is None:
            notes.append(f"{outcome.experiment.id} is omitted: its status is {outcome.status}")
        elif outcome.experiment.spec.advisor.kind == "none":
            notes.append(f'{outcome.experiment.id} has no calls: advisor.kind is "none"')
        elif _is_pruned(outcome.directory / ADVISED_DIRECTORY):
            notes.append(f"{outcome.experiment.id} is omitted: `gact prune` deleted its traces")
        else:
            outcomes.append(outcome)
    if not outcomes:
        raise InputError(f"{directory}: {notes[0]}; expected a finished run with an advisor")
    output_path.parent.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(prefix=".gact-export-", dir=output_path.parent) as scratch_directory:
        paths = [Path(scratch_directory, f"{index}.parquet") for index in range(len(outcomes))]
        errors = []
        with closing(_write_parts(outcomes, paths, worker_count)) as results:
            for index, error in enumerate(results):
                if error:
                    errors.append(f"{outcomes[index].experiment.id} is omitted: {error}")
                report_progress((index + 1) / len(outcomes))
        if len(errors) == len(outcomes):
            raise EvidenceError(errors[0])
        merged_path = Path(scratch_directory, "calls.parquet")
        row_count = _merge_parts(list(filter(Path.exists, paths)), merged_path)
        rename_durably(merged_path, output_path)
    return ExportResult(row_count, len(outcomes) - len(errors), notes + errors, bool(errors))


def _is_pruned(run_directory: Path) -> bool:
    """A damaged manifest is reported with the run's other damage."""
    with suppress(GactError):
        return bool(list_pruned_files(run_directory))
    return False


def _merge_parts(paths: list[Path], merged_path: Path) -> int:
    """Return the row count."""
    with open_utf8_alias(merged_path.parent) as directory:
        table = pl.scan_parquet([directory / path.name for path in paths], glob=False)
        with merged_path.open("wb") as file:
            table.sink_parquet(file, row_group_size=10_000)
        return int(table.select(pl.len()).collect().item())


def _check_output_path(directory: Path, path: Path) -> None:
    if path.suffix != ".parquet" or (path.exists() and not path.is_file()):
        raise InputError(f"--output {path}: expected the name of a file that ends in .parquet")
    if path.name in _RESULT_FILES and path.resolve().is_relative_to(directory.resolve()):
        raise InputError(f"--output {path}: gact stores results under that name; expected another")


def _write_parts(
    outcomes: list[ExperimentOutcome], paths: list[Path], worker_count: int | None
) -> Generator[str | None, None, None]:
    count = min(worker_count or count_available_cores(), len(outcomes) // _RUNS_PER_PROCESS)
    with open_workers(count) as map_function:
        yield from map_function(_write_part, zip(outcomes, paths, strict=True))


def _write_part(part: tuple[ExperimentOutcome, Path]) -> str | None:
    """Return the reason if the run's evidence cannot be used."""
    outcome, path = part
    run_directory = outcome.directory / ADVISED_DIRECTORY
    if mismatches := list_run_mismatches(run_directory):
        return mismatches[0]
    manifest = read_manifest(run_directory)
    try:
        table = tabulate_calls(run_directory, manifest)
    except GactError as error:
        return str(error)
    labels = {
        "id": outcome.experiment.id,
        "name": outcome.experiment.name,
        "runtime": manifest.runtime,
        "advisor": manifest.spec.advisor.kind,
    }
    columns = [pl.lit(value, pl.String).alias(name) for name, value in labels.items()]
    seed = pl.lit(manifest.spec.seed, pl.Int64).alias("seed")
    with path.open("wb") as file:
        table.select(*columns, seed, pl.all()).write_parquet(file)
    return None
