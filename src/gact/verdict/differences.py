"""Follows each material loss of a screened trial, and names the trials that it needs next."""

from math import log2
from types import MappingProxyType
from typing import NamedTuple

from msgspec.structs import asdict, replace

from gact.faults.episodes import list_episodes
from gact.verdict import confirmation
from gact.verdict.comparison import Comparison, ForkCounts, Trial
from gact.verdict.confirmation import MIN_FORK_COUNT, MIN_HARM_PAIR_COUNT, DifferenceTest
from gact.verdict.harms import describe_difference
from gact.verdict.local_episodes import LossLocator
from gact.verdict.locations import locate_loss
from gact.verdict.measurements import StatisticKey
from gact.verdict.plans import Plan, Planner
from gact.verdict.results import (
    HARMFUL_RESULTS,
    OPEN_RESULTS,
    DifferenceResult,
    ScreenedDifference,
)
from gact.verdict.screening import Screening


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
    def __init__(self, comparison: Comparison, screening: Screening, max_pair_count: int) -> None:
        self._comparison, self._screening = comparison, screening
        self._max_pair_count = max_pair_count
        self._episode_kinds = [episode.is_interior for episode in list_episodes(comparison.spec)]
        self._planner = Planner(comparison, screening.fork_counts, max_pair_count)
        self._locator = LossLocator(comparison)
        selections = {
            key: self._select_losses(key)
            for key, trials in comparison.trials.items()
            if not comparison.is_span(trials[0].item)
        }
        self._selections = {key: trials for key, trials in selections.items() if trials}
        items = [trial for trials in self._selections.values() for trial in trials]
        groups = [x.fork_group and x.fork_group._replace(is_undelayed=False) for x in items]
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
                losses = locate_loss(self._comparison, trial)
                for part_key in (x for x in losses if x not in decisions):
                    decisions[part_key] = self._decide_loss(part_key, losses[part_key])
                if losses:
                    part = min((decisions[x] for x in losses), key=_rank_decision).difference
                    text = f"{difference.description}; in its episode, {part.description}"
                    difference = replace(difference, result=part.result, description=text)
                    decisions[key] = Decision(difference, NextTrials())
        return list(decisions.values())

    def _select_losses(self, key: StatisticKey) -> list[Trial]:
        """Return the first screened loss, or else the first suspect one.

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
        suspects = confirmation.list_suspect_trials(values, metric, chance_values)
        return [trial for trial in losses if trial.get_values() in suspects][:1]

    def _decide_loss(self, key: StatisticKey, selection: Trial) -> Decision:
        comparison, group = self._comparison, selection.fork_group
        values = [trial.get_values() for trial in comparison.trials[key]]
        test = self._build_test(key, selection)
        plans = [Plan(values, test)]
        if group and self._screening.can_fork:
            planner, is_span = self._planner, comparison.is_span(selection.item)
            iterate_plans = planner.iterate_span_plans if is_span else planner.iterate_episode_plans
            plans = list(iterate_plans(plans[0], key, group))
        results = list(map(self._decide_plan, plans))
        result = min(results, key=lambda x: (x not in HARMFUL_RESULTS, x not in OPEN_RESULTS))
        plans = [plan for plan, item in zip(plans, results, strict=True) if item in OPEN_RESULTS]
        if counts := self._plan_local_forks(key, selection, result, plans):
            result, plans = "undecided", [Plan(values, test, counts, False, True)]
        episode = comparison.episodes[group.start_s] if group else None
        next_trials = NextTrials(
            {group: count for plan in plans for group, count in plan.fork_counts.items()},
            any(plan.needs_pair for plan in plans),
            can_forks_confirm=any(plan.can_forks_confirm for plan in plans),
        )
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

    def _plan_local_forks(
        self, key: StatisticKey, selection: Trial, result: DifferenceResult, open_plans: list[Plan]
    ) -> ForkCounts:
        """They screen, so a loss in one of them is a difference of its own."""
        screening = self._screening
        can_fork = screening.can_fork and self._max_pair_count > 0
        if not can_fork or selection.pair_index >= screening.run_count:
            return {}
        if result in ("cleared", "outlier"):
            return self._locator.plan_missing_forks(key, selection, is_final=True)
        is_final = all(plan.test.is_at_limit for plan in open_plans)
        is_costly = any(x.needs_pair or len(x.values) >= MIN_FORK_COUNT for x in open_plans)
        if result == "undecided" and (is_final or is_costly):
            return self._locator.plan_missing_forks(key, selection, is_final)
        return {}

    def _decide_plan(self, plan: Plan) -> DifferenceResult:
        # No list of an advisor's effects is complete: even rejected hints use a node's time.
        if self._comparison.spec.advisor.kind == "none":
            return "not_attributed"
        result = confirmation.decide_difference(plan.values, plan.test)
        counts = self._comparison.fork_counts
        lacks_forks = any(count > counts.get(x, 0) for x, count in plan.fork_counts.items())
        # The later runs alone rarely meet a loss that forks have shown.
        return "undecided" if result == "cleared" and plan.needs_pair and lacks_forks else result

    def _build_test(self, key: StatisticKey, selection: Trial) -> DifferenceTest:
        """Return the test by pairs."""
        comparison, group = self._comparison, selection.fork_group
        min_pair_count = min(MIN_HARM_PAIR_COUNT, self._max_pair_count)
        is_episode = group is not None and not comparison.is_span(selection.item)
        if group and is_episode:
            # Each further pair divides the probability of an agreement by chance by at least 4.
            count = self._episode_kinds.count(comparison.episodes[group.start_s].is_interior)
            min_pair_count += int(log2(max(count, 1)) / 2)
        return DifferenceTest(
            comparison.metrics[key.metric],
            selection.get_values(),
            screened_count=self._episode_count if is_episode else self._aggregate_count,
            is_at_limit=len(comparison.pairs) > self._max_pair_count,
            min_pair_count=min_pair_count,
            chance_values=comparison.list_chance_values(key),
        )


def _rank_decision(decision: Decision) -> tuple[bool, bool, bool]:
    """A harm comes first, and then an open difference that further trials may settle."""
    result, next_trials = decision.difference.result, decision.next_trials
    has_trials = next_trials.needs_pair or bool(next_trials.fork_counts)
    return result not in HARMFUL_RESULTS, result not in OPEN_RESULTS, not has_trials
