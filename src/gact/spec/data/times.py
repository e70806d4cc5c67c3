"""Converts a column of numbers or timestamps to microseconds."""

import re
from datetime import datetime, timedelta
from functools import partial
from itertools import product

import numpy as np

from gact.arrays import FloatArray, IntArray
from gact.spec.data.cells import Block, is_number, parse_block, parse_numbers
from gact.spec.data.names import UNIT_WORDS, UNITS_US, list_units, list_words
from gact.spec.data.tables import Table
from gact.spec.data.time_ambiguities import (
    has_time_ranges,
    may_be_compact,
    may_be_minutes,
    refuse_wrap,
)

_TIME_WORDS = {"time", "timestamp", "datetime", "date", "ts", "t", "epoch", "arrival", "period"}
_QUALIFIERS = {"unix", "utc", "at", "in", "created", "start", "elapsed", "request", "stamp"}
_ISO = "ISO 8601"
_MICROSECOND = timedelta(microseconds=1)
_DATES = (
    *("%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d.%m.%Y", "%d.%m.%y", "%d-%m-%Y", "%m-%d-%Y"),
    *("%m/%d/%Y", "%d/%m/%Y", "%m/%d/%y", "%d/%m/%y", "%d-%b-%Y", "%d-%b-%y", "%d %b %Y"),
    *("%b %d, %Y", "%y/%m/%d", "%y-%m-%d", "%y.%m.%d", "%d-%m-%y", "%m-%d-%y"),
)
_CLOCKS = ("%H:%M", "%H:%M:%S", "%H:%M:%S.%f", "%I:%M %p", "%I:%M:%S %p")
_FORMATS = ("%d/%b/%Y:%H:%M:%S %z", *_DATES, *_CLOCKS, *map(" ".join, product(_DATES, _CLOCKS)))
# `fromisoformat` also reads 13.30 as a fraction of a second.
_ISO_SHAPE = re.compile(
    r"""[\dW-]{7,10}
    (?: [T\ _] \d\d (?: :?\d\d (?: :?\d\d (?:[.,:]\d+)? )? (?:\ ?[+-]\d\d (?::?\d\d)?)? )? Z? )?""",
    re.VERBOSE | re.IGNORECASE,
)
_MAX_GAP_US = 300 * UNITS_US["day"]  # a trace has no such gap, unless a day is taken for a year
_EXPECTATION = f"expected load.rate_time_format with {', '.join(UNITS_US)} or a strptime format"


def is_time_name(name: str) -> bool:
    words = list_words(name) - _QUALIFIERS
    return bool(words) and words <= _TIME_WORDS | UNIT_WORDS.keys()


def find_unix_unit(number: float) -> str | None:
    """The range is 1989 to 2032. A date such as 1998043012 is outside it in every unit."""
    units = ("s", "ms", "us", "ns")
    return next((unit for unit in units if 6e14 < number * UNITS_US[unit] < 1.97e15), None)


def parse_times(table: Table, block: Block, time_format: str | None) -> tuple[IntArray, str]:
    """Return the times, and their unit or format."""
    name = table.names[block.indexes[0]]
    if time_format not in UNITS_US and (time_format or not is_number(block.cells[0])):
        if not time_format and may_be_minutes(block, list_words(name), table.title_words):
            raise block.build_error(0, f'it may be "%M:%S" or "%H:%M"; {_EXPECTATION}')
        return _parse_timestamps(block, time_format)
    numbers = parse_numbers(block, table.delimiter, "a time", 9e18)
    unit = time_format or _find_unit(numbers, name, table.title_words)
    if not time_format and unit and may_be_compact(block, numbers, name):
        raise block.build_error(0, f'it may be a time such as "%Y%m%d" or "%H%M%S"; {_EXPECTATION}')
    if unit is None or numbers.max() * UNITS_US[unit] > 2**61:
        raise block.build_error(0, f"its unit is unclear; {_EXPECTATION}")
    return np.rint(numbers * UNITS_US[unit]).astype(np.int64), unit


def _find_unit(numbers: FloatArray, name: str, title_words: set[str]) -> str | None:
    units = list_units(words := list_words(name))
    if numbers.min() > 1e7:
        unix_units = {find_unix_unit(numbers.min()), find_unix_unit(numbers.max())}
        # A named unit can count from any origin, but not to a century after 1970.
        if any(numbers.max() * UNITS_US[unit] > 36_500 * UNITS_US["day"] for unit in units):
            return None
        candidates = units or unix_units
        return candidates.pop() if len(candidates) == 1 else None
    if name and not is_time_name(name):
        return None
    if units:
        # A wrap from hour 23 to 0 cannot be told from unsorted rows.
        may_wrap = units & {"min", "h", "day"} and len(set(np.diff(numbers) < 0)) > 1
        return units.pop() if len(units) == 1 and not may_wrap else None
    is_serial_date = 30_000 < numbers[0] < 60_000 and np.ptp(numbers) < 366
    is_unclear = words & {"date", "period"} or list_units(title_words) - {"s"}
    return None if is_serial_date or is_unclear else "s"


def _parse_timestamps(block: Block, time_format: str | None) -> tuple[IntArray, str]:
    """Return offsets from the first time's second: formats that give equal ones are no rivals."""
    origins: dict[str, datetime] = {}

    def parse_offset_us(name: str, text: str) -> float:
        try:
            if name == _ISO:
                if not _ISO_SHAPE.fullmatch(text := text.replace(" UTC", "Z").replace("UTC", "Z")):
                    raise ValueError(text)
                time = datetime.fromisoformat(text)
            else:
                time = datetime.strptime(text, name)
            origin = origins.get(name) or origins.setdefault(name, time.replace(microsecond=0))
            return (time - origin) // _MICROSECOND
        except (TypeError, re.error):  # only some times have a zone, or a directive is repeated
            raise ValueError(text) from None

    tiers = [[time_format]] if time_format else [[_ISO], list(_FORMATS)]
    if not time_format and has_time_ranges(block):
        del tiers[0]
    times_us, name = parse_block(
        block,
        [{name: partial(parse_offset_us, name) for name in tier} for tier in tiers],
        f"it is not a known time, such as 2024-01-31 13:45:00.5; {_EXPECTATION}",
        f"it could start with the day or the month, or the year; {_EXPECTATION}",
        _MAX_GAP_US,
    )
    refuse_wrap(block, times_us, name)
    if name.startswith(("%H", "%I")) and (np.diff(times_us) < 0).any():
        # Times of day can pass midnight only if their rows are in order, give or take a minute.
        wrapped_us, times_us = times_us, np.unwrap(times_us, period=UNITS_US["day"])
        steps_us = np.diff(times_us)
        if (times_us != wrapped_us).any() and min(steps_us.max(), -steps_us.min()) > 60e6:
            raise block.build_error(0, "unsorted times of day may pass midnight; expected dates")
    return np.rint(times_us).astype(np.int64), name
