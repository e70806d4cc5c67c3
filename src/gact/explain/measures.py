"""Measures a harm's metric within a window, in a run that may have ended soon after it."""

from pathlib import Path

import numpy as np
from msgspec.structs import astuple, replace

from gact.arrays import FloatArray, IntArray
from gact.checks.checked_run import sum_stalls_ms
from gact.checks.metrics.disturbances import QuorumClock, iterate_disturbances
from gact.checks.metrics.latency import Latencies
from gact.checks.metrics.recovery import find_failover
from gact.checks.results import PROMISE_NAMES, RECOVERY_METRICS, Recovery
from gact.checks.run import check_run
from gact.checks.scanning.faults import list_outages
from gact.errors import InputError
from gact.evidence.entries import CommittedBlock
from gact.evidence.manifest import Manifest
from gact.evidence.reader import iterate_segments
from gact.load.outcomes import RequestOutcomes, read_request_outcomes
from gact.spec.experiment import ExperimentSpec
from gact.verdict.measurements import Measurement, identify_recovery, measure_recovery
from gact.verdict.results import Harm

_CHECKED_METRICS = {*PROMISE_NAMES, *RECOVERY_METRICS, "max_node_lag_ms"} - {"failover_ms"}


def needs_checkers(spec: ExperimentSpec, metric: str) -> bool:
    """The checkers read the run from time zero."""
    return metric in (*_CHECKED_METRICS, *spec.plugins.list_metric_names())


def measure_harm(
    run_directory: Path,
    manifest: Manifest,
    harm: Harm,
    window_s: tuple[int, int],
    recovery: Recovery | None = None,
) -> float:
    is_phase = harm.phase_s is not None
    return measure_window(run_directory, manifest, harm.metric, window_s, recovery, is_phase).value


def measure_window(
    run_directory: Path,
    manifest: Manifest,
    metric: str,
    window_s: tuple[int, int],
    recovery: Recovery | None = None,
    is_phase: bool = False,
) -> Measurement:
    """`recovery` identifies the one to measure, if `metric` is among RECOVERY_METRICS.

    With `is_phase`, a commit gap omits the time without a quorum, as in a verdict's phases.
    For a gap, a lag or a promise, the result's window starts when that value began to arise.
    """
    onset_s: float = window_s[0]
    if needs_checkers(manifest.spec, metric):
        value, is_open, onset_s = _measure_checked_run(
            run_directory, manifest, metric, window_s, recovery
        )
    elif metric == "failover_ms":
        value, is_open = _measure_failover(run_directory, manifest, window_s, recovery)
    elif metric == "max_commit_gap_ms":
        edges_us = _read_gap_edges_us(run_directory, manifest, window_s)
        clock = QuorumClock(list_outages(manifest) if is_phase else [])
        gaps_ms = np.diff(clock.convert_times(edges_us)) / 1000
        value, is_open = gaps_ms.max(), gaps_ms.argmax() == len(gaps_ms) - 1
        onset_s = edges_us.item(gaps_ms.argmax()) / 1e6
    elif metric == "stall_time_ms":
        gaps_ms = np.diff(_read_gap_edges_us(run_directory, manifest, window_s)) / 1000
        timeout_ms = manifest.spec.cluster.base_timeout_ms
        value = sum_stalls_ms(gaps_ms, timeout_ms)
        is_open = sum_stalls_ms(gaps_ms[-1:], timeout_ms) > 0
    else:
        latencies = _read_latencies(run_directory, manifest, window_s)
        value = _measure_clients(latencies, manifest.spec, metric, window_s)
        is_open = metric.endswith("_ms") and not latencies.is_acknowledged.all()
    return Measurement(round(float(value), 3), (onset_s, window_s[1]), bool(is_open))


def compute_waits_ms(run_directory: Path, manifest: Manifest, second_count: int) -> FloatArray:
    """Return the total latency of the commands that were scheduled in each second."""
    latencies = _read_latencies(run_directory, manifest, (0, second_count))
    return _sum_by_second(latencies, second_count)[0]


def _read_latencies(
    run_directory: Path, manifest: Manifest, window_s: tuple[int, int]
) -> Latencies:
    outcomes = read_request_outcomes(run_directory, manifest.spec)
    seconds = (outcomes.first_scheduled_us + outcomes.last_scheduled_us) // 2_000_000
    is_inside = (seconds >= window_s[0]) & (seconds < window_s[1])
    outcomes = RequestOutcomes(*(column[is_inside] for column in astuple(outcomes)))
    return Latencies(outcomes, manifest.end_us, 1000 * manifest.spec.load.timeout_ms)


def _sum_by_second(latencies: Latencies, second_count: int) -> tuple[FloatArray, FloatArray]:
    """Return the latency in ms and the command count."""
    seconds, counts = latencies.scheduled_us // 1_000_000, latencies.outcomes.command_count
    waits_ms = counts * (latencies.finished_us - latencies.scheduled_us) / 1000
    sums = [np.bincount(seconds, item, second_count).astype(float) for item in (waits_ms, counts)]
    return sums[0], sums[1]


