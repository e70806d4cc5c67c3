"""Vectorized scans over each node's records, with state that carries across segments."""

from collections.abc import Callable
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gact.arrays import BoolArray, IntArray
from gact.checks.scanning.compiled import kernels
from gact.evidence.segment import Segment

NEVER = np.iinfo(np.int64).max
"""Later than any time or row."""


class NodeRows:
    """An ascending selection of a segment's rows. A column has one value per selected row.

    Each `last_values` argument is indexed by node. It holds the state before the segment, and is
    updated to the state after it.
    """

    def __init__(self, segment: Segment, rows: IntArray) -> None:
        self.segment = segment
        self.rows = rows
        self.indexes = segment.indexes.take(rows)
        self.bounds = np.zeros(len(segment.row_ends) + 1, np.int64)  # each node's first position
        self.bounds[1:] = rows.searchsorted(segment.row_ends)
        self._counts = self.bounds[1:] - self.bounds[:-1]
        self.present_nodes = self._counts.nonzero()[0]
        self.first_rows = self.bounds[self.present_nodes]
        self.last_rows = self.bounds[1:][self.present_nodes] - 1

    @cached_property
    def nodes(self) -> IntArray:
        return np.arange(len(self._counts)).repeat(self._counts)

    @cached_property
    def values(self) -> IntArray:
        return self.segment.values.take(self.rows)

    def shift_column(self, column: NDArray[Any], last_values: NDArray[Any]) -> NDArray[Any]:
        """Return the value in the node's previous row."""
        shifted = np.empty_like(column)
        shifted[1:] = column[:-1]
        shifted[self.first_rows] = last_values[self.present_nodes]
        last_values[self.present_nodes] = column[self.last_rows]
        return shifted

    def fill_forward(
        self, column: BoolArray | IntArray, is_set: BoolArray, last_values: IntArray
    ) -> IntArray:
        """Return the value in the node's latest row with `is_set`, which may be the row itself."""
        return self._scan_column(kernels.fill_forward, column, is_set, last_values)

    def count_since(
        self, is_counted: BoolArray | IntArray, is_reset: BoolArray, last_values: IntArray
    ) -> IntArray:
        """Return the node's running count. A reset precedes its own row's increment."""
        return self._scan_column(kernels.count_since, is_counted, is_reset, last_values)

    def accumulate_above(
        self,
        floors: IntArray,
        is_reset: BoolArray,
        last_values: IntArray,
        increments: IntArray | int = 0,
    ) -> IntArray:
        """Return the previous row's value plus the increment, or the row's floor if it is higher.

        A reset row has its floor. Without `increments`, this is the running maximum.
        """
        column = np.full(len(self.rows), increments, np.int64)
        return self._scan_column(kernels.accumulate_above, floors, is_reset, last_values, column)

    def reduce_between(
        self, other_rows: IntArray, values: IntArray | int, last_values: IntArray
    ) -> IntArray:
        """Return the largest value of the node's `other_rows` since its previous row, or 0.

        `other_rows` must ascend.
        """
        maxima = np.zeros(len(self.rows), np.int64)
        maxima[self.first_rows] = last_values[self.present_nodes]
        last_values[self.present_nodes] = 0
        if len(other_rows):
            positions, nodes = self._find_next_positions(other_rows)
            is_followed = positions < self.bounds[1:].take(nodes)
            values = np.full(len(other_rows), values)
            np.maximum.at(maxima, positions[is_followed], values[is_followed])
            np.maximum.at(last_values, nodes[~is_followed], values[~is_followed])
        return maxima

    def fill_from(self, other: "NodeRows", column: IntArray, last_values: IntArray) -> IntArray:
        """Return the value of `column` in the node's latest earlier row of `other`."""
        positions, nodes = self._find_next_positions(other.rows)
        # Each value holds from its position to the next one's, and a node's first from its start.
        order = np.concatenate((np.arange(len(last_values)), nodes)).argsort(kind="stable")
        starts = np.concatenate((self.bounds[:-1], positions))[order]
        values = np.concatenate((last_values, column))[order]
        last_values[other.present_nodes] = column[other.last_rows]
        filled: IntArray = values.repeat(np.concatenate((starts[1:], self.bounds[-1:])) - starts)
        return filled

    def _find_next_positions(self, other_rows: IntArray) -> tuple[IntArray, IntArray]:
        """Return the position of the selected row after each of `other_rows`, and their nodes."""
        positions = np.empty_like(other_rows)
        kernels.find_next_positions(
            self.rows, len(self.rows), other_rows, len(other_rows), positions
        )
        ends = other_rows.searchsorted(self.segment.row_ends)
        ends[1:] -= ends[:-1]
        return positions, np.arange(len(ends)).repeat(ends)

    def _scan_column(
        self,
        kernel: Callable[..., int],
        column: BoolArray | IntArray,
        flags: BoolArray,
        last_values: IntArray,
        *other_columns: IntArray,
    ) -> IntArray:
        """A kernel checks neither the lengths nor the types of its arrays."""
        actual = len(column), len(flags), flags.dtype.type, len(last_values), last_values.dtype.type
        expected = len(self.rows), len(self.rows), np.bool_, len(self._counts), np.int64
        if actual != expected:
            raise ValueError(f"the columns' lengths and types are {actual}, expected {expected}")
        result = column.astype(np.int64)
        kernel(
            self.bounds, len(last_values), result, flags.view(np.uint8), last_values, *other_columns
        )
        return result


def group_rows(keys: IntArray) -> tuple[IntArray, IntArray]:
    """Return the first row and the row count of each distinct key, by ascending key."""
    slots = np.zeros(2 << len(keys).bit_length(), np.int64)
    groups = np.empty((len(keys), 2), np.int64)
    groups = groups[: kernels.group_keys(keys, len(keys), slots, len(slots) - 1, groups)]
    first_rows, counts = groups[keys[groups[:, 0]].argsort()].T
    return first_rows, counts
