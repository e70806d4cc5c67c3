"""Converts the cells of a data file to values. All readings that fit a block must agree."""

import re
from collections.abc import Callable, Container, Mapping, Sequence
from contextlib import suppress
from functools import partial
from math import inf, nan
from typing import NamedTuple

import numpy as np

from gact.arrays import FloatArray

Parsers = Mapping[str, Callable[[str], float]]
"""By the name of a reading: a function that raises ValueError for a text that does not fit."""

_GROUP_MARKS = " '\u2019\xa0\u202f"
_NUMBER_PATTERNS = {
    mark: re.compile(
        rf"[+-]?(?=[{mark}]?\d)(\d*|[1-9]\d{{0,2}}([{other}{_GROUP_MARKS}]\d{{3}})+)"
        rf"([{mark}]\d*)?([eE][+-]?\d+)?",
        re.ASCII,
    )
    for mark, other in (".,", ",.")
}
_TRANSLATIONS = {
    mark: str.maketrans(mark, ".", other + _GROUP_MARKS) for mark, other in (".,", ",.")
}
_TIMESTAMP_START = re.compile(
    r"\d\d?:\d\d|\d{1,4}([-/. ])(\d\d?|[A-Za-z]{3})\1\d{1,4}(?![.\d])|\w{3} \d\d?, \d{4}"
)


class DataError(ValueError):
    def __init__(self, problem: str, row_number: int = 0, index: int | None = None) -> None:
        column = "" if index is None else f", column {index + 1}"
        super().__init__(f"row {row_number}{column}: {problem}" if row_number else problem)


class Block(NamedTuple):
    """The cells at some column indexes of some rows, in row-major order."""

    cells: list[str]
    row_numbers: Sequence[int]
    indexes: Sequence[int]

    def build_error(self, position: int, problem: str) -> DataError:
        row, column = divmod(position, len(self.indexes))
        cell = repr(self.cells[position][:40]) if self.cells[position] else "an empty cell"
        return DataError(f"found {cell}; {problem}", self.row_numbers[row], self.indexes[column])


def is_number(cell: str) -> bool:
    return any(pattern.fullmatch(cell) for pattern in _NUMBER_PATTERNS.values())


def is_quantity(cell: str) -> bool:
    """Whether the cell is a number, with or without the suffix "ms"."""
    return is_number(cell.removesuffix("ms").rstrip())


def is_timestamp(cell: str) -> bool:
    """Whether the cell starts with a date or a time of day, in any format."""
    return _TIMESTAMP_START.match(cell) is not None


def is_value(cell: str) -> bool:
    return is_quantity(cell) or is_timestamp(cell)


def parse_block(
    block: Block, tiers: Sequence[Parsers], if_invalid: str, if_ambiguous: str, max_gap: float = inf
) -> tuple[FloatArray, str]:
    """Return the values and the name of a reading, from the first tier that fits all cells.

    A reading with a gap above `max_gap` between its values is no rival of one without.
    """
    texts, fitting_count = list(dict.fromkeys(block.cells)), 0
    for parsers in tiers:
        readings: dict[str, dict[str, float]] = {name: {} for name in parsers}
        for name, values in readings.items():
            with suppress(ValueError):
                values.update((text, parsers[name](text)) for text in texts)
            fitting_count = max(fitting_count, len(values))
        if fitting := [name for name, values in readings.items() if len(values) == len(texts)]:
            if len(fitting) > 1:
                gaps = {name: np.diff(sorted(readings[name].values())) for name in fitting}
                fitting = [name for name in fitting if not (gaps[name] > max_gap).any()] or fitting
            values, *rivals = map(readings.__getitem__, fitting)
            if unequal := [text for item in rivals for text in texts if item[text] != values[text]]:
                raise block.build_error(block.cells.index(unequal[0]), if_ambiguous)
            return np.fromiter(map(values.__getitem__, block.cells), float), fitting[0]
    raise block.build_error(block.cells.index(texts[fitting_count]), if_invalid)


def parse_numbers(
    block: Block,
    delimiter: str,
    noun: str,
    maximum: float,
    missing_values: Container[str] = (),
    is_relative: bool = False,
) -> FloatArray:
    """Return values from 0 to `maximum`, and NaN for `missing_values`, which are in lower case.

    `is_relative`: a factor that is common to all values has no effect.
    """

    def parse_number(mark: str, text: str) -> float:
        if text.lower() in missing_values:
            return nan
        value = float(text.translate(_TRANSLATIONS[mark]))
        if not (_NUMBER_PATTERNS[mark].fullmatch(text) and 0 <= value <= maximum):
            raise ValueError(text)
        return abs(value)

    usual, other = ",." if delimiter == ";" else ".,"
    first, second = ({mark: partial(parse_number, mark)} for mark in (usual, other))
    marked = [cell for cell in block.cells if other in cell]
    may_be_ambiguous = bool(marked)
    if marked and delimiter == ",":
        # Decimals end with 0 only in a fixed format, which gives every number but 0 a mark.
        plain = (cell for cell in block.cells if other not in cell and cell not in missing_values)
        is_fixed = not any(is_number(cell) and cell.strip("0") for cell in plain)
        may_be_ambiguous = not is_relative if is_fixed else all(cell[-1] != "0" for cell in marked)
    return parse_block(
        block,
        [{**first, **second}] if may_be_ambiguous else [first, second],
        f"expected {noun} from 0 to {maximum:g}",
        "it has a decimal mark or a thousands separator; expected a decimal point, and no "
        "thousands separators",
    )[0]
