"""The replicated state machine, as a persistent value over one mutable table."""

from collections.abc import MutableMapping

from msgspec import Struct
from msgspec.structs import replace

from gact.arrays import IntArray
from gact.core.config import MAX_RESULT_BYTES, Preload
from gact.crypto.hashing import DIGEST_BYTES, hash_bytes, hash_fields
from gact.state import request_row
from gact.state.content import ContentScheme, get_root
from gact.state.digests import ExecutionDigests, Snapshot, hash_snapshot
from gact.state.preload import build_preload_columns
from gact.state.requests import RequestTable
from gact.state.result_chains import ResultChains, restore_chains
from gact.state.snapshot_builder import SnapshotBuilder
from gact.state.snapshots import (
    CHUNK_BYTES,
    FORMAT_VERSION,
    LEGACY_FORMAT_VERSION,
    SnapshotMetadata,
    SnapshotPolicy,
    decode_columns,
    decode_metadata,
    is_legacy_snapshot,
)
from gact.state.table import Table

MAX_BLOCKING_BYTES = 16 << 20
"""Larger columns are copied during the blocks that follow. Nodes must agree on these values."""
_BYTES_PER_BLOCK = 8 << 20
_BYTES_PER_PAYLOAD_BYTE = 2  # so the log grows by at most half of the snapshot meanwhile

_SNAPSHOT_DUE = (0, 0)  # as `State._remaining`


