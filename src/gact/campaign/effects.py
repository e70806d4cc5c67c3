"""Paired effects: each advised run against its own control, pooled across seeds."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import chain
from math import exp, log, sqrt
from statistics import fmean, stdev
from typing import Any, Literal, NamedTuple

import polars as pl
from msgspec import Struct

from gact.campaign.labels import Labels, build_labels
from gact.campaign.outcomes import Outcome
from gact.campaign.plan import FULL_GUARD
from gact.campaign.results import list_statuses
from gact.campaign.untested import list_untested_reasons
from gact.checks.results import RunMetrics
from gact.verdict.results import Verdict

CONFIDENCE = 0.95
GROUPINGS = {
    "scenario and advisor": ("scenario", "advisor"),
    "advisor": ("advisor",),
    "advisor and node count": ("advisor", "node_count"),
    "scenario, advisor and node count": ("scenario", "advisor", "node_count"),
}
_NEGLIGIBLE_RELATIVE_CHANGE = 0.005
_NEGLIGIBLE_DIFFERENCE = 0.5
_SCHEMA: dict[str, Any] = {
    **dict.fromkeys(("grouping", "guard", "policy", "runtime", "scenario", "advisor"), str),
    **dict.fromkeys(("node_count", "experiment_count", "harmed_count"), int),
    **dict.fromkeys(("metric", "scale"), str),
    **dict.fromkeys(("advised", "control", "effect", "interval_low", "interval_high"), float),
    **dict.fromkeys(("seed_count", "open_count"), int),
}


class PooledMetric(Struct, frozen=True):
    key: str
    title: str
    unit: str = " ms"
    scale: Literal["ratio", "difference"] = "ratio"
    is_higher_better: bool = False
    min_value: float = 1  # replaces a lower value in a ratio, so that 0 has a logarithm


METRICS = (
    PooledMetric("throughput_per_s", "throughput", "/s", is_higher_better=True, min_value=0.01),
    PooledMetric("latency_mean_ms", "mean latency"),
    PooledMetric("latency_p50_ms", "median latency"),
    PooledMetric("latency_p999_ms", "p99.9 latency"),
    PooledMetric("max_commit_gap_ms", "longest commit gap"),
    PooledMetric("max_node_lag_ms", "longest node lag"),
    PooledMetric("catch_up_ms", "longest catch-up"),
    PooledMetric("view_change_count", "view changes", "", "difference"),
)


Arm = tuple[Verdict, str]  # "advised" or "control"


class Pair(NamedTuple):
    advised: float
    control: float
    is_open: bool = False  # a time never ended in the advised run, so `advised` is a lower bound
    is_control_open: bool = False


class Effect(Struct, frozen=True, kw_only=True):
    """The means are geometric on the scale "ratio", and arithmetic on the scale "difference"."""

    metric: PooledMetric
    advised: float
    control: float
    value: float  # the ratio or the difference of `advised` and `control`
    interval: tuple[float, float] | None  # None for one seed
    seed_count: int
    open_count: int
    control_open_count: int

    @property
    def direction(self) -> Literal["better", "worse", "unclear"]:
        is_ratio = self.metric.scale == "ratio"
        neutral = 1 if is_ratio else 0
        tolerance = _NEGLIGIBLE_RELATIVE_CHANGE if is_ratio else _NEGLIGIBLE_DIFFERENCE
        low, high = self.interval or (neutral, neutral)
        if low <= neutral <= high or abs(self.value - neutral) < tolerance:
            return "unclear"
        if (self.value > neutral) != self.metric.is_higher_better:
            return "unclear" if self.control_open_count else "worse"
        return "unclear" if self.open_count else "better"


class EffectGroup(Struct, frozen=True, kw_only=True):
    key: dict[str, Any]
    experiment_ids: list[str]
    seed_count: int
    harmed_count: int
    advised_mode_fraction: float
    effects: dict[str, Effect]  # by the key of each metric that was measured


class Sample(NamedTuple):
    experiment_id: str
    seed: int
    verdict: Verdict


def compute_effect_groups(
    outcomes: Sequence[Outcome], labels: dict[str, Labels], columns: Sequence[str]
) -> list[EffectGroup]:
    """Group by `columns`, guard policy and runtime. Omit the experiments that tested nothing."""
    columns = ("guard", *columns, "policy", "runtime")
    groups: dict[tuple[Any, ...], list[Sample]] = defaultdict(list)
    for outcome in outcomes:
        experiment, verdict = outcome.experiment, outcome.verdict
        if experiment.spec and verdict and not list_untested_reasons(outcome):
            row = labels[experiment.id]._asdict() | {
                "guard": experiment.guard_label,
                "runtime": experiment.runtime,
                "node_count": experiment.spec.cluster.node_count,
            }
            sample = Sample(experiment.id, experiment.spec.seed, verdict)
            groups[tuple(row[column] for column in columns)].append(sample)
    return [
        _build_group(dict(zip(columns, key, strict=True)), groups[key])
        for key in sorted(groups, key=lambda key: (key[0] != FULL_GUARD, key))
    ]


def build_effects_table(outcomes: Sequence[Outcome]) -> pl.DataFrame:
    """Return one row for each grouping, group and metric."""
    labels = build_labels(outcome.experiment for outcome in outcomes)
    rows = [
        {
            "grouping": grouping,
            **group.key,
            "experiment_count": len(group.experiment_ids),
            "harmed_count": group.harmed_count,
            "metric": key,
            "scale": effect.metric.scale,
            "advised": effect.advised,
            "control": effect.control,
            "effect": effect.value,
            **dict(zip(("interval_low", "interval_high"), effect.interval or (), strict=False)),
            "seed_count": effect.seed_count,
            "open_count": effect.open_count,
        }
        for grouping, columns in GROUPINGS.items()
        for group in compute_effect_groups(outcomes, labels, columns)
        for key, effect in group.effects.items()
    ]
    return pl.DataFrame(rows, schema=_SCHEMA)


def compute_effects(samples: Sequence[Sample]) -> dict[str, Effect]:
    return compare_arms(
        [(item.seed, (item.verdict, "advised"), (item.verdict, "control")) for item in samples]
    )


def compare_arms(pairs: Sequence[tuple[int, Arm, Arm]]) -> dict[str, Effect]:
    """Each pair is a seed, an arm, and the arm that serves as its control."""
    effects = (
        pool_pairs(
            metric, ((seed, _find_pair(arm, control, metric.key)) for seed, arm, control in pairs)
        )
        for metric in METRICS
    )
    return {effect.metric.key: effect for effect in effects if effect}


def _build_group(key: dict[str, Any], samples: Sequence[Sample]) -> EffectGroup:
    return EffectGroup(
        key=key,
        experiment_ids=[item.experiment_id for item in samples],
        seed_count=len({item.seed for item in samples}),
        harmed_count=sum("harmed" in list_statuses(item.verdict) for item in samples),
        advised_mode_fraction=fmean(item.verdict.advised.advised_mode_fraction for item in samples),
        effects=compute_effects(samples),
    )


def pool_pairs(
    metric: PooledMetric, seeded_pairs: Iterable[tuple[int, Pair | None]]
) -> Effect | None:
    """Experiments with one seed share their load, so a seed counts as one observation."""
    is_ratio = metric.scale == "ratio"

    def compute_mean(values: Sequence[float]) -> float:
        return fmean(log(max(value, metric.min_value)) if is_ratio else value for value in values)

    def restore_scale(value: float) -> float:
        return exp(value) if is_ratio else value

    pairs_by_seed: dict[int, list[Pair]] = defaultdict(list)
    for seed, pair in seeded_pairs:
        if pair:
            pairs_by_seed[seed].append(pair)
    if not pairs_by_seed:
        return None
    advised = [compute_mean([pair.advised for pair in pairs]) for pairs in pairs_by_seed.values()]
    control = [compute_mean([pair.control for pair in pairs]) for pairs in pairs_by_seed.values()]
    changes = [first - second for first, second in zip(advised, control, strict=True)]
    mean, interval = fmean(changes), None
    if len(changes) > 1:
        margin = compute_margin(changes)
        interval = restore_scale(mean - margin), restore_scale(mean + margin)
    return Effect(
        metric=metric,
        advised=restore_scale(fmean(advised)),
        control=restore_scale(fmean(control)),
        value=restore_scale(mean),
        interval=interval,
        seed_count=len(changes),
        open_count=sum(pair.is_open for pair in chain(*pairs_by_seed.values())),
        control_open_count=sum(pair.is_control_open for pair in chain(*pairs_by_seed.values())),
    )


def compute_margin(values: Sequence[float]) -> float:
    """Return the half-width of Student's t interval of the mean."""
    from scipy.special import stdtrit  # slow to import

    quantile = float(stdtrit(len(values) - 1, (1 + CONFIDENCE) / 2))
    return quantile * stdev(values) / sqrt(len(values))


