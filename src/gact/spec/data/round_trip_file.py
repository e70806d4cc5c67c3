"""Reads `network.round_trip_file`: a matrix, or rows of source, destination and time."""

from collections import defaultdict
from statistics import median
from unicodedata import normalize

import numpy as np
from msgspec import Struct

from gact.arrays import FloatArray
from gact.spec.data.names import UNIT_WORDS, UNITS_US, list_units, list_words, match_columns
from gact.spec.data.tables import Column, Row, Table, is_number, quote_cell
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
_SOURCE_WORDS = {"source", "src", "from", "origin"}
_DESTINATION_WORDS = {"destination", "dest", "dst", "to", "target"}
_ROUND_TRIP_WORDS = {"rtt", "latency", "ping", "round", "trip", "roundtrip"}
_ONE_WAY_WORDS = {"way", "oneway", "owd", "delay", "delays"}
_QUALIFIERS = {"avg", "average", "mean", "median", "p50", "time", "in", "one", *_ONE_WAY_WORDS}
_QUALIFIERS |= {word for word, unit in UNIT_WORDS.items() if UNITS_US[unit] <= 1e6}


class RoundTripOptions(Struct, frozen=True):
    """The keys of `[network]` that describe the file."""

    regions: tuple[str, ...] | None = None
    round_trip_columns: tuple[str, str, str] | None = None
    round_trip_fill: bool = False
    round_trip_unit: RoundTripUnit | None = None
    round_trip_one_way: bool | None = None


class _Measurements:
    def __init__(self, table: Table) -> None:
        self.table = table
        self.regions: dict[str, int] = {}  # indexes, in the order of the file
        self.times = Column()
        self.pairs: list[tuple[int, int]] = []  # of `times`
        self.empty_cells: dict[tuple[int, int], tuple[int, int]] = {}  # a row and a column
        self._indexes: dict[str, int] = {}  # by name in lower case

    def add_region(self, cell: str, row_number: int, column: int) -> int:
        name = _normalize_name(cell)
        if name.lower() not in self._indexes:
            if not name or "\ufffd" in name:
                problem = f"found {quote_cell(name)}; expected a region's name in UTF-8"
                raise self.table.build_error(problem, row_number, column)
            if len(self.regions) == MAX_REGION_COUNT:
                problem = f"expected at most {MAX_REGION_COUNT} regions"
                raise self.table.build_error(problem, row_number, column)
            self._indexes[name.lower()] = self.regions[name] = len(self.regions)
        return self._indexes[name.lower()]

    def add_time(self, pair: tuple[int, int], cell: str, row_number: int, column: int) -> None:
        """Tools write 0 for a time between two regions that they did not measure."""
        text = cell.removesuffix("ms").rstrip()
        if text.lower() in _MISSING_VALUES or (pair[0] != pair[1] and not text.strip("0.,")):
            self.empty_cells[pair] = row_number, column
        elif not is_number(text) or text[0] == "-":
            problem = f"found {quote_cell(cell)}; expected a round-trip time"
            raise self.table.build_error(problem, row_number, column)
        else:
            self.pairs.append(pair)
            self.times.cells.append(text)
            self.times.row_numbers.append(row_number)


def read_round_trips(table: Table, options: RoundTripOptions) -> tuple[RoundTrips, str]:
    """Return the matrix and its description."""
    measurements, mirrors = _Measurements(table), True
    if options.round_trip_columns is None and _is_matrix(table):
        text, label = "a matrix", _read_matrix(measurements, options.regions)
        # Unless a whole triangle is empty, an empty cell can mean that its row has shifted.
        mirrors = (
            options.round_trip_fill or len({a < b for a, b in measurements.pairs if a != b}) < 2
        )
    else:
        text, label = _read_pairs(measurements, options.round_trip_columns)
    if not measurements.pairs:
        raise table.build_error("it has no round-trip times")
    values = table.parse_numbers(measurements.times, "a round-trip time", 1e15)
    unit, is_one_way = _find_unit(table, options, list_words(label), values.max())
    times_ms = defaultdict(list)
    for pair, value in zip(measurements.pairs, values.tolist(), strict=True):
        times_ms[pair].append(value * UNITS_US[unit] / 1e3 * (1 + is_one_way))
    matrix = np.full((len(measurements.regions),) * 2, np.inf)
    for pair, items in times_ms.items():
        matrix[pair] = median(items)
    matrix = np.where(mirrors & np.isinf(matrix), matrix.T, matrix)
    np.fill_diagonal(matrix, np.nan_to_num(matrix.diagonal(), posinf=_LOCAL_ROUND_TRIP_MS))
    regions = options.regions or tuple(measurements.regions)
    matrix = _select_regions(measurements, matrix, regions, options.round_trip_fill)
    return RoundTrips(regions, tuple(map(tuple, matrix.round(3).tolist()))), (
        f"{len(values):,} {'one-way delays' if is_one_way else 'round trips'} in {text} ({unit}); "
        f"{len(regions)} regions with round trips from {matrix.min():g} to {matrix.max():g} ms"
    )


