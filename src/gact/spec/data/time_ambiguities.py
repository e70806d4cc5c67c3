"""Recognizes the columns of times that have a second plausible reading."""

import re

import numpy as np

from gact.arrays import FloatArray
from gact.spec.data.cells import Block
from gact.spec.data.names import UNITS_US, list_units, list_words

_MONTH, _DAY = "(0[1-9]|1[0-2])", r"(0[1-9]|[12]\d|3[01])"
_COMPACT_DATE = re.compile(
    rf"(19[89]|20\d)\d{_MONTH}({_DAY}(\d\d){{0,3}})?"  # such as 202401, up to 20240131134500
    rf"|\d\d{_MONTH}{_DAY}"
)
_RATE_WORDS = {"per", "rate", "req", "requests", "ops", "commands"}  # their unit is not the times'
_CLOCK_AND_SUFFIX = re.compile(r".* (\d\d:\d\d) ?-(.*)")


def has_time_ranges(block: Block) -> bool:
    """Whether each 13:00-14:00 is a range. A zone would not change with the time of day."""
    matches = list(filter(None, map(_CLOCK_AND_SUFFIX.fullmatch, block.cells)))
    clocks, suffixes = ({match[index] for match in matches} for index in (1, 2))
    return len(suffixes) >= max(2, len(clocks))


def may_be_minutes(block: Block, name_words: set[str], title_words: set[str]) -> bool:
    """Whether the words say that times such as 01:30 are durations, or have seconds."""
    words = name_words | title_words
    units = list_units(name_words if title_words & _RATE_WORDS else words)
    is_duration = words & {"ss", "elapsed", "duration", "offset"} or units & {"s", "min"}
    has_hours = "hh" in words or "h" in units
    return bool(is_duration and not has_hours and re.fullmatch(r"\d\d?:\d\d", block.cells[0]))


def may_be_compact(block: Block, numbers: FloatArray, name: str) -> bool:
    """Whether the numbers also fit a date or a time of day without separators, with other steps."""
    units, values = list_units(list_words(name)), np.unique(numbers)
    if units & {"ms", "us", "ns"} or len(values) < 2:
        return False
    if all(map(_COMPACT_DATE.fullmatch, block.cells)):
        return True
    is_clock = (values < 240_000) & (values % 10_000 < 6000) & (values % 100 < 60)
    if "s" in units or not is_clock.all():
        return False
    is_padded = any(re.match(r"0\d\d", cell) for cell in block.cells)
    if is_padded or "h" in units:
        return bool(is_padded or values[-1] >= 100)
    steps = np.diff(values)
    if np.ptp(steps) == 0 and values[0] <= steps[0]:  # evenly spaced from the origin
        return False
    clock_steps = np.diff(values // 10_000 * 3600 + values // 100 % 100 * 60 + values % 100)
    if np.array_equal(clock_steps, steps):  # then only hours and minutes would differ
        return bool(1000 <= values[0] < 2400 and not units)
    is_even_clock = len(steps) > 2 and np.ptp(clock_steps) == 0
    # Round numbers that start near 0 fit a clock by chance, but many others do not.
    return bool(values[0] >= 100 or is_even_clock or np.count_nonzero(values % 10) > 10)


def refuse_wrap(block: Block, times_us: FloatArray, time_format: str) -> None:
    """Sorting would misplace the times after a format's largest field has wrapped around."""
    steps_us = np.diff(times_us)
    if time_format.startswith("%H") and np.ptp(times_us) < 12 * UNITS_US["h"]:  # 12:59, then 1:00
        is_noon = np.array([cell.startswith("12") for cell in block.cells[:-1]], bool)
        is_wrapped = is_noon & (steps_us < -6 * UNITS_US["h"])
    elif time_format.startswith("%M"):
        is_wrapped = np.abs(steps_us) > 30 * UNITS_US["min"]
    elif re.search("%[bBmj]", time_format) and not re.search("%[Yy]", time_format):
        is_wrapped = np.abs(steps_us) > 183 * UNITS_US["day"]
    else:
        return
    if is_wrapped.any() and steps_us.min() < 0 < steps_us.max():
        problem = "the times may wrap around here; expected complete dates and times"
        raise block.build_error(int(is_wrapped.argmax()) + 1, problem)
