"""Reads `network.node_file`: a header, and a row for each node."""

import re
from difflib import get_close_matches
from math import isnan
from typing import Any

from gact.spec import node_table
from gact.spec.cluster import MAX_NODE_COUNT
from gact.spec.data.cells import Block, DataError, parse_numbers
from gact.spec.data.names import list_words, normalize_name
from gact.spec.data.tables import Table
from gact.spec.node_table import NodeTable

_BANDWIDTH_RANGE = node_table.MIN_BANDWIDTH_MBIT_PER_S, node_table.MAX_BANDWIDTH_MBIT_PER_S
_RANGES = {
    "bandwidth_mbit_per_s": _BANDWIDTH_RANGE,
    "ingress_mbit_per_s": _BANDWIDTH_RANGE,
    "cpu_time_factor": (node_table.MIN_CPU_TIME_FACTOR, node_table.MAX_CPU_TIME_FACTOR),
}
_KEYS_BY_WORD = {
    "region": "region",
    "bandwidth": "bandwidth_mbit_per_s",
    "egress": "bandwidth_mbit_per_s",
    "ingress": "ingress_mbit_per_s",
    "cpu": "cpu_time_factor",
}
_KEY_NAMES = ", ".join(NodeTable.__struct_fields__)
_ID_WORDS = ({"node"}, {"id"}, {"node", "id"})
_PROPERTY_WORD = re.compile(
    r"[kmg]i?b(its?|ytes?|ps)?|bps|bits?|bw|(up|down)(link|load)|speed|factor"
)
_NUMERIC_ID = re.compile(r"[+-]?\d+([.,]\d*)?([eE][+-]?\d+)?")  # a data frame writes 3 as 3.0
_MEGABYTES = re.compile(r"MB(?!(?i:it))")
_SYNONYMOUS_WORDS = {"mbps": {"mbit", "s"}, "factor": {"time", "factor"}, "per": set[str]()}


def read_node_table(table: Table) -> tuple[NodeTable, str]:
    """Return the table and its description."""
    indexes = _find_columns(table)
    groups = ([index] for index in indexes.values())
    blocks = table.read_blocks(*groups, max_row_count=MAX_NODE_COUNT)
    if all(index in map(indexes.get, _RANGES) for index in table.names):
        _reject_empty_rows(table, blocks[0].row_numbers[-1])
    columns = {
        key: _parse_column(key, block, table.delimiter)
        for key, block in zip(indexes, blocks, strict=True)
    }
    rows = columns.pop("node", range(len(blocks[0].cells)))
    values: dict[str, Any] = {
        key: tuple(items[row] for row in rows) for key, items in columns.items()
    }
    return NodeTable(**values), f"{', '.join(columns)} of {len(rows):,} nodes"


def _reject_empty_rows(table: Table, last_row_number: int) -> None:
    """If every column may be empty, an empty row is either a node with defaults or a separator."""
    width = len(table.first.cells)
    for number, cells in table.empty_rows:
        # A blank line is a row only of one column, and not at the end of the file.
        is_row = len(cells) == width or (width == 1 and number < last_row_number)
        if is_row and number > table.first.number:
            raise DataError(
                'found an empty row; expected "-" in a node with only defaults, no such row, or a '
                "column `node`",
                number,
            )


def _list_canonical_words(name: str) -> set[str]:
    return {item for word in list_words(name) for item in _SYNONYMOUS_WORDS.get(word, [word])}


def _is_property_word(word: str) -> bool:
    """Whether it is a unit of a rate, a synonym of a property or a misspelling of one."""
    return bool(_PROPERTY_WORD.fullmatch(word) or get_close_matches(word, _KEYS_BY_WORD, 1, 0.8))


def _find_columns(table: Table) -> dict[str, int]:
    """Skip a column such as `host`, but refuse one that may be a property under another name."""
    indexes: dict[str, int] = {}
    for index, name in table.names.items():
        words = _list_canonical_words(name)
        key = next((_KEYS_BY_WORD[word] for word in sorted(words) if word in _KEYS_BY_WORD), "")
        if not key and any(map(_is_property_word, words)):
            problem = f"found {name[:40]!r}; expected one of {_KEY_NAMES}, or no such column"
            raise DataError(problem, table.first.number, index)
        if key and (words != _list_canonical_words(key) or _MEGABYTES.search(name)):
            problem = f"found {name[:40]!r}; expected the name {key!r}, with values in that unit"
            raise DataError(problem, table.first.number, index)
        key = "node" if words in _ID_WORDS else key
        if key and indexes.setdefault(key, index) != index:
            raise DataError(f"found a second column of {key}", table.first.number, index)
    if not indexes.keys() - {"node"}:
        raise DataError(f"expected a header with at least one of {_KEY_NAMES}", table.first.number)
    return indexes


def _parse_column(key: str, block: Block, delimiter: str) -> Any:
    if key == "node":
        return _order_rows(block)
    if key == "region":
        if "" in block.cells:
            raise block.build_error(block.cells.index(""), "expected a region")
        return list(map(normalize_name, block.cells))
    minimum, maximum = _RANGES[key]
    values = parse_numbers(block, delimiter, "a number", maximum, ("", "-"))
    for position in (values < minimum).nonzero()[0].tolist():
        raise block.build_error(position, f"expected a {key} of at least {minimum:g}")
    return [None if isnan(value) else value for value in values.tolist()]


def _order_rows(block: Block) -> list[int]:
    """Return each node's row. Names that are no numbers leave the nodes in the file's order."""
    count = len(block.cells)
    if not any(map(_NUMERIC_ID.fullmatch, block.cells)):
        return list(range(count))
    rows: dict[int, int] = {}
    for row, cell in enumerate(block.cells):
        node = float(cell.replace(",", ".")) if _NUMERIC_ID.fullmatch(cell) else -1.0
        is_id = node.is_integer() and 0 <= node < count
        if not is_id or rows.setdefault(int(node), row) != row:
            raise block.build_error(row, f"expected each node id from 0 to {count - 1} once")
    return [rows[node] for node in range(count)]
