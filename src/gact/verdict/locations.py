"""What the time series of a pair show: where its runs differ."""

from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import numpy as np

from gact.arrays import FloatArray
from gact.checks.checked_run import STALL_TIMEOUT_FRACTION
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
    "latency_mean_ms": _Counterpart("latency_mean_ms", "latency_sum_us", lambda x, _: x.sum()),
}


def locate_loss(comparison: Comparison, trial: Trial) -> dict[StatisticKey, Trial]:
    """Return the losses of episodes that account for a loss of a phase, a run or a mean.

    Spans are added, the worst first, only while the runs would still differ materially if they
    were equal in those episodes. The result is empty if they always would.
    """
    item, counterpart = trial.item, _COUNTERPARTS.get(trial.item.metric)
    if item.table is not None:
        return dict(_iterate_episode_losses(comparison, trial, item.metric))
    if counterpart is None:
        return {}
    losses = dict(_iterate_episode_losses(comparison, trial, counterpart.metric))
    span_keys = [key for key, loss in losses.items() if comparison.is_span(loss.item)]
    span_keys.sort(key=lambda key: losses[key].item.advised)
    while True:
        parts = {key: loss for key, loss in losses.items() if key not in span_keys}
        if parts and _is_loss_within(comparison, trial, counterpart, parts.values()):
            return parts
        if not span_keys:
            return {}
        span_keys.pop()


def _is_loss_within(
    comparison: Comparison, trial: Trial, counterpart: _Counterpart, parts: Iterable[Trial]
) -> bool:
    item, pair = trial.item, comparison.pairs[trial.pair_index]
    advised_ms, control_ms = (np.array(arm.series[counterpart.column]) / 1000 for arm in pair)
    for start_s, end_s in filter(None, (part.item.episode_s for part in parts)):
        seconds = slice(start_s, min(end_s, len(advised_ms), len(control_ms)))
        advised_ms[seconds] = control_ms[seconds]
    seconds = slice(*item.phase_s or [None])
    stall_ms = STALL_TIMEOUT_FRACTION * comparison.spec.cluster.base_timeout_ms
    values_ms = (counterpart.reduce(x[seconds], stall_ms) for x in (advised_ms, control_ms))
    return comparison.metrics[item.metric].compute_excess(*values_ms) <= 0


def _iterate_episode_losses(
    comparison: Comparison, trial: Trial, metric: str
) -> Iterator[tuple[StatisticKey, Trial]]:
    """Yield those of the two runs of `trial` that overlap its phase."""
    start_s, end_s = trial.item.phase_s or (0, float("inf"))
    for key, trials in comparison.trials.items():
        for other in trials if (key.metric, key.table) == (metric, trial.item.table) else ():
            index, item, is_loss = other
            is_own = is_loss and index == trial.pair_index and item.draw_index is None
            if (
                is_own
                and item.episode_s
                and start_s < item.episode_s[1]
                and item.episode_s[0] < end_s
            ):
                yield key, other


def are_losses_ordinary(comparison: Comparison, pair_index: int) -> bool:
    """Return whether the pair's runs differ in episodes, and only by what some control has too.

    Random advice can meet a faulty node as a baseline order does. Its seed would repeat that luck.
    """
    flags = []
    for key, trials in comparison.trials.items():
        is_stall = key.metric in _STALL_METRICS and not comparison.is_span(trials[0].item)
        for index, item, is_loss in trials if is_stall else ():
            if is_loss and index == pair_index and item.episode_s and item.draw_index is None:
                worst = max(*(x.item.control for x in trials), *comparison.list_chance_values(key))
                flags.append(is_value_ordinary(item.advised, worst, comparison.metrics[key.metric]))
    return bool(flags) and all(flags)
