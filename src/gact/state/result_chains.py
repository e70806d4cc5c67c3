"""A hash chain of result entries per session, under the Merkle root that headers certify."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gact.arrays import IntArray
from gact.core.config import MAX_RESULT_BYTES
from gact.crypto.hashing import DIGEST_BYTES
from gact.state import result_row
from gact.state.compiled import result_kernels
from gact.state.content import ContentScheme, count_path_bytes, list_paths
from gact.state.requests import RequestTable
from gact.state.results import (
    ROW_BYTES,
    ResultTable,
    ResultWindow,
    export_windows,
    import_windows,
    join_tables,
)
from gact.state.table import Reads


class ResultsProof(Struct, frozen=True, array_like=True):
    """For each of some sessions, a suffix of its chain, and the path from that chain's digest."""

    entries: ResultTable
    paths: bytes


class _Tables(Struct, frozen=True):
    """A linked list, newest first."""

    table: ResultTable
    previous: "_Tables | None"


class ResultChains(Struct, frozen=True, eq=False):
    """The chains after a block. Only each session's window of latest entries is provable."""

    content: ContentScheme
    tree: bytes  # its leaves are the chains' digests
    last_sequences: bytes  # int64 per session, of its latest entry
    history: _Tables  # at least the entries of all windows

    @property
    def session_count(self) -> int:
        return len(self.last_sequences) >> 3

    def add_block(self, requests: RequestTable, reads: Reads) -> "ResultChains":
        count = len(requests.rows)
        rows, counts = np.empty((count, result_row.WIDTH), np.int64), np.empty(count + 1, np.uint32)
        block = requests.rows, count, reads.request_results
        entry_count = result_kernels.build_entries(
            *block, self.tree, self.last_sequences, rows, counts
        )
        if not entry_count:
            return self
        rows, columns = rows[:entry_count], (reads.value_lengths, reads.values)
        read_counts = counts[: counts[count]].tobytes()
        self.content.hash_results(rows, read_counts, *columns)
        table = ResultTable(rows.tobytes(), read_counts, *columns)
        leaves = self.tree[: self.session_count * DIGEST_BYTES]
        return _record_entries(
            self.content, leaves, self.last_sequences, _Tables(table, self.history)
        )

    def export_windows(self) -> tuple[tuple[ResultWindow, ...], "ResultChains"]:
        """Return the windows, and equal chains that retain no other entry."""
        tables, history = self._collect_entries(np.ones(self.session_count, np.int64)), None
        for table in tables:
            history = _Tables(table, history)
        chains = replace(self, history=history or self.history)
        return export_windows(tables, self.session_count), chains

    def prove_results(self, first_sequences: IntArray) -> list[ResultsProof]:
        """Prove each window's entries that reach its session's first sequence, if that is not 0.

        A proof with more than MAX_RESULT_BYTES is split by session.
        """
        if not (tables := self._collect_entries(first_sequences)):
            return []
        entries = join_tables(tables)
        proof = self._build_proof(entries)
        if entries.size_bytes + len(proof.paths) <= MAX_RESULT_BYTES:
            return [proof]
        rows, proofs = entries.view_rows(), []
        sizes = 4 * rows[:, result_row.RESULT_COUNT] + rows[:, result_row.VALUE_BYTES]
        starts = np.flatnonzero(np.diff(rows[:, result_row.SESSION])) + 1
        for indexes in np.split(np.arange(len(rows)), starts):
            fitting_count = sizes[indexes].cumsum().searchsorted(MAX_RESULT_BYTES, "right")
            indexes[max(int(fitting_count), 1) :] ^= -1
            proofs.append(self._build_proof(entries.select_entries(indexes)))
        return proofs

    def _build_proof(self, entries: ResultTable) -> ResultsProof:
        sessions, _ = _list_leaves(entries.rows)
        return ResultsProof(entries, list_paths(self.tree, self.session_count, sessions))

    def _collect_entries(self, first_sequences: IntArray) -> list[ResultTable]:
        """Return the selected entries of each table, oldest first."""
        cursors = np.empty((len(first_sequences), 3), np.int64)
        pending_count = np.empty(1, np.int64)
        pending_count[0] = result_kernels.begin_windows(
            first_sequences, len(cursors), self.last_sequences, cursors
        )
        tables, history = [], self.history if pending_count[0] else None
        while history is not None:
            table = history.table
            indexes = np.empty(len(table.rows) // ROW_BYTES, np.int64)
            start = result_kernels.extend_windows(
                table.rows, len(indexes), cursors, pending_count, indexes
            )
            if start < len(indexes):
                tables.append(table.select_entries(indexes[start:]))
            history = history.previous if pending_count[0] else None
        return tables[::-1]


def restore_chains(content: ContentScheme, windows: Sequence[ResultWindow]) -> ResultChains:
    leaves, last_sequences = bytes(DIGEST_BYTES * len(windows)), bytes(8 * len(windows))
    return _record_entries(content, leaves, last_sequences, _Tables(import_windows(windows), None))


def verify_results(
    content: ContentScheme, proof: ResultsProof, session_count: int, results_root: bytes
) -> bool:
    """Return whether the well-formed entries of each session are consecutive ones of its chain."""
    entries = proof.entries
    rows = entries.view_rows().copy()
    content.hash_results(rows, entries.read_counts, entries.value_lengths, entries.values)
    # Each leaf is the digest of a chain with an entry, so none is an interior node of the tree.
    sessions, leaves = _list_leaves(rows.tobytes())
    return (
        len(sessions) > 0
        and len(proof.paths) == len(sessions) * count_path_bytes(session_count)
        and content.verify_paths(sessions, leaves.tobytes(), proof.paths, results_root)
    )


def _list_leaves(rows: bytes) -> tuple[IntArray, IntArray]:
    """Return the sessions of `rows`, and the chain's digest after the last row of each."""
    count = len(rows) // ROW_BYTES
    sessions, leaves = np.empty(count, np.int64), np.empty((count, 4), np.int64)
    count = result_kernels.list_leaves(rows, count, sessions, leaves)
    return sessions[:count], leaves[:count]


def _record_entries(
    content: ContentScheme,
    leaves: bytes,
    last_sequences: bytes,
    history: _Tables,
) -> ResultChains:
    next_leaves = np.frombuffer(bytearray(leaves), np.int64)
    next_sequences = np.frombuffer(bytearray(last_sequences), np.int64)
    rows = history.table.rows
    result_kernels.record_entries(rows, len(rows) // ROW_BYTES, next_leaves, next_sequences)
    tree = content.build_tree(next_leaves.tobytes())
    return ResultChains(content, tree, next_sequences.tobytes(), history)
