"""The lines of one call that exceed a node's queue. They reach its trace in one packed record."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from gact.arrays import IntArray
from gact.evidence.packed_lines import MAX_UNPACKED_BYTES, pack_lines
from gact.guard.hints import encode_omission

MAX_PACKED_BYTES = 8192
"""Per call and node. It holds a thousand hints that differ in a number or two."""


class ExcessLines:
    def __init__(self, node_count: int) -> None:
        self._node_count = node_count
        self._remaining_bytes = np.full(node_count, MAX_PACKED_BYTES)
        self._pending_bytes = np.zeros(node_count, np.int64)
        self._lines: list[bytes] = []
        self._row_indexes: list[int] = []  # per entry of `_lines`
        self._rows: dict[bytes, int] = {}  # the index of each distinct row of copy counts by node

    def add_line(self, line: bytes, nodes: IntArray, copy_counts: IntArray) -> None:
        """Ignore the line at the nodes whose pending lines already exceed one record."""
        row = np.zeros(self._node_count, np.int32)
        row[nodes] = copy_counts
        row *= self._pending_bytes < MAX_UNPACKED_BYTES
        if row.any():
            self._pending_bytes += row * np.int64(len(line))
            self._lines.append(line)
            self._row_indexes.append(self._rows.setdefault(row.tobytes(), len(self._rows)))

    def take_records(self) -> Iterator[tuple[bytes, int, IntArray]]:
        """Yield each omission record, its line count and its nodes. Other lines are forgotten."""
        lines, row_indexes = np.array(self._lines, object), np.array(self._row_indexes, np.int64)
        columns = np.frombuffer(b"".join(self._rows), np.int32).reshape(-1, self._node_count).T
        self._lines, self._row_indexes, self._rows = [], [], {}
        self._pending_bytes[:] = 0
        groups: dict[tuple[int, bytes], list[int]] = defaultdict(list)
        for node in np.flatnonzero(columns.any(axis=1)).tolist():
            groups[self._remaining_bytes.item(node), columns[node].tobytes()].append(node)
        for (max_bytes, _), group in groups.items():
            copies = lines.repeat(columns[group[0]].take(row_indexes))
            line_count, packed = pack_lines(copies.tolist(), max_bytes)
            if line_count:
                self._remaining_bytes[group] -= len(packed)
                yield encode_omission(line_count, packed), line_count, np.array(group, np.int64)
