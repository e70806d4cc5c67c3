"""Read results as tables. An entry holds the results of one session's gets in one block."""

import struct
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec import Struct

from gact.arrays import IntArray
from gact.crypto.hashing import DIGEST_BYTES, ZERO_DIGEST
from gact.state import result_row
from gact.state.compiled import result_kernels

ROW_BYTES = 8 * result_row.WIDTH

# A session's window is the longest suffix of its chain within these limits. The least count
# applies at any size.
MIN_WINDOW_ENTRY_COUNT = 8
MAX_WINDOW_ENTRY_COUNT = 32
MAX_WINDOW_BYTES = 512 << 10

_ROW = struct.Struct("<7q" + f"{DIGEST_BYTES}s" * 4)


class ResultTable(Struct, frozen=True, array_like=True, gc=False):
    """One `result_row` per entry, by session and sequence, and the entries' joined columns.

    A session without a get in a block has no entry for it. An entry's results end before the first
    get whose value would exceed MAX_RESULT_BYTES, so they can be fewer than its read counts say.
    """

    rows: bytes = b""
    read_counts: bytes = b""  # little-endian uint32 per request
    value_lengths: bytes = b""  # little-endian uint32 per get; NO_VALUE marks an absent key
    values: bytes = b""  # in a simulation, those of an old block may be a DeferredBytes

    @property
    def size_bytes(self) -> int:
        return len(self.rows) + len(self.read_counts) + len(self.value_lengths) + len(self.values)

    def view_rows(self) -> IntArray:
        return np.ndarray((len(self.rows) // ROW_BYTES, result_row.WIDTH), np.int64, self.rows)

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
        columns = [np.empty(size_bytes, np.uint8) for size_bytes in sizes.tolist()]
        sources = self.read_counts, self.value_lengths, bytes(self.values)
        result_kernels.copy_columns(rows, indexes, len(rows), offsets, *sources, *columns)
        return ResultTable(rows.tobytes(), *[column.tobytes() for column in columns])


def join_tables(tables: Sequence[ResultTable]) -> ResultTable:
    """Return the entries of `tables`, which are in the order of their blocks."""
    if len(tables) == 1 and type(tables[0].values) is bytes:  # and not deferred
        return tables[0]
    joined = ResultTable(
        b"".join([table.rows for table in tables]),
        b"".join([table.read_counts for table in tables]),
        b"".join([table.value_lengths for table in tables]),
        b"".join([bytes(table.values) for table in tables]),
    )
    return joined.select_entries(joined.view_rows()[:, result_row.SESSION].argsort(kind="stable"))


class ResultEntry(Struct, frozen=True, array_like=True, gc=False):
    """The form in which an entry is hashed with BLAKE3, and stored in a snapshot."""

    first_sequence: int
    last_sequence: int
    last_request_digest: bytes
    read_counts: tuple[int, ...]  # one per request
    value_lengths: bytes
    values: bytes


class ResultWindow(Struct, frozen=True, array_like=True, gc=False):
    """The latest entries of one session's chain, as a snapshot stores them."""

    entries: tuple[ResultEntry, ...] = ()
    entry_digests: tuple[bytes, ...] = ()
    chain_digests: tuple[bytes, ...] = (ZERO_DIGEST,)  # before each entry, and after the last
    size_bytes: int = 0  # of the entries' lengths and values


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


def export_windows(tables: Sequence[ResultTable], session_count: int) -> tuple[ResultWindow, ...]:
    """`tables` are in the order of their blocks."""
    sessions: list[list[tuple[int, ResultEntry, bytes, bytes, bytes]]] = [
        [] for _ in range(session_count)
    ]
    for table in tables:
        for item in iterate_entries(table):
            sessions[item[0]].append(item)
    windows = [ResultWindow()] * session_count
    for session, items in enumerate(sessions):
        if items:
            _, entries, digests, previous_chains, chains = zip(*items, strict=True)
            size_bytes = sum([len(entry.value_lengths) + len(entry.values) for entry in entries])
            windows[session] = ResultWindow(
                entries, digests, (previous_chains[0], *chains), size_bytes
            )
    return tuple(windows)


def import_windows(windows: Sequence[ResultWindow]) -> ResultTable:
    rows = []
    for session, window in enumerate(windows):
        previous_sequence = 0
        for index, entry in enumerate(window.entries):
            sequences = entry.first_sequence, entry.last_sequence, previous_sequence
            sizes = len(entry.read_counts), len(entry.value_lengths) >> 2, len(entry.values)
            digests = window.entry_digests[index], *window.chain_digests[index : index + 2]
            rows.append(_ROW.pack(session, *sequences, *sizes, entry.last_request_digest, *digests))
            previous_sequence = entry.last_sequence
    entries = [entry for window in windows for entry in window.entries]
    counts = [count for entry in entries for count in entry.read_counts]
    return ResultTable(
        b"".join(rows),
        struct.pack(f"<{len(counts)}I", *counts),
        b"".join([entry.value_lengths for entry in entries]),
        b"".join([entry.values for entry in entries]),
    )
