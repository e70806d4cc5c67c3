"""Reads `load.rate_file`. A column or a layout is inferred only if exactly one reading fits."""

from collections.abc import Container

import numpy as np

from gact.arrays import FloatArray, IntArray
from gact.errors import InputError
from gact.spec.data.names import UNIT_WORDS, UNITS_US, list_units, list_words, match_columns
from gact.spec.data.tables import Column, Table, is_timestamp
from gact.spec.data.times import TIME_WORDS, find_unix_unit, is_time_name, parse_times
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


def read_rate_trace(
    table: Table, column_names: tuple[str, ...], layout: RateLayout | None, time_format: str | None
) -> tuple[RateTrace, str]:
    """Return the trace and its description. The arguments are the `rate_` keys of `[load]`."""
    names = table.take_header()
    indexes = [table.find_column(names, name, "load.rate_columns") for name in column_names]
    if layout == "series":
        return _read_series(table, names, indexes, time_format)
    time_index, *rate_indexes = indexes or _find_columns(table, names, layout)
    if layout and (layout == "requests") == bool(rate_indexes):
        raise _build_columns_error(table)
    first = table.sample[0]
    # A spreadsheet may have the date and the time of day in adjacent columns.
    pairs = (range(start, start + 2) for start in (time_index - 1, time_index) if start >= 0)
    time_indexes = next(
        (pair for pair in pairs if _are_date_and_clock(*map(first.get_cell, pair))), [time_index]
    )
    columns = table.read_columns([*time_indexes, *rate_indexes])
    if len(time_indexes) == 2:
        columns[0].cells = list(map(" ".join, zip(columns[0].cells, columns[1].cells, strict=True)))
    times_us, unit = parse_times(table, columns[0], names[time_index], time_format)
    text = f"times in {table.describe_column(names, time_index)} ({unit})"
    if not rate_indexes:
        # A regular series with a few gaps is a measurement, whatever its columns are called.
        gaps_us = np.diff(np.sort(times_us))
        is_series = len(gaps_us) and gaps_us.min() and not (gaps_us % gaps_us.min()).any()
        if is_series and not indexes and not layout and _list_numeric_columns(table, time_indexes):
            raise _build_columns_error(table)
        return _describe_trace(_count_requests(times_us), f"{len(times_us):,} requests, {text}")
    values = _parse_rates(table, columns[-1])
    order = times_us.argsort(kind="stable")
    steps_us: IntArray = times_us[order[1:]] - times_us[order[:-1]]
    if not steps_us.all():
        earlier, later = np.take(columns[0].row_numbers, order[steps_us.argmin() :][:2])
        problem = f"row {earlier} has the same time; expected one rate for each time"
        raise table.build_error(problem, later, time_index)
    rate_name = names[rate_indexes[0]]
    if not indexes and not rate_name and not _is_unnamed_series(times_us, values):
        raise _build_columns_error(table)
    layout = layout or _find_layout(table, rate_name, steps_us)
    edge_us = steps_us[[0, -1]] if len(steps_us) else np.full(2, 1_000_000)
    is_trailing = layout == "trailing-counts"
    lengths_us = np.append(edge_us[0], steps_us) if is_trailing else np.append(steps_us, edge_us[1])
    rates = values[order] if layout == "rates" else values[order] * 1e6 / lengths_us
    text = f"{len(rates):,} {layout} in {table.describe_column(names, rate_indexes[0])}, {text}"
    return _describe_trace(RateTrace(tuple(lengths_us.tolist()), tuple(rates.tolist())), text)


def _read_series(
    table: Table, names: list[str], indexes: list[int], unit: str | None
) -> tuple[RateTrace, str]:
    if len(indexes or names) != 1 or unit not in (None, *UNITS_US) or unit == "ns":
        raise table.build_error(
            'load.rate_layout = "series": expected one column or load.rate_columns = ["RATE"], '
            "and at most a unit from us up in load.rate_time_format"
        )
    index, unit = (indexes or [0])[0], unit or "s"
    rates = _parse_rates(table, table.read_columns([index])[0])
    trace = RateTrace((int(UNITS_US[unit]),) * len(rates), tuple(rates.tolist()))
    text = f"{len(rates):,} rates in {table.describe_column(names, index)}, one per {unit}"
    return _describe_trace(trace, text)


