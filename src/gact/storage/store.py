"""A node's stable storage: the log, the checkpoint that truncates it, and the signing record."""

import secrets
import threading
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from functools import partial

from msgspec.structs import replace

from gact.core.effects import LOST_COUNTERS, Counters
from gact.core.record_cache import RecordCache
from gact.errors import InputError
from gact.replication.records import Checkpoint, LogRecord, RecoveredState, SafetyRecord
from gact.storage.checkpoints import (
    CHECKPOINT_NAME,
    StoredCheckpoint,
    write_checkpoint,
    write_initial_checkpoint,
)
from gact.storage.conflicts import write_conflict
from gact.storage.files import Directory, Extent, File, StorageError
from gact.storage.frames import EncodedValue, encode_frame
from gact.storage.genesis import GENESIS_NAME, Genesis, write_genesis
from gact.storage.recovery import MARKER_NONCE_BYTES, recover_directory
from gact.storage.segments import (
    END_MARKER,
    StartMarker,
    bind_frame,
    encode_marker,
    encode_record,
    format_segment_name,
    list_segment_indexes,
)
from gact.storage.signing import MemoryRegister, SignedRounds, SigningRecord, SigningRegister

SEGMENT_BYTES = 4 << 20
_CHECKPOINT_STAGGER_S = 4.0
_LOG_FRAMES = RecordCache[tuple[Extent, int, int]]("log_frame")


def compute_checkpoint_delay_s(node_id: int, node_count: int) -> float:
    """Return the delay of a background checkpoint. All nodes reach one in the same round."""
    # Consecutive ids, which share a host and its disk, are spread over the whole interval.
    slot_count = min(node_count, 32)
    return _CHECKPOINT_STAGGER_S * (node_id % slot_count) / slot_count


class _UnusableFile:
    """Replaces the segment while the store is not open, and after a failure."""

    def __init__(self, reason: str) -> None:
        self._reason = reason

    def append(self, extent: Extent) -> None:
        raise StorageError(self._reason)

    def sync(self, trailer: Extent | None = None) -> None:
        raise StorageError(self._reason)

    def close(self) -> None:
        """There is no descriptor to close."""


_NOT_OPEN = _UnusableFile("the store is not open: call initialize() or recover() first")


