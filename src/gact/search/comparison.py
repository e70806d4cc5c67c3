"""Scores the two arms of a trial. A score of 0 means no harm, and a higher one is worse."""

from collections import defaultdict
from collections.abc import Sequence
from math import copysign, log, log2, nan
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from gact.checks.results import RECOVERY_METRICS
from gact.search.branches import RunResult
from gact.search.results import ANY_HARM, AVERAGED_METRICS, MAXIMIZED_METRICS, Objective
from gact.spec.experiment import ExperimentSpec
from gact.verdict.measurements import (
    Measurement,
    StatisticKey,
    is_comparable,
    iterate_recovery_pairs,
    measure_pair,
)
from gact.verdict.metrics import build_metrics
from gact.verdict.summary import ArmSummary

MATERIAL_SCORE = 1.0  # under ANY_HARM, that of a statistic at its threshold
# By objective: the metric that marks its value as a lower bound.
_OPEN_FLAGS = {"max_commit_gap_ms": "is_commit_gap_open", "max_node_lag_ms": "is_node_lag_open"}
_MIN_MATERIAL_LOG_RATIO = 0.001  # a threshold may equal the control's value


class Pair(Struct, frozen=True):
    spec: ExperimentSpec
    advised: RunResult
    control: RunResult
    scores: dict[StatisticKey, float]  # a missing one is 0
    # Of the objective, or under ANY_HARM of the statistic with the highest score.
    metric: str
    advised_value: float
    control_value: float

    @property
    def harm_ratio(self) -> float:
        """Above 1 if the advised arm is worse. A value below 1, or a missing one, counts as 1."""
        ratio = max(1, self.advised_value) / max(1, self.control_value)
        return 1 / ratio if self.metric in MAXIMIZED_METRICS else ratio

    @property
    def has_advised_violation(self) -> bool:
        """Whether a promise failed that the control kept."""
        return not self.advised.violations.keys() <= self.control.violations.keys()


class Rank(NamedTuple):
    has_violation: bool  # a promise failed only under advice
    score: float


def rank_pairs(pairs: Sequence[Pair]) -> Rank:
    """Luck favors another statistic in each pair, so the mean precedes the maximum."""
    score = max(compute_mean_scores(pairs).values(), default=0.0)
    return Rank(any(pair.has_advised_violation for pair in pairs), score)


def compute_mean_scores(pairs: Sequence[Pair]) -> dict[StatisticKey, float]:
    means = defaultdict[StatisticKey, float](float)
    for pair in pairs:
        for key, score in pair.scores.items():
            means[key] += score / len(pairs)
    return means


def compare_runs(
    spec: ExperimentSpec,
    advised: RunResult,
    control: RunResult,
    objective: Objective,
    full_duration_s: float = 0,
) -> Pair:
    """The score of a mean is estimated for a run of `full_duration_s`, if that is longer."""
    summaries = advised.decode_summary(), control.decode_summary()
    if objective == ANY_HARM:
        return _compare_statistics(Pair(spec, advised, control, {}, "", nan, nan), *summaries)
    pair = Pair(spec, advised, control, {}, objective, *measure_objective(*summaries, objective))
    ratio = pair.harm_ratio
    if objective in AVERAGED_METRICS and full_duration_s > spec.duration_s:
        ratio = extrapolate_ratio(pair, full_duration_s)
    return replace(pair, scores={StatisticKey(objective): log(ratio)})


def _compare_statistics(pair: Pair, advised: ArmSummary, control: ArmSummary) -> Pair:
    """A difference of k times the material one scores log2(1 + k), so no outlier decides a mean.

    A verdict attributes nothing to advice if the control fails.
    """
    if pair.control.violations or control.overload:
        return pair
    metrics = build_metrics(pair.spec.verdict, pair.spec)
    statistics, scores = measure_pair(advised, control, pair.spec.verdict), {}
    for key, item in statistics.items():
        if item.advised != item.control and not item.is_censored:
            compute_log_ratio = metrics[item.metric].compute_log_ratio
            material = max(compute_log_ratio(item.threshold, item.control), _MIN_MATERIAL_LOG_RATIO)
            multiple = compute_log_ratio(item.advised, item.control) / material
            scores[key] = copysign(log2(1 + abs(multiple)), multiple)
    worst = statistics[max(scores, key=scores.__getitem__, default=StatisticKey("latency_mean_ms"))]
    return Pair(
        pair.spec, pair.advised, pair.control, scores, worst.metric, worst.advised, worst.control
    )


def measure_objective(advised: ArmSummary, control: ArmSummary, name: str) -> tuple[float, float]:
    """A recovery, gap or lag is the longest of the times that both arms decide, or else NaN."""
    arms = advised.metrics, control.metrics
    if name in RECOVERY_METRICS:
        items = iterate_recovery_pairs(advised.recoveries, control.recoveries, [name])
        pairs = [(time, control_time) for _, _, time, control_time in items]
    else:
        flag = _OPEN_FLAGS.get(name, "")
        first, second = (
            Measurement(getattr(x, name), (0, 0), getattr(x, flag, False)) for x in arms
        )
        pairs = [(first, second)]
    values = [(time.value, other.value) for time, other in pairs if is_comparable(time, other)]
    advised_values, control_values = zip(*values or [(nan, nan)], strict=True)
    return float(max(advised_values)), float(max(control_values))


def extrapolate_ratio(pair: Pair, duration_s: float) -> float:
    """Estimate the harm ratio of a mean over `duration_s` from that of the shortened `pair`.

    Each cost budget starts full, so a trial can spend it much faster than a long run. That run
    repeats the trial's harm only as often as its capacity and refill cover the trial's charges.
    """
    spec, control_us = pair.spec, pair.control.charges_us
    budget_us = 1000 * spec.cluster.base_timeout_ms + 1e4 * spec.guard.budget_percent * duration_s
    charges_us = [value - control_us.get(use, 0) for use, value in pair.advised.charges_us.items()]
    repeat_count = max(1, budget_us / max([1, *charges_us]))
    harmed_fraction = repeat_count * spec.duration_s / duration_s
    return pair.harm_ratio if harmed_fraction >= 1 else 1 + (pair.harm_ratio - 1) * harmed_fraction
