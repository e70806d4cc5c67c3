"""Which trials decide a loss: forks, as long as they are faithful, and otherwise pairs."""

from collections.abc import Iterator, Sequence
from functools import cache, partial
from types import MappingProxyType
from typing import NamedTuple

from msgspec.structs import replace

from gact.spec.simulator import WITHDRAWN_DRAW
from gact.verdict import confirmation
from gact.verdict.comparison import Comparison, ForkCounts, ForkGroup
from gact.verdict.confirmation import MIN_FORK_COUNT, MIN_PAIR_COUNT, DifferenceTest
from gact.verdict.inheritance import (
    are_forks_independent,
    does_delay_add_advice,
    find_loss_cause,
)
from gact.verdict.measurements import StatisticKey
from gact.verdict.results import HARMFUL_RESULTS, PairValues
from gact.verdict.tails import is_loss

_FORKS_PER_PAIR = 16  # in the limit of a difference
_STEADY_FORK_COUNT = 4  # of a later pair, if nearly all forks of the selection's pair lose
_STEADY_LOSS_FRACTION, _MIN_MEASURED_FRACTION = 0.75, 0.25
_UNDELAYED_FORK_COUNT = 4  # at their first look
_UNDELAYED_LOSS_RATIO = 2  # the losses that one gain balances in them


class Plan(NamedTuple):
    """One test of a difference. All of its tests must clear it, and any can confirm it."""

    values: list[PairValues]
    test: DifferenceTest
    fork_counts: ForkCounts = MappingProxyType({})  # the totals for its next look
    needs_pair: bool = True  # once it has those forks
    can_forks_confirm: bool = False


