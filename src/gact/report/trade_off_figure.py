"""Each guard policy's benefit from its best advice against its worst harm, as SVG and CSV."""

from collections.abc import Iterator, Sequence
from itertools import cycle
from math import asinh, dist, log
from pathlib import Path
from typing import Any, NamedTuple

import polars as pl

from gact.campaign.analysis.effects import METRICS, PooledEffect
from gact.campaign.results import format_csv
from gact.durable_files import write_durably
from gact.errors import InputError
from gact.report.designs import TRADE_OFF_METRICS, TradeOff
from gact.report.effect_text import format_effect
from gact.report.formatting import escape_controls, format_ratio
from gact.report.templating import create_template_environment

_PLOT_SIZE = 300, 240  # in pixels, as are all coordinates
_COLORS = ("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#1b2430")
_LINEAR_RANGE = 0.05  # of the logarithm of a ratio; beyond it, an axis is compressed
_AXIS_MARGIN = 0.07
_MIN_TICK_FRACTION = 0.14  # of an axis, between two ticks; the width of "+100%"
_MIN_LABEL_DISTANCE = 12
# An earlier ratio displaces a later one that is too near.
_TICK_RATIOS = (1, 1.1, 0.9, 2, 0.5, 10, 0.1, 1000, 1.3, 0.75, 1.05, 0.95, 1.02, 0.98, 1.01, 0.99)
_SCHEMA: dict[str, Any] = {
    **dict.fromkeys(("policy", "metric", "advice", "advisor", "scenario", "runtime"), str),
    **dict.fromkeys(("ratio", "interval_low", "interval_high", "advised", "control"), float),
    **dict.fromkeys(("seed_count", "open_count", "experiment_count", "harmed_count"), int),
    "failed_promises": str,
    **dict.fromkeys(("version_count", "control_open_count"), int),
}


class _Axis:
    """Maps ratios to coordinates. The highest ratio is at 0, so at the top or on the left."""

    def __init__(self, effects: Sequence[PooledEffect], length: int) -> None:
        ratios = [0.99, 1.01, *(ratio for item in effects for ratio in _list_ratios(item))]
        self._start, self._end = _compress_ratio(max(ratios)), _compress_ratio(min(ratios))
        self._length = length

    def locate_ratio(self, ratio: float) -> float:
        fraction = (_compress_ratio(ratio) - self._start) / (self._end - self._start)
        return round(self._length * (_AXIS_MARGIN + fraction * (1 - 2 * _AXIS_MARGIN)), 1)

    def locate_effect(self, effect: PooledEffect) -> list[float]:
        return list(map(self.locate_ratio, _list_ratios(effect)))

    def list_ticks(self) -> dict[float, str]:
        ticks: dict[float, str] = {}
        for ratio in _TICK_RATIOS:
            position = self.locate_ratio(ratio)
            min_distance = _MIN_TICK_FRACTION * self._length
            is_clear = all(abs(position - other) >= min_distance for other in ticks)
            if is_clear and 0 <= position <= self._length:
                ticks[position] = format_ratio(ratio).replace(".0%", "%")
        return ticks


class _Point(NamedTuple):
    number: int  # of the policy, from 1
    color: str
    x: list[float]  # the value, and the ends of its interval
    y: list[float]
    label_index: int  # among the points that overlap


class _Panel(NamedTuple):
    key: str
    title: str
    x_axis: _Axis
    y_axis: _Axis
    points: list[_Point]


def write_figure(
    trade_offs: Sequence[TradeOff], version_count: int, svg_path: Path | None, csv_path: Path | None
) -> None:
    if not any(item.best for item in trade_offs):
        raise InputError("--svg and --csv: expected a finished experiment with a control")
    for path, format_content in ((svg_path, render_figure), (csv_path, format_figure_csv)):
        if path is not None:
            path.parent.mkdir(parents=True, exist_ok=True)
            write_durably(path, format_content(trade_offs, version_count).encode())


def render_figure(trade_offs: Sequence[TradeOff], version_count: int = 1) -> str:
    """Return a standalone SVG document with a panel per metric."""
    environment = create_template_environment()
    environment.filters.update(effect=format_effect, printable=escape_controls)
    return environment.get_template("trade_offs.svg").render(
        policies=list(zip(trade_offs, cycle(_COLORS))),
        panels=list(_iterate_panels(trade_offs)),
        plot_size=_PLOT_SIZE,
        version_count=version_count,
    )


def format_figure_csv(trade_offs: Sequence[TradeOff], version_count: int = 1) -> str:
    """Return a row for each policy, metric and kind of advice."""
    rows = [
        {
            "policy": item.policy,
            "metric": key,
            "advice": advice,
            "advisor": extreme.advisor,
            "scenario": extreme.scenario,
            "runtime": extreme.runtime,
            "ratio": (effect := extreme.effect).value,
            **dict(zip(("interval_low", "interval_high"), effect.interval or (), strict=False)),
            "advised": effect.advised,
            "control": effect.control,
            "seed_count": effect.seed_count,
            "open_count": effect.open_count,
            "control_open_count": effect.control_open_count,
            "experiment_count": item.experiment_count,
            "harmed_count": item.harmed_count,
            "failed_promises": " ".join(item.failed_promises),
            "version_count": version_count,
        }
        for item in trade_offs
        for key in item.best
        for advice, extreme in (("best", item.best[key]), ("worst", item.worst[key]))
    ]
    return format_csv(pl.DataFrame(rows, schema=_SCHEMA))


def _iterate_panels(trade_offs: Sequence[TradeOff]) -> Iterator[_Panel]:
    titles, (width, height) = {metric.key: metric.title for metric in METRICS}, _PLOT_SIZE
    for key in TRADE_OFF_METRICS:
        measured = [item for item in trade_offs if key in item.best]
        x_axis = _Axis([item.best[key].effect for item in measured], width)
        y_axis = _Axis([item.worst[key].effect for item in measured], height)
        points: list[_Point] = []
        for number, (item, color) in enumerate(zip(trade_offs, cycle(_COLORS)), 1):
            if key in item.best:
                x = x_axis.locate_effect(item.best[key].effect)
                y = y_axis.locate_effect(item.worst[key].effect)
                distances = [dist((x[0], y[0]), (other.x[0], other.y[0])) for other in points]
                overlap_count = sum(distance < _MIN_LABEL_DISTANCE for distance in distances)
                points.append(_Point(number, color, x, y, overlap_count))
        yield _Panel(key, titles[key], x_axis, y_axis, points)


def _list_ratios(effect: PooledEffect) -> list[float]:
    return [effect.value, *(effect.interval or [effect.value] * 2)]


def _compress_ratio(ratio: float) -> float:
    return asinh(log(ratio) / _LINEAR_RANGE)
