"""Paired effects: each advised run against its own control, pooled across seeds."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import chain
from math import exp, log
from statistics import fmean
from typing import Any, Literal, NamedTuple

import polars as pl
from msgspec import Struct

from gact.campaign.analysis.labels import Labels, build_labels
from gact.campaign.analysis.untested import list_untested_reasons
from gact.campaign.outcomes import ExperimentOutcome
from gact.campaign.plan import FULL_GUARD
from gact.campaign.results import list_statuses
from gact.checks.results import RECOVERY_METRICS, Recovery, RunMetrics
from gact.verdict.confirmation import compute_mean_bounds
from gact.verdict.measurements import iterate_recovery_pairs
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
    **dict.fromkeys(("seed_count", "open_count", "control_open_count"), int),
}


class PooledMetric(Struct, frozen=True):
    key: str
    title: str
    unit: str = " ms"
    scale: Literal["ratio", "difference"] = "ratio"
    is_higher_better: bool = False
    min_value: float = 1  # replaces a lower value in a ratio, so that 0 has a logarithm
    is_total: bool = False  # often 0, so its ratio is that of arithmetic means


METRICS = (
    PooledMetric("throughput_per_s", "throughput", "/s", is_higher_better=True, min_value=0.01),
    PooledMetric("latency_mean_ms", "mean latency"),
    PooledMetric("latency_p50_ms", "median latency"),
    PooledMetric("latency_p99_ms", "p99 latency"),
    PooledMetric("latency_p999_ms", "p99.9 latency"),
    PooledMetric("stall_time_ms", "stall time", is_total=True),
    PooledMetric("max_commit_gap_ms", "longest commit gap"),
    PooledMetric("max_node_lag_ms", "longest node lag"),
    PooledMetric("failover_ms", "longest fail-over"),
    PooledMetric("catch_up_ms", "longest catch-up"),
    PooledMetric("view_change_count", "view changes", "", "difference"),
)


Arm = tuple[Verdict, str]  # "advised" or "control"


class ArmValues(NamedTuple):
    advised: float
    control: float
    is_open: bool = False  # a time never ended in the advised run, so `advised` is a lower bound
    is_control_open: bool = False


class PooledEffect(Struct, frozen=True, kw_only=True):
    """The means are geometric on the scale "ratio", except for a total, and else arithmetic."""

    metric: PooledMetric
    advised: float
    control: float
    value: float  # the ratio or the difference of `advised` and `control`
    interval: tuple[float, float] | None  # None for one seed
    seed_count: int
    open_count: int
    control_open_count: int

    @property
    def is_from_zero(self) -> bool:
        """Whether `value` is a ratio to `metric.min_value`, because the controls' total is 0."""
        return self.metric.is_total and self.control == 0 < self.advised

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
    effects: dict[str, PooledEffect]  # by the key of each metric that was measured


def group_outcomes(
    outcomes: Iterable[ExperimentOutcome], labels: dict[str, Labels], columns: Sequence[str]
) -> list[tuple[dict[str, Any], list[ExperimentOutcome]]]:
    """Group the finished experiments by `columns`, guard policy and runtime. Ablations are last."""
    columns = ("guard", *columns, "policy", "runtime")
    groups: dict[tuple[Any, ...], list[ExperimentOutcome]] = defaultdict(list)
    for outcome in outcomes:
        experiment = outcome.experiment
        if experiment.spec and outcome.verdict:
            row = labels[experiment.id]._asdict() | {
                "guard": experiment.guard_label,
                "runtime": experiment.runtime,
                "node_count": experiment.spec.cluster.node_count,
            }
            groups[tuple(row[column] for column in columns)].append(outcome)
    return [
        (dict(zip(columns, key, strict=True)), groups[key])
        for key in sorted(groups, key=lambda key: (key[0] != FULL_GUARD, key))
    ]


def compute_effect_groups(
    outcomes: Sequence[ExperimentOutcome], labels: dict[str, Labels], columns: Sequence[str]
) -> list[EffectGroup]:
    """Omit the experiments that tested nothing."""
    tested = (outcome for outcome in outcomes if not list_untested_reasons(outcome))
    return [build_group(*group) for group in group_outcomes(tested, labels, columns)]


def build_effects_table(outcomes: Sequence[ExperimentOutcome]) -> pl.DataFrame:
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
            "control_open_count": effect.control_open_count,
        }
        for grouping, columns in GROUPINGS.items()
        for group in compute_effect_groups(outcomes, labels, columns)
        for key, effect in group.effects.items()
    ]
    return pl.DataFrame(rows, schema=_SCHEMA)


