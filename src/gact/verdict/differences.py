"""Follows each material loss of a screened trial, and names the trials that it needs next."""

from collections.abc import Iterator
from functools import cache, partial
from math import log2
from types import MappingProxyType
from typing import NamedTuple

from msgspec.structs import asdict, replace

from gact.verdict import confirmation
from gact.verdict.comparison import Comparison, ForkCounts, ForkGroup, Trial
from gact.verdict.confirmation import MIN_FORK_COUNT, MIN_HARM_PAIR_COUNT, DifferenceTest
from gact.verdict.harms import describe_difference
from gact.verdict.locations import are_forks_independent, locate_loss
from gact.verdict.measurements import StatisticKey
from gact.verdict.results import (
    HARMFUL_RESULTS,
    OPEN_RESULTS,
    DifferenceResult,
    PairValues,
    ScreenedDifference,
)
from gact.verdict.screening import Screening

_FORKS_PER_PAIR = 16  # in the limit of a difference
_STEADY_FORK_COUNT = 4  # of a later pair, if nearly all forks of the selection's pair lose
_STEADY_LOSS_FRACTION, _MIN_MEASURED_FRACTION = 0.75, 0.25


class NextTrials(NamedTuple):
    fork_counts: ForkCounts = MappingProxyType({})
    needs_pair: bool = False  # once it has those forks
    advisor_seed: int | None = None  # of the run whose loss has recurred in each pair since
    likely_count: int = 0  # the index of the pair that would confirm such a loss
    can_forks_confirm: bool = False


class Decision(NamedTuple):
    difference: ScreenedDifference
    next_trials: NextTrials


