"""The mutable key-value table: a snapshot's values, and an overlay of those written since."""

import struct
import sys

import numpy as np
from msgspec import Struct

from gact.arrays import ByteArray, IntArray, reserve_capacity
from gact.state import request_row
from gact.state.commands import NO_VALUE
from gact.state.compiled import kernels
from gact.state.key_index import KeyIndex
from gact.state.requests import RequestTable
from gact.state.snapshots import CHUNK_BYTES, Columns

_SHARD_CHUNK_COUNT = 16
_SHARD_FIELD_COUNT = 256
_MIN_EXTENT_BYTES = 16 << 10
# The allocator can then reuse a freed extent for a snapshot chunk, and the reverse.
_MAX_EXTENT_BYTES = CHUNK_BYTES + sys.getsizeof(b"")


class Reads(Struct, frozen=True):
    """The results of a block's gets, with the columns of `ResultTable`."""

    request_results: IntArray  # per request, the counts of its gets, its results and their bytes
    value_lengths: bytes
    values: bytes


class Table:
    """Tables that start from one snapshot share its chunks, and never write to them.

    The overlay is sharded by ranges of key ids. An export frees each shard once it has passed it,
    so that the old snapshot, the overlay and the new snapshot together take twice the state's size.
    """

    def __init__(self, columns: Columns | None = None) -> None:
        self._index = KeyIndex()
        # By id: a location and a length. A positive location is an address in the overlay; any
        # other is the negated offset in the value column that `_chunks` hold.
        self._entries: IntArray = np.zeros(2, np.int64)
        self._results: ByteArray = np.zeros(0, np.uint8)
        if columns is not None:
            ids = self._index.resolve_ids(_describe_keys(columns))
            lengths = np.frombuffer(columns.value_lengths, "<u4").astype(np.int64)
            self._entries = np.zeros(2 * self._index.id_count, np.int64)
            self._entries[0::2][ids] = lengths - lengths.cumsum()
            self._entries[1::2][ids] = lengths
        self._reset_overlay(columns.value_chunks if columns else ())

    def apply_requests(self, requests: RequestTable, max_result_bytes: int) -> Reads:
        """Execute `requests`, which are grouped by session, in order.

        A session's results end before the first value that would exceed `max_result_bytes` in all.
        """
        rows = requests.rows
        ids = self._index.resolve_ids(rows)
        entries = self._entries = reserve_capacity(self._entries, 2 * self._index.id_count)
        request_results, lengths = np.zeros((len(rows), 3), np.int64), np.empty(len(ids), np.uint32)
        table = (entries, self._addresses, self._shards, self._shard_shift, len(self._extents) - 1)
        block, cursor = (ids, len(ids), rows, len(rows), max_result_bytes), np.zeros(7, np.int64)
        while True:
            output = (request_results, lengths, self._results, len(self._results))
            length = kernels.apply_commands(*table, *block, *output, cursor)
            position, *_, result_count, result_bytes = cursor.tolist()
            if length < 0:
                values = self._results[:result_bytes].tobytes()
                return Reads(request_results, lengths[:result_count].tobytes(), values)
            if length == NO_VALUE:
                value_bytes = entries.item(2 * ids.item(position) + 1)
                self._results = reserve_capacity(self._results, len(self._results) + value_bytes)
            else:
                self._add_extent(self._get_shard(ids.item(position)), length)

    def export_columns(self) -> Columns:
        """Return one put per key, in the order of the keys' first puts, and empty the overlay."""
        id_count, entries = self._index.id_count, self._entries
        lengths = entries[3 : 2 * id_count : 2]
        output = np.empty(min(int(lengths.sum()), CHUNK_BYTES), np.uint8)
        chunks, cursor = [], np.array([1, 0, 0], np.int64)
        while cursor[0] < id_count:
            if size := kernels.export_chunk(entries, id_count, self._addresses, output, cursor):
                chunks.append(output[:size].tobytes())
            for extents in self._extents[: self._get_shard(cursor.item(0))]:
                extents.clear()
        self._reset_overlay(tuple(chunks))
        key_lengths, keys = self._index.export_keys()
        return Columns(key_lengths, lengths.astype("<u4").tobytes(), keys, self._chunks)

    def _reset_overlay(self, chunks: tuple[bytes, ...]) -> None:
        self._chunks = chunks  # keeps `_addresses` valid
        addresses = map(_get_address, chunks)
        self._addresses = struct.pack(f"{len(chunks)}q", *addresses)
        id_count = self._index.id_count
        self._shard_shift = (id_count * _SHARD_CHUNK_COUNT // (len(chunks) + 1)).bit_length()
        shard_count = (id_count >> self._shard_shift) + 1
        self._shards: IntArray = np.zeros((shard_count, _SHARD_FIELD_COUNT), np.int64)
        self._extents: list[list[ByteArray]] = [[] for _ in range(shard_count)]

    def _get_shard(self, key_id: int) -> int:
        return min(key_id >> self._shard_shift, len(self._extents) - 1)

    def _add_extent(self, shard: int, value_bytes: int) -> None:
        extents = self._extents[shard]
        size_bytes = min(4 * len(extents[-1]), _MAX_EXTENT_BYTES) if extents else _MIN_EXTENT_BYTES
        extents.append(np.empty(max(size_bytes, 8 * value_bytes), np.uint8))
        address = extents[-1].ctypes.data
        self._shards[shard, :2] = address, address + len(extents[-1])


def _get_address(data: bytes | memoryview) -> int:
    return np.frombuffer(data, np.uint8).ctypes.data


def _describe_keys(columns: Columns) -> IntArray:
    """Return the row of one request with the keys of `columns`, and without their values."""
    row = np.zeros((1, request_row.WIDTH), np.int64)
    row[0, request_row.COMMAND_COUNT] = len(columns.key_lengths) >> 1
    row[0, request_row.KEY_BYTES] = len(columns.keys)
    row[0, request_row.KEY_LENGTHS] = _get_address(columns.key_lengths)
    row[0, request_row.VALUE_LENGTHS] = _get_address(columns.value_lengths)
    row[0, request_row.KEYS] = _get_address(columns.keys)
    return row
