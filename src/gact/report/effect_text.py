"""The text forms of pooled effects and harms, with their lower bounds marked."""

from collections.abc import Sequence

from gact.campaign.analysis.effects import PooledEffect, PooledMetric, is_lower_bound
from gact.report.formatting import format_bound, format_number, format_ratio, format_ratios
from gact.verdict.results import Harm, Verdict


def format_effect_value(metric: PooledMetric, value: float) -> str:
    if metric.scale == "ratio":
        return format_ratio(value)
    return "+" * (round(value, 1) > 0) + format_number(round(value, 1) or 0)


def format_effect_values(metric: PooledMetric, values: Sequence[float]) -> list[str]:
    """Format a value, and then its bounds in the same unit."""
    if metric.scale == "ratio":
        return format_ratios(values)
    return [format_effect_value(metric, value) for value in values]


def format_effect_change(effect: PooledEffect) -> str:
    if effect.is_from_zero:
        return "up from 0"
    prefix = format_bound(effect.open_count > 0, effect.control_open_count > 0)
    return prefix + format_effect_value(effect.metric, effect.value)


def format_interval(effect: PooledEffect) -> str:
    if effect.interval is None or effect.is_from_zero:
        return "no interval" if effect.interval else "one seed"
    return " to ".join(format_effect_values(effect.metric, (effect.value, *effect.interval))[1:])


def format_effect(effect: PooledEffect) -> str:
    return f"{format_effect_change(effect)} ({format_interval(effect)})"


def format_arm_values(effect: PooledEffect) -> str:
    control = format_bound(effect.control_open_count > 0) + format_number(effect.control)
    advised = format_bound(effect.open_count > 0) + format_number(effect.advised)
    return f"{control} -> {advised}{effect.metric.unit}"


def describe_harm(harm: Harm, verdict: Verdict) -> str:
    """The description of an open harm says itself that its time never ended."""
    is_bound = not harm.is_open and is_lower_bound(verdict.advised, harm.metric)
    return harm.description + " (a lower bound)" * is_bound
