"""Reads the rows of a CSV file or a web server's access log."""

import csv
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from io import TextIOBase
from itertools import chain, dropwhile, islice, tee
from typing import NamedTuple

from gact.spec.data.cells import Block, DataError, is_number, is_value
from gact.spec.data.names import list_words
from gact.spec.schema import format_value

MAX_ROW_COUNT = 10_000_000
MAX_TEXT_LENGTH = 2 << 30
MAX_LINE_LENGTH = 1 << 17
_SAMPLE_ROW_COUNT = 200
_MAX_EMPTY_ROW_COUNT = 10_000
_ACCESS_LOG_LINE = re.compile(r'(?:\S+ ){3,4}\[(\d\d/\w{3}/\d{4}:\d\d:\d\d:\d\d [+-]\d{4})\] "')
_COMMENT = re.compile(r"sep=|#(?!N/A|[A-Z/0]+[!?]|#*[,;\t])")  # not a spreadsheet's error value
_TOTAL_LABEL = re.compile(r"(?i)(?:(?:grand |sub-?)?totals?|sum|average) *:?")
SUMMARY_WORDS = frozenset(
    ("total", "totals", "subtotal", "sum", "average", "avg", "mean", "median")
)


class Row(NamedTuple):
    number: int
    cells: list[str]

    def get_cell(self, index: int) -> str:
        return self.cells[index] if 0 <= index < len(self.cells) else ""


class Table:
    """`first` is the row after the titles. `rows` omits it if it is a header.

    `sample` is the start of `rows`. `names` has each column that is not empty in it, by index.
    """

    def __init__(self, file: TextIOBase) -> None:
        lines = _iterate_lines(file)
        first_lines = list(islice(lines, _SAMPLE_ROW_COUNT))
        self.delimiter = _select_delimiter(first_lines)
        self.empty_rows: list[Row] = []  # those read so far, which `rows` omits
        rows = _split_rows(chain(first_lines, lines), self.delimiter, self._record_empty_row)
        if not (sample := list(islice(rows, _SAMPLE_ROW_COUNT))):
            raise DataError("it has no rows; expected a CSV table")
        width = max(map(_count_filled, sample))
        sample = list(dropwhile(lambda row: _is_title(row, width), sample))
        self.first = header = first = sample[0]
        titles = first_lines[: first.number - 1]
        self.title_words = list_words(" ".join([*titles, *filter(_COMMENT.match, first_lines)]))
        rows = chain(sample, rows)
        if any(map(is_value, first.cells)):  # NumPy writes the header as a comment
            comments = [line[1:] for line in titles if line[0] == "#"][-1:]
            header = next(_split_rows(comments, self.delimiter), Row(0, []))
            header = header if len(header.cells) == len(first.cells) else Row(0, [])
        else:
            rows = (row for row in rows if row.cells != first.cells)
        self.sample = list(islice(rows, _SAMPLE_ROW_COUNT))
        self.rows = chain(self.sample, rows)
        if not self.sample:
            raise DataError("it has a header and no values", first.number)
        self.names = {
            index: header.get_cell(index)
            for index in range(len(first.cells))
            if any(row.get_cell(index) for row in sample)
        }

    def _record_empty_row(self, row: Row) -> None:
        if len(self.empty_rows) < _MAX_EMPTY_ROW_COUNT:
            self.empty_rows.append(row)

    def find_column(self, name: str, key: str) -> int:
        """Return the index of the column with that name, or with that number from 1."""
        indexes = [index for index, item in self.names.items() if name and item == name]
        indexes = indexes or [index for index in self.names if str(index + 1) == name]
        if len(indexes) != 1:
            names = format_value(list(self.names.values()))
            problem = f"{key} has {name[:40]!r}; expected a number or a unique name among {names}"
            raise DataError(problem, self.first.number)
        return indexes[0]

    def describe_column(self, index: int) -> str:
        return f"column {self.names[index][:40] or index + 1!r}"

    def read_blocks(
        self, *index_groups: Sequence[int], max_row_count: int = MAX_ROW_COUNT
    ) -> list[Block]:
        """A row of another width may have its cells in the wrong columns, so it is an error."""
        row_numbers: list[int] = []
        blocks = [Block([], row_numbers, indexes) for indexes in index_groups]
        columns = [(block.cells.append, index) for block in blocks for index in block.indexes]
        width, first_number = len(self.first.cells), self.first.number
        for number, cells in self.rows:
            if len(cells) != width:
                problem = f"found {len(cells)} cells; expected {width}, as in row {first_number}"
                raise DataError(problem, number)
            if len(row_numbers) == max_row_count:
                raise DataError(f"expected at most {max_row_count} rows of values", number)
            row_numbers.append(number)
            for append, index in columns:
                append(cells[index])
        return blocks


