"""Executes the history that ran last, or lists the histories for the operator to choose from."""

import shlex
from collections.abc import Sequence

from msgspec.structs import replace

from gact.consensus.restart.epochs import KeptChain, SurvivingBlocks
from gact.errors import InputError
from gact.standing.health import name_nodes
from gact.standing.recovery.disks import create_epoch_blocks, read_copy
from gact.standing.recovery.histories import (
    AmbiguousHistoryError,
    Comparison,
    DiskHistory,
    compare_histories,
    find_later_history,
    find_rolled_back_nodes,
    has_reported_conflict,
)
from gact.storage.signing import SignedRounds
from gact.transport.membership import ClusterDirectory

_MAX_GROUP_COUNT = 8  # each one reads the remaining disks again


def execute_last_history(
    cluster: ClusterDirectory,
    blocks: SurvivingBlocks,
    histories: list[DiskHistory],
    stale_nodes: list[int],
) -> KeptChain:
    """Raise InputError if the disks do not show which history ran last."""
    kept = blocks.execute_highest_chain()
    try:
        later = find_later_history(cluster.membership, blocks, kept, histories, stale_nodes)
    except AmbiguousHistoryError as error:
        raise InputError(_describe_choices(cluster, error.comparison)) from None
    if 0 < len(later) < len(histories):
        kept = execute_last_history(cluster, _merge_disks(cluster, later), later, [])
    elif not has_reported_conflict(histories, cluster.config):
        return kept
    return replace(kept, has_conflict=True)


def _merge_disks(cluster: ClusterDirectory, histories: Sequence[DiskHistory]) -> SurvivingBlocks:
    blocks = create_epoch_blocks(cluster)
    for disk in (item.disk for item in histories):
        if state := read_copy(disk, cluster.get_disk_identity(disk.node), SignedRounds()):
            blocks.add_disk(state)
    return blocks


def _group_histories(
    cluster: ClusterDirectory, histories: list[DiskHistory]
) -> list[list[DiskHistory]]:
    """Split `histories` by chain, highest first, because `--restore` keeps only the highest."""
    groups: list[list[DiskHistory]] = []
    while len(histories) > 1 and len(groups) < _MAX_GROUP_COUNT:
        blocks = _merge_disks(cluster, histories)
        comparison = compare_histories(blocks, blocks.execute_highest_chain(), histories)
        if not comparison.holders:
            break
        groups.append(comparison.holders)
        histories = comparison.conflicting + comparison.unlinked
    return groups + [[item] for item in histories]


def _describe_choices(cluster: ClusterDirectory, comparison: Comparison) -> str:
    holders, conflicting, unlinked = comparison
    lines = [
        f"The disks {'hold' if conflicting else 'may hold'} conflicting histories, and do not "
        "show which one ran last.",
        f"The highest chain is in: {_format_paths(holders)}",
    ]
    for group in _group_histories(cluster, conflicting + unlinked):
        lines.append(f"It may lack the commands of: {_format_paths(group)}")
        if nodes := find_rolled_back_nodes(group, cluster.config):
            command = ["gact", "cluster", "recover", "--directory", str(cluster.path)]
            command += [word for item in group for word in ("--restore", str(item.disk.path))]
            lines.append(
                f"  The rollback of {name_nodes(nodes)} led to these. Only if a quorum was "
                "restored together, and acknowledged commands while the highest chain's nodes were "
                f"away, discard that chain with: {shlex.join(command)} --accept-data-loss"
            )
    lines.append(
        "Nothing was changed. If a copy lacks a fence, run `gact cluster down --fence` on every "
        "host, and copy the hosts again. Otherwise, instead of --from, pass --restore for each "
        "data directory of the history to keep. That is the highest chain, unless a quorum has run "
        "without it since a rollback or a restore by version 0.2.0. Keep the other directories, "
        "which have the only copies of their commands."
    )
    return "\n".join(lines)


def _format_paths(histories: Sequence[DiskHistory]) -> str:
    return ", ".join(str(item.disk.path) for item in histories)
