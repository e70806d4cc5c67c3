"""Performs a node's disk effects on real files, with the `slow_disk` and `full_disk` faults."""

import asyncio
import errno
import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from gact.core.effects import MarkRejoined, Persist, SaveConflict, SaveCounters
from gact.faults.conditions import FaultConditions
from gact.replication.effects import SaveCheckpoint
from gact.replication.messages.blocks import Proposal
from gact.replication.records import Checkpoint, LogRecord
from gact.storage.files import StorageError
from gact.storage.frames import EncodedValue
from gact.storage.replaced_logs import keep_replaced_log
from gact.storage.store import NodeStore
from gact.trace.journal import JournalRecorder
from gact.transport.packets import Packet

DiskEffect = Persist | SaveCheckpoint | MarkRejoined | SaveCounters | SaveConflict

MAX_UNSYNCED_RECORD_COUNT = 16
"""Bounds the records held for the trace by a node that follows the chain without voting."""

_MAX_BLOCKING_SYNC_NS = 100_000_000


class NodeDisk:
    """Appends in the event loop and syncs in threads. `on_error` receives a thread's failure.

    While `may_block` returns True and the disk is fast, it syncs in the event loop too. With
    `data_path`, the store's directory, it keeps each log that a fetched snapshot replaces.
    """

    def __init__(
        self,
        node_id: int,
        store: NodeStore,
        journal: JournalRecorder,
        *,
        checkpoint_delay_s: float,
        get_conditions: Callable[[], FaultConditions],
        on_error: Callable[[Exception], None],
        may_block: Callable[[], bool] = lambda: False,
        data_path: Path | None = None,
    ) -> None:
        self.sync_wait_ns = 0
        self.checkpoint: Checkpoint | None = None  # the last since the start
        self.received_proposal: Packet | None = None  # the log reuses its canonical encoding
        self._node_id = node_id
        self._store = store
        self._journal = journal
        self._checkpoint_delay_s = checkpoint_delay_s
        self._get_conditions = get_conditions
        self._on_error = on_error
        self._may_block = may_block
        self._data_path = data_path
        self._loop = asyncio.get_running_loop()
        self._sync_thread = ThreadPoolExecutor(1, "sync")
        self._last_sync: Future[None] = Future()
        self._last_sync.set_result(None)
        self._is_fast = True
        self._checkpoint_thread = ThreadPoolExecutor(1, "checkpoint")
        self._unsynced_records: list[LogRecord] = []
        # Only the newest waiting checkpoint is kept, so a slow disk cannot accumulate snapshots.
        self._waiting_checkpoint: Callable[[], None] | None = None
        self._is_checkpoint_scheduled = self._is_closed = False

    def perform_effect(self, effect: DiskEffect, on_synced: Callable[[], None]) -> bool:
        """Return True if later messages must wait for the call of `on_synced`."""
        if self._node_id in self._get_conditions().full_disk_nodes:
            raise StorageError(f"node {self._node_id}: {os.strerror(errno.ENOSPC)} (full_disk)")
        store = self._store
        if isinstance(effect, SaveCounters):
            store.set_counters(effect.counters)
            # A sync of the same event runs first and stores them, which leaves nothing to write.
            self._loop.call_soon(self._sync_counters)
            return False
        if isinstance(effect, MarkRejoined):
            self.start_sync(on_synced, store.mark_rejoined)
            return True
        if isinstance(effect, SaveConflict):
            self.start_sync(on_synced, partial(store.save_conflict, effect.finding))
            return True
        if isinstance(effect, Persist):
            packet, record = self.received_proposal, effect.record
            if packet is not None and packet.message is record and type(record) is Proposal:
                self.received_proposal = None
                store.append_encoded(EncodedValue(packet.body, packet.digest), record.header.height)
            else:
                store.append(record)
            self._unsynced_records.append(record)
            needs_sync = effect.sync or len(self._unsynced_records) >= MAX_UNSYNCED_RECORD_COUNT
            if needs_sync:
                self.start_sync(partial(self._record_sync, on_synced), store.sync)
            return needs_sync
        self.checkpoint = effect.checkpoint
        if effect.sync:
            self.start_sync(on_synced, partial(self._install_checkpoint, effect))
        else:
            self._waiting_checkpoint = store.begin_checkpoint(effect.checkpoint, effect.safety)
            self._schedule_checkpoint()
        return effect.sync

    def start_sync(
        self, on_synced: Callable[[], None], sync_store: Callable[[], None] | None = None
    ) -> None:
        """Sync the trace, then the store: no stored vote then lacks the inputs that caused it."""

        def sync_files() -> None:
            start_ns = time.monotonic_ns()
            self._journal.sync()
            if sync_store is not None:
                sync_store()
            duration_ns = time.monotonic_ns() - start_ns
            self.sync_wait_ns += duration_ns
            self._is_fast = duration_ns < _MAX_BLOCKING_SYNC_NS

        delay_us = self._get_conditions().fsync_delay_us.get(self._node_id, 0)
        on_done: Callable[[], object] = on_synced
        if delay_us and sync_store is not None:  # injected faults spare the trace
            on_done = partial(self._loop.call_later, delay_us / 1e6, on_synced)
        if self._is_fast and self._last_sync.done() and self._may_block():
            sync_files()  # saves two thread switches
            self._loop.call_soon(on_done)
        else:
            self._last_sync = self._submit_job(self._sync_thread, sync_files, on_done)

    def close(self) -> None:
        """Wait for the running jobs, and cancel a waiting checkpoint."""
        self._waiting_checkpoint, self._is_closed = None, True
        self._sync_thread.shutdown()
        self._checkpoint_thread.shutdown()

    def _install_checkpoint(self, effect: SaveCheckpoint) -> None:
        if self._data_path is not None and effect.replaces_votes:
            snapshot_round = effect.checkpoint.offer.anchor.round
            with self._store.hold_files():
                is_kept = keep_replaced_log(self._data_path, self._node_id, snapshot_round)
            if not is_kept:
                message = f"{self._data_path} has no space for a copy of the replaced log"
                print(f"node {self._node_id}: {message}", file=sys.stderr)
        self._store.save_checkpoint(effect.checkpoint, effect.safety)

    def _submit_job(
        self, thread: ThreadPoolExecutor, job: Callable[[], None], on_done: Callable[[], object]
    ) -> Future[None]:
        try:
            return thread.submit(self._run_job, job, on_done)
        except RuntimeError as error:  # the event loop would log it and keep the node running
            self._on_error(StorageError(f"node {self._node_id} cannot write to its disk: {error}"))
            return Future()

    def _run_job(self, job: Callable[[], None], on_done: Callable[[], object]) -> None:
        try:
            job()
        except Exception as error:
            self._loop.call_soon_threadsafe(self._on_error, error)
        else:
            self._loop.call_soon_threadsafe(on_done)

    def _sync_counters(self) -> None:
        if not self._is_closed:
            self._last_sync = self._submit_job(
                self._sync_thread, self._store.sync_signing_record, lambda: None
            )

    def _record_sync(self, on_synced: Callable[[], None]) -> None:
        records, self._unsynced_records = self._unsynced_records, []
        self._journal.record_sync(self._node_id, records)
        on_synced()

    def _schedule_checkpoint(self) -> None:
        if self._waiting_checkpoint is not None and not self._is_checkpoint_scheduled:
            self._is_checkpoint_scheduled = True
            self._loop.call_later(self._checkpoint_delay_s, self._start_checkpoint)

    def _start_checkpoint(self) -> None:
        job, self._waiting_checkpoint = self._waiting_checkpoint, None
        if job is not None:
            self._submit_job(self._checkpoint_thread, job, self._finish_checkpoint)

    def _finish_checkpoint(self) -> None:
        self._is_checkpoint_scheduled = False
        self._schedule_checkpoint()
