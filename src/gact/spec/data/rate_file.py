"""Reads `load.rate_file`. A column or a layout is inferred only if exactly one reading fits."""

import re

import numpy as np

from gact.arrays import FloatArray, IntArray
from gact.spec.data.cells import Block, DataError, is_timestamp, is_value, parse_numbers
from gact.spec.data.names import UNIT_WORDS, UNITS_US, list_units, list_words, match_columns
from gact.spec.data.tables import MAX_ROW_COUNT, SUMMARY_WORDS, Table
from gact.spec.data.times import find_unix_unit, is_time_name, parse_times
from gact.spec.rate_trace import MAX_INTERVAL_COUNT, MAX_TRACE_RATE, RateLayout, RateTrace

_RATE_WORDS = {"rate", "rps", "qps", "tps", "throughput", "per"}
_COUNT_WORDS = {
    *("count", "requests", "reqs", "commands", "queries", "ops", "transactions", "txs", "events"),
    *("hits", "views", "value", "load"),
}
_QUALIFIERS = {"request", "req", "transaction", "tx", "num", "of", "avg", "mean", *UNIT_WORDS}
_REQUEST_ATTRIBUTE_WORDS = {
    *("id", "ip", "addr", "address", "host", "client", "user", "port", "key", "status", "code"),
    *("bytes", "size", "length", "tokens", "latency", "duration", "response"),
}
_AGGREGATE_NAME = re.compile(r"(?i)\d(\d|xx)|avg|average|mean|median")  # such as status_200
_SUMMARY_LABEL = re.compile(rf"(?i)\b({'|'.join(SUMMARY_WORDS)})\b|^(min|max)(imum)?:?$")
_UNCLEAR_COLUMNS = (
    'it is unclear which columns to read; expected load.rate_columns = ["TIME", "RATE"], or '
    '["TIME"] if each row is one request, or load.rate_layout = "series" if it has no times'
)
_Reading = tuple[IntArray, FloatArray, str]  # the intervals' lengths and rates, and a description


def read_rate_trace(
    table: Table, column_names: tuple[str, ...], layout: RateLayout | None, time_format: str | None
) -> tuple[RateTrace, str]:
    """Return the trace and its description. The arguments are the `rate_` keys of `[load]`."""
    indexes = [table.find_column(name, "load.rate_columns") for name in column_names]
    if layout == "series":
        lengths_us, rates, text = _read_series(table, indexes or [*table.names], time_format or "s")
    else:
        lengths_us, rates, text = _read_timed_rows(table, indexes, layout, time_format)
    text += f"; {lengths_us.sum() / 1e6:g} s with rates from {rates.min():g} to {rates.max():g}"
    return RateTrace(tuple(lengths_us.tolist()), tuple(rates.tolist())), text


def _read_series(table: Table, indexes: list[int], unit: str) -> _Reading:
    if len(indexes) != 1 or UNITS_US.get(unit, 0) < 1:
        raise DataError(
            'load.rate_layout = "series": expected one column or load.rate_columns = ["RATE"], '
            "and at most a unit from us up in load.rate_time_format"
        )
    other_indexes = [index for index in table.names if index not in indexes]
    values, labels = table.read_blocks(indexes, other_indexes, max_row_count=MAX_INTERVAL_COUNT)
    rates = _parse_rates(table, values)
    _refuse_summary(values, labels, rates)
    text = f"{len(rates):,} rates in {table.describe_column(indexes[0])}, one per {unit}"
    return np.full(len(rates), int(UNITS_US[unit])), rates, text