def _find_columns(table: Table, names: list[str], layout: RateLayout | None) -> list[int]:
    """Return the column of times, and that of rates unless each row is a request."""
    cells = [table.sample[0].get_cell(index) for index in range(len(names))]
    rates = [] if layout == "requests" else match_columns(names, _RATE_WORDS | _COUNT_WORDS)
    absolute = [index for index, cell in enumerate(cells) if is_timestamp(cell)] or [
        index
        for index, cell in enumerate(cells)
        if cell[:10].isdecimal() and find_unix_unit(int(cell[:10]))
        if not names[index] or is_time_name(names[index])
    ]
    named = [
        index
        for index, name in enumerate(names)
        if index not in rates and (list_words(name) & TIME_WORDS or is_time_name(name))
    ]
    times = absolute or named
    if len(names) == 2 and not any(names) and times in ([], [0]) and cells[1][:1].isdigit():
        return [0] if layout == "requests" or _are_date_and_clock(*cells) else [0, 1]
    is_split = len(times) == 2 and _are_date_and_clock(*cells[times[0] : times[0] + 2])
    if not (len(times) == 1 or is_split) or not (absolute or is_time_name(names[times[0]])):
        raise _build_columns_error(table)
    if len(rates) == 1 and list_words(names[rates[0]]) <= _RATE_WORDS | _COUNT_WORDS | _QUALIFIERS:
        return [times[0], rates[0]]
    quantities = [
        index
        for index in _list_numeric_columns(table, times)
        if not list_words(names[index]) & _REQUEST_ATTRIBUTE_WORDS
    ]
    if rates or (quantities and layout != "requests"):
        raise _build_columns_error(table)
    return times[:1]


def _list_numeric_columns(table: Table, time_indexes: Container[int]) -> list[int]:
    """Include numbers with a suffix, such as 1.2k."""
    return [
        index
        for index in range(len(table.first.cells))
        if index not in time_indexes
        if any(row.get_cell(index).lstrip("+-.")[:1].isdigit() for row in table.sample)
    ]


def _are_date_and_clock(date: str, clock: str = "") -> bool:
    return is_timestamp(date) and ":" not in date and is_timestamp(clock) and ":" in clock[:3]


def _is_unnamed_series(times_us: IntArray, values: FloatArray) -> bool:
    """Without names, only even spacing tells the times from the rates, and both from requests."""
    is_value_spaced = len(values) > 2 and len(set(np.diff(values))) == 1 and values[0] != values[1]
    return len(set(np.diff(np.sort(times_us)))) <= 1 and not is_value_spaced


def _find_layout(table: Table, rate_name: str, steps_us: IntArray) -> RateLayout:
    """Rates and counts have the same shape only if the times are evenly spaced."""
    words = list_words(rate_name)
    is_count = words & _COUNT_WORDS and not words & _RATE_WORDS and not list_units(words)
    if is_count and len(set(steps_us.tolist())) > 1:
        raise table.build_error(
            f'{rate_name!r} has unevenly spaced times; expected load.rate_layout = "rates", '
            '"counts" (until the next time) or "trailing-counts" (since the previous time)'
        )
    return "rates"


def _parse_rates(table: Table, column: Column) -> FloatArray:
    if len(column.cells) > MAX_INTERVAL_COUNT:
        row_number = column.row_numbers[MAX_INTERVAL_COUNT]
        raise table.build_error(f"expected at most {MAX_INTERVAL_COUNT} rates", row_number)
    return table.parse_numbers(column, "a rate", MAX_TRACE_RATE)


def _build_columns_error(table: Table) -> InputError:
    return table.build_error(
        'it is unclear which columns to read; expected load.rate_columns = ["TIME", "RATE"], or '
        '["TIME"] if each row is one request, or load.rate_layout = "series" if it has no times',
        table.first.number,
    )


def _count_requests(times_us: IntArray) -> RateTrace:
    """Count per second, or per several seconds if there would be too many intervals."""
    seconds = times_us // 1_000_000
    seconds -= seconds.min()
    interval_s = int(seconds.max()) // MAX_INTERVAL_COUNT + 1
    counts = np.bincount(seconds // interval_s).astype(float)
    return RateTrace((1_000_000 * interval_s,) * len(counts), tuple(counts.tolist()))


def _describe_trace(trace: RateTrace, text: str) -> tuple[RateTrace, str]:
    span_s = sum(trace.lengths_us) / 1e6
    return (
        trace,
        f"{text}; {span_s:g} s with rates from {min(trace.rates):g} to {max(trace.rates):g}",
    )