class NodeStore:
    """Call the methods from one thread at a time. A failed log write fails all later ones."""

    __slots__ = (
        "_appended_rounds",
        "_checkpoint_count",
        "_checkpoint_lock",
        "_checkpoint_segment_index",
        "_checksum_key",
        "_closed_segments",
        "_counters",
        "_directory",
        "_file",
        "_free_bytes",
        "_genesis",
        "_identity",
        "_marker",
        "_max_height",
        "_register",
        "_replaced_indexes",
        "_saved_checkpoint_count",
        "_segment_bytes",
        "_segment_index",
        "_signing_record",
        "_spare_indexes",
        "_synced_rounds",
        "findings",
    )

    _checksum_key: bytes  # of the open segment
    _genesis: Genesis
    _marker: Extent

    def __init__(
        self,
        directory: Directory,
        identity: bytes = b"",
        segment_bytes: int = SEGMENT_BYTES,
        register: SigningRegister | None = None,
    ) -> None:
        """`identity` names the cluster and the node: another node's directory is refused.

        `register` holds the signing record. Without one, no rollback of `directory` is detected.
        """
        self._register = register or MemoryRegister(SigningRecord())
        self._signing_record: SigningRecord | None = None  # the content of the register
        self._appended_rounds = self._synced_rounds = SignedRounds()
        self._counters: Counters = ()
        self._directory = directory
        self._identity = identity
        self._segment_bytes = segment_bytes
        self._file: File = _NOT_OPEN
        self._segment_index = 0
        self._free_bytes = segment_bytes  # at or below 0, the next sync starts a new segment
        self._max_height = 0  # of the proposals in the open segment
        self._closed_segments: list[tuple[int, int]] = []  # (index, max_height), ascending
        self._replaced_indexes: list[int] = []  # of segments that a pending checkpoint replaces
        self._spare_indexes: deque[int] = deque()  # of replaced segments, whose files are reused
        self._checkpoint_segment_index = 0  # the segment that was open after the last checkpoint
        self._checkpoint_lock = threading.Lock()
        self._checkpoint_count = self._saved_checkpoint_count = 0
        self.findings: list[str] = []  # the losses and repairs of `recover`, for the node's log

    def initialize(self, initial: RecoveredState | None = None) -> None:
        """Create and open the store for a node's first start, with the `initial` of its epoch.

        The genesis record is written last, so an interrupted call leaves a lost disk.
        """
        names = self._directory.list_files()
        if GENESIS_NAME in names or CHECKPOINT_NAME in names or list_segment_indexes(names):
            raise InputError(f"the data directory already holds a store: {', '.join(names)}")
        self._genesis = Genesis(
            self._identity, secrets.token_bytes(MARKER_NONCE_BYTES), "intact", 0
        )
        self._create_segment(0)
        if initial is not None and initial.records:
            for record in initial.records:
                self.append(record)
            self.sync_log()
            write_initial_checkpoint(self._directory, initial)
        self._write_signing_record()
        write_genesis(self._directory, self._genesis)

    def recover(self, may_be_abandoned: bool = False) -> RecoveredState:
        """Repair and open the store. Everything in the result is on stable storage.

        `may_be_abandoned` says that the epoch can have two histories; see `recover_directory`.
        """
        self.close()
        self._signing_record = signed = self._register.read_record()
        signed_rounds = signed.rounds if signed else None
        recovery = recover_directory(
            self._directory, self._identity, signed_rounds, may_be_abandoned=may_be_abandoned
        )
        state = replace(recovery.state, counters=signed.counters if signed else LOST_COUNTERS)
        if state.status != "intact":
            state = replace(state, signed_round=recovery.rounds.get_last_round())
        self._appended_rounds = self._synced_rounds = recovery.rounds
        self._counters = state.counters
        *closed, (self._segment_index, last) = recovery.segments.items()
        self._closed_segments = [(index, scan.max_height) for index, scan in closed]
        self._replaced_indexes, self._spare_indexes = [], deque()
        self._checkpoint_segment_index = self._segment_index
        self._free_bytes = self._segment_bytes - last.valid_bytes
        self._max_height = last.max_height
        self._genesis, self.findings = recovery.genesis, recovery.findings
        self._set_checksum_key(last.checksum_key)
        file = self._directory.open_file(format_segment_name(self._segment_index), last.valid_bytes)
        self._file = file
        if not last.valid_bytes:
            self._append_start_marker()
        if not 0 < last.synced_bytes == last.valid_bytes:
            self.sync_log()
        self.sync_signing_record()
        if state.status == "intact" and recovery.rounds != signed_rounds:
            self.findings.append("rebuilt the signing record from the data directory")
        return state

    def append(self, record: LogRecord) -> None:
        if (encoded := _LOG_FRAMES.get_value(record)) is None:
            encoded = encode_record(record)
            if self._directory.retains_extents:
                _LOG_FRAMES.store_value(record, encoded)
        frame, size_bytes, height = encoded
        frame = bind_frame(frame, self._checksum_key, self._directory.retains_extents)
        self._append_frame((frame,), size_bytes, height)
        if type(record) is SafetyRecord:
            self._appended_rounds = self._appended_rounds.add_record(record)

    def append_encoded(self, proposal: EncodedValue, height: int) -> None:
        """Append the proposal at `height` as `append` does, without encoding or copying it."""
        header, body = proposal.build_header(self._checksum_key), proposal.body
        self._append_frame((Extent(header), Extent(body)), len(header) + len(body), height)

    def _append_frame(self, extents: tuple[Extent, ...], size_bytes: int, height: int) -> None:
        try:
            for extent in extents:
                self._file.append(extent)
        except StorageError as error:
            self._disable_writes(error)
            raise
        self._free_bytes -= size_bytes
        if height > self._max_height:
            self._max_height = height

    def sync(self) -> None:
        """Make all appended records durable, and then the signing record that reflects them.

        In the other order, a power loss of all nodes could make every directory look rolled back.
        """
        self.sync_log()
        self.sync_signing_record()

    def sync_log(self) -> None:
        file = self._file
        try:
            if self._free_bytes > 0:
                file.sync(self._marker)
            else:
                self._switch_segment()
        except StorageError as error:
            self._disable_writes(error)
            raise
        self._synced_rounds = self._appended_rounds

    def sync_signing_record(self) -> None:
        """Store the log's synced rounds and the counters. Another thread may append meanwhile.

        A node with a lost disk signs nothing, so the rounds stay valid for the original disk.
        """
        if self._genesis.status == "intact":
            self._write_signing_record()
        elif self._signing_record is not None:
            self._write_signing_record(self._signing_record.rounds)

    def _write_signing_record(self, rounds: SignedRounds | None = None) -> None:
        record = SigningRecord(rounds or self._synced_rounds, self._counters)
        if record != self._signing_record:
            self._register.write_record(record)
            self._signing_record = record

    def set_counters(self, counters: Counters) -> None:
        """They are durable after the next `sync` or `sync_signing_record`."""
        self._counters = counters

    def save_checkpoint(self, checkpoint: Checkpoint, safety: SafetyRecord) -> None:
        """Store both values atomically, then release the segments that they replace."""
        self.begin_checkpoint(checkpoint, safety)()

    def begin_checkpoint(self, checkpoint: Checkpoint, safety: SafetyRecord) -> Callable[[], None]:
        """Return the slow part of `save_checkpoint`, to be called later on any thread.

        `safety` covers all safety records appended so far. The returned function does nothing if
        a later checkpoint was saved first, or if the store was closed.
        """
        if self._free_bytes <= 0:
            self.sync_log()  # a node that only catches up never syncs, and so never ends a segment
        closed = self._closed_segments
        while closed and closed[0][1] <= checkpoint.snapshot.height:
            self._replaced_indexes.append(closed.pop(0)[0])
        stored = StoredCheckpoint(
            checkpoint, safety, closed[0][0] if closed else self._segment_index
        )
        if self._segment_index <= self._checkpoint_segment_index:
            # The log grows slowly: let a later checkpoint replace this segment.
            self._free_bytes = 0
        self._checkpoint_segment_index = self._segment_index + (self._free_bytes <= 0)
        self._checkpoint_count += 1
        return partial(self._write_checkpoint, stored, self._checkpoint_count)

    def mark_rejoined(self) -> None:
        """Make later recoveries report the status "intact"."""
        self.sync_log()
        self._write_signing_record()
        self._genesis = replace(self._genesis, status="intact")
        try:
            write_genesis(self._directory, self._genesis)
        except StorageError as error:
            self._disable_writes(error)
            raise

    def save_conflict(self, finding: str) -> None:
        self.sync()
        write_conflict(self._directory, finding)

    @contextmanager
    def hold_files(self) -> Iterator[None]:
        """Sync the log, and keep a background checkpoint from changing the files meanwhile."""
        self.sync_log()
        with self._checkpoint_lock:
            yield

    def close(self) -> None:
        """Wait for a running checkpoint write, and cancel the pending ones. This does not sync."""
        with self._checkpoint_lock:
            self._saved_checkpoint_count = self._checkpoint_count
        file, self._file = self._file, _NOT_OPEN
        file.close()

    def _write_checkpoint(self, stored: StoredCheckpoint, checkpoint_count: int) -> None:
        with self._checkpoint_lock:
            if checkpoint_count <= self._saved_checkpoint_count:
                return
            write_checkpoint(self._directory, stored)
            self._saved_checkpoint_count = checkpoint_count
            # No directory sync follows: recovery removes replaced segments if they reappear.
            while (name := self._take_spare_name()) is not None:
                self._directory.remove_file(name)
            indexes = self._replaced_indexes
            while indexes and indexes[0] < stored.first_segment:
                self._spare_indexes.append(indexes.pop(0))

    def _take_spare_name(self) -> str | None:
        try:
            return format_segment_name(self._spare_indexes.popleft())  # atomic between threads
        except IndexError:
            return None

    def _switch_segment(self) -> None:
        """The next segment is synced first, so only an incomplete copy can lack it."""
        end_marker = bind_frame(END_MARKER, self._checksum_key)
        self._closed_segments.append((self._segment_index, self._max_height))
        with closing(self._file) as file:
            self._file = _NOT_OPEN
            self._create_segment(self._segment_index + 1)
            self._file.sync()
            file.append(end_marker)
            file.sync()
        self._file.sync(self._marker)  # from now on, a missing end marker is damage

    def _create_segment(self, index: int) -> None:
        # Overwriting allocated blocks needs no commit of the file system's journal at each sync.
        name, spare_name = format_segment_name(index), self._take_spare_name()
        if spare_name is None:
            self._file = self._directory.open_file(name)
        else:
            self._file = self._directory.reuse_file(spare_name, name)
        self._directory.sync()
        self._segment_index, self._free_bytes, self._max_height = index, self._segment_bytes, 0
        self._append_start_marker()

    def _append_start_marker(self) -> None:
        marker = StartMarker(self._genesis.marker_nonce, self._segment_index)
        self._set_checksum_key(marker.derive_checksum_key())
        self._file.append(encode_frame(marker))

    def _set_checksum_key(self, key: bytes) -> None:
        marker = encode_marker(self._genesis.marker_nonce, self._segment_index)
        self._checksum_key, self._marker = key, bind_frame(marker, key)

    def _disable_writes(self, error: StorageError) -> None:
        file, self._file = self._file, _UnusableFile(str(error))
        file.close()
