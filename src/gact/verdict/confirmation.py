"""Decides whether a difference is a harm. journal/sequential-trials.md has the error rates."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import cache
from itertools import takewhile
from math import comb, log, sqrt
from statistics import fmean, stdev
from typing import NamedTuple

from gact.verdict.metrics import Metric
from gact.verdict.results import DifferenceResult, PairValues
from gact.verdict.tails import Tail, is_loss, list_tails

MIN_PAIR_COUNT = 2
# Stalls last whole numbers of views, so pairs can agree exactly by chance, which a t test takes
# for certainty. The screening pair and this many others do so with a probability below 0.1%.
MIN_HARM_PAIR_COUNT = 4
# To clear a loss against every control. Two pairs miss a loss of 30% of the runs half the time.
_MIN_EXCEEDANCE_PAIR_COUNT = 4
MIN_FORK_COUNT = 12  # at the first look; a loss that all of them have is confirmed there
_MIN_ADDED_FORK_COUNT = 8  # each look costs a job that restores a checkpoint
# Of a false confirmation by one test. It is divided among the screened differences.
_FORK_HARM_PROBABILITY, _EARLY_HARM_PROBABILITY, _FINAL_HARM_PROBABILITY = 0.002, 0.001, 0.01
_PAIR_SIGN_PROBABILITY = 0.02  # six pairs have more losses than gains, and none has fewer
# That one test clears a mean that is exactly at its limit. Forks have many early looks.
_CLEARING_PROBABILITY, _EARLY_CLEARING_PROBABILITY = 0.1, 0.005
# A surplus of losses that is less likely than this is not cleared. Pairs are too few to confirm an
# intermittent harm, so two losses and no gain suffice.
FORK_SURPLUS_PROBABILITY, PAIR_SURPLUS_PROBABILITY = 0.05, 0.26
_SELECTING_PROBABILITY = 0.02  # of a surplus in forks that do not screen
# Forks clear a tail if the square roots of its loss and gain probabilities differ by less than
# this. Without gains, that is a loss in 5% of the forks.
_MAX_ROOT_SURPLUS = 0.225
# For a 90% bound: the difference of two counts' square roots has a standard error of 0.71.
_ROOT_SURPLUS_ERROR = 0.9
_FORK_LOSS_RATIO, _PAIR_LOSS_RATIO = 1.1, 1.5  # the losses that one gain balances
_FORKS_PER_UNBALANCED_LOSS = 20  # before the last fork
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
    outliers = _list_outliers(trials, test.metric, test.chance_values)
    # Forks bound the probability of a further outlier, and pairs are too few for that.
    has_outlier = test.selection in outliers if test.uses_forks else bool(outliers)
    return "outlier" if extremes or has_outlier else "cleared"


def list_suspect_trials(
    trials: Sequence[PairValues], metric: Metric, chance_values: Sequence[float]
) -> list[PairValues]:
    """Return the losses that select a difference even if they are not screened."""
    suspects = list_extreme_trials(trials, metric, chance_values)
    if len(forks := [item for item in trials if item.draw_index is not None]) >= MIN_FORK_COUNT:
        suspects += (x for x in _list_outliers(trials, metric, chance_values) if x in forks)
        worst = _find_worst_control(trials, metric, chance_values)
        if len(exceedances := _list_exceedances(forks, metric, worst)) > 1:
            suspects += exceedances
        for tail in list_tails(forks, metric):
            if compute_sign_probability(*tail.counts) < _SELECTING_PROBABILITY:
                suspects += tail.losses
    return suspects


def iterate_look_counts() -> Iterator[int]:
    """Yield the numbers of forks at which a difference is tested. They grow by about a third."""
    count = MIN_FORK_COUNT
    while True:
        yield count
        count += max(_MIN_ADDED_FORK_COUNT, count // 3)


def do_forks_lose(trials: Sequence[PairValues], test: DifferenceTest) -> bool:
    """Return whether a tail has a significant surplus in the forks of the selection's pair."""
    own = list_own_trials(trials, test)
    forks = [item for item in own if item.draw_index is not None and item != test.selection]
    probability = compute_surplus_probability(forks, test.metric)
    return probability < _FORK_HARM_PROBABILITY / test.screened_count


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
        for trial in _list_exceedances(trials, metric, worst)
        if metric.compute_log_ratio(trial.advised, worst) >= log(_EXTREME_RATIO)
    ]


def _list_outliers(
    trials: Sequence[PairValues], metric: Metric, chance_values: Sequence[float]
) -> list[PairValues]:
    """The threshold's margin keeps values near zero from dominating the plain ratio."""
    worst = _find_worst_control(trials, metric, chance_values)
    return [
        trial
        for trial in _list_exceedances(trials, metric, worst)
        if metric.is_worse(trial.advised, worst * _OUTLIER_RATIO**metric.sign)
    ]


def _list_exceedances(
    trials: Sequence[PairValues], metric: Metric, worst_control: float
) -> list[PairValues]:
    return [trial for trial in trials if metric.compute_excess(trial.advised, worst_control) > 0]


def is_value_ordinary(value: float, worst_control: float, metric: Metric) -> bool:
    """Return whether a control is about as bad as the advised `value`."""
    return metric.compute_excess(value, worst_control) <= 0 and not metric.is_worse(
        value, worst_control * _ORDINARY_RATIO**metric.sign
    )