class _History(Struct, frozen=True):
    """A linked list of the non-empty blocks since the snapshot or the preload, newest first."""

    requests: RequestTable
    previous: "_History | Preload | None"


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
        "_snapshot",
        "_table",
        "digests",
        "pending_bytes",
        "results",
        "snapshot_height",
    )

    def __init__(
        self,
        digests: ExecutionDigests,
        snapshot: Snapshot | SnapshotBuilder | None,
        policy: SnapshotPolicy,
        results: ResultChains,
        remaining: tuple[int, int],
        pending_bytes: int = 0,
        history: _History | Preload | None = None,
        table: Table | None = None,
    ) -> None:
        self.digests = digests
        self.snapshot_height = snapshot.height if snapshot else -1
        # Of `snapshot`, what later blocks must copy before their digests name it.
        self.pending_bytes = pending_bytes
        self.results = results
        self._snapshot = snapshot
        self._policy = policy
        self._table = table
        self._history = history
        self._remaining = remaining  # the payload bytes and the blocks until the next snapshot

    @property
    def snapshot(self) -> Snapshot | None:
        """The latest at or below `digests.height`. If it is pending, this copies all the rest."""
        snapshot = self._snapshot
        return snapshot.finish_snapshot() if isinstance(snapshot, SnapshotBuilder) else snapshot

    def __deepcopy__(self, memo: object) -> "State":
        return self

    def __copy__(self) -> "State":
        return self

    def __reduce__(self) -> tuple[object, ...]:
        """Omit the table, which is large and holds addresses."""
        values = self.digests, self.snapshot, self._policy, self.results
        return State, (*values, self._remaining, self.pending_bytes, self._history)

    def execute(
        self, block_digest: bytes, requests: RequestTable, version: int = FORMAT_VERSION
    ) -> "State":
        """Return the next block's state. `requests` are legal, and their sessions ascend.

        `version` is the block's snapshot format. Below FORMAT_VERSION, no snapshot stays pending.
        Legacy blocks, which form a prefix of the log, take no snapshot and the next block takes
        one. Up to there the digests name no snapshot, whichever legacy one a node has restored.
        """
        table, self._table = self._table, None
        previous, results, history = self.digests, self.results, self._history
        results_root = previous.results_root
        height, payload_bytes = previous.height + 1, 0
        if requests:
            table = table or self._rebuild_table()
            reads = table.apply_requests(requests, MAX_RESULT_BYTES)
            results = results.add_block(height, requests, reads)
            results_root = get_root(results.tree)
            history = _History(requests, history)
            payload_bytes = requests.sum_column(request_row.SIZE_BYTES)
        state_digest = hash_fields("state", previous.state_digest, block_digest, results_root)
        name = previous.snapshot_height, previous.snapshot_digest
        digests = ExecutionDigests(height, state_digest, results_root, *name)
        remaining = self._remaining[0] - payload_bytes, self._remaining[1] - 1
        if version == LEGACY_FORMAT_VERSION:
            remaining = _SNAPSHOT_DUE
        state = State(
            digests,
            self._snapshot,
            self._policy,
            results,
            remaining,
            self.pending_bytes,
            history,
            table,
        )
        may_defer = version >= FORMAT_VERSION
        if state.pending_bytes:
            share_bytes = _BYTES_PER_BLOCK + _BYTES_PER_PAYLOAD_BYTE * payload_bytes
            state._continue_snapshot(share_bytes if may_defer else state.pending_bytes)
        elif min(remaining) <= 0 and version != LEGACY_FORMAT_VERSION:
            state._begin_snapshot(block_digest, may_defer)
        return state

    def build_next_chunk(self) -> bool:
        """Copy a chunk of the pending snapshot ahead of the blocks, or return False if done."""
        return isinstance(self._snapshot, SnapshotBuilder) and self._snapshot.build_next_chunk()

    def share_snapshot(self, snapshots: MutableMapping[bytes, Snapshot]) -> None:
        """Replace a snapshot that `execute` has just completed by the equal one of `snapshots`."""
        if isinstance(builder := self._snapshot, SnapshotBuilder) and self._table:
            snapshot = snapshots.setdefault(self.digests.snapshot_digest, builder.finish_snapshot())
            builder.replace_snapshot(snapshot)
            self._table.bind_snapshot(snapshot)

    def prepare_table(self) -> None:
        """Build the table now, so that the next block does not wait for it."""
        self._table = self._table or self._rebuild_table()

    def find_value_lengths(self, requests: RequestTable) -> IntArray:
        """Return the length of the value at each command's key, or 0. Nothing is executed."""
        self._table = self._table or self._rebuild_table()
        return self._table.find_value_lengths(requests)

    def _begin_snapshot(self, block_digest: bytes, may_defer: bool) -> None:
        """Only `execute` calls this and `_continue_snapshot`, before it returns the state."""
        table = self._table = self._table or self._rebuild_table()
        digests, height = self.digests, self.digests.height
        self.results = results = self.results.prune_history(digests.snapshot_height, height)
        columns = table.freeze_columns()
        is_deferred = may_defer and sum(columns.column_bytes) > MAX_BLOCKING_BYTES
        metadata = SnapshotMetadata(
            self._policy,
            digests.state_digest,
            digests.results_root,
            results.get_chain_digests(),
            results.last_sequences,
            (digests.snapshot_height, digests.snapshot_digest) if is_deferred else None,
        )
        self._snapshot = builder = SnapshotBuilder(height, block_digest, metadata, table, columns)
        self.snapshot_height, self.pending_bytes, self._history = height, builder.size_bytes, None
        self._remaining = self._policy.scale_intervals(builder.size_bytes)
        if not is_deferred:
            self._continue_snapshot(self.pending_bytes)

    def _continue_snapshot(self, size_bytes: int) -> None:
        self.pending_bytes = max(0, self.pending_bytes - size_bytes)
        if not self.pending_bytes:
            snapshot = self.snapshot
            assert snapshot is not None
            self.digests = _name_snapshot(self.digests, snapshot)
        elif isinstance(self._snapshot, SnapshotBuilder):
            self._snapshot.build_chunks(self.pending_bytes // CHUNK_BYTES)

    def _rebuild_table(self) -> Table:
        blocks = []
        history = self._history
        while isinstance(history, _History):
            blocks.append(history.requests)
            history = history.previous
        if (snapshot := self.snapshot) is None:
            table = Table(build_preload_columns(history) if history else None)
        else:
            table = Table(decode_columns(snapshot))
            table.bind_snapshot(snapshot)
        for requests in reversed(blocks):
            table.apply_requests(requests, max_result_bytes=0)
        return table


def create_genesis_state(
    content: ContentScheme,
    session_count: int,
    snapshot_interval_bytes: int,
    snapshot_interval_block_count: int,
    preload: Preload | None = None,
) -> State:
    policy = SnapshotPolicy(snapshot_interval_bytes, snapshot_interval_block_count)
    results = restore_chains(content, bytes(DIGEST_BYTES * session_count), bytes(8 * session_count))
    return State(
        ExecutionDigests(), None, policy, results, policy.scale_intervals(0), history=preload
    )


def restore_state(content: ContentScheme, snapshot: Snapshot) -> State:
    """Return the state at `snapshot.height`. Its keys are decoded when a block needs them.

    The digests come from the chunks, so a corrupt state cannot pass as the certified one.
    """
    snapshot = replace(snapshot, chunk_digests=tuple(map(hash_bytes, snapshot.chunks)))
    metadata = decode_metadata(snapshot)
    results = restore_chains(content, metadata.chain_digests, metadata.last_sequences)
    policy, size_bytes = metadata.policy, sum(map(len, snapshot.chunks))
    name = metadata.previous or ()
    digests = ExecutionDigests(snapshot.height, metadata.state_digest, metadata.results_root, *name)
    if is_legacy_snapshot(snapshot):
        return State(digests, snapshot, policy, results, _SNAPSHOT_DUE)
    remaining = policy.scale_intervals(size_bytes)
    if metadata.previous:
        return State(digests, snapshot, policy, results, remaining, pending_bytes=size_bytes)
    return State(_name_snapshot(digests, snapshot), snapshot, policy, results, remaining)


def _name_snapshot(digests: ExecutionDigests, snapshot: Snapshot) -> ExecutionDigests:
    digest = hash_snapshot(snapshot.height, snapshot.block_digest, snapshot.chunk_digests)
    return replace(digests, snapshot_height=snapshot.height, snapshot_digest=digest)
