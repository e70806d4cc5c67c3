"""Read results as tables. An entry holds the results of one session's gets in one block."""

import struct
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gact.arrays import IntArray, allocate_bytes
from gact.byte_ranges import has_ranges, join_ranges, list_ranges
from gact.crypto.hashing import DIGEST_BYTES
from gact.state import result_row
from gact.state.compiled import result_kernels

ROW_BYTES = 8 * result_row.WIDTH

# A session's window is the longest suffix of its chain within these limits. The least count
# applies at any size.
MIN_WINDOW_ENTRY_COUNT = 8
MAX_WINDOW_ENTRY_COUNT = 32
MAX_WINDOW_BYTES = 512 << 10

MAX_COPIED_BYTES = 64 << 10
"""Larger selections of stored values stay references, so that many readers need no copies."""

_ROW = struct.Struct("<7q" + f"{DIGEST_BYTES}s" * 4)


class ResultTable(Struct, frozen=True, array_like=True, gc=False):
    """One `result_row` per entry, by session and sequence, and the entries' joined columns.

    A session without a get in a block has no entry for it. An entry's results end before the first
    get whose value would exceed MAX_RESULT_BYTES, so they can be fewer than its read counts say.
    """

    rows: bytes = b""
    read_counts: bytes = b""  # little-endian uint32 per request
    value_lengths: bytes = b""  # little-endian uint32 per get; NO_VALUE marks an absent key
    values: bytes = b""  # at a node, it may be a JoinedRanges that refers to the stored values

    @property
    def size_bytes(self) -> int:
        return len(self.rows) + len(self.read_counts) + len(self.value_lengths) + len(self.values)

    def view_rows(self) -> IntArray:
        return np.ndarray((len(self.rows) // ROW_BYTES, result_row.WIDTH), np.int64, self.rows)

    def measure_results(self, indexes: IntArray) -> IntArray:
        """Return the bytes of the lengths and values of each entry at `indexes`."""
        rows = self.view_rows()
        sizes: IntArray = (
            4 * rows[indexes, result_row.RESULT_COUNT] + rows[indexes, result_row.VALUE_BYTES]
        )
        return sizes

    def copy_values(self) -> "ResultTable":
        """Return an equal table whose values are not deferred."""
        return self if type(self.values) is bytes else replace(self, values=bytes(self.values))

    def is_well_formed(self, session_count: int) -> bool:
        """The other methods and the kernels rely on this check of a received table."""
        count, remainder = divmod(len(self.rows), ROW_BYTES)
        sizes = len(self.read_counts), len(self.value_lengths), len(self.values)
        return not remainder and bool(
            result_kernels.check_entries(self.rows, count, session_count, *sizes)
        )

    def select_entries(self, indexes: IntArray) -> "ResultTable":
        """The distinct `indexes` may be inverted, as ~index, to select only that entry's digest."""
        count = len(self.rows) // ROW_BYTES
        rows, sizes = np.empty((len(indexes), result_row.WIDTH), np.int64), np.empty(3, np.int64)
        offsets = np.empty((count, 3), np.int64)
        if result_kernels.select_rows(self.rows, count, indexes, len(rows), rows, offsets, sizes):
            return self
        # Slicing takes time per entry, whereas the kernel needs a copy of all values.
        if has_ranges(self.values) and len(self.values) > MAX_COPIED_BYTES * len(rows):
            return self._slice_columns(rows, offsets[indexes.clip(0)])
        columns = list(map(allocate_bytes, sizes.tolist()))
        sources = self.read_counts, self.value_lengths, bytes(self.values) if sizes[2] else b""
        result_kernels.copy_columns(rows, indexes, len(rows), offsets, *sources, *columns)
        return ResultTable(rows.tobytes(), *columns)

    def _slice_columns(self, rows: IntArray, offsets: IntArray) -> "ResultTable":
        """Return a table of `rows`, which start at `offsets` in this table's three columns."""
        sizes = rows[:, result_row.REQUEST_COUNT : result_row.VALUE_BYTES + 1] * (4, 4, 1)
        bounds = list(zip(offsets.tolist(), (offsets + sizes).tolist(), strict=True))
        return ResultTable(
            rows.tobytes(),
            b"".join([self.read_counts[start[0] : stop[0]] for start, stop in bounds]),
            b"".join([self.value_lengths[start[1] : stop[1]] for start, stop in bounds]),
            join_ranges(
                item
                for start, stop in bounds
                for item in list_ranges(self.values, start[2], stop[2])
            ),
        )


def join_tables(tables: Sequence[ResultTable]) -> ResultTable:
    """Return the entries of `tables`, which are in the order of their blocks."""
    if len(tables) == 1:
        return tables[0]
    columns = [table.values for table in tables]
    if sum([len(column) for column in columns if has_ranges(column)]) > MAX_COPIED_BYTES:
        values = join_ranges(item for column in columns for item in list_ranges(column))
    else:
        values = b"".join(map(bytes, columns))
    joined = ResultTable(
        b"".join([table.rows for table in tables]),
        b"".join([table.read_counts for table in tables]),
        b"".join([table.value_lengths for table in tables]),
        values,
    )
    return joined.select_entries(joined.view_rows()[:, result_row.SESSION].argsort(kind="stable"))


class ResultEntry(Struct, frozen=True, array_like=True, gc=False):
    """The form in which an entry is hashed with BLAKE3."""

    first_sequence: int
    last_sequence: int
    last_request_digest: bytes
    read_counts: tuple[int, ...]  # one per request
    value_lengths: bytes
    values: bytes


def iterate_entries(table: ResultTable) -> Iterator[tuple[int, ResultEntry, bytes, bytes, bytes]]:
    """Yield each entry after its session, and with its DIGEST, PREVIOUS_CHAIN and CHAIN."""
    counts = struct.unpack(f"<{len(table.read_counts) >> 2}I", table.read_counts)
    lengths, values = table.value_lengths, bytes(table.values)
    count_end = length_end = value_end = 0
    for row in _ROW.iter_unpack(table.rows):
        session, first, last, _, request_count, result_count, value_bytes, request_digest = row[:8]
        entry = ResultEntry(
            first,
            last,
            request_digest,
            counts[count_end : (count_end := count_end + request_count)],
            lengths[length_end : (length_end := length_end + 4 * result_count)],
            values[value_end : (value_end := value_end + value_bytes)],
        )
        yield session, entry, row[8], row[9], row[10]
