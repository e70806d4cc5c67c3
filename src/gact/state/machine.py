"""The replicated state machine, as a persistent value over one mutable table."""

from collections.abc import Sequence
from itertools import groupby
from operator import attrgetter

from msgspec import Struct
from msgspec.structs import replace

from gact.core.config import MAX_RESULT_BYTES, Preload
from gact.crypto.hashing import hash_bytes, hash_fields
from gact.crypto.merkle import MerkleTree
from gact.state.commands import Request
from gact.state.digests import ExecutionDigests, Snapshot, hash_snapshot
from gact.state.preload import build_preload_columns
from gact.state.results import ResultEntry, ResultsProof, ResultWindow
from gact.state.snapshots import (
    SnapshotMetadata,
    SnapshotPolicy,
    decode_columns,
    decode_metadata,
    encode_snapshot,
)
from gact.state.table import Table


class _History(Struct, frozen=True):
    """A linked list of the non-empty blocks since the snapshot or the preload, newest first."""

    requests: Sequence[Request]
    previous: "_History | Preload | None"


class _Results:
    """The result windows of all sessions, and the Merkle tree over their chains."""

    __slots__ = ("tree", "windows")

    def __init__(self, windows: tuple[ResultWindow, ...]) -> None:
        self.windows = windows
        self.tree = MerkleTree([window.chain_digests[-1] for window in windows])


class State:
    """The state after one block. Its observable value never changes.

    `execute` moves the table to the new state. A state without a table rebuilds one from its
    snapshot and history when it needs it, so no state refers to another.
    """

    __slots__ = (
        "__weakref__",
        "_history",
        "_policy",
        "_remaining",
        "_results",
        "_table",
        "digests",
        "snapshot",
    )

    def __init__(
        self,
        digests: ExecutionDigests,
        snapshot: Snapshot | None,
        policy: SnapshotPolicy,
        results: _Results,
        table: Table | None = None,
        history: _History | Preload | None = None,
        remaining: tuple[int, int] | None = None,
    ) -> None:
        self.digests = digests
        self.snapshot = snapshot  # the latest at or below digests.height
        self._policy = policy
        self._results = results
        self._table = table
        self._history = history
        # The payload bytes and the blocks until the next snapshot.
        self._remaining = remaining or policy.scale_intervals(snapshot)

    def __deepcopy__(self, memo: object) -> "State":
        return self

    def __copy__(self) -> "State":
        return self

    def execute(self, block_digest: bytes, requests: Sequence[Request]) -> "State":
        """Return the next block's state. `requests` are well-formed and grouped by session."""
        table, self._table = self._table, None
        previous, results, history = self.digests, self._results, self._history
        results_root = previous.results_root
        remaining_bytes, remaining_block_count = self._remaining
        if requests:
            table = table or self._rebuild_table()
            results = _execute_requests(table, results, requests)
            results_root = results.tree.root
            history = _History(requests, history)
            remaining_bytes -= sum([request.size_bytes for request in requests])
        height = previous.height + 1
        state_digest = hash_fields("state", previous.state_digest, block_digest, results_root)
        if remaining_bytes > 0 and remaining_block_count > 1:
            digests = ExecutionDigests(
                height,
                state_digest,
                results_root,
                previous.snapshot_height,
                previous.snapshot_digest,
            )
            remaining = (remaining_bytes, remaining_block_count - 1)
            return State(digests, self.snapshot, self._policy, results, table, history, remaining)
        table = table or self._rebuild_table()
        metadata = SnapshotMetadata(self._policy, state_digest, results_root, results.windows)
        snapshot = encode_snapshot(height, block_digest, metadata, table.export_columns())
        return State(_build_digests(snapshot, metadata), snapshot, self._policy, results, table)

    def prepare_table(self) -> None:
        """Build the table now, so that the next block does not wait for it."""
        self._table = self._table or self._rebuild_table()

    def prove_results(self, session: int, first_sequence: int) -> ResultsProof | None:
        """Prove the window's entries whose `last_sequence` is at least `first_sequence`, if any."""
        results = self._results
        return results.windows[session].build_proof(first_sequence, results.tree.get_path(session))

    def list_latest_results(self) -> list[ResultEntry]:
        """Return the last entry of each session that has one."""
        return [window.entries[-1] for window in self._results.windows if window.entries]

    def _rebuild_table(self) -> Table:
        blocks = []
        history = self._history
        while isinstance(history, _History):
            blocks.append([request.commands for request in history.requests])
            history = history.previous
        if history is None:
            table = Table(decode_columns(self.snapshot) if self.snapshot else None)
        else:
            table = Table(build_preload_columns(history))
        for parts in reversed(blocks):
            table.apply_commands([parts], max_result_bytes=0)
        return table


def create_genesis_state(
    session_count: int,
    snapshot_interval_bytes: int,
    snapshot_interval_block_count: int,
    preload: Preload | None = None,
) -> State:
    policy = SnapshotPolicy(snapshot_interval_bytes, snapshot_interval_block_count)
    results = _Results((ResultWindow(),) * session_count)
    return State(ExecutionDigests(), None, policy, results, history=preload)


def restore_state(snapshot: Snapshot) -> State:
    """Return the state at `snapshot.height`. Its keys are decoded when a block needs them.

    The digests come from the chunks, so a corrupt state cannot pass as the certified one.
    """
    snapshot = replace(snapshot, chunk_digests=tuple(map(hash_bytes, snapshot.chunks)))
    metadata = decode_metadata(snapshot)
    digests = _build_digests(snapshot, metadata)
    return State(digests, snapshot, metadata.policy, _Results(metadata.windows))


def _build_digests(snapshot: Snapshot, metadata: SnapshotMetadata) -> ExecutionDigests:
    height = snapshot.height
    digest = hash_snapshot(height, snapshot.block_digest, snapshot.chunk_digests)
    return ExecutionDigests(height, metadata.state_digest, metadata.results_root, height, digest)


def _execute_requests(table: Table, results: _Results, requests: Sequence[Request]) -> _Results:
    sessions = [list(group) for _, group in groupby(requests, attrgetter("session"))]
    groups = [[request.commands for request in session_requests] for session_requests in sessions]
    session_reads = table.apply_commands(groups, MAX_RESULT_BYTES)
    windows = None
    for session_requests, reads in zip(sessions, session_reads, strict=True):
        if any(reads.read_counts):
            last = session_requests[-1]
            entry = ResultEntry(
                session_requests[0].sequence,
                last.sequence,
                last.digest,
                reads.read_counts,
                reads.value_lengths,
                reads.values,
            )
            windows = windows or list(results.windows)
            windows[last.session] = windows[last.session].add_entry(entry)
    return _Results(tuple(windows)) if windows else results