class Planner:
    """`max_pair_count` limits the replicate pairs, and in proportion each difference's forks."""

    def __init__(
        self, comparison: Comparison, screened_counts: ForkCounts, max_pair_count: int
    ) -> None:
        self._comparison, self._screened_counts = comparison, screened_counts
        self._max_pair_count = max_pair_count
        self._are_forks_independent = cache(partial(are_forks_independent, comparison))
        self._does_delay_add_advice = cache(partial(does_delay_add_advice, comparison))

    def iterate_episode_plans(
        self, pairs: Plan, key: StatisticKey, group: ForkGroup
    ) -> Iterator[Plan]:
        """`pairs` is the test by pairs, with all trials. `group` has the selection."""
        comparison, metric = self._comparison, pairs.test.metric
        episode = comparison.episodes[group.start_s]
        is_removed = not comparison.spec.advisor.is_external and any(
            item.is_undelayed and item[:2] == group[:2] for item in self._screened_counts
        )
        if is_removed or self._does_delay_add_advice(*group[:2]):
            yield self._plan_undelayed_forks(pairs, key, group._replace(is_undelayed=True))
            return
        selection, delayed = pairs.test.selection, group._replace(is_undelayed=False)
        values = [item for item in pairs.values if not item.is_undelayed or item == selection]
        plan = self._plan_forks(pairs._replace(values=values), key, delayed)
        if not (comparison.spec.advisor.is_external and episode.can_delay):
            yield plan
            return
        # A fork delays the faults, but not the clock or the rounds that an external advisor sees.
        # The delay can therefore hide a loss, and can cause one.
        values, group = list(filter(_is_undelayed, pairs.values)), group._replace(is_undelayed=True)
        losses = [x for x in values if metric.compute_excess(x.advised, x.control) > 0]
        if not losses and confirmation.decide_difference(plan.values, plan.test) in HARMFUL_RESULTS:
            yield self._plan_undelayed_search(pairs, group)
            return
        yield plan
        if own_loss := next((x for x in losses if x.index == selection.index), None):
            test = pairs.test._replace(selection=own_loss)
            if not is_undelayed_loss_chance(pairs.values, test):
                yield self._plan_forks(Plan(values, test), key, group)

    def iterate_span_plans(
        self, pairs: Plan, key: StatisticKey, group: ForkGroup
    ) -> Iterator[Plan]:
        """A span's fork is as long as a part of a run, so it is tested and limited as a pair is."""
        runs = pairs._replace(values=[item for item in pairs.values if item.draw_index is None])
        # Later runs that exist for another reason count too.
        values = [x for x in pairs.values if x.index >= group.pair_index]
        values = [replace(item, index=index) for index, item in enumerate(values)]
        count = self._comparison.fork_counts.get(group, 0)
        test = pairs.test._replace(selection=values[0], is_at_limit=count >= self._max_pair_count)
        is_independent = self._are_forks_independent(group.pair_index, group.start_s)
        next_count = min(count + MIN_PAIR_COUNT, self._max_pair_count)
        plan = Plan(values, test, {group: next_count}, False, is_independent)
        if confirmation.decide_difference(values, test) in HARMFUL_RESULTS:
            own = [item for item in pairs.values if item.index == group.pair_index]
            if not (is_independent and (attributed := self._attribute_loss(plan, key, group, own))):
                yield runs
                return
            plan = attributed
        yield plan
        if confirmation.decide_difference(runs.values, runs.test) in HARMFUL_RESULTS:
            yield runs  # they keep the advisor's seed, and forks do not

    def _plan_undelayed_forks(self, pairs: Plan, key: StatisticKey, group: ForkGroup) -> Plan:
        """No delayed fork is a trial, so one that has selected the difference is replaced."""
        values, test = list(filter(_is_undelayed, pairs.values)), pairs.test
        if test.selection not in values:
            own = confirmation.list_own_trials(values, test)
            selection = max(own, key=lambda x: is_loss(x, test.metric), default=test.selection)
            values, test = values if own else [selection], test._replace(selection=selection)
        return self._plan_forks(Plan(values, test), key, group)

    def _plan_forks(self, pairs: Plan, key: StatisticKey, group: ForkGroup) -> Plan:
        """Add a look at the selection's pair. If its forks may share an accident, use pairs."""
        values, test = pairs.values, pairs.test
        own = confirmation.list_own_trials(values, test)
        count = self._comparison.fork_counts.get(group, 0)
        if count >= MIN_FORK_COUNT and len(own) < _MIN_MEASURED_FRACTION * count:
            return pairs  # the time outlasts most forks
        # Undelayed forks all have one position in the views.
        is_independent = not group.is_undelayed and self._are_forks_independent(*group[:2])
        extremes = confirmation.list_extreme_trials(own, test.metric, test.chance_values)
        if not is_independent and (confirmation.do_forks_lose(values, test) or len(extremes) > 1):
            return self._plan_later_forks(pairs, group)
        screened_count = self._screened_counts.get(group, 0) * bool(self._max_pair_count)
        limit = max(_FORKS_PER_PAIR * self._max_pair_count, 2 * screened_count)
        test = test._replace(uses_forks=True, is_at_limit=count >= limit)
        next_count = min(self._count_next_look_forks(group), limit)
        plan = Plan(values, test, {group: next_count}, False, is_independent)
        if not is_independent or confirmation.decide_difference(own, test) not in HARMFUL_RESULTS:
            return plan
        return self._attribute_loss(plan, key, group, own) or self._plan_later_forks(pairs, group)

    def _plan_later_forks(self, pairs: Plan, group: ForkGroup) -> Plan:
        own = confirmation.list_own_trials(pairs.values, pairs.test)
        loss_count = confirmation.count_signs(own, pairs.test.metric)[0]
        is_steady = loss_count >= _STEADY_LOSS_FRACTION * self._comparison.fork_counts.get(group, 0)
        count = _STEADY_FORK_COUNT if is_steady else MIN_FORK_COUNT
        return pairs._replace(fork_counts=dict.fromkeys(self._iterate_later_groups(group), count))

    def _attribute_loss(
        self, plan: Plan, key: StatisticKey, group: ForkGroup, forks: Sequence[PairValues]
    ) -> Plan | None:
        """Return `plan`, which is a harm, if withdrawing the advice from `forks` removes the loss.

        Return None if they inherit the loss, and an open plan while that is unknown.
        """
        comparison, test = self._comparison, plan.test
        withdrawn = group._replace(advisor_draw=WITHDRAWN_DRAW)
        values = comparison.tabulate_withdrawn_values(key, group)
        count = comparison.fork_counts.get(group, 0)
        is_complete = comparison.fork_counts.get(withdrawn, 0) >= count
        cause = find_loss_cause(forks, values, test.metric, is_complete and test.is_at_limit)
        if cause != "unknown":
            return plan if cause == "advice" else None
        counts = plan.fork_counts if is_complete else {withdrawn: count}
        return Plan([test.selection], test._replace(is_at_limit=False), counts, False, True)

    def _count_next_look_forks(self, group: ForkGroup) -> int:
        count = self._comparison.fork_counts.get(group, 0)
        if group.is_undelayed and count < _UNDELAYED_FORK_COUNT:
            return _UNDELAYED_FORK_COUNT
        return next(x for x in confirmation.iterate_look_counts() if x > count)

    def _plan_undelayed_search(self, pairs: Plan, group: ForkGroup) -> Plan:
        """Return a plan that stays open. It has each position in the views that a pair has."""
        groups = group, *self._iterate_later_groups(group)
        counts = {x: min(self._count_next_look_forks(x), MIN_FORK_COUNT) for x in groups}
        return Plan([pairs.test.selection], pairs.test, counts)

    def _iterate_later_groups(self, group: ForkGroup) -> Iterator[ForkGroup]:
        """Yield the same forks of each later pair that is long enough."""
        comparison = self._comparison
        window_s = comparison.episodes[group.start_s].window_s
        duration_s = comparison.durations.compute_episode_duration_s(window_s)
        for index, (advised, _) in enumerate(comparison.pairs):
            if index > group.pair_index and advised.manifest.spec.duration_s >= duration_s:
                yield group._replace(pair_index=index)


def is_undelayed_loss_chance(trials: Sequence[PairValues], test: DifferenceTest) -> bool:
    """Return whether a control is as bad as the selection, and undelayed forks do not repeat it.

    The delayed forks, which all advisors share with the control, then suffice to decide it.
    """
    own = confirmation.list_own_trials(trials, test)
    forks = [item for item in own if item.is_undelayed and item != test.selection]
    loss_count, gain_count = confirmation.count_signs(forks, test.metric)
    worst = max(item.control for item in trials)
    return (
        len(forks) >= _UNDELAYED_FORK_COUNT - test.selection.is_undelayed
        and loss_count <= _UNDELAYED_LOSS_RATIO * gain_count
        and confirmation.is_value_ordinary(test.selection.advised, worst, test.metric)
    )


def _is_undelayed(trial: PairValues) -> bool:
    return trial.draw_index is None or trial.is_undelayed
