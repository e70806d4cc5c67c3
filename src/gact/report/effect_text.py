"""The text form of a pooled effect."""

from gact.campaign.effects import Effect, PooledMetric
from gact.report.formatting import format_ratio


def format_effect_value(metric: PooledMetric, value: float) -> str:
    return format_ratio(value) if metric.scale == "ratio" else f"{value:+.1f}"


def format_effect(effect: Effect) -> str:
    bounds = " to ".join(format_effect_value(effect.metric, item) for item in effect.interval or ())
    prefix = "at least " if effect.open_count else ""
    if effect.control_open_count:
        prefix = "of two lower bounds, " if effect.open_count else "at most "
    return f"{prefix}{format_effect_value(effect.metric, effect.value)} ({bounds or 'one seed'})"
