"""The lines of one call that exceed a node's queue. They reach its trace in one packed record."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from gact.arrays import IntArray
from gact.evidence.packed_lines import pack_lines
from gact.guard.hints import encode_omission

MAX_PACKED_BYTES = 8192
"""Per call and node. It holds a thousand hints that differ in a number or two."""


class ExcessLines:
    def __init__(self, node_count: int) -> None:
        self._remaining_bytes = np.full(node_count, MAX_PACKED_BYTES)
        # Consecutive lines with the same nodes and the same copy count per node.
        self._runs: list[tuple[IntArray, IntArray, list[bytes]]] = []

    def add_line(self, line: bytes, nodes: IntArray, copy_counts: IntArray) -> None:
        for run_nodes, run_counts, lines in self._runs[-1:]:
            if run_nodes is nodes and run_counts.tobytes() == copy_counts.tobytes():
                lines.append(line)
                return
        if copy_counts.any():
            self._runs.append((nodes, copy_counts, [line]))

    def take_records(self) -> Iterator[tuple[bytes, int, IntArray]]:
        """Yield each omission record, its line count and its nodes. Other lines are forgotten."""
        runs, self._runs = self._runs, []
        node_runs: dict[int, list[tuple[int, int]]] = defaultdict(list)
        for index, (nodes, copy_counts, _) in enumerate(runs):
            for node, copy_count in zip(nodes.tolist(), copy_counts.tolist(), strict=True):
                if copy_count:
                    node_runs[node].append((index, copy_count))
        groups: dict[tuple[int, tuple[tuple[int, int], ...]], list[int]] = defaultdict(list)
        for node, copies in node_runs.items():
            groups[self._remaining_bytes.item(node), tuple(copies)].append(node)
        for (max_bytes, run_copies), group in groups.items():
            lines: list[bytes] = []
            for index, copy_count in run_copies:
                lines += [line for line in runs[index][2] for _ in range(copy_count)]
            line_count, packed = pack_lines(lines, max_bytes)
            if line_count:
                self._remaining_bytes[group] -= len(packed)
                yield encode_omission(line_count, packed), line_count, np.array(group, np.int64)