def compare_arms(pairs: Sequence[tuple[int, Arm, Arm]]) -> dict[str, PooledEffect]:
    """Each pair is a seed, an arm, and the arm that serves as its control."""
    effects = (
        pool_pairs(
            metric, ((seed, _find_pair(arm, control, metric.key)) for seed, arm, control in pairs)
        )
        for metric in METRICS
    )
    return {effect.metric.key: effect for effect in effects if effect}


def build_group(key: dict[str, Any], outcomes: Sequence[ExperimentOutcome]) -> EffectGroup:
    samples = [
        (item.experiment.spec.seed, item.verdict)
        for item in outcomes
        if item.experiment.spec and item.verdict
    ]
    return EffectGroup(
        key=key,
        experiment_ids=[item.experiment.id for item in outcomes],
        seed_count=len({seed for seed, _ in samples}),
        harmed_count=sum("harmed" in list_statuses(verdict) for _, verdict in samples),
        advised_mode_fraction=fmean(item.advised.advised_mode_fraction for _, item in samples),
        effects=compare_arms(
            [(seed, (item, "advised"), (item, "control")) for seed, item in samples]
        ),
    )


def pool_pairs(
    metric: PooledMetric, seeded_pairs: Iterable[tuple[int, ArmValues | None]]
) -> PooledEffect | None:
    """Experiments with one seed share their load, so a seed counts as one observation."""
    is_geometric = metric.scale == "ratio" and not metric.is_total

    def compute_mean(values: Sequence[float]) -> float:
        return fmean(log(max(item, metric.min_value)) if is_geometric else item for item in values)

    def restore_scale(value: float) -> float:
        return exp(value) if is_geometric else value

    def convert_change(change: float) -> float:
        if metric.is_total:
            base = fmean(control)
            return max(base + change, metric.min_value) / max(base, metric.min_value)
        return restore_scale(change)

    pairs_by_seed: dict[int, list[ArmValues]] = defaultdict(list)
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
        interval = convert_change(mean - margin), convert_change(mean + margin)
    return PooledEffect(
        metric=metric,
        advised=restore_scale(fmean(advised)),
        control=restore_scale(fmean(control)),
        value=convert_change(mean),
        interval=interval,
        seed_count=len(changes),
        open_count=sum(pair.is_open for pair in chain(*pairs_by_seed.values())),
        control_open_count=sum(pair.is_control_open for pair in chain(*pairs_by_seed.values())),
    )


def compute_margin(values: Sequence[float]) -> float:
    """Return the half-width of Student's t interval of the mean."""
    low, high = compute_mean_bounds(values, (1 - CONFIDENCE) / 2)
    return (high - low) / 2


def _find_pair(arm: Arm, control_arm: Arm, key: str) -> ArmValues | None:
    arms = arm, control_arm
    advised, control = (getattr(verdict, name) for verdict, name in arms)
    if advised is None or control is None:
        return None
    if key in RECOVERY_METRICS:
        recoveries, control_recoveries = (verdict.recoveries[name] for verdict, name in arms)
        return _find_recovery_pair(recoveries, control_recoveries, key)
    value, control_value = getattr(advised, key), getattr(control, key)
    if value is None or control_value is None:
        return None
    is_open, is_control_open = is_lower_bound(advised, key), is_lower_bound(control, key)
    return ArmValues(value, control_value, is_open, is_control_open)


def _find_recovery_pair(
    advised: Sequence[Recovery], control: Sequence[Recovery], key: str
) -> ArmValues | None:
    """Return each arm's longest time among the recoveries that both arms measured."""
    pairs = [(time, other) for _, _, time, other in iterate_recovery_pairs(advised, control, [key])]
    if not pairs:
        return None
    return ArmValues(
        advised=max(time.value for time, _ in pairs),
        control=max(time.value for _, time in pairs),
        is_open=any(time.is_open for time, _ in pairs),
        is_control_open=any(time.is_open for _, time in pairs),
    )


def is_lower_bound(metrics: RunMetrics, key: str) -> bool:
    """Return whether a time that the metric `key` covers had not ended when the run did."""
    if "latency" in key or key == "max_session_lag_ms":
        return metrics.acknowledged_count < metrics.offered_count
    if key in ("max_commit_gap_ms", "stall_time_ms"):
        return metrics.is_commit_gap_open
    return key == "max_node_lag_ms" and metrics.is_node_lag_open
