"""Tests whether an effect differs between two nights.

journal/nightly-gate.md has the tests that were tried, with their error rates.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from math import exp, inf, log, sqrt
from statistics import fmean
from typing import NamedTuple

from msgspec.structs import replace

from gact.campaign.analysis.effects import METRICS, PooledMetric
from gact.report.effect_changes import MIN_RELATIVE_CHANGE
from gact.series.nights import EffectSample

FALSE_REGRESSION_PROBABILITY = 0.01  # of one night
MIN_SEED_COUNT = 2
# A total is often 0, so its effect is tested as a difference.
TESTED_METRICS = [replace(x, scale="difference") if x.is_total else x for x in METRICS]
_VIEW_CHANGES, _GAP = "view_change_count", "max_commit_gap_ms"
_MIN_DIFFERENCES = {_VIEW_CHANGES: 1, "stall_time_ms": 100}
_MIN_DEVIATION = 0.02  # of the smallest material change; measurements are rounded, and so can tie
_STEP_PROBABILITY = 0.2  # that one seed gains a given stall by chance; no model exceeds 0.25

Samples = Mapping[str, EffectSample]  # of one night and node count, by metric


class EffectTest(NamedTuple):
    metric: PooledMetric
    old_value: float
    new_value: float
    seed_count: int  # of the night with fewer
    is_worse: bool
    is_material: bool
    is_bounded: bool  # a time never ended, so the true change may be 0
    probability: float  # that continuous noise gives a change at least as large, in its direction
    tie_probability: float  # that it arises from equal stalls, which each seed gained by chance


class _Observations(NamedTuple):
    """One value for each seed. If they are paired, equal indexes have one seed."""

    old: list[float]
    new: list[float]
    is_paired: bool
    offset: float  # was subtracted from each value

    @property
    def change(self) -> float:
        return fmean(self.new) - fmean(self.old)


def compare_samples(
    metric: PooledMetric, pairs: Sequence[tuple[Samples, Samples]]
) -> EffectTest | None:
    """`pairs` has the earlier and the later samples of each node count. Both must have `metric`.

    Return None if no assignment of the values to the two nights gives a material change. That does
    not depend on the t statistic, so such a test needs no share of the night's error probability.
    """
    samples = [(old[metric.key], new[metric.key]) for old, new in pairs]
    is_ratio = metric.scale == "ratio"
    values = _build_observations(samples, is_ratio)
    min_change = log(1 + MIN_RELATIVE_CHANGE)
    if not is_ratio:
        advised = fmean([old.advised for old, _ in samples])
        min_change = max(_MIN_DIFFERENCES[metric.key], MIN_RELATIVE_CHANGE * advised)
    change = values.change
    if values.is_paired:
        groups = [[new - old for old, new in zip(values.old, values.new, strict=True)]]
    else:
        groups = [values.old, values.new]
    square_sum = sum(map(_sum_squared_deviations, groups))
    weight = sum(1 / len(group) for group in groups)  # the change's variance, over a value's
    min_change *= 1 - 1e-9  # a change of exactly one view is material
    if change**2 + weight * square_sum < min_change**2:
        return None
    seed_count, probability = min(map(len, groups)), 1.0
    if seed_count >= MIN_SEED_COUNT:
        from scipy.special import stdtr  # slow to import

        degrees = sum(map(len, groups)) - len(groups)
        deviation = max(sqrt(square_sum / degrees), _MIN_DEVIATION * min_change)
        probability = float(stdtr(degrees, -abs(change) / (deviation * sqrt(weight))))
    old_value, new_value = (fmean(x) + values.offset for x in (values.old, values.new))
    ordered = samples if change > 0 else [(new, old) for old, new in samples]
    return EffectTest(
        metric=metric,
        old_value=exp(old_value) if is_ratio else old_value,
        new_value=exp(new_value) if is_ratio else new_value,
        seed_count=seed_count,
        is_worse=(change > 0) != metric.is_higher_better,
        is_material=abs(change) >= min_change,
        is_bounded=any(low.is_lower_bound or high.is_upper_bound for low, high in ordered),
        probability=probability,
        tie_probability=_compute_tie_probability(pairs),
    )


def confirm_tests(groups: Sequence[Sequence[EffectTest]]) -> set[int]:
    """Return the `id` of each confirmed test of one night. A group's tests share their runs.

    A change must be improbable both as continuous noise, among all tests, and as a tie, among the
    groups. If nothing has changed, a worsening passes with about FALSE_REGRESSION_PROBABILITY.
    """
    groups = [group for group in groups if group]
    confirmed: set[int] = set()
    for is_worse in (False, True):
        tests = [
            test
            for group in groups
            for test in group
            if test.is_worse == is_worse and test.is_material and not test.is_bounded
        ]
        limit = _find_limit([test.probability for test in tests], sum(map(len, groups)))
        passed = {id(test) for test in tests if test.probability <= limit}
        passed_groups = [group for group in groups if not passed.isdisjoint(map(id, group))]
        limit = _find_limit([group[0].tie_probability for group in passed_groups], len(groups))
        confirmed.update(id(x) for x in tests if id(x) in passed and x.tie_probability <= limit)
    return confirmed


def _find_limit(probabilities: Sequence[float], test_count: int) -> float:
    """Return the highest probability that the Benjamini-Hochberg procedure accepts."""
    accepted = (
        probability
        for rank, probability in enumerate(sorted(probabilities), 1)
        if probability <= FALSE_REGRESSION_PROBABILITY * rank / test_count
    )
    return max(accepted, default=-inf)


def _compute_tie_probability(pairs: Sequence[tuple[Samples, Samples]]) -> float:
    """Return the probability that every seed gains, or loses, the same stall by chance.

    A failed view costs a whole timeout, so such seeds agree in every metric, and a t test finds no
    variance. It is 0 if no view failed, or if the view changes and the longest gap are as before.
    """
    counts, gaps = ([(old[key], new[key]) for old, new in pairs] for key in (_VIEW_CHANGES, _GAP))
    if not any(x.advised or any(x.values_by_seed.values()) for pair in counts for x in pair):
        return 0
    count_values = _build_observations(counts, is_ratio=False)
    gap_change = abs(_build_observations(gaps, is_ratio=True).change)
    if abs(count_values.change) < 0.5 and gap_change < log(1 + MIN_RELATIVE_CHANGE):
        return 0
    seed_count = (len(count_values.old) + len(count_values.new)) / 2
    return float(_STEP_PROBABILITY**seed_count)


def _build_observations(
    samples: Sequence[tuple[EffectSample, EffectSample]], is_ratio: bool
) -> _Observations:
    """Experiments with one seed share their load, so a seed counts as one observation.

    Node counts may have different seeds, so each one's values are centered before they are pooled.
    """
    seeds = [(old.values_by_seed.keys(), new.values_by_seed.keys()) for old, new in samples]
    is_paired = all(2 * len(old & new) > min(len(old), len(new)) for old, new in seeds)
    by_seed: tuple[dict[int, list[float]], ...] = defaultdict(list), defaultdict(list)
    centers = []
    for pair, (old_seeds, new_seeds) in zip(samples, seeds, strict=True):
        sides = [
            {
                seed: log(sample.values_by_seed[seed]) if is_ratio else sample.values_by_seed[seed]
                for seed in (old_seeds & new_seeds if is_paired else sample.values_by_seed)
            }
            for sample in pair
        ]
        centers.append(fmean([fmean(side.values()) for side in sides]))
        for side, values in zip(sides, by_seed, strict=True):
            for seed, value in side.items():
                values[seed].append(value - centers[-1])
    old, new = ([fmean(side[seed]) for seed in sorted(side)] for side in by_seed)
    return _Observations(old, new, is_paired, fmean(centers))


def _sum_squared_deviations(values: Sequence[float]) -> float:
    mean = fmean(values)
    return sum((value - mean) ** 2 for value in values)
