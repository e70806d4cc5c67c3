"""Builds a stopped node's files from the kernel's log of its operations, with the real store."""

from collections.abc import Callable
from typing import Any, NamedTuple

from gact.core.effects import Counters, SaveCounters
from gact.faults.conditions import ActiveFault
from gact.faults.disks import apply_restart_disk
from gact.replication.messages.blocks import Proposal
from gact.replication.records import RecoveredState
from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.machine import Kernel
from gact.runtime.sim.objects import ObjectTable
from gact.storage.damage import DiskImage, capture_image, restore_image
from gact.storage.memory import MemoryDirectory
from gact.storage.signing import MemoryRegister, SigningRecord
from gact.storage.store import NodeStore

# Segments end at checkpoints only. Nodes share the frames, so longer segments cost little memory.
_SEGMENT_BYTES = 1 << 30

Operations = list[tuple[int, Any]]
"""The kind and the object of each operation."""


class Files(NamedTuple):
    """A node's data directory and signing record, all synced."""

    image: DiskImage
    signing_record: SigningRecord | None


class DiskHistory(NamedTuple):
    """What a node has done with its disk since it started on `files`, or on a new disk if None."""

    files: Files | None
    operations: Operations


def recover_files(files: Files) -> tuple[Files, RecoveredState]:
    """Run the real recovery, and return the repaired files with what they hold."""
    directory, register, _, recovered = _open_store(files)
    return Files(capture_image(directory), register.record), recovered


def build_files(history: DiskHistory) -> tuple[MemoryDirectory, MemoryRegister]:
    directory, register, store, _ = _open_store(history.files)
    pending_writes: dict[int, Callable[[], None]] = {}
    for kind, item in history.operations:
        if kind in (layout.PROPOSAL_APPENDED, layout.SAFETY_APPENDED):
            store.append(item)
        elif kind == layout.LOG_SYNCED:
            store.sync_log()
        elif kind == layout.SIGNING_SYNCED:
            store.sync_signing_record()
        elif kind == layout.REJOINED:
            store.mark_rejoined()
        elif kind == layout.CONFLICT_SAVED:
            store.save_conflict(item.finding)
        elif kind == layout.COUNTERS_SAVED:
            store.set_counters(item.counters)
            store.sync_signing_record()
        elif kind == layout.CHECKPOINT_BEGUN:
            pending_writes[id(item)] = store.begin_checkpoint(item.checkpoint, item.safety)
        else:
            pending_writes.pop(id(item))()
    store.close()
    return directory, register


def apply_crashes(
    node: int,
    history: DiskHistory,
    crashes: list[tuple[ActiveFault, DiskHistory | None]],
    seed: int,
) -> Files:
    """Return the files after each crash, which is listed with the history of its backup."""
    directory, register = build_files(history)
    for fault, backup in crashes:
        if fault.spec.kind == "power_loss":
            directory.lose_power()
        image = None
        if backup is not None:
            old_directory, old_register = build_files(backup)
            image = capture_image(old_directory)
            if fault.spec.rollback_signing_record:
                register = old_register
        apply_restart_disk(directory, fault, node, seed, image)
    return Files(capture_image(directory), register.record)


def _open_store(
    files: Files | None,
) -> tuple[MemoryDirectory, MemoryRegister, NodeStore, RecoveredState]:
    directory, register = MemoryDirectory(), MemoryRegister()
    store = NodeStore(directory, segment_bytes=_SEGMENT_BYTES, register=register)
    if files is None:
        store.initialize()
        return directory, register, store, RecoveredState()
    restore_image(directory, files.image)
    register.record = files.signing_record
    return directory, register, store, store.recover()


class Disks:
    """The disks of all nodes. A running node's is only the kernel's log and the files before it."""

    def __init__(self, kernel: Kernel, objects: ObjectTable, seed: int) -> None:
        self._kernel = kernel
        self._objects = objects
        self._seed = seed
        self._files: dict[int, Files] = {}  # at a node's last restart, while they still matter
        self._max_heights: dict[int, int] = {}  # of the proposals in those files
        self._lost_nodes: set[int] = set()  # their files are marked as not intact
        self._counters: dict[int, Counters] = {}
        self._crashes: dict[int, list[tuple[ActiveFault, DiskHistory | None]]] = {}
        self._backups: dict[int, dict[int, DiskHistory]] = {}  # by fault, then node

    def capture_backups(self, fault: ActiveFault) -> None:
        self._backups[fault.index] = {node: self._capture_backup(node) for node in fault.nodes}

    def add_crash(self, fault: ActiveFault) -> None:
        backups = self._backups.pop(fault.index, {})
        for node in fault.nodes:
            self._crashes.setdefault(node, []).append((fault, backups.get(node)))

    def recover_state(self, node: int) -> RecoveredState:
        files = apply_crashes(node, self.get_history(node), self._crashes.pop(node, []), self._seed)
        self._files[node], recovered = recover_files(files)
        self._counters[node] = recovered.counters
        proposals = [record for record in recovered.records if isinstance(record, Proposal)]
        self._max_heights[node] = max([item.header.height for item in proposals], default=0)
        (self._lost_nodes.discard if recovered.status == "intact" else self._lost_nodes.add)(node)
        process = self._kernel.arrays.processes[node]
        process["disk_count"] = process["is_compacted"] = 0
        return recovered

    def release_files(self) -> None:
        """Forget the files of a restart once a checkpoint has replaced all that they held."""
        processes, logs = self._kernel.arrays.processes, self._kernel.arrays.disk_logs
        for node in [node for node in self._files if processes["is_compacted"][node]]:
            heights = dict(logs[node, : processes["disk_count"][node], 1:].tolist())  # by kind
            is_intact = node not in self._lost_nodes or layout.REJOINED in heights
            is_replaced = heights[layout.CHECKPOINT_ENDED] >= self._max_heights[node]
            if is_intact and is_replaced and layout.SIGNING_SYNCED in heights:
                del self._files[node]

    def _capture_backup(self, node: int) -> DiskHistory:
        history, crashes = self.get_history(node), self._crashes.get(node)
        if crashes:
            return DiskHistory(apply_crashes(node, history, crashes, self._seed), [])
        return history

    def get_history(self, node: int) -> DiskHistory:
        arrays, items = self._kernel.arrays, self._objects.items
        rows = arrays.disk_logs[node, : arrays.processes["disk_count"][node]].tolist()
        operations = [(kind, items[object_id]) for object_id, kind, _ in rows]
        if node not in self._files and (counters := self._counters.get(node)):
            operations.insert(0, (layout.COUNTERS_SAVED, SaveCounters(counters)))
        return DiskHistory(self._files.get(node), operations)
