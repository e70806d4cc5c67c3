"""A snapshot whose chunks are copied and hashed a few at a time."""

from itertools import chain, islice

from gact.crypto.hashing import hash_bytes
from gact.state.digests import Snapshot
from gact.state.frozen_columns import FrozenColumns
from gact.state.snapshots import SnapshotMetadata, count_chunks, encode_prefix
from gact.state.table import Table


class SnapshotBuilder:
    """`columns` are the frozen ones of `table`. No result depends on when a method is called."""

    def __init__(
        self,
        height: int,
        block_digest: bytes,
        metadata: SnapshotMetadata,
        table: Table,
        columns: FrozenColumns,
    ) -> None:
        prefix = encode_prefix(metadata, columns.column_bytes)
        self.height = height
        self.size_bytes = sum(map(len, prefix)) + sum(columns.column_bytes)
        self.chunk_count = len(prefix) + sum(map(count_chunks, columns.column_bytes))
        self._block_digest = block_digest
        self._table: Table | None = table
        self._source = chain(prefix, columns.iterate_chunks())
        self._chunks: list[bytes] = []
        self._digests: list[bytes] = []
        self._snapshot: Snapshot | None = None

    def build_next_chunk(self) -> bool:
        """Return False if the snapshot was already complete."""
        if self._snapshot is not None:
            return False
        self.build_chunks(self.chunk_count - len(self._chunks) - 1)
        return True

    def build_chunks(self, max_missing_count: int) -> None:
        """Continue until at most `max_missing_count` chunks are missing."""
        if self._table is None:
            return
        count = max(0, self.chunk_count - len(self._chunks) - max_missing_count)
        for chunk in islice(self._source, count):
            self._chunks.append(chunk)
            self._digests.append(hash_bytes(chunk))
        if len(self._chunks) == self.chunk_count:
            content = tuple(self._digests), tuple(self._chunks)
            self._snapshot = Snapshot(self.height, self._block_digest, *content)
            self._table.release_columns(self._snapshot)
            self._table, self._source, self._chunks = None, chain(), []

    def finish_snapshot(self) -> Snapshot:
        self.build_chunks(0)
        assert self._snapshot is not None
        return self._snapshot

    def replace_snapshot(self, snapshot: Snapshot) -> None:
        """`snapshot` equals the finished one."""
        self._snapshot = snapshot