def is_mean_immaterial(
    excesses: Sequence[float], probability: float = _CLEARING_PROBABILITY
) -> bool:
    """Return whether the upper confidence bound of the mean is below the threshold."""
    return len(excesses) > 1 and compute_mean_bounds(excesses, probability)[1] < 0


def count_signs(trials: Sequence[PairValues], metric: Metric) -> tuple[int, int]:
    """Return the numbers of material losses and of material gains."""
    return (
        sum(is_loss(trial, metric) for trial in trials),
        sum(metric.compute_excess(trial.control, trial.advised) > 0 for trial in trials),
    )


def compute_surplus_probability(trials: Sequence[PairValues], metric: Metric) -> float:
    """Return the lowest probability that the sign test gives a tail, or 1 without a loss."""
    return min((compute_sign_probability(*x.counts) for x in list_tails(trials, metric)), default=1)


@cache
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
    """Either the mean is material and above zero, or a tail has a significant surplus."""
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
        compute_sign_probability(*tail.counts) < probability
        and _compute_pair_probability(tail, metric) < _PAIR_SIGN_PROBABILITY
        for tail in list_tails(later, metric)
    )


def _do_forks_clear(trials: Sequence[PairValues], test: DifferenceTest) -> bool:
    """An earlier look's decision stands, unless the forks since then contradict it.

    A mean below the threshold can hide a loss that many trials have. The sign test omits the
    selection. The bounds include it, which errs against clearing.
    """
    own, metric = list_own_trials(trials, test), test.metric
    excesses = [metric.compute_excess(item.advised, item.control) for item in own]
    others = [item for item in own if item != test.selection]
    worst = _find_worst_control(trials, metric, test.chance_values)
    if (
        fmean(excesses) > 0
        or compute_surplus_probability(others, metric) < FORK_SURPLUS_PROBABILITY
        or not _is_surplus_small(own, metric, worst, 0)
    ):
        return False
    if test.is_at_limit and is_mean_immaterial(excesses):
        return True
    run_count = sum(item.draw_index is None for item in own)
    counts = (run_count + count for count in iterate_look_counts())
    return any(
        _are_losses_balanced(own[:count], metric)
        and _is_surplus_small(own[:count], metric, worst, _ROOT_SURPLUS_ERROR)
        and is_mean_immaterial(excesses[:count], _EARLY_CLEARING_PROBABILITY)
        for count in (*takewhile(lambda x: x < len(own), counts), len(own))
        if count >= max(MIN_FORK_COUNT, own.index(test.selection) + 1)
    )


def _are_losses_balanced(trials: Sequence[PairValues], metric: Metric) -> bool:
    return all(
        len(losses) - _FORK_LOSS_RATIO * len(gains) <= len(trials) / _FORKS_PER_UNBALANCED_LOSS
        for losses, gains in list_tails(trials, metric)
    )


def _is_surplus_small(
    trials: Sequence[PairValues], metric: Metric, worst_control: float, error: float
) -> bool:
    """Nothing offsets a loss against `worst_control`. That control offsets one other loss."""
    counts = [(len(tail.losses), max(1, len(tail.gains))) for tail in list_tails(trials, metric)]
    counts.append((len(_list_exceedances(trials, metric, worst_control)), 0))
    return all(
        sqrt(loss_count) - sqrt(gain_count) + error < _MAX_ROOT_SURPLUS * sqrt(len(trials))
        for loss_count, gain_count in counts
        if loss_count
    )


def _do_pairs_clear(trials: Sequence[PairValues], test: DifferenceTest) -> bool:
    """An earlier pair's decision stands, unless the pairs since then contradict it.

    A few losses suggest an intermittent harm, unless some control is as bad as each of them.
    """
    metric, groups = test.metric, _group_trials(trials)
    others = [group for group in groups if group[0].index != test.selection.index]
    excesses = [metric.compute_excess(*metric.average_pairs(group)) for group in others]
    worst = _find_worst_control(trials, metric, ())

    def are_ordinary(items: Iterable[PairValues]) -> bool:
        return all(is_value_ordinary(item.advised, worst, metric) for item in items)

    def has_surplus(tail: Tail) -> bool:
        is_weak = are_ordinary(tail.losses) and all(x.draw_index is None for x in tail.losses)
        level = FORK_SURPLUS_PROBABILITY if is_weak else PAIR_SURPLUS_PROBABILITY
        return _compute_pair_probability(tail, metric) < level

    if (
        not _group_later_trials(trials, test)
        or fmean(excesses) > 0
        or any(map(has_surplus, list_tails(trials, metric)))
    ):
        return False
    is_ordinary = are_ordinary(item for item in trials if is_loss(item, metric))
    min_count = MIN_PAIR_COUNT
    worst_chance = _find_worst_control(trials, metric, test.chance_values)
    if _list_exceedances(trials, metric, worst_chance) and not test.is_at_limit:
        min_count = _MIN_EXCEEDANCE_PAIR_COUNT
    for count in range(min_count, len(others) + 1):
        loss_count, gain_count = _count_pair_signs(others[:count], metric)
        is_last = test.is_at_limit and count == len(others)
        is_balanced = loss_count <= _PAIR_LOSS_RATIO * gain_count + is_ordinary
        if (is_balanced or is_last) and is_mean_immaterial(excesses[:count]):
            return True
    return False


def _compute_pair_probability(tail: Tail, metric: Metric) -> float:
    """Return that of the sign test in which each pair counts once, with all of its forks."""
    groups = _group_trials(tail.losses + tail.gains)
    return compute_sign_probability(*_count_pair_signs(groups, metric))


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
