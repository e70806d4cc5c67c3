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
from gact.state.snapshots import (
    SnapshotMetadata,
    SnapshotPolicy,
    decode_columns,
    decode_metadata,
    encode_snapshot,
    is_legacy_snapshot,
)
from gact.state.table import Table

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
        "_table",
        "digests",
        "results",
        "snapshot",
    )

    def __init__(
        self,
        digests: ExecutionDigests,
        snapshot: Snapshot | None,
        policy: SnapshotPolicy,
        results: ResultChains,
        table: Table | None = None,
        history: _History | Preload | None = None,
        remaining: tuple[int, int] | None = None,
    ) -> None:
        self.digests = digests
        self.snapshot = snapshot  # the latest at or below digests.height
        self.results = results
        self._policy = policy
        self._table = table
        self._history = history
        # The payload bytes and the blocks until the next snapshot.
        self._remaining = remaining or policy.scale_intervals(snapshot)

    def __deepcopy__(self, memo: object) -> "State":
        return self

    def __copy__(self) -> "State":
        return self

    def __reduce__(self) -> tuple[object, ...]:
        """Omit the table, which is large and holds addresses."""
        values = self.digests, self.snapshot, self._policy, self.results
        return State, (*values, None, self._history, self._remaining)

    def execute(
        self, block_digest: bytes, requests: RequestTable, is_legacy: bool = False
    ) -> "State":
        """Return the next block's state. `requests` are legal, and their sessions ascend.

        Legacy blocks, which form a prefix of the log, take no snapshot and the next block takes
        one. Up to there the digests name no snapshot, whichever legacy one a node has restored.
        """
        table, self._table = self._table, None
        previous, results, history = self.digests, self.results, self._history
        results_root = previous.results_root
        remaining_bytes, remaining_block_count = self._remaining
        height = previous.height + 1
        if requests:
            table = table or self._rebuild_table()
            reads = table.apply_requests(requests, MAX_RESULT_BYTES)
            results = results.add_block(height, requests, reads)
            results_root = get_root(results.tree)
            history = _History(requests, history)
            remaining_bytes -= requests.sum_column(request_row.SIZE_BYTES)
        state_digest = hash_fields("state", previous.state_digest, block_digest, results_root)
        if is_legacy or (remaining_bytes > 0 and remaining_block_count > 1):
            digests = ExecutionDigests(
                height,
                state_digest,
                results_root,
                previous.snapshot_height,
                previous.snapshot_digest,
            )
            remaining = _SNAPSHOT_DUE if is_legacy else (remaining_bytes, remaining_block_count - 1)
            return State(digests, self.snapshot, self._policy, results, table, history, remaining)
        table = table or self._rebuild_table()
        results = results.prune_history(previous.snapshot_height, height)
        chains = results.get_chain_digests(), results.last_sequences
        metadata = SnapshotMetadata(self._policy, state_digest, results_root, *chains)
        snapshot = encode_snapshot(height, block_digest, metadata, table.export_columns())
        table.bind_snapshot(snapshot)
        return State(_build_digests(snapshot, metadata), snapshot, self._policy, results, table)

    def share_snapshot(self, snapshots: MutableMapping[bytes, Snapshot]) -> None:
        """Replace a snapshot that `execute` has just taken by the equal one of `snapshots`."""
        if self.snapshot and self._table and self.snapshot.height == self.digests.height:
            self.snapshot = snapshots.setdefault(self.digests.snapshot_digest, self.snapshot)
            self._table.bind_snapshot(self.snapshot)

    def prepare_table(self) -> None:
        """Build the table now, so that the next block does not wait for it."""
        self._table = self._table or self._rebuild_table()

    def find_value_lengths(self, requests: RequestTable) -> IntArray:
        """Return the length of the value at each command's key, or 0. Nothing is executed."""
        self._table = self._table or self._rebuild_table()
        return self._table.find_value_lengths(requests)

    def _rebuild_table(self) -> Table:
        blocks = []
        history = self._history
        while isinstance(history, _History):
            blocks.append(history.requests)
            history = history.previous
        if self.snapshot is None:
            table = Table(build_preload_columns(history) if history else None)
        else:
            table = Table(decode_columns(self.snapshot))
            table.bind_snapshot(self.snapshot)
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
    return State(ExecutionDigests(), None, policy, results, history=preload)


def restore_state(content: ContentScheme, snapshot: Snapshot) -> State:
    """Return the state at `snapshot.height`. Its keys are decoded when a block needs them.

    The digests come from the chunks, so a corrupt state cannot pass as the certified one.
    """
    snapshot = replace(snapshot, chunk_digests=tuple(map(hash_bytes, snapshot.chunks)))
    metadata = decode_metadata(snapshot)
    results = restore_chains(content, metadata.chain_digests, metadata.last_sequences)
    if is_legacy_snapshot(snapshot):
        digests = ExecutionDigests(snapshot.height, metadata.state_digest, metadata.results_root)
        return State(digests, snapshot, metadata.policy, results, remaining=_SNAPSHOT_DUE)
    return State(_build_digests(snapshot, metadata), snapshot, metadata.policy, results)


def _build_digests(snapshot: Snapshot, metadata: SnapshotMetadata) -> ExecutionDigests:
    height = snapshot.height
    digest = hash_snapshot(height, snapshot.block_digest, snapshot.chunk_digests)
    return ExecutionDigests(height, metadata.state_digest, metadata.results_root, height, digest)
