"""A recovery and a restore: each chooses a chain, and starts an epoch if the operator agrees."""

from collections.abc import Container, Sequence
from contextlib import ExitStack
from pathlib import Path

from gact.core.views import JOLTEON_VIEWS
from gact.errors import InputError
from gact.runtime.launcher.limits import raise_descriptor_limit
from gact.runtime.launcher.process_locks import find_process, get_node_name, hold_process_lock
from gact.standing.directory import (
    check_public_keys,
    is_one_host,
    lock_cluster,
    read_settings,
)
from gact.standing.health import find_listening_nodes, name_nodes
from gact.standing.recovery.backups import read_backups
from gact.standing.recovery.choices import execute_last_history
from gact.standing.recovery.disks import (
    STALE_STATUS,
    UNFENCED_STATUS,
    UNRECORDED_STATUS,
    create_epoch_blocks,
    read_disks,
)
from gact.standing.recovery.epochs import RecoveryResult, create_epoch
from gact.standing.recovery.rejoins import describe_rejoin_risk
from gact.standing.recovery.risks import (
    describe_dropped_commits,
    describe_risk,
    summarize_disks,
)
from gact.standing.start_checks import (
    check_latest_epoch,
)
from gact.transport.membership import (
    ClusterDirectory,
)


def recover_cluster(
    cluster: ClusterDirectory, copy_paths: Sequence[Path], accepts_loss: bool
) -> RecoveryResult:
    """`copy_paths` hold copies of the other hosts' data directories and signing records."""
    with ExitStack() as locks:
        cluster = _lock_stopped_cluster(cluster.path, locks)
        blocks = create_epoch_blocks(cluster)
        statuses, entered_round, histories, stale_nodes, voted_rounds, fenced_rounds = read_disks(
            cluster, copy_paths, blocks
        )
        kept = execute_last_history(cluster, blocks, histories, stale_nodes)
        summary = summarize_disks(statuses, kept)
        risk = describe_risk(cluster.config, statuses.count("intact"), kept, entered_round)
        if copy_paths and not risk and not is_one_host(cluster):
            risk = describe_rejoin_risk(cluster.config, fenced_rounds, kept.last_round)
        if risk:
            summary.append(risk)
        elif copy_paths or not is_one_host(cluster):
            summary.append(
                "It has each command that was acknowledged before these disks were copied, which "
                "is every command only if no host has run since its copy."
            )
        else:
            summary.append("No acknowledged command is lost.")
        holders = {item.disk.node for item in histories if kept.tip.block.digest in item.digests}
        if kept.has_conflict and holders:
            summary.append(
                f"That chain's last block is in the data of {name_nodes(holders)}. "
                "To keep another history, pass --restore for its data directories."
            )
        elif STALE_STATUS in statuses and UNRECORDED_STATUS in statuses:
            nodes = [node for node, status in enumerate(statuses) if status == UNRECORDED_STATUS]
            summary.append(
                "If a restore by an earlier release deleted the missing signing records, this "
                f"chain is the abandoned one: leave out the data of {name_nodes(nodes)}."
            )
        if stopped_nodes := {item.disk.node for item in histories if item.conflict}:
            summary.append(
                f"Keep every old disk: {name_nodes(stopped_nodes)} stopped at a conflict, so any "
                "of them may hold the last copy of an acknowledged command."
            )
        if risk and not accepts_loss:
            if UNFENCED_STATUS in statuses and not is_one_host(cluster):
                summary.append(
                    "A copy without a fence may be an old backup. Run "
                    "`gact cluster down --fence` on every host, and then copy the hosts again."
                )
            summary.append(
                "Nothing was changed. Add --from for each other host whose disks survive, "
                "or confirm with --accept-data-loss."
            )
            raise InputError("\n".join(summary))
        # A later round needs a certificate with the signature of a node whose disk is intact.
        max_round = JOLTEON_VIEWS.get_last_round(JOLTEON_VIEWS.get_view(kept.last_round) + 1)
        vote_limits = dict.fromkeys(range(len(statuses)), max_round) | voted_rounds
        epoch = cluster.membership.epoch
        return create_epoch(cluster, epoch, kept, summary, None if accepts_loss else vote_limits)


def describe_recovery_risk(cluster: ClusterDirectory, running_nodes: Container[int]) -> str | None:
    """Return why `recover_cluster` would need a confirmation or a choice on the only host."""
    blocks = create_epoch_blocks(cluster)
    disks = read_disks(cluster, (), blocks, running_nodes)
    try:
        kept = execute_last_history(cluster, blocks, disks.histories, disks.stale_nodes)
    except InputError:
        return "The disks may hold conflicting histories."
    risk = describe_risk(cluster.config, disks.statuses.count("intact"), kept, disks.entered_round)
    return risk and "\n".join([*summarize_disks(disks.statuses, kept), risk])


def restore_cluster(path: Path, backup_paths: Sequence[Path], accepts_loss: bool) -> RecoveryResult:
    """Start the new epoch from `backup_paths` alone, which may be of any one epoch."""
    with ExitStack() as locks:
        cluster = _lock_stopped_cluster(path, locks)
        statuses, source_epoch, kept = read_backups(cluster, backup_paths)
        summary = summarize_disks(statuses, kept)
        summary += filter(None, [describe_dropped_commits(kept)])
        summary.append("A restore discards every command that was acknowledged after the backups.")
        if not accepts_loss:
            summary.append("Nothing was changed. Confirm with --accept-data-loss.")
            raise InputError("\n".join(summary))
        return create_epoch(cluster, source_epoch, kept, summary)


def _lock_stopped_cluster(path: Path, stack: ExitStack) -> ClusterDirectory:
    cluster = lock_cluster(path, stack)
    raise_descriptor_limit(read_settings(cluster).spec)
    check_public_keys(cluster)
    check_latest_epoch(cluster)
    nodes = range(cluster.config.node_count)
    running_nodes = {node for node in nodes if find_process(cluster.path, get_node_name(node))}
    if running_nodes := running_nodes | find_listening_nodes(cluster, nodes):
        raise InputError(
            f"{cluster.path}: {name_nodes(running_nodes)} must be stopped; run "
            "`gact cluster down --fence` on every host before you copy their disks and recover"
        )
    for node in nodes:
        stack.enter_context(hold_process_lock(cluster.path, get_node_name(node)))
    return cluster
