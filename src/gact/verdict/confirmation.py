"""Decides whether a difference is a harm. journal/sequential-trials.md has the error rates."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import takewhile
from math import comb, log, sqrt
from statistics import fmean, median, stdev
from typing import NamedTuple

from gact.verdict.metrics import Metric
from gact.verdict.results import DifferenceResult, PairValues

MIN_PAIR_COUNT = 2
# Stalls last whole numbers of views, so pairs can agree exactly by chance, which a t test takes
# for certainty. The screening pair and this many others do so with a probability below 0.1%.
MIN_HARM_PAIR_COUNT = 4
MIN_FORK_COUNT = 12  # at the first look; a loss that all of them have is confirmed there
_MIN_ADDED_FORK_COUNT = 8  # each look costs a job that restores a checkpoint
# Of a false confirmation by one test. It is divided among the screened differences.
_FORK_HARM_PROBABILITY, _EARLY_HARM_PROBABILITY, _FINAL_HARM_PROBABILITY = 0.002, 0.001, 0.01
_PAIR_SIGN_PROBABILITY = 0.02  # six pairs have more losses than gains, and none has fewer
_CLEARING_PROBABILITY = 0.1  # that one test clears a mean that is exactly at its limit
# A surplus of losses that is less likely than this is not cleared. Pairs are too few to confirm an
# intermittent harm, so two losses and no gain suffice.
FORK_SURPLUS_PROBABILITY, PAIR_SURPLUS_PROBABILITY = 0.05, 0.26
# Before the last trial, a difference is cleared only if its losses are about balanced by gains.
_MAX_SURPLUS_FRACTION = 0.15  # of the forks; the surplus's upper bound must be below it
_FORK_LOSS_RATIO, _PAIR_LOSS_RATIO = 1.25, 1.5  # the losses that one gain balances
_FORKS_PER_UNBALANCED_LOSS = 16
_ORDINARY_RATIO, _OUTLIER_RATIO, _EXTREME_RATIO = 1.1, 2, 5  # to the worst control
_MIN_EXTREME_COUNT, _MIN_EXTREME_PAIR_COUNT = 4, 3


class DifferenceTest(NamedTuple):
    """What the decision of one difference needs besides its trials."""

    metric: Metric
    selection: PairValues  # the trial that selected it, which would bias a confirmation
    screened_count: int
    is_at_limit: bool  # no further trial of the kind that decides it can follow
    uses_forks: bool = False  # those of the selection's pair decide it, and not later pairs
    min_pair_count: int = MIN_HARM_PAIR_COUNT  # for a harm, besides the selection's pair
    chance_values: Sequence[float] = ()  # further values that it can take without advice


def decide_difference(trials: Sequence[PairValues], test: DifferenceTest) -> DifferenceResult:
    exact = [trial for trial in trials if not trial.is_censored]
    if (test.uses_forks and do_forks_lose(exact, test)) or _do_pairs_lose(exact, test):
        return "confirmed"
    extremes = list_extreme_trials(trials, test.metric, test.chance_values)
    repeated = [item for item in extremes if not item.is_censored and item != test.selection]
    if test.is_at_limit and len(repeated) >= _MIN_EXTREME_COUNT:
        indexes = {item.index for item in repeated} - {test.selection.index}
        if test.uses_forks or len(indexes) >= _MIN_EXTREME_PAIR_COUNT:
            return "rare"
    if not (_do_forks_clear if test.uses_forks else _do_pairs_clear)(trials, test):
        return "undecided"
    return "outlier" if extremes or has_outlier(trials, test) else "cleared"


def iterate_look_counts() -> Iterator[int]:
    """Yield the numbers of forks at which a difference is tested. They grow by about a third."""
    count = MIN_FORK_COUNT
    while True:
        yield count
        count += max(_MIN_ADDED_FORK_COUNT, count // 3)


def do_forks_lose(trials: Sequence[PairValues], test: DifferenceTest) -> bool:
    """Return whether losses significantly outnumber gains in the forks of the selection's pair.

    Gains in ordinary forks do not offset long stalls, so the tail is also tested alone.
    """
    own, metric = list_own_trials(trials, test), test.metric
    forks = [item for item in own if item.draw_index is not None and item != test.selection]
    probability = _FORK_HARM_PROBABILITY / test.screened_count
    return (
        compute_sign_probability(*count_signs(forks, metric)) < probability
        or compute_sign_probability(*count_signs(_list_tail_forks(forks, metric), metric))
        < probability / 2
    )


def _list_tail_forks(trials: Sequence[PairValues], metric: Metric) -> list[PairValues]:
    """Return the forks in which either arm is materially worse than the median of both arms."""
    if not (forks := [item for item in trials if item.draw_index is not None]):
        return []
    usual = median(value for item in forks for value in (item.advised, item.control))
    return [
        item
        for item in forks
        if any(metric.compute_excess(value, usual) > 0 for value in (item.advised, item.control))
    ]


def does_loss_recur(trials: Sequence[PairValues], test: DifferenceTest) -> bool:
    """Return whether each pair after the selection's has more losses than gains."""
    groups = _group_later_trials(trials, test)
    return _count_pair_signs(groups, test.metric)[0] == len(groups)