def _refuse_summary(values: Block, labels: Block, rates: FloatArray) -> None:
    """In a series, no missing time shows that a row holds a total or a mean."""
    problem = 'its row may be a summary; expected no such row, or "Total" as its first cell'
    width = len(labels.indexes)
    summaries = {cell for cell in set(labels.cells) if _SUMMARY_LABEL.search(cell)}
    rows = {index // width for index, cell in enumerate(labels.cells) if cell in summaries}
    if 0 < len(rows) < len(rates):
        raise values.build_error(min(rows), problem)
    # A rate can equal the sum of the others by chance, so its label must stand out too.
    shapes = [tuple(map(len, cells)) for cells in zip(*[iter(labels.cells)] * width, strict=True)]
    has_label = not all(map(is_value, labels.cells[len(labels.cells) - width :]))
    is_sum = len(rates) > 2 and np.isclose(rates[:-1].sum(), rates[-1])
    if is_sum and has_label and shapes.count(shapes[-1]) == 1:
        raise values.build_error(len(rates) - 1, problem)


def _is_periodic(times_us: IntArray) -> bool:
    """Samples may have gaps, jitter, or several rows each."""
    distinct_us, counts = np.unique(times_us, return_counts=True)
    steps_us = np.diff(distinct_us)
    if not len(steps_us) or counts.min() < counts.max():
        return False
    return bool(2 * steps_us.min() > np.median(steps_us) or not (steps_us % steps_us.min()).any())


def _read_timed_rows(
    table: Table, selected: list[int], layout: RateLayout | None, time_format: str | None
) -> _Reading:
    time_index, *rate_indexes = selected or _find_columns(table, layout)
    unclear = DataError(_UNCLEAR_COLUMNS, table.first.number)
    if layout and (layout == "requests") == bool(rate_indexes):
        raise unclear
    time_indexes = _list_time_indexes(table, time_index)
    max_row_count = MAX_INTERVAL_COUNT if rate_indexes else MAX_ROW_COUNT
    times, values = table.read_blocks(time_indexes, rate_indexes, max_row_count=max_row_count)
    if len(time_indexes) == 2:
        cells = list(map(" ".join, zip(times.cells[::2], times.cells[1::2], strict=True)))
        times = Block(cells, times.row_numbers, [time_index])
    times_us, unit = parse_times(table, times, time_format)
    order = times_us.argsort(kind="stable")
    steps_us = np.diff(times_us[order])
    text = f"times in {table.describe_column(time_index)} ({unit})"
    if not rate_indexes:
        # A regular series with a few gaps is a measurement, whatever its columns are called.
        is_inferred = not selected and not layout
        if is_inferred and _list_numeric_columns(table, time_indexes) and _is_periodic(times_us):
            raise unclear
        seconds = times_us // 1_000_000 - times_us.min() // 1_000_000
        interval_s = int(seconds.max()) // MAX_INTERVAL_COUNT + 1
        counts = np.bincount(seconds // interval_s).astype(float)
        return np.full(len(counts), 10**6 * interval_s), counts, f"{len(order):,} requests, {text}"
    rates, name = _parse_rates(table, values)[order], table.names[rate_indexes[0]]
    if not steps_us.all():
        earlier, later = order[steps_us.argmin() :][:2]
        problem = f"row {times.row_numbers[earlier]} has the same time; expected one rate for each"
        raise times.build_error(later, problem)
    is_uneven, words = len(set(steps_us.tolist())) > 1, list_words(name)
    # Without names, only even spacing tells the times from the rates, and both from requests.
    are_rates_even = len(rates) > 2 and len(set(np.diff(rates))) == 1 and rates[0] != rates[1]
    if not selected and not name and (is_uneven or are_rates_even):
        raise unclear
    is_count = words & _COUNT_WORDS and not words & _RATE_WORDS and not list_units(words)
    if not layout and is_count and is_uneven:  # otherwise counts and rates have the same shape
        raise DataError(
            f'{name!r} has unevenly spaced times; expected load.rate_layout = "rates", '
            '"counts" (until the next time) or "trailing-counts" (since the previous time)'
        )
    padding = (1, 0) if layout == "trailing-counts" else (0, 1)
    lengths_us = np.pad(steps_us, padding, "edge") if len(steps_us) else np.full(1, 10**6)
    rates = rates * 1e6 / lengths_us if layout in ("counts", "trailing-counts") else rates
    column = table.describe_column(rate_indexes[0])
    return lengths_us, rates, f"{len(rates):,} {layout or 'rates'} in {column}, {text}"


def _find_columns(table: Table, layout: RateLayout | None) -> list[int]:
    """Return the column of times, and that of rates unless each row is a request."""
    names, get_cell = table.names, table.sample[0].get_cell
    named = [index for index, name in names.items() if is_time_name(name)]
    times = [index for index in names if is_timestamp(get_cell(index))] or [
        index
        for index, name in names.items()
        if (index in named or not name) and get_cell(index)[:10].isdecimal()
        if find_unix_unit(int(get_cell(index)[:10]))
    ]
    is_unnamed_pair = list(names.values()) == ["", ""]
    times = times or named or [*names][:is_unnamed_pair]
    if not times or not set(times) <= set(_list_time_indexes(table, times[0])):
        raise DataError(_UNCLEAR_COLUMNS, table.first.number)
    if layout == "requests":
        return times[:1]
    numeric = _list_numeric_columns(table, _list_time_indexes(table, times[0]))
    rates = match_columns(names, _RATE_WORDS | _COUNT_WORDS)
    rates = [index for index in numeric if index > times[0]] if is_unnamed_pair else rates
    if len(rates) == 1 and list_words(names[rates[0]]) <= _RATE_WORDS | _COUNT_WORDS | _QUALIFIERS:
        return [times[0], rates[0]]
    attributes = [
        index
        for index in match_columns(names, _REQUEST_ATTRIBUTE_WORDS)
        if not _AGGREGATE_NAME.search(names[index])
    ]
    if rates or set(numeric).difference(attributes):
        raise DataError(_UNCLEAR_COLUMNS, table.first.number)
    return times[:1]


def _list_time_indexes(table: Table, index: int) -> list[int]:
    """A spreadsheet may have the date and the time of day in adjacent columns."""
    for start in (index - 1, index):
        date, clock = map(table.sample[0].get_cell, (start, start + 1))
        if is_timestamp(date) and ":" not in date and is_timestamp(clock) and ":" in clock[:3]:
            return [start, start + 1]
    return [index]


def _list_numeric_columns(table: Table, time_indexes: list[int]) -> list[int]:
    """Include numbers with a suffix, such as 1.2k."""
    return [
        index
        for index in table.names.keys() - time_indexes
        if any(row.get_cell(index).lstrip("+-.")[:1].isdigit() for row in table.sample)
    ]


def _parse_rates(table: Table, block: Block) -> FloatArray:
    return parse_numbers(block, table.delimiter, "a rate", MAX_TRACE_RATE, is_relative=True)
