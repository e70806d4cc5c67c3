"""The mutable key-value table. Each value stays where it is: in a snapshot or in a request."""

import numpy as np

from gact.arrays import IntArray, allocate_bytes
from gact.state import key_row, request_row
from gact.state.compiled import kernels
from gact.state.digests import Snapshot
from gact.state.key_index import KeyIndex
from gact.state.requests import RequestTable
from gact.state.snapshots import CHUNK_BYTES, Columns
from gact.state.value_sources import Reads, ValueChunks, ValueSource, get_address


class Table:
    """Tables that start from one snapshot share its chunks, and never write to them.

    A table retains the requests since its last export. That takes no memory of its own, because a
    node keeps the blocks since its last snapshot anyway.
    """

    def __init__(self, columns: Columns | None = None) -> None:
        self._index = KeyIndex()
        if columns is not None:
            ids = self._index.resolve_ids(_describe_keys(columns))
            lengths = np.frombuffer(columns.value_lengths, "<u4").astype(np.int64)
            self._index.get_column(key_row.VALUE_LOCATION)[ids] = lengths - lengths.cumsum()
            self._index.get_column(key_row.VALUE_LENGTH)[ids] = lengths
        self._replace_chunks(columns.value_chunks if columns else ())

    def apply_requests(self, requests: RequestTable, max_result_bytes: int) -> Reads:
        """Execute `requests`, which are grouped by session, in order.

        A session's results end before the first value that would exceed `max_result_bytes` in all.
        """
        self._source.payloads.append(requests)
        rows = requests.rows
        ids = self._index.resolve_ids(requests)
        request_results = np.empty((len(rows), 3), np.int64)
        lengths, locations = np.empty(len(ids), np.uint32), np.empty(len(ids), np.int64)
        block = self._index.rows, ids, rows, len(rows), max_result_bytes
        count = kernels.apply_commands(*block, request_results, lengths, locations)
        return Reads(request_results, lengths[:count], locations[:count], self._source)

    def find_value_lengths(self, requests: RequestTable) -> IntArray:
        ids = self._index.find_ids(requests)
        return self._index.get_column(key_row.VALUE_LENGTH)[ids]

    def bind_snapshot(self, snapshot: Snapshot) -> None:
        """Name the snapshot that holds the table's columns, before any further request."""
        self._source = ValueSource(self._chunks, snapshot)

    def export_columns(self) -> Columns:
        """Return one put per key, in the order of their first puts, and release the requests."""
        id_count, rows, addresses = self._index.id_count, self._index.rows, self._chunks.addresses
        lengths = self._index.get_column(key_row.VALUE_LENGTH)[1:].astype("<u4")
        chunks, cursor, remaining_bytes = [], np.array([1, 0, 0], np.int64), int(lengths.sum())
        while cursor[0] < id_count:
            chunk = allocate_bytes(min(remaining_bytes, CHUNK_BYTES))
            remaining_bytes -= kernels.export_chunk(rows, id_count, addresses, chunk, cursor)
            if chunk:
                chunks.append(chunk)
        self._replace_chunks(tuple(chunks))
        key_lengths, keys = self._index.export_keys()
        return Columns(key_lengths, lengths.tobytes(), keys, self._chunks.chunks)

    def _replace_chunks(self, chunks: tuple[bytes, ...]) -> None:
        self._chunks = ValueChunks(chunks)
        self._source = ValueSource(self._chunks, None)


def _describe_keys(columns: Columns) -> RequestTable:
    """Return one request with the keys of `columns`, and without their values."""
    row = np.zeros((1, request_row.WIDTH), np.int64)
    row[0, request_row.COMMAND_COUNT] = len(columns.key_lengths) >> 1
    row[0, request_row.KEY_BYTES] = len(columns.keys)
    row[0, request_row.KEY_LENGTHS] = get_address(columns.key_lengths)
    row[0, request_row.VALUE_LENGTHS] = get_address(columns.value_lengths)
    row[0, request_row.KEYS] = get_address(columns.keys)
    return RequestTable(row, np.array([columns]))
