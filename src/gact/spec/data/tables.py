"""Reads the rows of a CSV file or a web server's access log."""

import csv
import gzip
import io
import re
import zlib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import chain, dropwhile, islice
from json import detect_encoding
from pathlib import Path
from typing import NamedTuple

import numpy as np

from gact.arrays import FloatArray
from gact.errors import InputError
from gact.spec.data.names import list_words
from gact.spec.schema import format_value

MAX_ROW_COUNT = 10_000_000
MAX_TEXT_LENGTH = 2 << 30
MAX_LINE_LENGTH = 1 << 17
_SAMPLE_LINE_COUNT = 200
_ACCESS_LOG_LINE = re.compile(r'(?:\S+ ){3,4}\[(\d\d/\w{3}/\d{4}:\d\d:\d\d:\d\d [+-]\d{4})\] "')
_COMMENT = re.compile(r"sep=|#(?!N/A|[A-Z/0]+[!?]|#*[,;\t])")  # not a spreadsheet's error value
_TOTAL_LABELS = frozenset(("total", "totals", "grand total", "sum", "average"))
_NUMBER_PATTERNS = {
    mark: re.compile(
        rf"[+-]?(?=[{mark}]?\d)(\d*|[1-9]\d{{0,2}}([{group} '\u2019\xa0\u202f]\d{{3}})+)"
        rf"([{mark}]\d*)?([eE][+-]?\d+)?",
        re.ASCII,
    )
    for mark, group in (".,", ",.")
}


class Row(NamedTuple):
    number: int
    cells: list[str]

    def get_cell(self, index: int) -> str:
        return self.cells[index] if index < len(self.cells) else ""


class Column:
    """The cells at one index of a table's rows, or at any positions."""

    def __init__(self, index: int | None = None) -> None:
        self.index = index
        self.cells: list[str] = []
        self.row_numbers: list[int] = []


class Table:
    """`first` is the first row after the titles. `sample` and `rows` start after it."""

    def __init__(self, path: Path, lines: Iterator[str]) -> None:
        self.path = path
        first_lines = list(islice(lines, _SAMPLE_LINE_COUNT))
        self._delimiter = self._select_delimiter(first_lines)
        sample = list(self._split_rows(first_lines, self._delimiter))
        if not sample:
            raise self.build_error("it has no rows; expected a CSV table")
        width = max(_count_filled(row) for row in sample)
        sample = list(dropwhile(lambda row: _is_title(row, width), sample))
        self._margin = min(next(i for i, cell in enumerate(row.cells) if cell) for row in sample)
        first_number = sample[0].number
        self.title_words = list_words(" ".join(first_lines[: first_number - 1]))
        self._comments = [line[1:] for line in first_lines[: first_number - 1] if line[0] == "#"]
        rows = (
            Row(row.number, row.cells[self._margin :]) if self._margin else row
            for row in self._split_rows(chain(first_lines, lines), self._delimiter)
            if row.number >= first_number
        )
        self.first, *self.sample = islice(rows, len(sample))
        self.rows: Iterator[Row] = chain(self.sample, rows)

    def build_error(self, problem: str, row: int = 0, column: int | None = None) -> InputError:
        """`column` is an index into a row's cells."""
        column_text = "" if column is None else f"column {self._margin + column + 1}"
        position = ", ".join(filter(None, (f"row {row}" if row else "", column_text)))
        return InputError(": ".join(filter(None, (str(self.path), position, problem))))

    def take_header(self) -> list[str]:
        """Return the column names, which are empty if there are none. Call this before `rows`."""
        first = self.first
        if any(is_value(cell) for cell in first.cells):
            self.sample, self.rows = [first, *self.sample], chain([first], self.rows)
            # NumPy writes the header as a comment.
            comments = self._split_rows(self._comments[-1:], self._delimiter)
            names = next((row.cells for row in comments), [])
            return names if len(names) == len(first.cells) else [""] * len(first.cells)
        self.sample = [row for row in self.sample if row.cells != first.cells]
        self.rows = (row for row in self.rows if row.cells != first.cells)
        if not self.sample:
            raise self.build_error("it has a header and no values", first.number)
        return first.cells

    def find_column(self, names: list[str], name: str, key: str) -> int:
        """Return the index of the column with that name, or with that number from 1."""
        if names.count(name) == 1 and name:
            return names.index(name)
        if name.isdecimal() and len(name) < 9 and 0 < int(name) - self._margin <= len(names):
            return int(name) - 1 - self._margin
        problem = f"{key} has {quote_cell(name)}; expected a number or one of {format_value(names)}"
        raise self.build_error(problem, self.first.number)

    def describe_column(self, names: list[str], index: int) -> str:
        return f"column {quote_cell(names[index]) if names[index] else self._margin + index + 1}"

    def read_columns(self, indexes: Iterable[int]) -> list[Column]:
        """A row of another width may have its cells in the wrong columns, so it is an error."""
        columns, width, row_numbers = list(map(Column, indexes)), len(self.first.cells), []
        for number, cells in self.rows:
            if len(cells) != width:
                problem = (
                    f"found {len(cells)} cells; expected {width}, as in row {self.first.number}"
                )
                raise self.build_error(problem, number)
            row_numbers.append(number)
            for column in columns:
                column.cells.append(cells[column.index or 0])
        for column in columns:
            column.row_numbers = row_numbers
        return columns

    def parse_numbers(self, column: Column, noun: str, maximum: float) -> FloatArray:
        """Return values from 0 to `maximum`. All cells together determine the decimal mark."""
        texts = dict.fromkeys(column.cells)
        readings = {mark: _parse_prefix(texts, mark) for mark in _NUMBER_PATTERNS}
        usual_mark = "," if self._delimiter == ";" else "."
        mark = max(readings, key=lambda item: (len(readings[item]), item == usual_mark))
        values, other_mark = readings[mark], "," if mark == "." else "."
        for text in texts:
            if not 0 <= values.get(text, -1) <= maximum:
                problem = f"found {quote_cell(text)}; expected {noun} from 0 to {maximum:g}"
            elif (
                other_mark in text
                and len(readings[other_mark]) == len(texts)
                and (self._delimiter != ",")
            ):
                problem = (
                    f"{quote_cell(text)} has a decimal mark or a thousands separator; expected "
                    "no thousands separators, or commas between the columns"
                )
            else:
                continue
            raise self.build_error(
                problem, column.row_numbers[column.cells.index(text)], column.index
            )
        return np.fromiter(map(abs, map(values.__getitem__, column.cells)), float)

    def _select_delimiter(self, lines: list[str]) -> str:
        """A comma can be a decimal mark, so another delimiter that splits most rows precedes it."""
        if any(map(_ACCESS_LOG_LINE.match, lines[:1])):
            return ""
        for delimiter in "\t;|, ":
            reader = csv.reader(_blank_comments(lines), delimiter=delimiter, skipinitialspace=True)
            rows = [cells for cells in reader if cells]
            # A space also separates a date from a time.
            is_split = [len(row) > 1 and (delimiter != " " or is_number(row[-1])) for row in rows]
            if 2 * sum(is_split) > len(rows):
                return delimiter
        return ","

    def _split_rows(self, lines: Iterable[str], delimiter: str) -> Iterator[Row]:
        """The empty delimiter stands for an access log, of which only the times are read."""
        if not delimiter:
            for number, line in enumerate(lines, 1):
                if match := _ACCESS_LOG_LINE.match(line):
                    yield Row(number, [match[1]])
                elif line.strip():
                    raise self.build_error("expected a line of an access log, as in row 1", number)
            return
        reader = csv.reader(_blank_comments(lines), delimiter=delimiter, skipinitialspace=True)
        for number, fields in enumerate(reader, 1):
            if reader.line_num != number:
                raise self.build_error("a quotation mark is not closed in its row", number)
            cells = list(map(str.strip, fields))
            if any(cells) and cells[0].lower() not in _TOTAL_LABELS:
                yield Row(number, cells)