def _normalize_name(cell: str) -> str:
    return normalize("NFC", " ".join(cell.split()))


def _is_unnamed(row: Row) -> bool:
    """Numbers are names only if they count the columns."""
    names = list(filter(None, row.cells))
    is_numbered = not row.cells[0] and any(
        names == list(map(str, range(start, start + len(names)))) for start in (0, 1)
    )
    is_numeric = all(is_number(cell) or cell.lower() in _MISSING_VALUES for cell in row.cells)
    return is_numeric and not is_numbered


def _is_matrix(table: Table) -> bool:
    """It has no names, or most of its columns are named like one of its rows."""
    corner, *names = (_normalize_name(cell).lower() for cell in table.first.cells)
    row_names = [_normalize_name(row.cells[0]).lower() for row in table.sample]
    shared_count = len(set(row_names) & set(names) - {""})
    is_named = 2 * shared_count > min(len(names) - names.count(""), len(row_names))
    return _is_unnamed(table.first) or (is_named and not (corner and corner in row_names))


def _read_matrix(measurements: _Measurements, regions: tuple[str, ...] | None) -> str:
    """Return the text of its corner."""
    table, header, offset = measurements.table, measurements.table.first, 0
    rows = [row for row in table.rows if row.cells != header.cells]
    if _is_unnamed(header):
        if len(regions or ()) != len(rows) + 1:
            raise table.build_error(
                f"it has no names; expected network.regions to name the {len(rows) + 1} rows of "
                "a matrix, or network.round_trip_columns for pairs",
                header.number,
            )
        named_rows = zip(regions or (), [header, *rows], strict=True)
        rows = [Row(row.number, [name, *row.cells]) for name, row in named_rows]
        header, offset = Row(header.number, ["", *(regions or ())]), 1

    def add_distinct_region(positions: dict[int, int], row: Row, column: int) -> int:
        region = measurements.add_region(row.cells[column], row.number, column)
        if region in positions:
            problem = f"{quote_cell(row.cells[column])} is repeated; expected distinct names"
            raise table.build_error(problem, row.number, column)
        positions[region] = column
        return region

    sources: dict[int, int] = {}
    destinations: dict[int, int] = {}  # the column of each region's name
    for column, name in enumerate(header.cells):
        if column and name:
            add_distinct_region(destinations, header, column)
    for row in rows:
        source = add_distinct_region(sources, row, 0)
        for column, cell in enumerate(row.cells):
            if column and cell and not header.get_cell(column):
                problem = f"found {quote_cell(cell)}, but that column belongs to no region"
                raise table.build_error(problem, row.number, column - offset)
        for destination, column in destinations.items():
            cell = row.get_cell(column)
            measurements.add_time((source, destination), cell, row.number, column - offset)
    return header.cells[0]


def _read_pairs(measurements: _Measurements, selected: tuple[str, ...] | None) -> tuple[str, str]:
    """Return a description of the time column, and its name."""
    table = measurements.table
    names = table.take_header()
    indexes = [
        table.find_column(names, item, "network.round_trip_columns") for item in selected or ()
    ]
    indexes = indexes or _find_columns(table, names)
    sources, destinations, times = table.read_columns(indexes)
    for row_number, source, destination, cell in zip(
        times.row_numbers, sources.cells, destinations.cells, times.cells, strict=True
    ):
        pair = (
            measurements.add_region(source, row_number, indexes[0]),
            measurements.add_region(destination, row_number, indexes[1]),
        )
        measurements.add_time(pair, cell, row_number, indexes[2])
    return table.describe_column(names, indexes[2]), names[indexes[2]]


