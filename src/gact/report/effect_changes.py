"""How the pooled effects changed from one campaign to another."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from math import exp, hypot, log
from typing import Literal, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from gact.campaign.analysis.effects import (
    METRICS,
    Arm,
    ArmValues,
    PooledEffect,
    PooledMetric,
    compare_arms,
    pool_pairs,
)
from gact.campaign.analysis.labels import build_labels, remove_variant_numbers
from gact.campaign.outcomes import ExperimentOutcome
from gact.campaign.plan import FULL_GUARD, PlannedExperiment
from gact.report.designs import describe_policy, has_comparable_verdict
from gact.report.matching import KeyedExperiment, index_shared_findings, match_experiments
from gact.verdict.results import Verdict

MIN_RELATIVE_CHANGE = 0.05
_MIN_DIFFERENCE = 1
_Quantity = Literal["effect", "advised"]  # against the control, or the advised runs' own value


class _Run(NamedTuple):
    verdict: Verdict
    schedule: tuple[object, ...]  # the tables that the `fault_index` of a recovery refers to


_Group = dict[int, list[_Run]]  # by seed


class EffectChange(Struct, frozen=True, kw_only=True):
    group: str
    quantity: _Quantity
    change: PooledEffect  # `control` is the first campaign's value, and `advised` the second's
    is_paired: bool
    is_significant: bool
    # By campaign: the lower bounds among the advised runs and, for an effect, the controls.
    open_counts: tuple[tuple[int, int], tuple[int, int]]


def list_effect_changes(
    first: Sequence[ExperimentOutcome],
    second: Sequence[ExperimentOutcome],
    pairs: Sequence[tuple[ExperimentOutcome, ExperimentOutcome]],
) -> list[EffectChange]:
    """Return the largest change first. Groups correspond by their finding and node count.

    If the scenario has changed, they correspond by label, or else by one of `pairs`.
    """
    (first_groups, first_names), (second_groups, second_names) = map(
        _group_verdicts, (first, second)
    )
    first_members, second_members = (
        {names[item.experiment.id]: item.experiment for item in side if item.experiment.id in names}
        for side, names in ((first, first_names), (second, second_names))
    )
    paired_names = {
        (first_names[old.experiment.id], second_names[new.experiment.id])
        for old, new in pairs
        if old.experiment.id in first_names and new.experiment.id in second_names
    }
    matches = _match_groups(
        first_members, second_members, *index_shared_findings(first, second)
    ) | {
        (old, new)
        for old, new in paired_names
        if remove_variant_numbers(old) != remove_variant_numbers(new)
    }
    changes = [
        change
        for old, new in sorted(matches)
        for change in _compare_groups(new, first_groups[old], second_groups[new])
    ]
    return sorted(
        changes, key=lambda item: (item.quantity != "effect", -_measure_size(item.change))
    )


def _match_groups(
    first: dict[str, PlannedExperiment],
    second: dict[str, PlannedExperiment],
    first_indexes: dict[str, int],
    second_indexes: dict[str, int],
) -> set[tuple[str, str]]:
    """`first` and `second` have one member of each group, by the group's label."""

    def build_key(name: str, member: PlannedExperiment, indexes: dict[str, int]) -> KeyedExperiment:
        if member.spec and member.id in indexes:
            return (indexes[member.id], member.spec.cluster.node_count), member
        return remove_variant_numbers(name), member

    first_keys, second_keys = (
        [build_key(name, member, indexes) for name, member in side.items()]
        for side, indexes in ((first, first_indexes), (second, second_indexes))
    )
    first_names, second_names = list(first), list(second)
    matches = match_experiments(first_keys, second_keys)
    return {(first_names[old], second_names[new]) for old, new in matches}


def _group_verdicts(
    outcomes: Sequence[ExperimentOutcome],
) -> tuple[dict[str, _Group], dict[str, str]]:
    """Return the groups by label, and their labels by experiment id."""
    labels = build_labels(outcome.experiment for outcome in outcomes)
    groups: dict[str, _Group] = defaultdict(dict)
    names = {}
    for outcome in (
        item for item in outcomes if has_comparable_verdict(item, has_same_control=False)
    ):
        experiment, label = outcome.experiment, labels[outcome.experiment.id]
        if experiment.spec and outcome.verdict:
            policy = describe_policy(experiment, label)
            name = names[experiment.id] = (
                f"{label.scenario}, {label.advisor}, {experiment.spec.cluster.node_count} nodes, "
                + experiment.runtime
                + ("" if policy == FULL_GUARD else f", guard {policy}")
            )
            spec = experiment.spec
            run = _Run(outcome.verdict, (spec.faults, spec.byzantine, spec.load.bursts))
            groups[name].setdefault(spec.seed, []).append(run)
    return groups, names


