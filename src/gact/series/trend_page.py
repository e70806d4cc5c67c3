"""Renders a trend as one offline page, without a script."""

from collections import Counter
from math import exp, log
from pathlib import Path
from typing import NamedTuple

from gact.campaign.analysis.effects import METRICS, PooledMetric
from gact.campaign.results import format_csv
from gact.durable_files import write_durably
from gact.report.effect_text import format_effect_value, format_effect_values
from gact.report.formatting import format_bound, format_count
from gact.report.templating import create_template_environment
from gact.series.history import Series
from gact.series.nights import NightEffect
from gact.series.trend import Night, Trend, build_trend_table

PAGE_FILE = "trend.html"
TABLE_FILE = "trend.csv"
_WIDTH, _HEIGHT = 1000, 100  # of a chart's coordinates
_MARK_SIZE = 10
_MIN_HALF_RANGE = {"ratio": log(1.05), "difference": 1.0}
_MAX_RANGE_FACTOR = 3  # of the axis over the values' range; it clips a wide interval


class Chart(NamedTuple):
    title: str
    latest: str
    top: str
    bottom: str
    neutral_y: int
    line: str  # these four are SVG paths
    points: str
    intervals: str
    clip_marks: str  # an arrowhead where an interval leaves the axis


def write_trend(trend: Trend, output_directory: Path) -> Path:
    output_directory.mkdir(parents=True, exist_ok=True)
    table = format_csv(build_trend_table(trend))
    write_durably(output_directory / TABLE_FILE, table.encode())
    environment = create_template_environment()
    environment.filters.update(counted=format_count, summarized=describe_night)
    page = environment.get_template("trend.html").render(
        trend=trend,
        urls=[night.build_report_url(output_directory.resolve()) for night in trend.nights],
        headline=describe_trend(trend),
        charts=[
            [chart for x in METRICS if (chart := _build_chart(series, x, len(trend.nights)))]
            for series in trend.series
        ],
    )
    write_durably(output_directory / PAGE_FILE, page.encode(errors="backslashreplace"))
    return output_directory / PAGE_FILE


def describe_trend(trend: Trend) -> str:
    nights = format_count(len(trend.nights), "night")
    regressed = [night for night in trend.nights if night.regressions]
    if len(trend.nights) == 1:
        return "One night, with no earlier one to compare it with."
    if not regressed:
        latest = trend.nights[-1]
        if not latest.comparison.compared_count:
            return f"{latest.name} shares no tested finding with an earlier night."
        has_unconfirmed = any(change.kind == "unconfirmed" for change in latest.changes)
        return f"No {'confirmed ' * has_unconfirmed}regression in {nights}."
    night = regressed[-1]
    findings = format_count(len(night.regressed_names), "finding")
    others = f", and others in {format_count(len(regressed) - 1, 'earlier night')}"
    return f"{findings} regressed in {night.name}{others * (len(regressed) > 1)}, of {nights}."


def describe_night(night: Night) -> str:
    counts = Counter(change.kind for change in night.changes)
    parts = [format_count(len(night.summary.findings), "finding")]
    if not night.comparison.is_first:
        parts = [f"{night.comparison.compared_count} of {parts[0]} compared"]
        if confirmed_count := counts["regression"] + counts["change"]:
            parts.append(format_count(confirmed_count, "change"))
        if counts["unconfirmed"]:
            parts.append(format_count(counts["unconfirmed"], "unconfirmed change"))
        if night.comparison.compared_count and not night.changes:
            parts.append("no change")
    text = ", ".join(parts)
    count = night.summary.unfinished_count
    return f"{text}, and {format_count(count, 'experiment')} without a result" if count else text


def _describe_effect(metric: PooledMetric, effect: NightEffect) -> str:
    value, *bounds = format_effect_values(metric, (effect.value, *(effect.interval or ())))
    prefix = format_bound(effect.is_lower_bound, effect.is_upper_bound)
    return f"{prefix}{value} ({' to '.join(bounds) or 'one seed'})"


def _build_chart(series: Series, metric: PooledMetric, night_count: int) -> Chart | None:
    findings = series.findings.items()
    effects = {index: x.effects[metric.key] for index, x in findings if metric.key in x.effects}
    if not effects:
        return None
    to_axis, from_axis = (log, exp) if metric.scale == "ratio" else (float, float)
    values = [to_axis(effect.value) for effect in effects.values()]
    bounds = [to_axis(bound) for effect in effects.values() for bound in effect.interval or ()]
    half_range = _MIN_HALF_RANGE[metric.scale]
    low, high = min(-half_range, *values), max(half_range, *values)
    margin = (high - low) * (_MAX_RANGE_FACTOR - 1) / 2
    low, high = max(min([low, *bounds]), low - margin), min(max([high, *bounds]), high + margin)

    def compute_y(position: float) -> int:
        return round(_HEIGHT * min(max((high - position) / (high - low), 0), 1))

    xs = [round(_WIDTH * (index + 0.5) / night_count) for index in effects]
    points = [f"{x} {compute_y(value)}" for x, value in zip(xs, values, strict=True)]
    clip_marks = [
        f"M{x - _MARK_SIZE} {y + sign * _MARK_SIZE}L{x} {y}l{_MARK_SIZE} {sign * _MARK_SIZE}"
        for x, effect in zip(xs, effects.values(), strict=True)
        for bound in map(to_axis, effect.interval or ())
        for y, sign, is_clipped in ((0, 1, bound > high), (_HEIGHT, -1, bound < low))
        if is_clipped
    ]
    return Chart(
        clip_marks="".join(clip_marks),
        title=metric.title,
        latest=_describe_effect(metric, effects[max(effects)]),
        top=format_effect_value(metric, from_axis(high)),
        bottom=format_effect_value(metric, from_axis(low)),
        neutral_y=compute_y(0),
        line="M" + "L".join(points),
        points="".join(f"M{point}h0" for point in points),
        intervals="".join(
            "M{} {}V{}".format(x, *(compute_y(to_axis(bound)) for bound in effect.interval))
            for x, effect in zip(xs, effects.values(), strict=True)
            if effect.interval
        ),
    )
