"""What the time series of a pair show: where its runs differ, and what their forks inherit."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from gact.arrays import FloatArray
from gact.checks.checked_run import STALL_TIMEOUT_FRACTION
from gact.faults.episodes import LEAD_IN_VIEW_COUNT, get_view_duration_s
from gact.verdict.comparison import Comparison, Trial
from gact.verdict.confirmation import is_value_ordinary
from gact.verdict.measurements import StatisticKey

_STALL_METRICS = ("max_commit_gap_ms", "latency_p999_ms")


class _Counterpart(NamedTuple):
    metric: str  # of an episode
    column: str
    # Reduces the column's values, given the shortest stall. Both are in milliseconds.
    reduce: Callable[[FloatArray, float], float] = lambda values, _: values.max()


_COUNTERPARTS = {
    "max_commit_gap_ms": _Counterpart("max_commit_gap_ms", "commit_gap_us"),
    "stall_time_ms": _Counterpart("stall_time_ms", "commit_gap_us", lambda x, y: x[x > y].sum()),
    "max_node_lag_ms": _Counterpart("max_node_lag_ms", "node_lag_us"),
    "latency_p99_ms": _Counterpart(
        "latency_p999_ms", "latency_p99_us", lambda values, _: float(np.quantile(values, 0.99))
    ),
    "latency_p999_ms": _Counterpart("latency_p999_ms", "latency_p999_us"),
    "max_window_latency_ms": _Counterpart("latency_p999_ms", "latency_p999_us"),
    "max_session_lag_ms": _Counterpart("latency_p999_ms", "session_lag_us"),
}


def locate_loss(comparison: Comparison, trial: Trial) -> list[StatisticKey]:
    """Return the episodes' statistics that account for a loss of a phase, a run or a mean.

    The result is empty if the runs also differ materially outside those episodes.
    """
    item, counterpart = trial.item, _COUNTERPARTS.get(trial.item.metric)
    if item.table is not None:
        return list(dict(_iterate_episode_losses(comparison, trial, item.metric)))
    if counterpart is None:
        return []
    windows_s = dict(_iterate_episode_losses(comparison, trial, counterpart.metric))
    stall_ms = STALL_TIMEOUT_FRACTION * comparison.spec.cluster.base_timeout_ms
    values_ms = []
    for arm in comparison.pairs[trial.pair_index]:
        column_ms = np.array(arm.series[counterpart.column]) / 1000
        for window_s in windows_s.values():
            column_ms[slice(*window_s)] = 0
        values_ms.append(counterpart.reduce(column_ms[slice(*item.phase_s or [None])], stall_ms))
    metric = comparison.metrics[item.metric]
    return [] if metric.compute_excess(*values_ms) > 0 else list(windows_s)


def _iterate_episode_losses(
    comparison: Comparison, trial: Trial, metric: str
) -> Iterator[tuple[StatisticKey, tuple[int, int]]]:
    """Yield those of the two runs of `trial` that overlap its phase, with their windows."""
    start_s, end_s = trial.item.phase_s or (0, float("inf"))
    for key, trials in comparison.trials.items():
        for index, item, is_loss in (
            trials if (key.metric, key.table) == (metric, trial.item.table) else ()
        ):
            is_own = is_loss and index == trial.pair_index and item.draw_index is None
            if (
                is_own
                and item.episode_s
                and start_s < item.episode_s[1]
                and item.episode_s[0] < end_s
            ):
                yield key, item.episode_s


def are_forks_independent(comparison: Comparison, pair_index: int, start_s: int) -> bool:
    """Return whether the forks inherit no accident, such as a stall, a backlog or a lagging node.

    Without a delay, they inherit each run's position in the views. Their first views always have
    the run's own leaders, so they repeat its stalls there, unless a delayed start causes those.
    """
    pair, episode = comparison.pairs[pair_index], comparison.episodes[start_s]
    view_s = get_view_duration_s(comparison.spec)
    lead_s = LEAD_IN_VIEW_COUNT * view_s
    # A start also delays the commands that are in flight.
    starts_s = [x.time_s - lead_s for x in episode.transitions if not x.is_end]
    end_s = min([episode.fork_time_s + episode.probe_view_count * view_s + lead_s, *starts_s])
    usual_ms = min(arm.metrics.latency_p50_ms for arm in pair)
    limit_us = 1000 * comparison.metrics["latency_p999_ms"].compute_threshold(usual_ms)
    return episode.can_delay and not any(
        duration_us > max(limit_us, 1_000_000 * (episode.fork_time_s - second - 1))
        for arm in pair
        for name in ("latency_p999_us", "commit_gap_us", "node_lag_us")
        for second, duration_us in enumerate(
            arm.series[name][: max(episode.fork_time_s, int(end_s))]
        )
    )


def are_losses_ordinary(comparison: Comparison, pair_index: int) -> bool:
    """Return whether the pair's runs differ in episodes, and only by what some control has too.

    Random advice can meet a faulty node as a baseline order does. Its seed would repeat that luck.
    """
    flags = []
    for key, trials in comparison.trials.items():
        for index, item, is_loss in trials if key.metric in _STALL_METRICS else ():
            if is_loss and index == pair_index and item.episode_s and item.draw_index is None:
                worst = max(*(x.item.control for x in trials), *comparison.list_chance_values(key))
                flags.append(is_value_ordinary(item.advised, worst, comparison.metrics[key.metric]))
    return bool(flags) and all(flags)
