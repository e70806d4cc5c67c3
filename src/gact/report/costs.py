"""The largest costs of the advice, and the costs that unharmed experiments exclude."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from statistics import median
from typing import NamedTuple

from gact.campaign.analysis.effects import EffectGroup, PooledEffect, build_group
from gact.campaign.outcomes import ExperimentOutcome
from gact.checks.results import RECOVERY_METRICS
from gact.verdict.results import Verdict

_MIN_COST_FACTOR = 1.0005  # a lower one is printed as 0%


class PooledCost(NamedTuple):
    effect: PooledEffect
    group: EffectGroup


class ExperimentCost(NamedTuple):
    effect: PooledEffect
    experiment_id: str


class Exclusion(NamedTuple):
    """The ratios to the control beyond which a change can count as harm."""

    median_ratio: float
    weakest_ratio: float
    experiment_count: int
    # No experiment exceeded it in two pairs. A cleared difference can put it beyond the weakest.
    unrepeated_ratio: float


def rank_pooled_costs(groups: Iterable[EffectGroup]) -> list[PooledCost]:
    costs = [
        PooledCost(effect, group)
        for group in groups
        for effect in group.effects.values()
        if _compute_cost_factor(effect) >= _MIN_COST_FACTOR
    ]
    return sorted(costs, key=lambda cost: _compute_cost_factor(cost.effect), reverse=True)


def find_largest_experiment_cost(outcomes: Iterable[ExperimentOutcome]) -> ExperimentCost | None:
    costs = (
        ExperimentCost(effect, outcome.experiment.id)
        for outcome in outcomes
        for effect in build_group({}, [outcome]).effects.values()
        if _compute_cost_factor(effect) >= _MIN_COST_FACTOR
    )
    return max(costs, key=lambda cost: _compute_cost_factor(cost.effect), default=None)


def compute_exclusions(verdicts: Sequence[Verdict]) -> dict[str, Exclusion]:
    """Only a dimension that is `unharmed` excludes a cost."""
    ratios: dict[str, list[float]] = defaultdict(list)
    repeated_ratios: dict[str, list[float]] = defaultdict(list)
    for verdict in verdicts:
        for item in verdict.differences:
            if getattr(verdict, item.dimension) == "unharmed":
                # The threshold is on the worse side of the control.
                sign = 1 if item.threshold >= item.control else -1
                values = (pair.advised / pair.control for pair in item.pairs if pair.control)
                repeated_ratios[item.metric] += [
                    value for value in sorted(values)[::-sign][1:2] if sign * (value - 1) > 0
                ]
        for metric, ratio in verdict.sensitivity.items():
            if (verdict.recovery if metric in RECOVERY_METRICS else verdict.liveness) == "unharmed":
                ratios[metric].append(ratio)
    return {
        metric: Exclusion(
            median_ratio=median(values),
            weakest_ratio=_find_furthest_ratio(values),
            experiment_count=len(values),
            unrepeated_ratio=_find_furthest_ratio([*values, *repeated_ratios[metric]]),
        )
        for metric, values in ratios.items()
    }


def _find_furthest_ratio(ratios: Iterable[float]) -> float:
    return max(ratios, key=lambda ratio: abs(ratio - 1))


def _compute_cost_factor(effect: PooledEffect) -> float:
    """Return a factor that is above 1 if the advised run is worse.

    A difference has none, and neither has a total, whose control is often 0.
    """
    if effect.metric.scale != "ratio" or effect.metric.is_total:
        return 1
    return 1 / effect.value if effect.metric.is_higher_better else effect.value
