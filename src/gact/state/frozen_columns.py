"""A table's content at one point, which is copied chunk by chunk while the table changes."""

from collections.abc import Iterator

import numpy as np

from gact.arrays import IntArray, allocate_bytes
from gact.state import key_row
from gact.state.compiled import kernels
from gact.state.key_index import KeyIndex
from gact.state.snapshots import CHUNK_BYTES
from gact.state.value_sources import ValueChunks

_VALUE_COLUMNS = slice(key_row.VALUE_LOCATION, key_row.VALUE_LENGTH + 1)
_BATCH_ROW_COUNT = CHUNK_BYTES // 4  # a chunk of value lengths


class FrozenColumns:
    """One put per key, in the order of their first puts.

    Keys never change and values are never overwritten in place. Copy-on-write therefore saves
    only a key's value location and length, at its first put. See journal/incremental-snapshots.md.
    """

    def __init__(self, index: KeyIndex, chunks: ValueChunks) -> None:
        self.value_chunks: list[bytes] = []  # those copied so far
        self._index, self._old_chunks = index, chunks
        self._id_count = index.id_count
        self._is_changed = np.zeros(index.id_count, np.uint8)
        self._saved: list[tuple[IntArray, IntArray]] = []  # ascending ids, and their old values
        self._length_chunks: list[bytes] = []
        key_count = index.id_count - 1
        value_bytes = int(index.view_rows()[:, key_row.VALUE_LENGTH].sum())
        self.column_bytes = 2 * key_count, 4 * key_count, index.count_key_bytes(), value_bytes

    def save_values(self, ids: IntArray) -> None:
        """Call this before puts change the keys with `ids`."""
        ids = ids[ids < self._id_count]
        ids = np.sort(ids[self._is_changed[ids] == 0])
        self._is_changed[ids] = 1
        self._saved.append((ids, self._index.view_rows()[ids, _VALUE_COLUMNS]))

    def iterate_chunks(self) -> Iterator[bytes]:
        """Yield the chunks of the four columns. No view of the index is held between two."""
        index, key_bytes = self._index, self.column_bytes[2]
        for ids in self._split_ids(CHUNK_BYTES // 2):
            yield index.view_rows()[ids, key_row.KEY_RANGE].astype("<u2").tobytes()
        for ids in self._split_ids(_BATCH_ROW_COUNT):
            lengths = self._overlay_rows(ids, key_row.VALUE_LENGTH, "<u4").tobytes()
            self._length_chunks.append(lengths)
            yield lengths
        for start in range(0, key_bytes, CHUNK_BYTES):
            yield index.copy_keys(start, min(start + CHUNK_BYTES, key_bytes))
        yield from self._iterate_values()

    def relocate_values(self) -> None:
        """Point the unchanged keys into `value_chunks`, which must be complete."""
        offset, rows = 0, self._index.view_rows()
        batches = zip(self._split_ids(_BATCH_ROW_COUNT), self._length_chunks, strict=True)
        for ids, lengths in batches:
            batch = rows[ids], self._is_changed[ids], lengths, ids.stop - ids.start
            offset = kernels.relocate_values(*batch, offset)

    def _iterate_values(self) -> Iterator[bytes]:
        remaining_bytes, addresses = self.column_bytes[3], self._old_chunks.addresses
        chunk, cursor = b"", np.zeros(3, np.int64)
        batches = zip(self._split_ids(_BATCH_ROW_COUNT), self._length_chunks, strict=True)
        for ids, lengths in batches:
            locations = self._overlay_rows(ids, key_row.VALUE_LOCATION, "<i8")
            cursor[:2] = 0
            while remaining_bytes and cursor[0] < len(locations):
                if not cursor[2]:
                    chunk = allocate_bytes(min(remaining_bytes, CHUNK_BYTES))
                values = locations, lengths, len(locations), addresses
                if kernels.export_values(*values, chunk, len(chunk), cursor):
                    remaining_bytes, cursor[2] = remaining_bytes - len(chunk), 0
                    self.value_chunks.append(chunk)
                    yield chunk

    def _split_ids(self, batch_count: int) -> Iterator[slice]:
        for start in range(1, self._id_count, batch_count):
            yield slice(start, min(start + batch_count, self._id_count))

    def _overlay_rows(self, ids: slice, column: int, item_type: str) -> IntArray:
        """Return a copy of a value column, with the saved items in place of the changed ones."""
        items: IntArray = self._index.view_rows()[ids, column].astype(item_type)
        for saved_ids, values in self._saved:
            part = slice(*saved_ids.searchsorted((ids.start, ids.stop)))
            items[saved_ids[part] - ids.start] = values[part, column - _VALUE_COLUMNS.start]
        return items
