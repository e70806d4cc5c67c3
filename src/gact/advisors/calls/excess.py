"""The lines of one call that exceed a node's queue. They reach its trace in packed records."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from gact.arrays import IntArray
from gact.evidence.packed_lines import MAX_LINE_COUNT, pack_lines
from gact.guard.hints import encode_omission

MAX_PACKED_BYTES = 8192
"""Per node and round interval. It holds a thousand hints that differ in one number."""


class ExcessLines:
    """No line is dropped, so the owner adds no further part of an answer while `has_lines`."""

    def __init__(self, node_count: int) -> None:
        self._node_count = node_count
        self._remaining_bytes = np.full(node_count, MAX_PACKED_BYTES)  # of the first interval
        self._offsets = np.zeros(node_count, np.int64)  # in `_lines`, of the first unpacked one
        self._lines: list[bytes] = []
        self._row_indexes: list[int] = []  # per entry of `_lines`
        self._rows: dict[bytes, int] = {}  # the index of each distinct row of copy counts by node

    @property
    def has_lines(self) -> bool:
        return bool(self._lines)

    def add_line(self, line: bytes, nodes: IntArray, copy_counts: IntArray) -> None:
        while copy_counts.any():
            row = np.zeros(self._node_count, np.int32)
            row[nodes] = run_counts = np.minimum(copy_counts, MAX_LINE_COUNT)
            copy_counts = copy_counts - run_counts
            self._lines.append(line)
            self._row_indexes.append(self._rows.setdefault(row.tobytes(), len(self._rows)))

    def take_records(self, is_new_interval: bool = False) -> Iterator[tuple[bytes, IntArray]]:
        """Yield each omission record and its nodes. A node has at most one.

        With `is_new_interval`, the record has a budget of its own, and at least one line.
        """
        row_indexes = np.array(self._row_indexes, np.int64)
        columns = np.frombuffer(b"".join(self._rows), np.int32).reshape(-1, self._node_count).T
        groups: dict[tuple[int, int, bytes], list[int]] = defaultdict(list)
        for node in np.flatnonzero(columns.any(axis=1)).tolist():
            max_bytes = MAX_PACKED_BYTES if is_new_interval else self._remaining_bytes.item(node)
            groups[max_bytes, self._offsets.item(node), columns[node].tobytes()].append(node)
        is_complete = True
        for (max_bytes, offset, _), group in groups.items():
            counts = columns[group[0]].take(row_indexes)
            indexes = offset + np.flatnonzero(counts[offset:])
            runs = ((self._lines[index], counts.item(index)) for index in indexes.tolist())
            run_count, packed = pack_lines(runs, max_bytes, min_run_count=is_new_interval)
            is_complete &= run_count == len(indexes)
            if run_count:
                self._remaining_bytes[group] -= len(packed)
                self._offsets[group] = indexes[run_count - 1] + 1
                line_count = int(counts[indexes[:run_count]].sum())
                yield encode_omission(line_count, packed), np.array(group, np.int64)
        if is_complete:
            self._lines, self._row_indexes, self._rows = [], [], {}
            self._offsets[:] = 0
