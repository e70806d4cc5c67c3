"""Decides a material difference from its trials. journal/episodes.md has the error rates.

A trial is a pair of runs, or a pair of their forks. The trials of one pair share the past of its
runs, so a harm must repeat over pairs, however many forks show it.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import accumulate
from math import comb, log, sqrt
from statistics import fmean, stdev
from typing import NamedTuple

from gact.verdict.metrics import Metric
from gact.verdict.results import DifferenceResult, PairValues

MIN_PAIR_COUNT = 2
# Stalls last whole numbers of views, so pairs can agree exactly by chance, which a t test takes
# for certainty. The screening pair and this many others do so with a probability below 0.1%.
MIN_HARM_PAIR_COUNT = 4
MIN_CLEARING_FORK_COUNT = 16  # a loss in a quarter of the trials passes them with 1%
# Of a false confirmation by one test. It is divided among the screened differences.
_EARLY_HARM_PROBABILITY, _FINAL_HARM_PROBABILITY = 0.001, 0.01
# Six pairs have more losses than gains, and none has fewer. After the last one five suffice, unless
# all trials of one lose, as they do if its forks inherited an accident.
_PAIR_SIGN_PROBABILITY, _FINAL_PAIR_SIGN_PROBABILITY = 0.02, 0.033
_CLEARING_PROBABILITY = 0.1  # that one test clears a mean that is exactly at its threshold
# A surplus of losses that is less likely than this is not cleared. Without forks there are too few
# trials to confirm an intermittent harm, so two losses and no gain suffice.
_SURPLUS_PROBABILITY, _UNFORKED_SURPLUS_PROBABILITY = 0.05, 0.26
_MIN_SURPLUS_PAIR_COUNT = 3  # with forks; those of fewer pairs may have inherited an accident
# Before the last pair, a difference is cleared only if its losses are balanced or this rare.
_MAX_EARLY_LOSS_RATIO, _MAX_EARLY_SURPLUS_FRACTION = 1.5, 0.04
_OUTLIER_RATIO, _EXTREME_RATIO = 2, 5
_MIN_EXTREME_COUNT, _MIN_EXTREME_PAIR_COUNT = 4, 3


class DifferenceTest(NamedTuple):
    """What the decision of one difference needs besides its trials."""

    metric: Metric
    screening_index: int  # of the pair that selected it, which would bias every test
    screened_count: int
    is_at_limit: bool
    can_fork: bool = True  # of the experiment
    min_pair_count: int = MIN_HARM_PAIR_COUNT  # for a harm, besides the screening pair
    chance_values: Sequence[float] = ()  # further values that it can take without advice


def decide_difference(trials: Sequence[PairValues], test: DifferenceTest) -> DifferenceResult:
    exact = [trial for trial in trials if not trial.is_censored]
    if _is_confirmed(_group_fresh_trials(exact, test), test):
        return "confirmed"
    extremes = list_extreme_trials(trials, test.metric, test.chance_values)
    fresh_extremes = [x for x in extremes if not x.is_censored and x.index != test.screening_index]
    if (
        test.is_at_limit
        and len(fresh_extremes) >= _MIN_EXTREME_COUNT
        and len({trial.index for trial in fresh_extremes}) >= _MIN_EXTREME_PAIR_COUNT
    ):
        return "rare"
    if not _is_cleared(trials, test):
        return "undecided"
    return "outlier" if extremes or _has_outlier(trials, test) else "cleared"


def does_loss_recur(trials: Sequence[PairValues], test: DifferenceTest) -> bool:
    """Return whether each pair after the screening one has more losses than gains."""
    counts = (count_signs(group, test.metric) for group in _group_fresh_trials(trials, test))
    return all(loss_count > gain_count for loss_count, gain_count in counts)


def list_extreme_trials(
    trials: Sequence[PairValues], metric: Metric, chance_values: Sequence[float] = ()
) -> list[PairValues]:
    """One of them is no harm, because a baseline can also collapse by itself."""
    worst = _find_worst_control(trials, metric, chance_values)
    return [
        trial
        for trial in trials
        if metric.compute_log_ratio(trial.advised, worst) >= log(_EXTREME_RATIO)
        and metric.compute_excess(trial.advised, worst) > 0
    ]


def is_mean_immaterial(excesses: Sequence[float]) -> bool:
    """Return whether the upper confidence bound of the mean is below the threshold."""
    return len(excesses) > 1 and compute_mean_bounds(excesses, _CLEARING_PROBABILITY)[1] < 0


def has_surplus_of_losses(
    groups: Iterable[Sequence[PairValues]], metric: Metric, can_fork: bool
) -> bool:
    """A mean below the threshold can hide a loss that many trials have. `groups` are by pair."""
    counts = [count_signs(group, metric) for group in groups]
    probability = _compute_sign_probability(*map(sum, zip(*counts, strict=True)))
    if not can_fork:
        return probability < _UNFORKED_SURPLUS_PROBABILITY
    pair_count = sum(loss_count > gain_count for loss_count, gain_count in counts)
    return probability < _SURPLUS_PROBABILITY and pair_count >= _MIN_SURPLUS_PAIR_COUNT


def group_trials(trials: Iterable[PairValues]) -> list[list[PairValues]]:
    """Return the trials of each pair."""
    groups = defaultdict(list)
    for trial in trials:
        groups[trial.index].append(trial)
    return list(groups.values())


def count_signs(trials: Sequence[PairValues], metric: Metric) -> tuple[int, int]:
    """Return the numbers of material losses and of material gains."""
    return (
        sum(metric.compute_excess(trial.advised, trial.control) > 0 for trial in trials),
        sum(metric.compute_excess(trial.control, trial.advised) > 0 for trial in trials),
    )


def compute_mean_bounds(values: Sequence[float], tail_probability: float) -> tuple[float, float]:
    """Return Student's t bounds on the mean. Each is wrong with `tail_probability`."""
    from scipy.special import stdtrit  # slow to import

    quantile = -float(stdtrit(len(values) - 1, tail_probability))
    distance = quantile * stdev(values) / sqrt(len(values))
    return fmean(values) - distance, fmean(values) + distance


