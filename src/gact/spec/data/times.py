"""Converts a column of numbers or timestamps to microseconds."""

from collections.abc import Callable, Iterable
from contextlib import suppress
from datetime import datetime, timedelta
from functools import partial

import numpy as np

from gact.arrays import FloatArray, IntArray
from gact.spec.data.names import UNIT_WORDS, UNITS_US, list_units, list_words
from gact.spec.data.tables import Column, Table, is_number, quote_cell

TIME_WORDS = {"time", "timestamp", "datetime", "date", "ts", "t", "epoch", "arrival", "period"}
_QUALIFIERS = {"unix", "utc", "at", "in", "created", "start", "elapsed", "request", "stamp"}
# From 1989 to 2032. A date such as 1998043012 or 20240131134500 is outside it at any scale.
_UNIX_RANGE_US = (6e14, 1.97e15)
_DAY_US = 86_400_000_000
_DATE_FORMATS = (
    *("%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d.%m.%Y", "%d.%m.%y", "%d-%m-%Y", "%m-%d-%Y"),
    *("%m/%d/%Y", "%d/%m/%Y", "%m/%d/%y", "%d/%m/%y", "%d-%b-%Y", "%d-%b-%y", "%d %b %Y"),
    "%b %d, %Y",
)
_CLOCK_FORMATS = ("%H:%M", "%H:%M:%S", "%H:%M:%S.%f", "%I:%M %p", "%I:%M:%S %p")
_FORMATS = (
    "%d/%b/%Y:%H:%M:%S %z",
    *_DATE_FORMATS,
    *_CLOCK_FORMATS,
    *(f"{date} {clock}" for date in _DATE_FORMATS for clock in _CLOCK_FORMATS),
)


def is_time_name(name: str) -> bool:
    words = list_words(name)
    return bool(words - _QUALIFIERS) and words <= TIME_WORDS | _QUALIFIERS | UNIT_WORDS.keys()


def find_unix_unit(number: float) -> str | None:
    low_us, high_us = _UNIX_RANGE_US
    units = ("s", "ms", "us", "ns")
    return next((unit for unit in units if low_us < number * UNITS_US[unit] < high_us), None)


def parse_times(
    table: Table, column: Column, name: str, time_format: str | None
) -> tuple[IntArray, str]:
    """Return the times and a description of their format. `name` is the column's."""
    if time_format not in UNITS_US and (time_format or not is_number(column.cells[0])):
        return _parse_timestamps(table, column, time_format)
    numbers = table.parse_numbers(column, "a time", 9e18)
    unit = time_format or _find_unit(numbers, name, table.title_words)
    if unit is None or numbers.max() * UNITS_US[unit] > 2**61:
        raise table.build_error(
            f"the unit of {quote_cell(column.cells[0])} is unclear; expected "
            f"load.rate_time_format with one of {', '.join(UNITS_US)}, or a strptime format",
            column.row_numbers[0],
            column.index,
        )
    return np.rint(numbers * UNITS_US[unit]).astype(np.int64), unit


def _find_unit(numbers: FloatArray, name: str, title_words: set[str]) -> str | None:
    units = list_units(list_words(name))
    if (unix_unit := find_unix_unit(numbers.min())) or numbers.min() > 1e7:
        is_consistent = units <= {unix_unit} and unix_unit == find_unix_unit(numbers.max())
        return unix_unit if is_consistent else units.pop() if len(units) == 1 else None
    if name and not is_time_name(name):
        return None
    if units:
        # A wrap from hour 23 to 0 cannot be told from unsorted rows.
        may_wrap = units & {"min", "h", "day"} and len(set(np.diff(numbers) < 0)) > 1
        return units.pop() if len(units) == 1 and not may_wrap else None
    is_serial_date = numbers[0] > 30_000 and numbers[0] < 60_000 and np.ptp(numbers) < 366
    is_unclear = list_words(name) & {"date", "period"} or list_units(title_words) - {"s"}
    return None if is_serial_date or is_unclear else "s"


def _parse_timestamps(
    table: Table, column: Column, time_format: str | None
) -> tuple[IntArray, str]:
    """Every format that fits all cells must give the same intervals."""
    texts = list(dict.fromkeys(column.cells))
    readings = {} if time_format else {"ISO 8601": _parse_prefix(texts, _parse_iso_time)}
    if not any(len(values) == len(texts) for values in readings.values()):
        for item in [time_format] if time_format else _FORMATS:
            readings[item] = _parse_prefix(texts, partial(_parse_formatted_time, item))
    best_format = max(readings, key=lambda item: len(readings[item]))
    best = readings[best_format]
    rivals = (values for values in readings.values() if len(values) == len(texts))
    differing = [(values != best).argmax() for values in rivals if (values != best).any()]
    if differing or len(best) < len(texts):
        text = texts[min(differing, default=len(best))]
        problem = "could start with the day or the month" if differing else "is not a known time"
        raise table.build_error(
            f"{quote_cell(text)} {problem}; expected times such as 2024-01-31 13:45:00.5, or a "
            "strptime format in load.rate_time_format",
            column.row_numbers[column.cells.index(text)],
            column.index,
        )
    offsets_us = dict(zip(texts, best.tolist(), strict=True))
    times_us = np.fromiter(map(offsets_us.__getitem__, column.cells), np.int64)
    if best_format.startswith(("%H", "%I")) and (np.diff(times_us) < 0).any():
        times_us = _unwrap_days(table, column, times_us)
    return times_us, best_format


def _unwrap_days(table: Table, column: Column, times_us: IntArray) -> IntArray:
    """Times of day can pass midnight only if their rows are in order, give or take a minute."""
    unwrapped_us = np.unwrap(times_us, period=_DAY_US).astype(np.int64)
    steps_us = np.diff(unwrapped_us)
    if (unwrapped_us != times_us).any() and min(steps_us.max(), -steps_us.min()) > 60_000_000:
        problem = "its times of day are not in order and may pass midnight; expected dates"
        raise table.build_error(problem, column=column.index)
    return unwrapped_us


def _parse_iso_time(text: str) -> datetime:
    return datetime.fromisoformat(text.removesuffix("UTC").rstrip() + "Z" * text.endswith("UTC"))


def _parse_formatted_time(time_format: str, text: str) -> datetime:
    return datetime.strptime(text, time_format)


def _parse_prefix(texts: Iterable[str], parse: Callable[[str], datetime]) -> IntArray:
    """Return the offsets from the first time's second, up to the first text that does not fit."""
    offsets_us, origin, microsecond = [], None, timedelta(microseconds=1)
    with suppress(ValueError, TypeError):  # TypeError: only some of the times have a zone
        for time in map(parse, texts):
            origin = origin or time.replace(microsecond=0)
            offsets_us.append((time - origin) // microsecond)
    return np.array(offsets_us, np.int64)
