"""Consecutive records of the trace in memory, as columns."""

from collections.abc import Callable, Iterator, Sequence
from functools import cached_property
from itertools import pairwise
from operator import attrgetter
from typing import Any, TypeVar

import numpy as np
from numpy.typing import DTypeLike, NDArray

from gact.arrays import BoolArray, IntArray
from gact.evidence.compiled import kernels
from gact.evidence.entries import TAGS, WORD_TYPES, Entry, RecordedEvent

EntryT = TypeVar("EntryT", bound=Entry)


class Segment:
    """One row per record, sorted by node and then in the node's own order.

    The records of one evaluation are adjacent rows, and end with its `Outcome`.
    """

    def __init__(
        self,
        entries: Sequence[Entry],
        row_counts: IntArray,
        indexes: IntArray,
        values: IntArray,
        first_evaluation_indexes: IntArray,
    ) -> None:
        self.entries: Sequence[Any] = entries  # a row's tag tells the type
        self.row_counts = row_counts  # per node
        self.indexes = indexes  # per row, into `entries`
        self.values = values
        self.first_evaluation_indexes = first_evaluation_indexes  # per node
        self.row_ends = row_counts.cumsum()  # per node
        self.entry_tags = np.fromiter(map(TAGS.__getitem__, map(type, entries)), np.uint8)
        self.entry_row_counts = np.zeros(len(entries), np.int64)
        kernels.count_entry_rows(indexes, len(indexes), self.entry_row_counts)
        # The number of rows with a lower tag, per tag and one more.
        self.tag_offsets = np.zeros(len(TAGS) + 1, np.int64)
        tag_counts = np.bincount(self.entry_tags, self.entry_row_counts, len(TAGS))
        self.tag_offsets[1:] = tag_counts.cumsum()
        self._groups: dict[type, tuple[IntArray, list[Any]]] = {}

    @cached_property
    def nodes(self) -> IntArray:
        return np.arange(len(self.row_counts)).repeat(self.row_counts)

    @cached_property
    def entry_slots(self) -> IntArray:
        """By entry index, the slot of a word, or else 0."""
        columns = [self.map_entries(item, attrgetter("slot")) for item in WORD_TYPES]
        slots: IntArray = np.sum(columns, 0)
        return slots

    @cached_property
    def _rows_by_tag(self) -> list[IntArray]:
        rows, cursors = np.empty_like(self.indexes), self.tag_offsets.copy()
        kernels.sort_rows_by_tag(self.indexes, len(rows), self.entry_tags, cursors, rows)
        return self.split_by_tag(rows)

    def split_by_tag(self, column: IntArray) -> list[IntArray]:
        """`column` has a value per row, and is sorted by the rows' tags."""
        return [column[start:end] for start, end in pairwise(self.tag_offsets.tolist())]

    def find_rows(self, entry_type: type[Entry]) -> IntArray:
        return self._rows_by_tag[TAGS[entry_type]]

    def find_event_rows(self, kind: str) -> IntArray:
        rows = self.find_rows(RecordedEvent)
        is_match = self.map_entries(RecordedEvent, lambda item: item.kind == kind, np.bool_)
        return rows.compress(is_match.take(self.indexes.take(rows)))

    def select_rows(self, is_selected: BoolArray) -> IntArray:
        """Return the rows whose entry `is_selected`."""
        counts = np.bincount(self.entry_tags, self.entry_row_counts * is_selected, len(TAGS))
        count, rows = int(counts.sum()), self._rows_by_tag[counts.argmax()]
        if count == 0 or count == counts.max() == len(rows):  # nothing, or all rows of one type
            return rows[:count]
        rows = np.empty(count + 1, np.int64)
        flags = is_selected.view(np.uint8)
        return rows[: kernels.select_rows(self.indexes, len(self.indexes), flags, rows)]

    def list_entries(self, entry_type: type[EntryT]) -> list[EntryT]:
        return self._group_entries(entry_type)[1]

    def _group_entries(self, entry_type: type[EntryT]) -> tuple[IntArray, list[EntryT]]:
        if entry_type not in self._groups:
            indexes = (self.entry_tags == TAGS[entry_type]).nonzero()[0]
            self._groups[entry_type] = indexes, [self.entries[index] for index in indexes.tolist()]
        return self._groups[entry_type]

    def match_entries(self, entry_types: Sequence[type[Entry]]) -> BoolArray:
        return np.array([entry_type in entry_types for entry_type in TAGS]).take(self.entry_tags)

    def map_entries(
        self,
        entry_type: type[EntryT],
        function: Callable[[EntryT], object],
        dtype: DTypeLike = np.int64,
    ) -> NDArray[Any]:
        """Return `function` of each entry of the type, and 0 for the others, by entry index."""
        indexes, entries = self._group_entries(entry_type)
        column = np.zeros(len(self.entries), dtype)
        column[indexes] = np.fromiter(map(function, entries), dtype, len(entries))
        return column

    def select_nodes(self, is_selected: BoolArray) -> "Segment":
        if is_selected.all():
            return self
        is_row_selected = is_selected.repeat(self.row_counts)
        return Segment(
            self.entries,
            self.row_counts * is_selected,
            self.indexes[is_row_selected],
            self.values[is_row_selected],
            self.first_evaluation_indexes,
        )

    def iterate_records(self, rows: IntArray) -> Iterator[tuple[int, Any, int]]:
        """Yield the node, the entry and the value of each of `rows`."""
        entries = map(self.entries.__getitem__, self.indexes[rows].tolist())
        nodes = self.row_ends.searchsorted(rows, "right")
        return zip(nodes.tolist(), entries, self.values[rows].tolist(), strict=True)

    def slice_by_node(self, rows: IntArray) -> Iterator[tuple[int, slice]]:
        """Yield each node that has some of the ascending `rows`, with its slice of `rows`."""
        start = 0
        for node, end in enumerate(rows.searchsorted(self.row_ends).tolist()):
            if end > start:
                yield node, slice(start, end)
            start = end
