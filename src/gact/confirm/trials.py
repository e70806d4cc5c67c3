"""Runs both arms of a draw in either runtime, and measures the harm's metric in them."""

from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from gact.checks.results import RECOVERY_METRICS
from gact.confirm.cases import Draw
from gact.confirm.results import MeasuredPair
from gact.durable_files import open_unsynced_directory
from gact.errors import RunError
from gact.evidence.layout import (
    ADVISED_DIRECTORY,
    CONTROL_DIRECTORY,
    MANIFEST_FILE,
    UNVERIFIED_FILE,
)
from gact.evidence.manifest import read_manifest
from gact.experiment.output import write_spec_file
from gact.experiment.runtimes import execute_run
from gact.explain.measures import measure_window
from gact.runtime.workers.pool import open_workers
from gact.spec.experiment import build_control_spec
from gact.verdict.caveats import describe_advisor_failure, list_distortions
from gact.verdict.measurements import measure_recovery
from gact.verdict.metrics import Metric, build_metrics
from gact.verdict.recorded import list_violations
from gact.verdict.results import Harm
from gact.verdict.summary import load_summary

_PROMISE_METRIC = Metric(factor=1, margin=0, offset=1)  # any further violation is a loss


class RunResult(NamedTuple):
    value: float
    failed_promises: tuple[str, ...] = ()
    invalid_reason: str = ""  # why a live run says nothing about the advice
    advisor_failure: str = ""  # as in a verdict, only a loss is then conclusive


class PairResult(NamedTuple):
    values: MeasuredPair
    failed_promises: tuple[str, ...]
    invalid_reason: str


class _Run(NamedTuple):
    draw: Draw
    harm: Harm
    directory: Path = Path()
    ray_address: str | None = None


def simulate_pairs(draws: Sequence[Draw], harm: Harm, worker_count: int) -> list[MeasuredPair]:
    runs = [_Run(arm, harm) for draw in draws for arm in _list_arms(draw)]
    return [pair.values for pair in _execute_pairs(_simulate_run, runs, worker_count)]


def execute_live_pairs(
    draws: dict[Path, Draw], harm: Harm, concurrent_count: int, ray_address: str | None
) -> list[PairResult]:
    """Leave each pair's runs and its experiment file in the directory that is its key."""
    runs = []
    for directory, draw in draws.items():
        directory.mkdir()
        write_spec_file(directory, draw.spec)
        for name, arm in zip((ADVISED_DIRECTORY, CONTROL_DIRECTORY), _list_arms(draw), strict=True):
            runs.append(_Run(arm, harm, directory / name, ray_address))
    return _execute_pairs(_execute_live_run, runs, concurrent_count)


def read_failed_promises(run_directories: Iterable[Path]) -> tuple[str, ...]:
    """Return those of the finished live runs. A host that is too small excuses only `progress`."""
    names = []
    for run in run_directories:
        if (run / MANIFEST_FILE).exists():
            summary = load_summary(run)
            is_excused = list_distortions(summary) or (run / UNVERIFIED_FILE).exists()
            failed = list_violations(summary.promises)
            names += [name for name in failed if name != "progress" or not is_excused]
    return tuple(dict.fromkeys(names))


def _list_arms(draw: Draw) -> tuple[Draw, Draw]:
    return draw, draw._replace(spec=build_control_spec(draw.spec))


def _execute_pairs(
    execute: Callable[[_Run], RunResult], runs: list[_Run], worker_count: int
) -> list[PairResult]:
    """In `runs`, each advised run precedes its control."""
    spec, harm = runs[0].draw.spec, runs[0].harm
    metric = build_metrics(spec.verdict, spec).get(harm.metric, _PROMISE_METRIC)
    with open_workers(min(worker_count, len(runs))) as map_function:
        results: list[RunResult] = list(map_function(execute, runs))
    pairs = []
    for advised, control in zip(results[::2], results[1::2], strict=True):
        values = MeasuredPair(
            advised=advised.value,
            control=control.value,
            is_loss=metric.compute_excess(advised.value, control.value) > 0,
            is_gain=metric.compute_excess(control.value, advised.value) > 0,
        )
        reason = control.invalid_reason or advised.invalid_reason
        reason = reason or ("" if values.is_loss else advised.advisor_failure)
        failed_promises = *advised.failed_promises, *control.failed_promises
        pairs.append(PairResult(values, failed_promises, reason))
    return pairs


def _simulate_run(run: _Run) -> RunResult:
    with open_unsynced_directory("gact-confirm-") as directory:
        execute_run(run.draw.spec, Path(directory), "sim", has_forks=False)
        return RunResult(_measure_run(run._replace(directory=Path(directory))))


def _execute_live_run(run: _Run) -> RunResult:
    try:
        execute_run(run.draw.spec, run.directory, "live", ray_address=run.ray_address)
    except RunError as error:
        return RunResult(0, invalid_reason=str(error))
    summary = load_summary(run.directory)
    return RunResult(
        _measure_run(run),
        read_failed_promises([run.directory]),
        "; ".join(f"it {kind}: {detail}" for kind, detail in list_distortions(summary).items()),
        describe_advisor_failure({ADVISED_DIRECTORY: summary}),
    )


def _measure_run(run: _Run) -> float:
    """An excerpt numbers its faults anew, so a recovery time is the longest in the window."""
    metric, window_s = run.harm.metric, run.draw.window_s
    if metric in RECOVERY_METRICS:
        recoveries = load_summary(run.directory).recoveries
        times = (measure_recovery(item, metric) for item in recoveries if item.has_metric(metric))
        return max([0, *(x.value for x in times if window_s[0] <= x.window_s[0] < window_s[1])])
    is_partial = bool(run.harm.phase_s or run.harm.episode_s)
    manifest = read_manifest(run.directory)
    return measure_window(run.directory, manifest, metric, window_s, is_phase=is_partial).value
