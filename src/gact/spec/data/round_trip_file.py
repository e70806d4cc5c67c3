"""Reads `network.round_trip_file`: a matrix, or rows of source, destination and time."""

import re
from collections import defaultdict
from itertools import product
from math import inf
from statistics import median

import numpy as np
from msgspec import Struct

from gact.spec.data.cells import Block, DataError, is_quantity, parse_numbers
from gact.spec.data.names import (
    UNIT_WORDS,
    UNITS_US,
    list_units,
    list_words,
    match_columns,
    normalize_name,
)
from gact.spec.data.tables import SUMMARY_WORDS, Row, Table
from gact.spec.round_trips import (
    MAX_REGION_COUNT,
    MAX_ROUND_TRIP_MS,
    RoundTrips,
    RoundTripUnit,
    suggest_region,
)

_LOCAL_ROUND_TRIP_MS = 2.0  # as in the "wan" preset
_UNLABELED_RANGE_MS = (1, 10_000)  # of the largest time; outside it, another unit is as likely
_MISSING_VALUES = frozenset(("", "-", "\u2013", "\u2014", "-1", "na", "n/a", "#n/a", "nan", "null"))
_END_WORDS = ({"source", "src", "from", "origin"}, {"destination", "dest", "dst", "to", "target"})
_ROUND_TRIP_WORDS = {"rtt", "latency", "ping", "round", "trip", "roundtrip"}
_ONE_WAY_WORDS = {"way", "oneway", "owd", "delay", "delays"}
_UNIT_WORDS = {word for word, unit in UNIT_WORDS.items() if UNITS_US[unit] <= 1e6}
_QUALIFIERS = {"avg", "average", "mean", "median", "p50", "in", "one", *_ONE_WAY_WORDS}
_QUALIFIERS |= _UNIT_WORDS
_LABEL_WORDS = _ROUND_TRIP_WORDS.union(
    _QUALIFIERS, *_END_WORDS, ("time", "times", "rtts", "latencies", "unit", "units")
)
_UNIT_LIKE_WORD = re.compile(
    r"\w*(se[ckg]s?|se(cond|kund|gund)\w*|\u79d2)|[cdp]s|minutes?|hours?|ticks"
    r"|(rtt|latency|ping|time)[un]s"
)
_Regions = dict[str, tuple[int, str]]  # the index and the first spelling, by name in lower case
_Measurements = tuple[list[tuple[int, int]], Block, str]  # pairs of regions, times, their label


class RoundTripOptions(Struct, frozen=True):
    """The keys of `[network]` about the file. `NetworkSpec` is valid only once it is embedded."""

    round_trip_file: str | None = None
    regions: tuple[str, ...] | None = None
    round_trip_columns: tuple[str, str, str] | None = None
    round_trip_fill: bool = False
    round_trip_unit: RoundTripUnit | None = None
    round_trip_one_way: bool | None = None


def read_round_trips(table: Table, options: RoundTripOptions) -> tuple[RoundTrips, str]:
    """Return the matrix and its description."""
    regions: _Regions = {}
    is_matrix = options.round_trip_columns is None and (_is_unnamed(table) or _is_named(table))
    pairs, times, label = (_read_matrix if is_matrix else _read_pairs)(table, options, regions)
    has_suffix = any(cell.endswith("ms") for cell in times.cells)
    times.cells[:] = [cell.removesuffix("ms").rstrip() for cell in times.cells]
    values = parse_numbers(times, table.delimiter, "a round-trip time", 1e15, _MISSING_VALUES)
    samples = defaultdict(list)
    for pair, value in zip(pairs, values.tolist(), strict=True):
        if value > 0 or (value == 0 and pair[0] == pair[1]):  # tools write 0 for "not measured"
            samples[pair].append(value)
    if not samples:
        raise DataError("it has no round-trip times")
    unit = _find_unit(table, options, label, has_suffix, np.nanmax(values))
    matrix = np.full((len(regions),) * 2, inf)
    for pair, items in samples.items():
        matrix[pair] = median(items) * UNITS_US[unit] / (500 if options.round_trip_one_way else 1e3)
    # Unless a whole triangle is empty, an empty cell can mean that its row has shifted.
    if not is_matrix or options.round_trip_fill or len({a < b for a, b in samples if a != b}) < 2:
        matrix = np.where(np.isinf(matrix), matrix.T, matrix)
    np.fill_diagonal(matrix, np.nan_to_num(matrix.diagonal(), posinf=_LOCAL_ROUND_TRIP_MS))
    if options.round_trip_fill and np.isinf(matrix).any():
        from scipy.sparse.csgraph import shortest_path  # slow to import

        matrix = np.where(np.isinf(matrix), shortest_path(matrix), matrix)

    known = {name: index for index, name in regions.values()}
    names = options.regions or tuple(known)
    if absent := [name[:40] for name in names if name not in known]:
        raise DataError(f"network.regions has {absent[0]!r}; {suggest_region(absent[0], [*known])}")
    indexes = [known[name] for name in names]
    matrix = matrix[np.ix_(indexes, indexes)]
    if len(missing := np.argwhere(np.isinf(matrix))):
        source, destination = missing[0]
        problem = (
            f"no time from {names[source][:40]!r} to {names[destination][:40]!r} ({len(missing)} "
            "missing in all); expected a positive time, or network.regions without one of them"
        ) + ("" if options.round_trip_fill else ", or network.round_trip_fill = true")
        pair = indexes[source], indexes[destination]
        raise times.build_error(pairs.index(pair), problem) if pair in pairs else DataError(problem)
    if matrix.max() > MAX_ROUND_TRIP_MS:
        raise DataError(f"it has {matrix.max():g} ms; expected at most {MAX_ROUND_TRIP_MS:g}")
    return RoundTrips(names, tuple(map(tuple, matrix.round(3).tolist()))), (
        f"{sum(map(len, samples.values())):,} "
        f"{'one-way delays' if options.round_trip_one_way else 'round trips'} in "
        f"{'a matrix' if is_matrix else table.describe_column(times.indexes[0])} ({unit}); "
        f"{len(names)} regions with round trips from {matrix.min():g} to {matrix.max():g} ms"
    )


