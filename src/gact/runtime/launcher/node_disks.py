"""The data directories and signing records of one host's nodes: set-up, faults and deletion."""

import shutil
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

from gact.durable_files import write_durably
from gact.faults.conditions import ActiveFault
from gact.faults.disks import apply_restart_disk
from gact.replication.records import RecoveredState
from gact.storage.damage import capture_image, discard_unsynced
from gact.storage.disk import DiskDirectory
from gact.storage.signing_file import SigningFile
from gact.storage.store import NodeStore
from gact.transport.membership import ClusterDirectory

_THREAD_COUNT = 8


def initialize_disk(
    cluster: ClusterDirectory, node: int, initial: RecoveredState | None = None
) -> None:
    directory = DiskDirectory(cluster.get_data_directory(node))
    identity = cluster.get_disk_identity(node)
    with (
        closing(SigningFile(cluster.get_signing_path(node), identity)) as register,
        closing(NodeStore(directory, identity, register=register)) as store,
    ):
        store.set_counters(initial.counters if initial else ())
        store.initialize(initial)


def save_backup(cluster: ClusterDirectory, fault: ActiveFault, node: int) -> None:
    """The node must be stopped or paused."""
    backup_path = _get_backup_path(cluster, fault, node)
    shutil.rmtree(backup_path, ignore_errors=True)  # a lost host may have left a partial copy
    signing_path = cluster.get_signing_path(node)
    if fault.spec.rollback_signing_record:
        backup_path.parent.mkdir(exist_ok=True)
        shutil.copy(signing_path, backup_path.with_suffix(signing_path.suffix))
    shutil.copytree(cluster.get_data_directory(node), backup_path)


def apply_disk_fault(cluster: ClusterDirectory, fault: ActiveFault, local_nodes: range) -> None:
    """Call this after the nodes of a crash or a power loss have exited."""

    def alter_disk(node: int) -> None:
        backup_path = _get_backup_path(cluster, fault, node)
        if node in fault.nodes:
            directory = DiskDirectory(cluster.get_data_directory(node))
            if fault.spec.kind == "power_loss":
                discard_unsynced(directory)
            is_old = fault.spec.restart_disk == "old"
            backup = capture_image(DiskDirectory(backup_path)) if is_old else None
            apply_restart_disk(directory, fault, node, cluster.config.seed, backup)
            if fault.spec.rollback_signing_record:
                signing_path = cluster.get_signing_path(node)
                content = backup_path.with_suffix(signing_path.suffix).read_bytes()
                write_durably(signing_path, content, mode=0o600)
        shutil.rmtree(backup_path, ignore_errors=True)

    # Later transitions wait for this one, and each disk needs an fsync.
    with ThreadPoolExecutor(_THREAD_COUNT) as threads:
        list(threads.map(alter_disk, local_nodes))


def delete_disks(cluster: ClusterDirectory, nodes: Iterable[int]) -> None:
    for node in nodes:
        directory = cluster.get_data_directory(node)
        shutil.rmtree(directory, ignore_errors=True)
        shutil.rmtree(directory.with_suffix(".backups"), ignore_errors=True)
        cluster.get_signing_path(node).unlink(missing_ok=True)
    with suppress(OSError):  # another host's nodes may share the parent
        cluster.get_data_directory(0).parent.rmdir()


def _get_backup_path(cluster: ClusterDirectory, fault: ActiveFault, node: int) -> Path:
    return cluster.get_data_directory(node).with_suffix(".backups") / str(fault.index)
