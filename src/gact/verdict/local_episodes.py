"""Screens the times that the scheduled episodes miss: those of a loss, and of unusual advice.

journal/local-episodes.md has the harms that need it.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import groupby
from math import ceil
from statistics import median

from gact.faults.episodes import (
    LEAD_IN_VIEW_COUNT,
    Episode,
    get_view_duration_s,
    list_minority_windows_s,
)
from gact.faults.fork_times import EpisodeIndex
from gact.faults.round_durations import estimate_round_duration_ms
from gact.spec.experiment import ExperimentSpec
from gact.verdict.comparison import Comparison, ForkCounts, ForkGroup, Trial
from gact.verdict.measurements import StatisticKey
from gact.verdict.metrics import Metric
from gact.verdict.summary import ArmSummary

_UNCONSTRAINED_FORK_COUNT = 20  # without a loss, they bound its probability to 14%
# From the start of what a metric measures to the view that causes it.
_ONSET_ROUND_COUNTS = {"max_commit_gap_ms": 2, "max_node_lag_ms": 2, "latency_p999_ms": 3}
_MAX_PEAK_OFFSET_S = 2  # exceeds the rounding of the time and of a local episode
_MIN_BATCH_RATIO = 4  # of the usual batch limit to an unusual one


class LossLocator:
    """Losses within one view of each other share a local episode."""

    def __init__(self, comparison: Comparison) -> None:
        self._comparison = comparison
        self._starts_s = {
            (group.pair_index, group.start_s)
            for group in comparison.fork_counts
            if comparison.episodes.is_local(group.start_s)
        }

    def plan_missing_forks(self, key: StatisticKey, selection: Trial, is_final: bool) -> ForkCounts:
        """Return the forks at the time of `selection`, if it is materially above every control.

        The other trials rarely have a faulty leader at that time, and pairs and spans are few.
        Before they have a result (`is_final`), only the few forks of the stratum are worth a try.
        """
        comparison, item, index = self._comparison, selection.item, selection.pair_index
        worst = max(trial.item.control for trial in comparison.trials[key])
        if (
            item.metric not in _ONSET_ROUND_COUNTS
            or comparison.metrics[item.metric].compute_excess(item.advised, worst) <= 0
            or (time_s := self._find_onset_s(selection)) >= comparison.spec.duration_s
        ):
            return {}
        view_s = get_view_duration_s(comparison.spec)
        episode = comparison.episodes.find_local_episode(time_s)
        for other_index, start_s in sorted(self._starts_s):
            if other_index == index and abs(start_s - episode.start_s) <= ceil(view_s):
                episode = comparison.episodes[start_s]
                break
        # An episode's forks draw anew only what begins after its lead-in.
        is_redrawn = (
            item.episode_s is not None
            and not comparison.is_span(item)
            and time_s >= item.episode_s[0] + LEAD_IN_VIEW_COUNT * view_s
        )
        strata = [False] * (is_final and not is_redrawn) + [True] * bool(episode.exposures)
        groups = [_identify_group(comparison.spec, index, episode, x) for x in strata]
        self._starts_s.update((index, group.start_s) for group in groups)
        counts = {x: count_local_forks(episode, x.has_faulty_leader) for x in groups}
        return {x: count for x, count in counts.items() if count > comparison.fork_counts.get(x, 0)}

    def _find_onset_s(self, trial: Trial) -> float:
        """Return a time of the schedule, so without a fork's delay."""
        item, comparison = trial.item, self._comparison
        samples = comparison.pairs[trial.pair_index][0].samples
        delay_s = next((x.delay_s for x in samples if x.fork_id == item.fork_id), 0)
        round_s = estimate_round_duration_ms(comparison.spec) / 1000
        # `window_s` starts at a whole second.
        return item.window_s[0] + 0.5 - delay_s + _ONSET_ROUND_COUNTS[item.metric] * round_s


def count_local_forks(episode: Episode, has_faulty_leader: bool) -> int:
    """Return how many forks of a local episode screen."""
    return len(episode.exposures) if has_faulty_leader else _UNCONSTRAINED_FORK_COUNT


def plan_advice_forks(run: ArmSummary, gap: Metric) -> ForkCounts:
    """Let a faulty node lead while the advice of `run` is furthest from its usual values.

    The scheduled episodes do so only every seven base timeouts. `gap` is the metric of commit gaps.
    """
    spec, counts = run.manifest.spec, {}
    episodes = EpisodeIndex(spec)
    for time_s in _iterate_unusual_times_s(run, gap):
        if (episode := episodes.find_local_episode(time_s)).exposures:
            counts[_identify_group(spec, 0, episode, True)] = count_local_forks(episode, True)
    return counts


def _iterate_unusual_times_s(run: ArmSummary, gap: Metric) -> Iterator[float]:
    """Yield at most three for each kind of disturbance of few nodes."""
    spec, seconds = run.manifest.spec, defaultdict[str, set[int]](set)
    for kind, (start_s, end_s) in list_minority_windows_s(spec):
        seconds[kind].update(range(ceil(start_s), ceil(end_s)))
    # A single node's value can be noise, and a node in baseline mode backs off by itself.
    timeouts_ms, batch_limits = run.series["timeout_ms"], run.series["batch_limit"]
    counts = zip(
        run.series["evaluation_count"], run.series["advised_evaluation_count"], strict=True
    )
    is_advised = [2 * advised_count > count for count, advised_count in counts]

    def sort_usual_values(values: list[int], baseline: int) -> list[float]:
        """Return the baseline's value, and the median of the run's seconds."""
        items = (x if flag else baseline for x, flag in zip(values, is_advised, strict=True))
        return sorted((baseline, median(items)))

    short_ms, long_ms = sort_usual_values(timeouts_ms, spec.cluster.base_timeout_ms)
    batch_limit, _ = sort_usual_values(batch_limits, spec.guard.get_baseline_batch_limit())
    measures: list[Callable[[int], float]] = [
        lambda x: gap.compute_excess(timeouts_ms[x], long_ms),
        lambda x: gap.compute_excess(short_ms, timeouts_ms[x]),
        lambda x: batch_limit / _MIN_BATCH_RATIO - batch_limits[x],
    ]
    for _, exposed in sorted(seconds.items()):
        for measure_excess in measures:
            excesses = {
                x: measure_excess(x) for x, flag in enumerate(is_advised) if flag and x in exposed
            }
            if (time_s := _find_peak_time_s(excesses)) is not None:
                yield time_s


def _find_peak_time_s(excesses: dict[int, float]) -> float | None:
    """Return a time early in the consecutive seconds with the highest sum of positive excesses.

    A stall that begins late in them may be cut short by the end of its fault.
    """
    seconds = enumerate(second for second, excess in excesses.items() if excess > 0)
    periods = [[x[1] for x in items] for _, items in groupby(seconds, lambda x: x[1] - x[0])]
    period = max(periods, key=lambda x: sum(map(excesses.__getitem__, x)), default=None)
    return None if period is None else period[0] + min(len(period) / 2, _MAX_PEAK_OFFSET_S)


def _identify_group(
    spec: ExperimentSpec, pair_index: int, episode: Episode, has_faulty_leader: bool
) -> ForkGroup:
    """An external advisor's clock ignores a delay, which would move its advice from that time."""
    is_undelayed = spec.advisor.is_external and episode.can_delay
    return ForkGroup(pair_index, episode.start_s, has_faulty_leader, is_undelayed)