def _add_regions(regions: _Regions, names: Block, are_distinct: bool) -> list[int]:
    """Return the index of each cell's region."""
    indexes: list[int] = []
    for position, name in enumerate(map(normalize_name, names.cells)):
        index, _ = regions.setdefault(name.lower(), (len(regions), name))
        if not name or "\ufffd" in name or index == MAX_REGION_COUNT:
            problem = f"expected a name in UTF-8, of one of at most {MAX_REGION_COUNT} regions"
            raise names.build_error(position, problem)
        if are_distinct and name.lower().rstrip(":") in SUMMARY_WORDS:
            raise names.build_error(position, "expected a region; remove the summary")
        if are_distinct and index in indexes:
            raise names.build_error(position, "it is repeated; expected distinct names")
        indexes.append(index)
    return indexes


def _is_unnamed(table: Table) -> bool:
    """Numbers are names only if they count the columns."""
    corner, *names = cells = [table.first.cells[index] for index in table.names]
    numbers = [str(number) for number in range(len(cells))]
    is_numeric = all(is_quantity(cell) or cell.lower() in _MISSING_VALUES for cell in cells)
    return is_numeric and (bool(corner) or names not in (numbers[:-1], numbers[1:]))


def _is_named(table: Table) -> bool:
    """Whether most columns are named like one of the rows."""
    corner, *names = (normalize_name(table.first.cells[index]).lower() for index in table.names)
    cells = [row.get_cell(min(table.names)) for row in table.sample if row is not table.first]
    row_names = {normalize_name(cell).lower() for cell in cells} - {""}
    shared_count = len(row_names.intersection(names))
    return 2 * shared_count > min(len(set(names) - {""}), len(cells)) and corner not in row_names


def _read_matrix(table: Table, options: RoundTripOptions, regions: _Regions) -> _Measurements:
    first, corner, rows = table.first, min(table.names), list(table.rows)
    remark_columns: set[int] = set()
    if _is_unnamed(table):
        if len(options.regions or ()) != len(rows):
            raise DataError(
                f"it has no names; expected network.regions to name the {len(rows)} rows of a "
                "matrix, or network.round_trip_columns for pairs",
                first.number,
            )
        columns, label = list(range(corner, corner + len(rows))), ""
        header = Block(list(options.regions or ()), [0], columns)
        sources = destinations = _add_regions(regions, header, are_distinct=True)
    else:
        rows, label = [row for row in rows if row.cells != first.cells], first.cells[corner]
        remark_columns = _find_remark_columns(first, rows, corner)
        columns = [index for index in table.names if index > corner and first.cells[index]]
        columns = [index for index in columns if index not in remark_columns]
        header = Block([first.cells[index] for index in columns], [first.number], columns)
        margin = Block([row.get_cell(corner) for row in rows], [row[0] for row in rows], [corner])
        destinations, sources = (_add_regions(regions, item, True) for item in (header, margin))
    for row in rows:
        for index in set(range(len(row.cells))).difference(columns, [corner], remark_columns):
            if row.cells[index]:
                raise DataError("that column belongs to no region", row.number, index)
    if table.delimiter == " ":
        _refuse_shifted_rows(rows, sources, columns)
    cells = [row.get_cell(index) for row in rows for index in columns]
    times = Block(cells, [row.number for row in rows], columns)
    return list(product(sources, destinations)), times, label


def _find_remark_columns(header: Row, rows: list[Row], corner: int) -> set[int]:
    """Return the columns that are named like no row, and have text or nothing instead of times."""
    row_names = {normalize_name(row.get_cell(corner)).lower() for row in rows}
    columns = set()
    for index in range(corner + 1, max(len(row.cells) for row in (header, *rows))):
        if normalize_name(header.get_cell(index)).lower() not in row_names - {""}:
            cells = {row.get_cell(index).lower() for row in rows} - {""}
            if (not cells or cells - _MISSING_VALUES) and not any(map(is_quantity, cells)):
                columns.add(index)
    return columns


