"""Reads the backups of `--restore`, which may be of any one epoch."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from gact.consensus.restart.epochs import (
    KeptChain,
    SurvivingBlocks,
)
from gact.errors import InputError
from gact.standing.first_start import read_initial_state
from gact.standing.recovery.disk_copies import (
    DiskCopy,
    find_epoch,
    find_node_files,
    read_cluster_id,
)
from gact.standing.recovery.disks import (
    TRUNCATED_STATUS,
    read_copy,
)
from gact.standing.recovery.risks import (
    summarize_disks,
)
from gact.storage.inspection import (
    has_log_end,
    has_store,
    was_log_complete,
)
from gact.storage.recovery import ACCEPTANCE_NAME, find_missing_heights
from gact.storage.signing import SignedRounds
from gact.transport.membership import (
    ClusterDirectory,
)


def read_backups(
    cluster: ClusterDirectory, paths: Sequence[Path]
) -> tuple[list[str], int, KeptChain]:
    """Return each node's status, the epoch of the backups, and their highest chain."""
    disks: list[DiskCopy] = []
    for root in paths:
        found = find_node_files(root, cluster)
        if found.skipped_paths:
            raise InputError(
                f"--restore {root}: {found.skipped_paths[-1]} is of an earlier epoch than its "
                "cluster directory; pass --restore for each data directory of the epoch to keep"
            )
        if not any(has_store(disk.path) for disk in found.disks):
            raise InputError(f"--restore {root}: expected data directories named by node id in it")
        if found.unreadable_paths:
            raise InputError(
                f"--restore {root}: {', '.join(map(str, found.unreadable_paths))}: empty or "
                "unreadable, and may be the latest backup. Nothing was changed. Make each one "
                "readable, or leave it out by passing --restore for each other data directory"
            )
        disks += found.disks
    cluster_id = read_cluster_id(disks, len(cluster.config.cluster_id))
    config = replace(cluster.config, cluster_id=cluster_id)
    source = ClusterDirectory(cluster.path, replace(cluster.membership, config=config))
    statuses, blocks = ["not found"] * config.node_count, None
    refusals = []  # an incomplete backup may be the latest, whatever its readable part shows
    for disk in disks:
        state = read_copy(disk, source.get_disk_identity(disk.node), SignedRounds())
        status: str = state.status if state else "unreadable"
        if status == "old" and was_log_complete(disk.path):  # as old as any backup
            status = "intact"
        if status == "intact" and not has_log_end(disk.path):
            status = TRUNCATED_STATUS
        elif state and status == "intact" and find_missing_heights(state.records, state.checkpoint):
            status = "without the checkpoint"
        if status != "intact" and not (disk.path / ACCEPTANCE_NAME).exists():
            refusals.append(f"{disk.path}: {status}")
        if statuses[disk.node] != "intact":
            statuses[disk.node] = status
        if state and blocks is None and (match := find_epoch(cluster, cluster_id, state)):
            source_epoch, shared = match
            blocks = SurvivingBlocks(shared)
            membership = replace(source.membership, epoch=source_epoch)
            with suppress(InputError):  # each backup of the epoch had this state or a later one
                blocks.add_disk(read_initial_state(ClusterDirectory(cluster.path, membership)))
        if state and blocks:
            blocks.add_disk(state)
    if blocks is None:
        raise InputError(f"--restore: no backup is readable and of an epoch of {cluster.path}")
    kept = blocks.execute_highest_chain()
    if refusals:
        message = (
            "Nothing was changed: these backups are incomplete. Leave each one out, or create an "
            f"empty file {ACCEPTANCE_NAME} in it to use its readable part. That is all of it "
            "if version 0.2.0 or earlier stopped the node before its first write after a start."
        )
        raise InputError("\n".join([*summarize_disks(statuses, kept), *refusals, message]))
    return statuses, source_epoch, kept