def _measure_clients(
    latencies: Latencies, spec: ExperimentSpec, metric: str, window_s: tuple[int, int]
) -> float:
    start_s, end_s = window_s
    match metric:
        case "latency_mean_ms":
            return latencies.compute_mean_ms()
        case "latency_p50_ms":
            return latencies.compute_quantiles_ms([0.5])[0]
        case "max_session_mean_latency_ms":
            return latencies.find_slowest_session()[1]
        case "latency_p99_ms":
            return latencies.compute_quantiles_ms([0.99])[0]
        case "latency_p999_ms":
            return latencies.compute_quantiles_ms([0.999])[0]
        case "acknowledged_count":
            return float(latencies.outcomes.command_count[latencies.is_acknowledged].sum())
        case "throughput_per_s":
            return float(latencies.count_acknowledged(1_000_000, end_s).sum() / (end_s - start_s))
        case "max_session_lag_ms":
            lags_us = latencies.compute_session_lags_us(500 * spec.cluster.base_timeout_ms)
            return float(lags_us.max(initial=0) / 1000)
        case "max_window_latency_ms":
            span_s = round(spec.verdict.window_s * spec.verdict.consecutive_window_count)
            kernel = np.ones(min(max(1, span_s), end_s - start_s))
            waits_ms, counts = (
                np.convolve(sums[start_s:], kernel, "valid")
                for sums in _sum_by_second(latencies, end_s)
            )
            return float((waits_ms / counts.clip(1)).max())
    raise InputError(f"the verdict has harm in {metric}, which this version cannot measure")


def _read_gap_edges_us(
    run_directory: Path, manifest: Manifest, window_s: tuple[int, int]
) -> IntArray:
    """Return the window's start, each block's first commit in it, and its end."""
    start_us, end_us = 1_000_000 * window_s[0], min(1_000_000 * window_s[1], manifest.end_us)
    first_commits_us: dict[int, int] = {}  # by height
    byzantine_nodes = manifest.spec.list_byzantine_nodes()
    for segment in iterate_segments(run_directory, manifest.trace, (start_us, end_us)):
        rows = segment.find_rows(CommittedBlock)
        rows = rows[~np.isin(segment.nodes[rows], byzantine_nodes)]
        heights = segment.map_entries(CommittedBlock, lambda block: block.header.height)
        times_us = np.full(len(heights), end_us)
        np.minimum.at(times_us, segment.indexes[rows], segment.values[rows])
        for height, time_us in zip(heights.tolist(), times_us.tolist(), strict=True):
            first_commits_us[height] = min(time_us, first_commits_us.get(height, time_us))
    # A node that catches up commits old heights, whose first commits precede the segments.
    edges_us, tip_height = [start_us], -1
    for time_us, height in sorted(
        (time_us, height) for height, time_us in first_commits_us.items()
    ):
        if height > tip_height and time_us < end_us:
            edges_us.append(max(time_us, start_us))
            tip_height = height
    return np.array([*edges_us, max(start_us, end_us)])


def _measure_failover(
    run_directory: Path, manifest: Manifest, window_s: tuple[int, int], recovery: Recovery | None
) -> tuple[float, bool]:
    """Read only the commits, because a trial needs none of the other checks."""
    for item in iterate_disturbances(manifest):
        if recovery and item[:3] == identify_recovery(recovery):
            clock, onset_us = QuorumClock(list_outages(manifest)), item.interval.start_us
            edges_us = _read_gap_edges_us(run_directory, manifest, window_s)
            *gap_us, has_ended = find_failover(
                replace(manifest, end_us=edges_us.item(-1)), clock, edges_us[1:-1], onset_us
            )
            return np.ptp(clock.convert_times(np.array(gap_us))) / 1000, not has_ended
    return 0, False


def _measure_checked_run(
    run_directory: Path,
    manifest: Manifest,
    metric: str,
    window_s: tuple[int, int],
    recovery: Recovery | None,
) -> tuple[float, bool, float]:
    """Return the value, whether it is a lower bound, and its onset in seconds."""
    # A plug-in metric may need the whole run, and the trials of any other metric may end early.
    is_plugin_metric = metric in manifest.spec.plugins.list_metric_names()
    run = check_run(run_directory, is_disturbed=not is_plugin_metric)
    if metric in run.plugin_metrics:
        return run.plugin_metrics[metric], False, window_s[0]
    if metric in PROMISE_NAMES:
        result = run.promises[metric]
        return result.violation_count, False, (result.first_violation_us or 0) / 1e6
    if metric == "max_node_lag_ms":
        lags_us = run.node_lags.lags_us
        window_lags_us = np.append(lags_us[slice(*window_s)], 0)
        lag_us, onset_s = window_lags_us.max(), window_s[0] + int(window_lags_us.argmax())
        is_open = run.metrics.is_node_lag_open and lag_us == lags_us.max(initial=0)
        return lag_us / 1000, is_open, onset_s
    for item in run.recoveries:
        if recovery and identify_recovery(item) == identify_recovery(recovery):
            time = measure_recovery(item, metric)
            return time.value, time.is_open, window_s[0]
    return 0, False, window_s[0]
