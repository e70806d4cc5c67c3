"""The mutable key-value table. Each value stays where it is: in a snapshot or in a request."""

import numpy as np

from gact.arrays import IntArray
from gact.state import key_row, request_row
from gact.state.compiled import kernels
from gact.state.digests import Snapshot
from gact.state.frozen_columns import FrozenColumns
from gact.state.key_index import KeyIndex
from gact.state.requests import RequestTable
from gact.state.snapshots import Columns
from gact.state.value_sources import Reads, ValueChunks, ValueSource, get_address


class Table:
    """Tables that start from one snapshot share its chunks, and never write to them.

    A table retains the requests since its last snapshot. That takes no memory of its own, because a
    node keeps the blocks since its last snapshot anyway.
    """

    def __init__(self, columns: Columns | None = None) -> None:
        self._index = KeyIndex()
        self._frozen: FrozenColumns | None = None
        self._frozen_request_count = 0  # of the source's payloads, those that `_frozen` includes
        if columns is not None:
            ids = self._index.resolve_ids(_describe_keys(columns))
            lengths = np.frombuffer(columns.value_lengths, "<u4").astype(np.int64)
            rows = self._index.view_rows()
            rows[ids, key_row.VALUE_LOCATION] = lengths - lengths.cumsum()
            rows[ids, key_row.VALUE_LENGTH] = lengths
        self._chunks = ValueChunks(columns.value_chunks if columns else ())
        self._source = ValueSource(self._chunks, None)

    def apply_requests(self, requests: RequestTable, max_result_bytes: int) -> Reads:
        """Execute `requests`, which are grouped by session, in order.

        A session's results end before the first value that would exceed `max_result_bytes` in all.
        """
        self._source.payloads.append(requests)
        rows = requests.rows
        ids = self._index.resolve_ids(requests)
        if self._frozen is not None:
            put_ids = np.empty_like(ids)
            put_count = kernels.select_put_ids(ids, rows, len(rows), put_ids)
            self._frozen.save_values(put_ids[:put_count])
        request_results = np.empty((len(rows), 3), np.int64)
        lengths, locations = np.empty(len(ids), np.uint32), np.empty(len(ids), np.int64)
        block = self._index.rows.items, ids, rows, len(rows), max_result_bytes
        count = kernels.apply_commands(*block, request_results, lengths, locations)
        return Reads(request_results, lengths[:count], locations[:count], self._source)

    def find_value_lengths(self, requests: RequestTable) -> IntArray:
        ids = self._index.find_ids(requests)
        return self._index.view_rows()[:, key_row.VALUE_LENGTH][ids]

    def bind_snapshot(self, snapshot: Snapshot) -> None:
        """Name the snapshot whose value column equals the table's."""
        payloads, self._source = self._source.payloads, ValueSource(self._chunks, snapshot)
        self._source.payloads += payloads

    def freeze_columns(self) -> FrozenColumns:
        """Return the current content, which later requests do not change. One can be frozen."""
        assert self._frozen is None
        self._frozen = FrozenColumns(self._index, self._chunks)
        self._frozen_request_count = len(self._source.payloads)
        return self._frozen

    def release_columns(self, snapshot: Snapshot) -> None:
        """Adopt `snapshot`, which has the frozen columns, and release the requests before it."""
        frozen, self._frozen = self._frozen, None
        assert frozen is not None
        frozen.relocate_values()
        payloads = self._source.payloads[self._frozen_request_count :]
        self._chunks = ValueChunks(tuple(frozen.value_chunks))
        self._source = ValueSource(self._chunks, snapshot)
        self._source.payloads += payloads


def _describe_keys(columns: Columns) -> RequestTable:
    """Return one request with the keys of `columns`, and without their values."""
    row = np.zeros((1, request_row.WIDTH), np.int64)
    row[0, request_row.COMMAND_COUNT] = len(columns.key_lengths) >> 1
    row[0, request_row.KEY_BYTES] = len(columns.keys)
    row[0, request_row.KEY_LENGTHS] = get_address(columns.key_lengths)
    row[0, request_row.VALUE_LENGTHS] = get_address(columns.value_lengths)
    row[0, request_row.KEYS] = get_address(columns.keys)
    return RequestTable(row, np.array([columns]))
