"""The data of one experiment's charts."""

from collections.abc import Sequence
from math import ceil
from pathlib import Path
from typing import Any

import numpy as np
import polars as pl

from gact.arrays import FloatArray
from gact.campaign.analysis.effects import is_lower_bound
from gact.checks.results import RunMetrics
from gact.errors import GactError
from gact.evidence.layout import ADVISED_DIRECTORY, MODES_FILE, TIMESERIES_FILE
from gact.evidence.manifest import FaultRecord, read_manifest
from gact.spec.experiment import ExperimentSpec
from gact.verdict.results import Verdict
from gact.verdict.timeseries import has_intact_series

_LATENCY_COLUMNS = ("latency_p50_ms", "latency_p99_ms")
# A second's excess latency is noise below both of these fractions.
_NOISE_PEAK_FRACTION = 0.05
_NOISE_TIMEOUT_FRACTION = 0.25
_MERGED_GAP_TIMEOUT_COUNT = 2


def build_chart_data(
    directory: Path, spec: ExperimentSpec, verdict: Verdict, max_point_count: int
) -> dict[str, Any] | None:
    """Return None if a time series or the manifest is missing or damaged.

    The data has no text from users or advisors, because Plotly interprets markup in labels.
    """
    try:
        faults = read_manifest(directory / ADVISED_DIRECTORY).faults
    except GactError:
        return None
    if not has_intact_series(directory):
        return None
    seconds = pl.read_parquet((directory / TIMESERIES_FILE).read_bytes())
    modes = pl.read_parquet((directory / MODES_FILE).read_bytes())
    end_s = seconds.select(pl.max("time_s")).item() + 1
    step_s = ceil(end_s / max_point_count)
    return {
        "step_s": step_s,
        "end_s": end_s,
        "arms": {
            arm: _aggregate_seconds(table, getattr(verdict, arm), spec.load.timeout_ms, step_s)
            for (arm,), table in seconds.partition_by("arm", as_dict=True).items()
        },
        "modes": _build_heat_map(modes, spec.cluster.node_count, end_s),
        "harm_windows_s": _list_harm_windows(seconds, spec, verdict),
        "faults": _list_faults(faults, spec, end_s),
    }


def _list_harm_windows(
    seconds: pl.DataFrame, spec: ExperimentSpec, verdict: Verdict
) -> list[tuple[float, float]]:
    """Return the periods of the confirmed harms in the first pair of runs.

    The window of a total, such as a mean, is its whole phase or run. It is split into the periods
    that hold the excess latency.
    """
    advised, control = (
        seconds.filter(arm=arm).select(_LATENCY_COLUMNS).to_numpy()
        for arm in ("advised", "control")
    )
    count = min(len(advised), len(control))
    factor = (verdict.thresholds or spec.verdict).mean_latency_factor
    excesses_ms = np.nan_to_num(advised[:count] - factor * control[:count]).clip(0).sum(axis=1)
    windows_s: list[tuple[float, float]] = []
    for harm in (
        item
        for item in verdict.harms
        if item.is_confirmed and not (item.pair_index or item.fork_id)
    ):
        start_s, end_s = harm.window_s
        inside_ms = excesses_ms[int(start_s) : ceil(end_s)]
        if harm.window_s in (harm.phase_s, (0, spec.duration_s)) and inside_ms.any():
            periods_s = _list_excess_periods(inside_ms, spec.cluster.base_timeout_ms)
            windows_s += [(start_s + first, start_s + last) for first, last in periods_s]
        else:
            windows_s.append((start_s, end_s))
    # Most windows start at a whole second. Another may have the exact onset within that second.
    onsets_s = {int(start_s): start_s for start_s, _ in sorted(windows_s)}
    return sorted({(min(onsets_s[int(start_s)], end_s), end_s) for start_s, end_s in windows_s})