def list_own_trials(trials: Sequence[PairValues], test: DifferenceTest) -> list[PairValues]:
    return [trial for trial in trials if trial.index == test.selection.index]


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


def has_outlier(trials: Sequence[PairValues], test: DifferenceTest) -> bool:
    """The threshold's margin keeps values near zero from dominating the plain ratio."""
    metric, worst = test.metric, _find_worst_control(trials, test.metric, test.chance_values)
    return (
        metric.is_worse(test.selection.advised, worst * _OUTLIER_RATIO**metric.sign)
        and metric.compute_excess(test.selection.advised, worst) > 0
    )


def is_value_ordinary(value: float, worst_control: float, metric: Metric) -> bool:
    """Return whether a control is about as bad as the advised `value`."""
    return metric.compute_excess(value, worst_control) <= 0 and not metric.is_worse(
        value, worst_control * _ORDINARY_RATIO**metric.sign
    )


def is_mean_immaterial(excesses: Sequence[float]) -> bool:
    """Return whether the upper confidence bound of the mean is below the threshold."""
    return len(excesses) > 1 and compute_mean_bounds(excesses, _CLEARING_PROBABILITY)[1] < 0


def count_signs(trials: Sequence[PairValues], metric: Metric) -> tuple[int, int]:
    """Return the numbers of material losses and of material gains."""
    return (
        sum(metric.compute_excess(trial.advised, trial.control) > 0 for trial in trials),
        sum(metric.compute_excess(trial.control, trial.advised) > 0 for trial in trials),
    )


def compute_sign_probability(loss_count: int, gain_count: int) -> float:
    """Return the probability of at least `loss_count` losses if gains are as likely."""
    total = loss_count + gain_count
    probability: float = sum(comb(total, x) for x in range(loss_count, total + 1)) / 2**total
    return probability


def compute_mean_bounds(values: Sequence[float], tail_probability: float) -> tuple[float, float]:
    """Return Student's t bounds on the mean. Each is wrong with `tail_probability`."""
    from scipy.special import stdtrit  # slow to import

    quantile = -float(stdtrit(len(values) - 1, tail_probability))
    distance = quantile * stdev(values) / sqrt(len(values))
    return fmean(values) - distance, fmean(values) + distance


def _do_pairs_lose(trials: Sequence[PairValues], test: DifferenceTest) -> bool:
    """Either the mean is material and above zero, or the losses outnumber the gains."""
    metric, groups = test.metric, _group_later_trials(trials, test)
    if len(groups) < max(test.min_pair_count, MIN_PAIR_COUNT):
        return False
    probability = _FINAL_HARM_PROBABILITY if test.is_at_limit else _EARLY_HARM_PROBABILITY
    probability /= test.screened_count
    means = [metric.average_pairs(group) for group in groups]
    if fmean(metric.compute_excess(*pair) for pair in means) > 0:
        log_ratios = [metric.compute_log_ratio(*pair) for pair in means]
        if compute_mean_bounds(log_ratios, probability)[0] > 0:
            return True
    later = [trial for group in groups for trial in group]
    return any(
        compute_sign_probability(*count_signs(items, metric)) < level
        and compute_sign_probability(*_count_pair_signs(_group_trials(items), metric))
        < _PAIR_SIGN_PROBABILITY
        for items, level in (
            (later, probability),
            (_list_tail_forks(later, metric), probability / 2),
        )
    )