def _compare_groups(name: str, first: _Group, second: _Group) -> Iterator[EffectChange]:
    """A change of both arms leaves the effect as it was, so the advised values are compared too."""
    changed_keys = set()
    quantity: _Quantity
    for quantity in ("effect", "advised"):
        old, new = _measure_seeds(first, second, quantity), _measure_seeds(second, first, quantity)
        for metric in (replace(item, min_value=0) for item in METRICS if not item.is_total):
            old_values, new_values = old[metric.key], new[metric.key]
            seeds = sorted(old_values.keys() & new_values.keys())
            is_paired = 2 * len(seeds) > min(len(old_values), len(new_values))
            pairs = ((seed, ArmValues(new_values[seed], old_values[seed], False)) for seed in seeds)
            change = (
                pool_pairs(metric, pairs)
                if is_paired
                else _compare_unpaired(metric, old_values, new_values)
            )
            if change and metric.key not in changed_keys:
                is_significant = change.direction != "unclear" and _measure_size(change) >= 1
                if is_significant:
                    changed_keys.add(metric.key)
                old_counts = _count_open_runs(first, second, quantity, metric.key)
                new_counts = _count_open_runs(second, first, quantity, metric.key)
                # The lower bound of a control makes its campaign's effect an upper bound.
                change = replace(
                    change,
                    open_count=new_counts[0] + old_counts[1],
                    control_open_count=old_counts[0] + new_counts[1],
                )
                yield EffectChange(
                    group=name,
                    quantity=quantity,
                    change=change,
                    is_paired=is_paired,
                    is_significant=is_significant,
                    open_counts=(old_counts, new_counts),
                )


def _list_arm_pairs(
    group: _Group, other: _Group, quantity: _Quantity, seed: int
) -> list[tuple[int, Arm, Arm]]:
    """An advised value covers only the recoveries that a run of `other` measured too.

    If the schedules differ, an index does not identify a fault, so the value covers all recoveries.
    """
    reference = (other.get(seed) or other[min(other)])[0]

    def select_control(run: _Run) -> Arm:
        if quantity == "effect":
            return run.verdict, "control"
        return (reference if reference.schedule == run.schedule else run).verdict, "advised"

    return [(seed, (run.verdict, "advised"), select_control(run)) for run in group[seed]]


def _count_open_runs(
    group: _Group, other: _Group, quantity: _Quantity, key: str
) -> tuple[int, int]:
    pairs = [pair for seed in group for pair in _list_arm_pairs(group, other, quantity, seed)]
    effect = compare_arms(pairs)[key]
    return effect.open_count, effect.control_open_count if quantity == "effect" else 0


def _measure_seeds(
    group: _Group, other: _Group, quantity: _Quantity
) -> dict[str, dict[int, float]]:
    """Return the values of `group` by metric and seed."""
    values: dict[str, dict[int, float]] = defaultdict(dict)
    for seed in group:
        effects = compare_arms(_list_arm_pairs(group, other, quantity, seed))
        for key, effect in effects.items():
            values[key][seed] = effect.value if quantity == "effect" else effect.advised
    return values


def _compare_unpaired(
    metric: PooledMetric, first: dict[int, float], second: dict[int, float]
) -> PooledEffect | None:
    """The margins of two independent means add in quadrature, which is conservative."""
    is_ratio = metric.scale == "ratio"
    old, new = (
        pool_pairs(
            metric,
            ((seed, ArmValues(value, int(is_ratio), False)) for seed, value in values.items()),
        )
        for values in (first, second)
    )
    if not (old and old.interval and new and new.interval):
        return None
    if is_ratio:
        value = new.value / old.value
        factor = exp(hypot(log(old.interval[1] / old.value), log(new.interval[1] / new.value)))
        interval = value / factor, value * factor
    else:
        value = new.value - old.value
        margin = hypot(old.interval[1] - old.value, new.interval[1] - new.value)
        interval = value - margin, value + margin
    seed_count = min(old.seed_count, new.seed_count)
    return replace(new, control=old.advised, value=value, interval=interval, seed_count=seed_count)


def _measure_size(change: PooledEffect) -> float:
    """Return the size in multiples of the smallest change that is reported."""
    if change.metric.scale == "ratio":
        return abs(log(change.value)) / log(1 + MIN_RELATIVE_CHANGE)
    return abs(change.value) / max(_MIN_DIFFERENCE, MIN_RELATIVE_CHANGE * abs(change.control))
