"""Decides a screened difference from its replicate pairs. journal/replicate-pairs.md has why."""

from collections.abc import Container, Sequence
from math import ceil, exp, log2, sqrt
from statistics import fmean, stdev
from typing import NamedTuple

from gact.verdict.metrics import Metric
from gact.verdict.results import DifferenceResult, PairValues

MIN_PAIR_COUNT = 2
# Stalls last whole numbers of views, so pairs can agree exactly by chance, which a t test takes
# for certainty. The screening pair and this many others do so with a probability below 0.1%.
MIN_HARM_PAIR_COUNT = 4
# Of a false confirmation by one test. It is divided among the screened differences.
_EARLY_HARM_PROBABILITY, _FINAL_HARM_PROBABILITY = 0.001, 0.01
_CLEARING_PROBABILITY = 0.1  # that one test clears a difference that is exactly at its threshold
_OUTLIER_RATIO = 2
CERTAIN_RATIO = 5
_MIN_OVERRUN_PAIR_COUNT = 2
_MAX_EXCESS_LOSS_COUNT = 2  # by which material losses may outnumber material gains


class Causes(NamedTuple):
    """The pairs in whose advised run the trace charges a loss to the advice."""

    suspect_indexes: Container[int] = ()
    overrun_indexes: Container[int] = ()  # the nodes waited on extended timeouts


def decide_difference(
    metric: Metric,
    values: Sequence[PairValues],
    screened_count: int,
    is_at_limit: bool,
    causes: Causes,
    chance_values: Sequence[float] = (),
    recovery_count: int | None = None,
    replicate_count: int = 0,
) -> DifferenceResult:
    """`values` starts with the screening pair, whose selection would bias every t test.

    One extreme value is a harm only in a pair of `causes.suspect_indexes`. `chance_values` are
    further values that the statistic can take without advice. `recovery_count` is set if the
    statistic is the time of a single recovery out of that many. Some of those are extreme by
    chance, so such a time is never `rare`, and needs its pairs even if `is_at_limit`. So does a
    statistic that some of the `replicate_count` pairs that ran lack.
    """
    pairs = values[1:]
    if len(pairs) < MIN_PAIR_COUNT:
        return "undecided"
    excesses = [metric.compute_excess(pair.advised, pair.control) for pair in pairs]
    log_ratios = [metric.compute_log_ratio(pair.advised, pair.control) for pair in pairs]
    is_material = fmean(excesses) > 0
    probability = _FINAL_HARM_PROBABILITY if is_at_limit else _EARLY_HARM_PROBABILITY
    if recovery_count is None:
        has_all_pairs = is_at_limit and len(pairs) >= replicate_count
        has_enough_pairs = has_all_pairs or len(pairs) >= MIN_HARM_PAIR_COUNT
    else:  # only the advised run of a pair stalls with a probability of at most 1/4
        has_enough_pairs = len(pairs) >= MIN_HARM_PAIR_COUNT + ceil(log2(recovery_count) / 2)
    if (
        is_material
        and has_enough_pairs
        and compute_mean_bounds(log_ratios, probability / screened_count)[0] > 0
    ):
        return "confirmed"
    control_values = [*(pair.control for pair in values), *chance_values]
    ratios = {
        pair.index: exp(min(metric.compute_log_ratio(pair.advised, x) for x in control_values))
        for pair in values
    }
    extreme_indexes = [index for index, ratio in ratios.items() if ratio >= CERTAIN_RATIO]
    may_be_rare = is_at_limit and recovery_count is None
    if may_be_rare and any(index in causes.suspect_indexes for index in extreme_indexes):
        return "rare"
    if may_be_rare and _follows_overruns(metric, values, causes.overrun_indexes, control_values):
        return "rare"
    if is_material:
        return "undecided"
    is_outlier = all(_is_outlier(metric, values[0].advised, value) for value in control_values)
    if extreme_indexes or is_outlier:
        return "outlier"
    for indexes in causes:  # pairs that never met a cause say nothing about its cost
        charged = [
            metric.compute_excess(x.advised, x.control) for x in values if x.index in indexes
        ]
        if charged and fmean(charged) > 0:
            return "undecided"
    # A mean below the threshold can hide a loss that most pairs have.
    loss_count = sum(excess > 0 for excess in excesses)
    gain_count = sum(metric.compute_excess(pair.control, pair.advised) > 0 for pair in pairs)
    is_balanced = loss_count <= gain_count + _MAX_EXCESS_LOSS_COUNT
    return "cleared" if is_balanced and is_mean_immaterial(excesses) else "undecided"


def is_mean_immaterial(excesses: Sequence[float]) -> bool:
    """Return whether the upper confidence bound of the mean is below the threshold."""
    return compute_mean_bounds(excesses, _CLEARING_PROBABILITY)[1] < 0


def _follows_overruns(
    metric: Metric,
    values: Sequence[PairValues],
    overrun_indexes: Container[int],
    control_values: Sequence[float],
) -> bool:
    """Whether the runs with an overrun stand apart from all others, advised or not."""
    pairs = [pair for pair in values if pair.index in overrun_indexes]
    if len(pairs) < _MIN_OVERRUN_PAIR_COUNT:
        return False
    mean, _ = metric.average_pairs(pairs)
    others = [*control_values, *(pair.advised for pair in values if pair not in pairs)]
    return all(metric.compute_excess(mean, value) > 0 for value in others)


def _is_outlier(metric: Metric, value: float, control_value: float) -> bool:
    """The threshold's margin keeps values near zero from dominating the plain ratio."""
    bound = control_value * _OUTLIER_RATIO**metric.sign
    return metric.is_worse(value, bound) and metric.compute_excess(value, control_value) > 0


def compute_mean_bounds(values: Sequence[float], tail_probability: float) -> tuple[float, float]:
    """Return Student's t bounds on the mean. Each is wrong with `tail_probability`."""
    from scipy.special import stdtrit  # slow to import

    quantile = -float(stdtrit(len(values) - 1, tail_probability))
    distance = quantile * stdev(values) / sqrt(len(values))
    return fmean(values) - distance, fmean(values) + distance