def _refuse_shifted_rows(rows: list[Row], sources: list[int], columns: list[int]) -> None:
    """Spaces do not delimit an empty cell, so only a lower triangle may have short rows."""
    counts = [
        max((count for count, index in enumerate(columns, 1) if row.get_cell(index)), default=0)
        for row in rows
    ]
    if {count - source for count, source in zip(counts, sources, strict=True)} in ({0}, {1}):
        return
    for row, count in zip(rows, counts, strict=True):
        if count < len(columns):
            raise DataError(
                f'found {count} times; expected {len(columns)}, with "-" for each missing one, '
                "because spaces do not delimit an empty cell",
                row.number,
            )


def _read_pairs(table: Table, options: RoundTripOptions, regions: _Regions) -> _Measurements:
    selected = options.round_trip_columns or ()
    indexes = [table.find_column(name, "network.round_trip_columns") for name in selected]
    *end_indexes, time_index = indexes or _find_columns(table)
    names, times = table.read_blocks(end_indexes, [time_index])
    first_names = [table.first.get_cell(index) for index in end_indexes]
    if table.first.get_cell(time_index).lower() in _MISSING_VALUES and any(
        name in names.cells for name in first_names
    ):  # `Table` takes a first pair without a time for a header
        _add_regions(regions, Block(first_names, [table.first.number], end_indexes), False)
    ends = _add_regions(regions, names, are_distinct=False)
    return list(zip(ends[::2], ends[1::2], strict=True)), times, table.names[time_index]


def _find_columns(table: Table) -> list[int]:
    names, get_cell = table.names, table.first.get_cell
    if [*names.values()] == [""] * 3 and not any(map(is_quantity, map(get_cell, [*names][:2]))):
        return [*names]
    candidates = match_columns(names, _ROUND_TRIP_WORDS) or match_columns(names, _QUALIFIERS)
    known_words = _ROUND_TRIP_WORDS | _QUALIFIERS | {"time"}
    times = [index for index in candidates if list_words(names[index]) <= known_words]
    ends = [match_columns(names, words) for words in _END_WORDS]
    if len(names) == 3 and ends == [[], []]:
        ends = [[index] for index in names if index not in times]
    indexes = [items[0] for items in (*ends, times) if len(items) == 1]
    if len(set(indexes)) != 3 or len(times) != 1:
        raise DataError(
            "it is unclear which columns to read; expected a matrix with the same region names in "
            'its first row and column, or network.round_trip_columns = ["SOURCE", "DESTINATION", '
            '"TIME"]',
            table.first.number,
        )
    return indexes


def _list_label_units(label: str) -> set[str]:
    """`US region` and `Region(s)` name no unit. A doubtful unit gives more than one entry."""
    if not list_words(label) & _ROUND_TRIP_WORDS:
        label = re.sub(r"(?<=[^\W\d])(\(s\)|['\u2019]s\b)", "", label)
    words = list_words(label)
    units, unknown_words = list_units(words & _UNIT_WORDS), words - _LABEL_WORDS
    is_abbreviation = re.search(r"(?<![^\W_])[UN]S(?![^\W_])", label) and not (
        label.isupper() and words & _ROUND_TRIP_WORDS and label.rstrip(")]").endswith(("US", "NS"))
    )
    remark_words = list_words(" ".join(re.findall(r"[(\[]([^)\]]*)", label)))
    is_unknown = any(map(_UNIT_LIKE_WORD.fullmatch, unknown_words)) or (
        not units and remark_words & unknown_words
    )
    is_doubtful = units - {"ms"} and (unknown_words or is_abbreviation)
    return units | {"ms", "unknown"} if is_unknown or is_doubtful else units


def _find_unit(
    table: Table, options: RoundTripOptions, label: str, has_suffix: bool, largest: float
) -> str:
    """`has_suffix`: a cell ends with "ms". A title can only contradict a unit."""
    for index in match_columns(table.names, {"unit", "units"}):
        if list_words(table.names[index]) <= _LABEL_WORDS and table.names[index] != label:
            label += "".join(f" ({cell})" for cell in {row.get_cell(index) for row in table.sample})
    words, title_units = list_words(label), list_units(table.title_words & _UNIT_WORDS)
    units = _list_label_units(label) | ({"ms"} if has_suffix else set())
    if has_suffix and options.round_trip_unit not in (None, "ms"):
        raise DataError('its times end with "ms"; expected network.round_trip_unit = "ms"')
    if not units and _UNLABELED_RANGE_MS[0] <= largest <= _UNLABELED_RANGE_MS[1]:
        units = {"ms"}
    if options.round_trip_unit is None and (len(units) != 1 or title_units - units):
        raise DataError(
            f"the unit of its times, up to {largest:g}, is unclear; expected "
            'network.round_trip_unit = "s", "ms", "us" or "ns"'
        )
    if options.round_trip_one_way is None and (words | table.title_words) & _ONE_WAY_WORDS:
        raise DataError(
            "its times may be one-way delays; expected network.round_trip_one_way = true or false"
        )
    return options.round_trip_unit or units.pop()