def _find_columns(table: Table, names: list[str]) -> list[int]:
    if names == [""] * 3 and not any(map(is_number, table.first.cells[:2])):
        return [0, 1, 2]
    candidates = match_columns(names, _ROUND_TRIP_WORDS) or match_columns(
        names, _QUALIFIERS - {"time"}
    )
    known_words = _ROUND_TRIP_WORDS | _QUALIFIERS
    times = [index for index in candidates if list_words(names[index]) <= known_words]
    ends = [match_columns(names, words) for words in (_SOURCE_WORDS, _DESTINATION_WORDS)]
    if len(names) == 3 and ends == [[], []]:
        ends = [[index] for index in range(3) if index not in times]
    indexes = [items[0] for items in (*ends, times) if len(items) == 1]
    if len(set(indexes)) != 3 or len(times) != 1:
        raise table.build_error(
            "it is unclear which columns to read; expected a matrix with the same region names in "
            'its first row and column, or network.round_trip_columns = ["SOURCE", "DESTINATION", '
            '"TIME"]',
            table.first.number,
        )
    return indexes


def _find_unit(
    table: Table, options: RoundTripOptions, label_words: set[str], largest: float
) -> tuple[str, bool]:
    """Return the unit, and whether the times are one-way. A title can only contradict a unit."""
    words = label_words | table.title_words
    units, title_units = (
        {unit for unit in list_units(item) if UNITS_US[unit] <= 1e6}
        for item in (label_words, table.title_words)
    )
    if not units and _UNLABELED_RANGE_MS[0] <= largest <= _UNLABELED_RANGE_MS[1]:
        units = {"ms"}
    if options.round_trip_unit is None and (len(units) != 1 or title_units - units):
        raise table.build_error(
            f"the unit of its times, up to {largest:g}, is unclear; expected "
            'network.round_trip_unit = "s", "ms", "us" or "ns"'
        )
    if options.round_trip_one_way is None and words & _ONE_WAY_WORDS:
        raise table.build_error(
            "its times may be one-way delays; expected network.round_trip_one_way = true or false"
        )
    return options.round_trip_unit or units.pop(), bool(options.round_trip_one_way)


def _select_regions(
    measurements: _Measurements, matrix: FloatArray, regions: tuple[str, ...], fills: bool
) -> FloatArray:
    table, known = measurements.table, measurements.regions
    for name in regions:
        if name not in known:
            suggestion = suggest_region(name, list(known))
            raise table.build_error(f"network.regions has {quote_cell(name)}; {suggestion}")
    indexes = [known[name] for name in regions]
    matrix = (_fill_by_detours(matrix) if fills else matrix)[np.ix_(indexes, indexes)]
    if len(missing := np.argwhere(np.isinf(matrix))):
        source, destination = missing[0]
        raise table.build_error(
            f"no time from {quote_cell(regions[source])} to {quote_cell(regions[destination])} "
            f"({len(missing)} missing in all); expected a positive time, or network.regions "
            "without one of them" + ("" if fills else ", or network.round_trip_fill = true"),
            *measurements.empty_cells.get((indexes[source], indexes[destination]), (0, None)),
        )
    if matrix.max() > MAX_ROUND_TRIP_MS:
        problem = (
            f"it has a round trip of {matrix.max():g} ms; expected at most {MAX_ROUND_TRIP_MS:g}"
        )
        raise table.build_error(problem)
    return matrix


def _fill_by_detours(matrix: FloatArray) -> FloatArray:
    """Replace each missing time with the shortest one through a third region."""
    filled = matrix.copy()
    for source, row in enumerate(matrix):
        is_missing = np.isinf(row)
        filled[source, is_missing] = (row[:, None] + matrix[:, is_missing]).min(axis=0)
    return filled