def _do_forks_clear(trials: Sequence[PairValues], test: DifferenceTest) -> bool:
    """An earlier look's decision stands, unless the forks since then contradict it.

    A mean below the threshold can hide a loss that many trials have. The sign test omits the
    selection. The bounds include it, which errs against clearing.
    """
    own, metric = list_own_trials(trials, test), test.metric
    excesses = [metric.compute_excess(item.advised, item.control) for item in own]
    signs = (count_signs(items, metric) for items in (own, _list_tail_forks(own, metric)))
    if fmean(excesses) > 0 or any(
        compute_sign_probability(max(0, loss_count - 1), gain_count) < FORK_SURPLUS_PROBABILITY
        for loss_count, gain_count in signs
    ):
        return False
    if test.is_at_limit and is_mean_immaterial(excesses):
        return True
    run_count = sum(item.draw_index is None for item in own)
    counts = (run_count + count for count in iterate_look_counts())
    return any(
        _are_losses_balanced(own[:count], metric) and is_mean_immaterial(excesses[:count])
        for count in (*takewhile(lambda x: x < len(own), counts), len(own))
        if count >= max(MIN_FORK_COUNT, own.index(test.selection) + 1)
    )


def _are_losses_balanced(trials: Sequence[PairValues], metric: Metric) -> bool:
    """The bound decides if both signs are frequent, and the count if only losses occur."""
    loss_count, gain_count = count_signs(trials, metric)
    signs = [1] * loss_count + [-1] * gain_count + [0] * (len(trials) - loss_count - gain_count)
    tail_counts = count_signs(_list_tail_forks(trials, metric), metric)
    unbalanced_count = max(
        losses - _FORK_LOSS_RATIO * gains
        for losses, gains in ((loss_count, gain_count), tail_counts)
    )
    return (
        unbalanced_count <= max(1, len(trials) / _FORKS_PER_UNBALANCED_LOSS)
        and compute_mean_bounds(signs, _CLEARING_PROBABILITY)[1] < _MAX_SURPLUS_FRACTION
    )


def _do_pairs_clear(trials: Sequence[PairValues], test: DifferenceTest) -> bool:
    """An earlier pair's decision stands, unless the pairs since then contradict it.

    A few losses suggest an intermittent harm, unless some control is as bad as each of them.
    """
    metric, groups = test.metric, _group_trials(trials)
    others = [group for group in groups if group[0].index != test.selection.index]
    excesses = [metric.compute_excess(*metric.average_pairs(group)) for group in others]
    worst = _find_worst_control(trials, metric, ())
    is_ordinary = all(
        is_value_ordinary(item.advised, worst, metric)
        for item in trials
        if metric.compute_excess(item.advised, item.control) > 0
    )
    min_probability = FORK_SURPLUS_PROBABILITY if is_ordinary else PAIR_SURPLUS_PROBABILITY
    if (
        not _group_later_trials(trials, test)
        or fmean(excesses) > 0
        or _has_tail_surplus(trials, metric)
        or compute_sign_probability(*_count_pair_signs(groups, metric)) < min_probability
    ):
        return False
    for count in range(MIN_PAIR_COUNT, len(others) + 1):
        loss_count, gain_count = _count_pair_signs(others[:count], metric)
        is_last = test.is_at_limit and count == len(others)
        is_balanced = loss_count <= _PAIR_LOSS_RATIO * gain_count + is_ordinary
        if (is_balanced or is_last) and is_mean_immaterial(excesses[:count]):
            return True
    return False


def _has_tail_surplus(trials: Sequence[PairValues], metric: Metric) -> bool:
    """Return whether the tail has more losses than gains in the forks of several pairs."""
    groups = _group_trials(_list_tail_forks(trials, metric))
    loss_count, gain_count = _count_pair_signs(groups, metric)
    return compute_sign_probability(loss_count, gain_count) < PAIR_SURPLUS_PROBABILITY


def _group_trials(trials: Iterable[PairValues]) -> list[list[PairValues]]:
    """Return the trials of each pair."""
    groups = defaultdict(list)
    for trial in trials:
        groups[trial.index].append(trial)
    return list(groups.values())


def _group_later_trials(
    trials: Sequence[PairValues], test: DifferenceTest
) -> list[list[PairValues]]:
    return _group_trials(trial for trial in trials if trial.index > test.selection.index)


def _count_pair_signs(groups: Iterable[Sequence[PairValues]], metric: Metric) -> tuple[int, int]:
    """Return the numbers of pairs with more losses than gains, and with fewer."""
    counts = [count_signs(group, metric) for group in groups]
    return sum(x > y for x, y in counts), sum(x < y for x, y in counts)


def _find_worst_control(
    trials: Sequence[PairValues], metric: Metric, chance_values: Sequence[float]
) -> float:
    values = *(trial.control for trial in trials), *chance_values
    return max(values, key=lambda value: metric.sign * value)