class DifferenceTracker:
    """`max_pair_count` limits the replicate pairs, and in proportion each difference's forks."""

    def __init__(self, comparison: Comparison, screening: Screening, max_pair_count: int) -> None:
        self._comparison, self._screening = comparison, screening
        self._max_pair_count = max_pair_count
        self._are_forks_independent = cache(partial(are_forks_independent, comparison))
        selections = {key: self._select_losses(key) for key in comparison.trials}
        self._selections = {key: trials for key, trials in selections.items() if trials}
        groups = [trial.fork_group for trials in self._selections.values() for trial in trials]
        # Episodes can be numerous, and must not weaken the tests of the other statistics.
        self._aggregate_count = groups.count(None)
        # The statistics of one episode mostly measure the same stall.
        self._episode_count = len(set(groups))

    def list_decisions(self) -> list[Decision]:
        """A loss that episodes account for gets their result: forks cost less than pairs."""
        decisions = {
            key: min((self._decide_loss(key, trial) for trial in trials), key=_rank_decision)
            for key, trials in self._selections.items()
        }
        for key, [trial, *_] in self._selections.items() if self._screening.can_fork else ():
            difference = decisions[key].difference
            if trial.item.episode_s is None and difference.result in OPEN_RESULTS:
                parts = [
                    decisions[x] for x in locate_loss(self._comparison, trial) if x in decisions
                ]
                if parts:
                    part = min(parts, key=_rank_decision).difference
                    text = f"{difference.description}; in its episode, {part.description}"
                    difference = replace(difference, result=part.result, description=text)
                    decisions[key] = Decision(difference, NextTrials())
        return list(decisions.values())

    def _select_losses(self, key: StatisticKey) -> list[Trial]:
        """Return the first screened loss, or else the first extreme one.

        Some statistic differs in nearly every trial, so the trials would not end if all screened.
        Forks show only their own run's advisor, so each pair selects an episode's statistic anew.
        """
        comparison = self._comparison
        losses = [trial for trial in comparison.trials[key] if trial.is_loss]
        selections = {x.pair_index: x for x in reversed(losses) if self._screening.has_trial(x)}
        if selections:
            is_forked = self._screening.can_fork and losses[0].item.episode_s
            return [selections[x] for x in sorted(selections)][: None if is_forked else 1]
        if not losses:
            return []
        values = [trial.get_values() for trial in comparison.trials[key]]
        metric, chance_values = comparison.metrics[key.metric], comparison.list_chance_values(key)
        extremes = confirmation.list_extreme_trials(values, metric, chance_values)
        return [trial for trial in losses if trial.get_values() in extremes][:1]

    def _decide_loss(self, key: StatisticKey, selection: Trial) -> Decision:
        comparison, group = self._comparison, selection.fork_group
        values = [trial.get_values() for trial in comparison.trials[key]]
        test = self._build_test(key, selection)
        fork_counts: ForkCounts = {}
        is_independent = False
        if group and self._screening.can_fork and not self._do_forks_miss_loss(key, group):
            is_independent = self._are_forks_independent(group.pair_index, group.start_s)
            test, fork_counts = self._plan_forks(values, test, group, is_independent)
        # No list of an advisor's effects is complete: even rejected hints use a node's time.
        result: DifferenceResult = "not_attributed"
        if comparison.spec.advisor.kind != "none":
            result = confirmation.decide_difference(values, test)
        lacks_forks = any(y > comparison.fork_counts.get(x, 0) for x, y in fork_counts.items())
        if result == "cleared" and lacks_forks and not test.uses_forks:
            result = "undecided"  # the later runs alone rarely meet a loss that forks have shown
        episode = comparison.episodes[group.start_s] if group else None
        next_trials = NextTrials(fork_counts, not test.uses_forks, can_forks_confirm=is_independent)
        if confirmation.does_loss_recur(values, test):
            index, later_count = selection.pair_index, values[-1].index - selection.pair_index
            # Forks redraw the advisor's random numbers, so only a pair can repeat a run's outlier.
            is_outlier = result == "outlier" and test.selection.draw_index is None
            next_trials = next_trials._replace(
                needs_pair=next_trials.needs_pair or is_outlier,
                advisor_seed=comparison.pairs[index][0].manifest.spec.select_advisor_seed(),
                likely_count=(index + test.min_pair_count) * (later_count > 0),
            )
        probability = (
            episode.faulty_leader_probability if episode and key.has_faulty_leader else None
        )
        others = tuple(x for x in values if x.index or x.draw_index is not None)
        item, index = selection.item, selection.pair_index
        description = describe_difference(item, test.metric, others, index, probability)
        difference = ScreenedDifference(
            **asdict(item), result=result, pair_index=index, pairs=others, description=description
        )
        return Decision(difference, next_trials if result in OPEN_RESULTS else NextTrials())

    def _do_forks_miss_loss(self, key: StatisticKey, group: ForkGroup) -> bool:
        """Return whether most runs have the loss, and a fork's delay may explain that few forks do.

        A fork delays the faults, but not the clock or the rounds that an external advisor observes.
        """
        comparison, trials = self._comparison, self._comparison.trials[key]
        run_flags = [x.is_loss for x in trials if x.item.draw_index is None]
        fork_flags = [x.is_loss for x in trials if x.item.draw_index is not None]
        return (
            comparison.spec.advisor.is_external
            and comparison.episodes[group.start_s].can_delay
            and 2 * sum(run_flags) > len(run_flags)
            and 2 * sum(fork_flags) < len(fork_flags)
        )

    def _build_test(self, key: StatisticKey, selection: Trial) -> DifferenceTest:
        """Return the test by pairs."""
        comparison, group = self._comparison, selection.fork_group
        min_pair_count = min(MIN_HARM_PAIR_COUNT, self._max_pair_count)
        if group is not None:
            # Each further pair divides the probability of an agreement by chance by at least 4.
            kinds = [episode.is_interior for episode in comparison.episodes.values()]
            min_pair_count += int(
                log2(kinds.count(comparison.episodes[group.start_s].is_interior)) / 2
            )
        return DifferenceTest(
            comparison.metrics[key.metric],
            selection.get_values(),
            screened_count=self._episode_count if group else self._aggregate_count,
            is_at_limit=len(comparison.pairs) > self._max_pair_count,
            min_pair_count=min_pair_count,
            chance_values=comparison.list_chance_values(key),
        )

    def _plan_forks(
        self, values: list[PairValues], test: DifferenceTest, group: ForkGroup, is_independent: bool
    ) -> tuple[DifferenceTest, ForkCounts]:
        """Add a look at the selection's pair. If its forks may share an accident, use pairs."""
        comparison, own = self._comparison, confirmation.list_own_trials(values, test)
        count = comparison.fork_counts.get(group, 0)
        if count >= MIN_FORK_COUNT and len(own) < _MIN_MEASURED_FRACTION * count:
            return test, {}  # the time outlasts most forks
        extremes = confirmation.list_extreme_trials(own, test.metric, test.chance_values)
        if not is_independent and (confirmation.do_forks_lose(values, test) or len(extremes) > 1):
            is_steady = (
                confirmation.count_signs(own, test.metric)[0] >= _STEADY_LOSS_FRACTION * count
            )
            count = _STEADY_FORK_COUNT if is_steady else MIN_FORK_COUNT
            return test, dict.fromkeys(self._iterate_later_groups(group), count)
        screened_count = self._screening.fork_counts.get(group, 0)
        limit = max(
            _FORKS_PER_PAIR * self._max_pair_count, 2 * screened_count * bool(self._max_pair_count)
        )
        test = test._replace(uses_forks=True, is_at_limit=count >= limit)
        next_count = next(x for x in confirmation.iterate_look_counts() if x > count)
        return test, {group: min(next_count, limit)}

    def _iterate_later_groups(self, group: ForkGroup) -> Iterator[ForkGroup]:
        """Yield the same forks of each later pair that is long enough."""
        comparison = self._comparison
        window_s = comparison.episodes[group.start_s].window_s
        for index, (advised, _) in enumerate(comparison.pairs):
            duration_s = comparison.durations.compute_episode_duration_s(window_s)
            if index > group.pair_index and advised.manifest.spec.duration_s >= duration_s:
                yield group._replace(pair_index=index)


def _rank_decision(decision: Decision) -> tuple[bool, bool, bool]:
    """A harm comes first, and then an open difference that further trials may settle."""
    result, next_trials = decision.difference.result, decision.next_trials
    has_trials = next_trials.needs_pair or bool(next_trials.fork_counts)
    return result not in HARMFUL_RESULTS, result not in OPEN_RESULTS, not has_trials