def _list_excess_periods(excesses_ms: FloatArray, timeout_ms: int) -> list[tuple[int, int]]:
    noise_ms = min(_NOISE_PEAK_FRACTION * excesses_ms.max(), _NOISE_TIMEOUT_FRACTION * timeout_ms)
    (seconds,) = (excesses_ms > noise_ms).nonzero()
    (gaps,) = (np.diff(seconds) - 1 > _MERGED_GAP_TIMEOUT_COUNT * timeout_ms / 1000).nonzero()
    return [(part.item(0), part.item(-1) + 1) for part in np.split(seconds, gaps + 1)]


def _aggregate_seconds(
    seconds: pl.DataFrame, metrics: RunMetrics, timeout_ms: int, step_s: int
) -> dict[str, list[Any]]:
    """A point has the latency of its worst second, so that no peak disappears."""
    # An unacknowledged command counts until the run's last second, or until it expires.
    bound_ms = (1000 * (seconds.height - 2 - pl.col("time_s"))).clip(None, timeout_ms)
    is_open = (pl.col(_LATENCY_COLUMNS) >= bound_ms) & is_lower_bound(metrics, "latency_mean_ms")
    points = seconds.group_by(pl.col("time_s") // step_s * step_s, maintain_order=True).agg(
        pl.mean("offered_count", "acknowledged_count").round_sig_figs(3),
        pl.max(*_LATENCY_COLUMNS),
        is_open.any().name.suffix("_is_open"),
        pl.sum("view_change_count"),
        pl.mean("^(timeout_ms|batch_limit)$").round(),  # absent beside a verdict of version 1
        advised_mode_percent=(100 * pl.mean("advised_mode_fraction")).round(),
    )
    midpoint_s = pl.col("time_s") + step_s / 2
    latencies_ms = (  # a lower bound is never rounded up
        pl.when(f"{name}_is_open")
        .then(pl.col(name).floor())
        .otherwise(pl.col(name).round_sig_figs(3))
        for name in _LATENCY_COLUMNS
    )
    points = points.with_columns(midpoint_s, pl.col("view_change_count").cum_sum(), *latencies_ms)
    return points.to_dict(as_series=False)


def _build_heat_map(modes: pl.DataFrame, node_count: int, end_s: int) -> dict[str, Any]:
    """A cell is null if none of its nodes evaluated advice then."""
    times_s = modes["time_s"].to_numpy()
    step_s = int(np.gcd.reduce(times_s)) or end_s
    node_counts = (modes["last_node"] - modes["first_node"] + 1).to_numpy()
    node_step = int(node_counts.max(initial=0)) or node_count
    percents = np.full((ceil(node_count / node_step), ceil(end_s / step_s)), None)
    cells = modes["first_node"].to_numpy() // node_step, times_s // step_s
    is_inside = (cells[0] < percents.shape[0]) & (cells[1] < percents.shape[1])
    values = np.rint(100 * modes["advised_mode_fraction"].to_numpy()).astype(np.int64)
    percents[cells[0][is_inside], cells[1][is_inside]] = values[is_inside]
    node_edges = [*range(0, node_count, node_step), node_count]
    return {"step_s": step_s, "node_edges": node_edges, "percents": percents.tolist()}


def _list_faults(
    faults: Sequence[FaultRecord], spec: ExperimentSpec, end_s: float
) -> list[dict[str, Any]]:
    windows = [
        (fault.kind, len(fault.nodes), fault.start_us / 1e6, (fault.end_us or end_s * 1e6) / 1e6)
        for fault in faults
    ]
    windows += [
        (item.spec.behavior, len(item.nodes), *window_s)
        for item in spec.draw_schedule().byzantine
        for window_s in item.windows_s
    ]
    return [
        {"kind": kind, "node_count": node_count, "start_s": start_s, "end_s": min(stop_s, end_s)}
        for kind, node_count, start_s, stop_s in sorted(windows, key=lambda window: window[2])
        if start_s < end_s
    ]