@contextmanager
def open_table(path: Path) -> Iterator[Table]:
    try:
        with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as file:
            # Only the cells that are used have to be valid text.
            text = io.TextIOWrapper(file, detect_encoding(file.peek(4)), errors="replace")
            yield Table(path, _iterate_lines(path, text))
    except (OSError, EOFError, zlib.error, csv.Error) as error:
        raise InputError(f"{path}: {error}; expected a readable CSV file") from None


def quote_cell(text: str) -> str:
    return repr(text[:40]) if text else "an empty cell"


def is_number(cell: str) -> bool:
    return any(pattern.fullmatch(cell) for pattern in _NUMBER_PATTERNS.values())


def is_timestamp(cell: str) -> bool:
    """Whether the cell starts with a date or a time of day, in any format."""
    pattern = r"\d\d?:\d\d|\d{1,4}([-/. ])(\d\d?|[A-Za-z]{3})\1\d{1,4}(?![.\d])|\w{3} \d\d?, \d{4}"
    return re.match(pattern, cell) is not None


def is_value(cell: str) -> bool:
    return is_number(cell) or is_timestamp(cell)


def _count_filled(row: Row) -> int:
    return len(row.cells) - row.cells.count("")


def _is_title(row: Row, width: int) -> bool:
    """A title is one cell of text, at the left of a wider table."""
    return _count_filled(row) == 1 < width - (not row.cells[0]) and not is_value(max(row.cells))


def _blank_comments(lines: Iterable[str]) -> Iterator[str]:
    return ("\n" if _COMMENT.match(line) else line for line in lines)


def _parse_prefix(texts: Iterable[str], mark: str) -> dict[str, float]:
    """Return the values of the texts before the first that is no number with that decimal mark."""
    values, pattern = {}, _NUMBER_PATTERNS[mark]
    translation = str.maketrans(mark, ".", ".,'\u2019 \xa0\u202f".replace(mark, ""))
    for text in texts:
        if not pattern.fullmatch(text):
            break
        values[text] = float(text.translate(translation))
    return values


def _iterate_lines(path: Path, file: io.TextIOBase) -> Iterator[str]:
    length = 0
    for number, line in enumerate(iter(lambda: file.readline(MAX_LINE_LENGTH + 1), ""), 1):
        length += len(line)
        if "\0" in line:
            raise InputError(f"{path}: row {number}: found binary data; expected a CSV file")
        if number > MAX_ROW_COUNT or length > MAX_TEXT_LENGTH or len(line) > MAX_LINE_LENGTH:
            raise InputError(
                f"{path}: row {number}: expected at most {MAX_ROW_COUNT} rows of "
                f"{MAX_LINE_LENGTH} characters, and {MAX_TEXT_LENGTH >> 30} GiB in all"
            )
        yield line