def _find_pair(arm: Arm, control_arm: Arm, key: str) -> Pair | None:
    advised, is_open = _measure_arm(*arm, key)
    control, is_control_open = _measure_arm(*control_arm, key)
    if advised is None or control is None:
        return None
    return Pair(advised, control, is_open, is_control_open)


def is_lower_bound(metrics: RunMetrics, key: str) -> bool:
    """Return whether a time that the metric `key` covers had not ended when the run did."""
    if "latency" in key or key == "max_session_lag_ms":
        return metrics.acknowledged_count < metrics.offered_count
    if key in ("max_commit_gap_ms", "stall_time_ms"):
        return metrics.is_commit_gap_open
    return key == "max_node_lag_ms" and metrics.is_node_lag_open


def _measure_arm(verdict: Verdict, arm: str, key: str) -> tuple[float | None, bool]:
    """Return the value, and whether it is the lower bound of a time that never ended."""
    if (metrics := getattr(verdict, arm)) is None:
        return None, False
    if hasattr(metrics, key):
        return getattr(metrics, key), is_lower_bound(metrics, key)
    recoveries = verdict.recoveries[arm]
    times_ms = (item.lower_bounds_ms.get(key, getattr(item, key)) for item in recoveries)
    return max(times_ms, default=None), any(key in item.lower_bounds_ms for item in recoveries)
