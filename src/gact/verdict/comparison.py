"""Screens the statistics of the first pairs, and follows each material one through its trials."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cached_property
from math import log2
from typing import NamedTuple

from msgspec.structs import asdict

from gact.checks.results import RECOVERY_METRICS
from gact.faults.episodes import list_episodes, sample_episodes
from gact.spec.verdict import VerdictSpec
from gact.verdict.confirmation import (
    MIN_HARM_PAIR_COUNT,
    DifferenceTest,
    decide_difference,
    does_loss_recur,
    list_extreme_trials,
)
from gact.verdict.harms import describe_difference
from gact.verdict.measurements import (
    StatisticKey,
    Statistics,
    identify_statistic,
    iterate_statistics,
    measure_phase_stall_ms,
)
from gact.verdict.metrics import build_metrics
from gact.verdict.pairs import PairDurations
from gact.verdict.results import ComparedStatistic, PairValues, ScreenedDifference
from gact.verdict.summary import ArmSummary

Pair = tuple[ArmSummary, ArmSummary]  # advised, control

# Any stall that happens to meet a recovery, or a block that only some nodes have, sets these.
_STALL_SAMPLING_METRICS = (*RECOVERY_METRICS, "max_node_lag_ms")


class Trial(NamedTuple):
    pair_index: int
    item: ComparedStatistic
    is_loss: bool  # the advised value is materially worse

    def get_values(self) -> PairValues:
        item = self.item
        values = item.advised, item.control, item.draw_index, item.is_censored
        return PairValues(self.pair_index, *values)


class Comparison:
    """The trials of every statistic in `pairs`: the first pair, and then its replicates."""

    def __init__(self, pairs: Sequence[Pair], thresholds: VerdictSpec) -> None:
        first = pairs[0][0]
        self._pairs = pairs
        self._metrics = build_metrics(thresholds, first.manifest.spec)
        self.episodes = list_episodes(first.manifest.spec)
        self.durations = PairDurations(first, self.episodes)
        self.trials: dict[StatisticKey, list[Trial]] = defaultdict(list)
        self.repeated_seeds: dict[StatisticKey, int] = {}  # of the advisor, while a loss recurs
        for index, (advised, control) in enumerate(pairs):
            duration_s = advised.manifest.spec.duration_s
            for item in iterate_statistics(advised, control, thresholds, first.recoveries):
                key = identify_statistic(item)
                # Whether a run has a recovery time depends on when it ends.
                is_known = index == 0 or key in self.trials or item.table or item.episode_s
                if is_known and (index == 0 or duration_s >= self.durations.get_duration_s(item)):
                    is_loss = self._metrics[item.metric].is_worse(item.advised, item.threshold)
                    self.trials[key].append(Trial(index, item, is_loss))

    @cached_property
    def statistics(self) -> Statistics:
        """Those of the first pair's two runs, without their forks."""
        return {
            key: trial.item
            for key, trials in self.trials.items()
            for trial in trials
            if trial.pair_index == 0 and trial.item.draw_index is None
        }

    @cached_property
    def fork_count(self) -> int:
        """The number of pairs of forks."""
        forks = {(x.pair_index, x.item.fork_id) for trials in self.trials.values() for x in trials}
        return sum(fork_id is not None for _, fork_id in forks)

    def iterate_differences(
        self, screening_pair_count: int, max_pair_count: int, can_fork: bool
    ) -> Iterator[ScreenedDifference]:
        """After the first `screening_pair_count` pairs, only an extreme value is a new difference.

        Some statistic of a disturbed run differs in nearly every pair, so the pairs would not end.
        """
        screened = {}
        for key, trials in self.trials.items():
            if indexes := [trial.pair_index for trial in trials if trial.is_loss]:
                values = list(map(Trial.get_values, trials))
                chance_values = self._list_chance_values(key)
                extremes = list_extreme_trials(values, self._metrics[key.metric], chance_values)
                if indexes[0] < screening_pair_count or extremes:
                    screened[key] = indexes[0], values, chance_values
        # Episodes can be numerous, and must not weaken the tests of the other statistics.
        aggregate_count = sum(self.trials[key][0].item.episode_s is None for key in screened)
        # No list of an advisor's effects is complete: even rejected hints use a node's time.
        has_advisor = self._pairs[0][0].manifest.spec.advisor.kind != "none"
        probabilities: dict[object, float] = {
            x.window_s: x.faulty_leader_probability for x in self.episodes
        }
        interior_windows_s = {x.window_s for x in sample_episodes(self.episodes) if x.is_interior}
        edge_count = sum(not episode.is_interior for episode in self.episodes)
        for key, (screening_index, values, chance_values) in screened.items():
            # A whole run is the best example, because it needs no fork to be repeated.
            losses = [trial for trial in self.trials[key] if trial.is_loss]
            example = min(losses, key=lambda trial: trial.item.draw_index is not None)
            is_episode, metric = example.item.episode_s is not None, self._metrics[key.metric]
            # Each further pair divides the probability of an agreement by chance by at least 4.
            is_interior = example.item.episode_s in interior_windows_s
            episode_count = len(interior_windows_s) if is_interior else edge_count
            added_count = int(log2(episode_count) / 2) if is_episode else 0
            test = DifferenceTest(
                metric,
                screening_index,
                screened_count=len(screened) if is_episode else aggregate_count,
                is_at_limit=len(self._pairs) > max_pair_count,
                can_fork=can_fork,
                min_pair_count=min(MIN_HARM_PAIR_COUNT, max_pair_count) + added_count,
                chance_values=chance_values,
            )
            if does_loss_recur(values, test):
                spec = self._pairs[screening_index][0].manifest.spec
                self.repeated_seeds[key] = spec.select_advisor_seed()
            probability = (
                probabilities.get(example.item.episode_s) if key.has_faulty_leader else None
            )
            others = tuple(x for x in values if x.index or x.draw_index is not None)
            yield ScreenedDifference(
                **asdict(example.item),
                result=decide_difference(values, test) if has_advisor else "not_attributed",
                pair_index=example.pair_index,
                pairs=others,
                description=describe_difference(
                    example.item, metric, others, example.pair_index, probability
                ),
            )

    def _list_chance_values(self, key: StatisticKey) -> list[float]:
        """Return the controls' values in the other stratum, and the stalls that it may sample."""
        trials = self.trials[key]
        other_stratum = self.trials.get(key._replace(has_faulty_leader=not key.has_faulty_leader))
        values = [trial.item.control for trial in other_stratum or ()]
        item = trials[0].item
        if key.metric in _STALL_SAMPLING_METRICS or item.episode_s:
            controls = (self._pairs[index][1] for index in {x.pair_index for x in trials})
            values += [measure_phase_stall_ms(arm, item.window_s[0]) for arm in controls]
        return values