def _select_delimiter(lines: list[str]) -> str:
    """A comma can be a decimal mark, so another delimiter that splits most rows precedes it."""
    if any(map(_ACCESS_LOG_LINE.match, lines[:1])):
        return ""
    for delimiter in "\t;|, ":
        reader = csv.reader(_blank_comments(lines), delimiter=delimiter, skipinitialspace=True)
        rows = [cells for cells in reader if cells]
        # A space also separates a date from a time.
        is_split = [
            len(row) > 1 and (delimiter != " " or row[-1] == "-" or is_number(row[-1]))
            for row in rows
        ]
        if 2 * sum(is_split) > len(rows):
            return delimiter
    return ","


def _split_rows(
    lines: Iterable[str], delimiter: str, on_empty_row: Callable[[Row], None] = lambda row: None
) -> Iterator[Row]:
    """The empty delimiter stands for an access log, of which only the times are read."""
    if not delimiter:
        for number, line in enumerate(lines, 1):
            if match := _ACCESS_LOG_LINE.match(line):
                yield Row(number, [match[1]])
            elif line.strip():
                raise DataError("expected a line of an access log, as in row 1", number)
        return
    lines, original_lines = tee(lines)
    reader = csv.reader(_blank_comments(lines), delimiter=delimiter, skipinitialspace=True)
    has_values = False
    for number, (fields, line) in enumerate(zip(reader, original_lines, strict=False), 1):
        if reader.line_num != number:
            raise DataError("a quotation mark is not closed in its row", number)
        cells = list(map(str.strip, fields))
        label = next(filter(None, cells), "")
        # A header can start with such a label too, but has no numbers.
        is_total = _TOTAL_LABEL.fullmatch(label) and (has_values or any(map(is_number, cells)))
        if label and not is_total:
            has_values = has_values or any(map(is_value, cells))
            yield Row(number, cells)
        elif not (label or _COMMENT.match(line)):
            on_empty_row(Row(number, cells))


def _count_filled(row: Row) -> int:
    return len(row.cells) - row.cells.count("")


def _is_title(row: Row, width: int) -> bool:
    """A title is one cell of text, at the left of a wider table."""
    return _count_filled(row) == 1 < width - (not row.cells[0]) and not is_value(max(row.cells))


def _blank_comments(lines: Iterable[str]) -> Iterator[str]:
    return ("\n" if _COMMENT.match(line) else line for line in lines)


def _iterate_lines(file: TextIOBase) -> Iterator[str]:
    length = 0
    for number, line in enumerate(iter(lambda: file.readline(MAX_LINE_LENGTH + 1), ""), 1):
        length += len(line)
        if "\0" in line:
            raise DataError("found binary data; expected a CSV file", number)
        if number > MAX_ROW_COUNT or length > MAX_TEXT_LENGTH or len(line) > MAX_LINE_LENGTH:
            limits = f"{MAX_ROW_COUNT} rows of {MAX_LINE_LENGTH} characters"
            raise DataError(f"expected at most {limits}, and {MAX_TEXT_LENGTH >> 30} GiB", number)
        yield line