def _group_fresh_trials(
    trials: Sequence[PairValues], test: DifferenceTest
) -> list[list[PairValues]]:
    return group_trials(trial for trial in trials if trial.index > test.screening_index)


def _is_confirmed(groups: list[list[PairValues]], test: DifferenceTest) -> bool:
    """Either the mean is material and above zero, or the losses outnumber the gains."""
    metric = test.metric
    if len(groups) < max(test.min_pair_count, MIN_PAIR_COUNT):
        return False
    probability = _FINAL_HARM_PROBABILITY if test.is_at_limit else _EARLY_HARM_PROBABILITY
    probability /= test.screened_count
    means = [metric.average_pairs(group) for group in groups]
    if fmean(metric.compute_excess(*pair) for pair in means) > 0:
        log_ratios = [metric.compute_log_ratio(*pair) for pair in means]
        if compute_mean_bounds(log_ratios, probability)[0] > 0:
            return True
    counts = [count_signs(group, metric) for group in groups]
    is_final = test.is_at_limit and all(
        x < len(y) for (x, _), y in zip(counts, groups, strict=True)
    )
    sign_probability = _FINAL_PAIR_SIGN_PROBABILITY if is_final else _PAIR_SIGN_PROBABILITY
    pair_counts = sum(x > y for x, y in counts), sum(x < y for x, y in counts)
    return (
        _compute_sign_probability(*map(sum, zip(*counts, strict=True))) < probability
        and _compute_sign_probability(*pair_counts) < sign_probability
    )


def _is_cleared(trials: Sequence[PairValues], test: DifferenceTest) -> bool:
    """An earlier pair's decision stands, unless the trials since then contradict it."""
    metric, groups = test.metric, _group_fresh_trials(trials, test)
    has_forks = any(trial.draw_index is not None for trial in trials)
    looks = list(accumulate(groups))
    excesses = [metric.compute_excess(x.advised, x.control) for group in groups for x in group]
    if (
        not looks
        or fmean(excesses) > 0
        or has_surplus_of_losses(group_trials(trials), metric, test.can_fork)
    ):
        return False
    for look in looks:
        loss_count, gain_count = count_signs(look, metric)
        max_loss_count = max(
            _MAX_EARLY_LOSS_RATIO * gain_count, gain_count + _MAX_EARLY_SURPLUS_FRACTION * len(look)
        )
        is_early_end = loss_count <= max_loss_count and len(look) >= (
            MIN_CLEARING_FORK_COUNT if has_forks else MIN_PAIR_COUNT
        )
        is_last = test.is_at_limit and look is looks[-1]
        if (is_early_end or is_last) and is_mean_immaterial(excesses[: len(look)]):
            return True
    return False


def _has_outlier(trials: Sequence[PairValues], test: DifferenceTest) -> bool:
    """The threshold's margin keeps values near zero from dominating the plain ratio."""
    metric, worst = test.metric, _find_worst_control(trials, test.metric, test.chance_values)
    return any(
        trial.index == test.screening_index
        and metric.is_worse(trial.advised, worst * _OUTLIER_RATIO**metric.sign)
        and metric.compute_excess(trial.advised, worst) > 0
        for trial in trials
    )


def _find_worst_control(
    trials: Sequence[PairValues], metric: Metric, chance_values: Sequence[float]
) -> float:
    values = *(trial.control for trial in trials), *chance_values
    return max(values, key=lambda value: metric.sign * value)


def _compute_sign_probability(loss_count: int, gain_count: int) -> float:
    """Return the probability of at least `loss_count` losses if gains are as likely."""
    total = loss_count + gain_count
    probability: float = sum(comb(total, x) for x in range(loss_count, total + 1)) / 2**total
    return probability
