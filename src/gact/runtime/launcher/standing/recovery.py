"""`gact cluster recover`: starts a new epoch of a standing cluster from its disks or its backups.

The files of the new epoch are written beside the old ones, which never change. Replacing
`cluster.json` is the last step, so an interrupted recovery has no effect and can be repeated.
"""

import os
import shutil
from collections import defaultdict
from collections.abc import Container, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from gact.consensus.records import RecoveredState, SafetyRecord
from gact.consensus.restart.epochs import (
    KeptChain,
    SurvivingBlocks,
    build_epoch_checkpoint,
    build_initial_state,
    count_guaranteed_copies,
)
from gact.consensus.shared import SharedWork
from gact.core.views import get_last_round, get_view
from gact.durable_files import sync_path
from gact.errors import InputError
from gact.runtime.launcher.limits import raise_descriptor_limit
from gact.runtime.launcher.ports import is_local_address
from gact.runtime.launcher.process_locks import find_process, get_node_name, hold_process_lock
from gact.runtime.launcher.provisioning import name_data_root
from gact.runtime.launcher.standing.directory import (
    PREVIOUS_MEMBERSHIP_FILE,
    check_public_keys,
    is_one_host,
    lock_cluster,
    read_settings,
)
from gact.runtime.launcher.standing.disk_copies import (
    DiskCopy,
    find_epoch,
    find_node_files,
    find_own_nodes,
    list_cluster_files,
    read_cluster_id,
)
from gact.runtime.launcher.standing.fences import has_epoch_fence, has_fence
from gact.runtime.launcher.standing.first_start import (
    compute_rounds,
    initialize_epoch_disk,
    read_initial_state,
)
from gact.runtime.launcher.standing.health import find_listening_nodes, name_nodes
from gact.runtime.launcher.standing.histories import (
    DiskHistory,
    collect_block_digests,
    find_later_history,
)
from gact.runtime.launcher.standing.rejoins import describe_rejoin_risk
from gact.runtime.launcher.standing.start_checks import (
    EPOCH_MEMBERSHIP_FILE,
    check_latest_epoch,
    mark_epoch_usable,
    predates_signing_record,
)
from gact.runtime.launcher.standing.vote_limits import write_vote_limits
from gact.spec.node_sets import format_node_set
from gact.storage.checkpoints import write_initial_checkpoint
from gact.storage.disk import DiskDirectory
from gact.storage.files import StorageError
from gact.storage.inspection import (
    has_log_end,
    has_store,
    read_disk,
    read_identity,
    was_log_complete,
)
from gact.storage.recovery import has_unrecorded_votes
from gact.storage.signing import SignedRounds
from gact.storage.signing_file import read_signing_record
from gact.trace.kept_blocks import build_chain_block, read_kept_blocks, write_kept_blocks
from gact.transport.membership import (
    ClusterDirectory,
    create_key,
    write_membership,
    write_membership_file,
)

_STALE_STATUS = "behind the node's own votes"
_UNRECORDED_STATUS = "without a signing record"
_TRUNCATED_STATUS = "without the end of the log"
_ACCEPTANCE_FILE = "accept-incomplete"
_UNFENCED_STATUS = "copied before `down --fence`"


class RecoveryResult(Struct, frozen=True):
    summary: list[str]
    cluster: ClusterDirectory  # of the new epoch
    needs_first_start: bool


class _DiskSummary(NamedTuple):
    statuses: list[str]  # each node's best
    entered_round: int  # the highest that a signing record shows
    histories: list[DiskHistory]
    stale_nodes: list[int]
    voted_rounds: dict[int, int]  # of the intact disks, by node
    fenced_rounds: dict[int, int]  # that the intact disks had entered when they stopped, by node


def recover_cluster(
    cluster: ClusterDirectory, copy_paths: Sequence[Path], accepts_loss: bool
) -> RecoveryResult:
    """`copy_paths` hold copies of the other hosts' data directories and signing records."""
    with ExitStack() as locks:
        cluster = _lock_stopped_cluster(cluster.path, locks)
        blocks = _create_epoch_blocks(cluster)
        statuses, entered_round, histories, stale_nodes, voted_rounds, fenced_rounds = _read_disks(
            cluster, copy_paths, blocks
        )
        kept = _execute_last_history(cluster, blocks, histories, stale_nodes)
        summary = _summarize_disks(statuses, kept)
        risk = _describe_risk(cluster, statuses.count("intact"), kept, entered_round)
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
        elif _STALE_STATUS in statuses and _UNRECORDED_STATUS in statuses:
            nodes = [node for node, status in enumerate(statuses) if status == _UNRECORDED_STATUS]
            summary.append(
                "If a restore by an earlier release deleted the missing signing records, this "
                f"chain is the abandoned one: leave out the data of {name_nodes(nodes)}."
            )
        if risk and not accepts_loss:
            if _UNFENCED_STATUS in statuses and not is_one_host(cluster):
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
        max_round = get_last_round(get_view(kept.last_round) + 1)
        vote_limits = dict.fromkeys(range(len(statuses)), max_round) | voted_rounds
        epoch = cluster.membership.epoch
        return _create_epoch(cluster, epoch, kept, summary, None if accepts_loss else vote_limits)


def describe_recovery_risk(cluster: ClusterDirectory, running_nodes: Container[int]) -> str | None:
    """Return why `recover_cluster` would need a confirmation or a choice on the only host."""
    blocks = _create_epoch_blocks(cluster)
    disks = _read_disks(cluster, (), blocks, running_nodes)
    try:
        kept = _execute_last_history(cluster, blocks, disks.histories, disks.stale_nodes)
    except InputError:
        return "The disks may hold conflicting histories."
    risk = _describe_risk(cluster, disks.statuses.count("intact"), kept, disks.entered_round)
    return risk and "\n".join([*_summarize_disks(disks.statuses, kept), risk])


def restore_cluster(path: Path, backup_paths: Sequence[Path], accepts_loss: bool) -> RecoveryResult:
    """Start the new epoch from `backup_paths` alone, which may be of any one epoch."""
    with ExitStack() as locks:
        cluster = _lock_stopped_cluster(path, locks)
        statuses, source_epoch, kept = _read_backups(cluster, backup_paths)
        summary = _summarize_disks(statuses, kept)
        summary += filter(None, [_describe_dropped_commits(kept)])
        summary.append("A restore discards every command that was acknowledged after the backups.")
        if not accepts_loss:
            summary.append("Nothing was changed. Confirm with --accept-data-loss.")
            raise InputError("\n".join(summary))
        return _create_epoch(cluster, source_epoch, kept, summary)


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


def _create_epoch_blocks(cluster: ClusterDirectory) -> SurvivingBlocks:
    blocks = SurvivingBlocks(SharedWork(cluster.config, cluster.membership.create_scheme()))
    with suppress(InputError):  # each disk of the epoch has this state or a later one
        blocks.add_disk(read_initial_state(cluster))
    return blocks


def _execute_last_history(
    cluster: ClusterDirectory,
    blocks: SurvivingBlocks,
    histories: list[DiskHistory],
    stale_nodes: list[int],
) -> KeptChain:
    kept = blocks.execute_highest_chain()
    later = find_later_history(cluster.membership, blocks, kept, histories, stale_nodes)
    if not 0 < len(later) < len(histories):
        return kept
    blocks = _create_epoch_blocks(cluster)
    for disk in (item.disk for item in later):
        blocks.add_disk(read_disk(disk.path, cluster.get_disk_identity(disk.node), SignedRounds()))
    return replace(_execute_last_history(cluster, blocks, later, []), has_conflict=True)


def _read_disks(
    cluster: ClusterDirectory,
    copy_paths: Sequence[Path],
    blocks: SurvivingBlocks,
    running_nodes: Container[int] = (),
) -> _DiskSummary:
    """Add every readable disk to `blocks`. Those of `running_nodes` are current, but change."""
    files = list_cluster_files(cluster)
    for root in copy_paths:
        found = find_node_files(root, cluster)
        disks = [
            disk
            for disk in found.disks
            if read_identity(disk.path) in (None, cluster.get_disk_identity(disk.node))
        ]
        paths = found.signing_paths
        is_fenced = any(has_epoch_fence(cluster, path) for path in paths)
        if not (disks or is_fenced or _read_signed_rounds(cluster, paths)):
            raise InputError(
                f"--from {root}: it holds no data directory or signing record of {cluster.path}, "
                f"which is in epoch {cluster.membership.epoch}"
            )
        files.disks.extend(disks)
        files.signing_paths.extend(found.signing_paths)
    signed_rounds = _read_signed_rounds(cluster, files.signing_paths)
    current_paths = _list_current_paths(cluster, files.signing_paths)
    current_rounds = _read_signed_rounds(cluster, current_paths)
    statuses = ["not found"] * cluster.config.node_count
    voted_rounds: dict[int, int] = {}  # of the intact disks
    histories = []
    original_nodes: set[int] = set()  # whose intact disks are not copies
    for disk in files.disks:
        signed = signed_rounds.get(disk.node)
        state = _read_copy(disk, cluster.get_disk_identity(disk.node), signed or SignedRounds())
        status: str = state.status if state else "unreadable"
        if status == "intact" and disk.is_stale:
            status = "copied from another host"
        elif state and status == "intact" and _hides_truncation(disk, state):
            status = _TRUNCATED_STATUS
        elif status == "intact" and not (
            disk.node in current_rounds or _needs_no_record(cluster, disk, current_paths)
        ):
            is_fenced = any(path.stem == str(disk.node) for path in current_paths)
            status = _UNRECORDED_STATUS if is_fenced and not signed else _UNFENCED_STATUS
        elif state and status == "intact" and (current := current_rounds.get(disk.node)):
            is_ahead = has_unrecorded_votes(state.records, current)
            status = _UNRECORDED_STATUS if is_ahead and disk.node not in running_nodes else status
        if statuses[disk.node] != "intact":
            statuses[disk.node] = status
        if state:
            blocks.add_disk(state)
            digests = collect_block_digests(state)
            histories.append(DiskHistory(disk, digests, status == "intact"))
        if state and status == "intact":
            stored = [item.voted_round for item in state.records if isinstance(item, SafetyRecord)]
            voted_rounds[disk.node] = max([voted_rounds.get(disk.node, 0), *stored])
            current_rounds.setdefault(disk.node, compute_rounds(state))  # if it needs no record
            if disk.path == cluster.get_data_directory(disk.node):
                original_nodes.add(disk.node)
    stale_nodes = [
        node
        for node, round_number in blocks.find_last_vote_rounds().items()
        if voted_rounds.get(node, round_number) < round_number and node not in running_nodes
    ]
    # A stale disk that its node would start from is one of the f faults that a quorum tolerates.
    # A stale copy is not: its node may be correct, and have run since.
    is_tolerable = len(stale_nodes) <= cluster.config.f
    for node in stale_nodes:
        if not (is_tolerable and node in original_nodes):
            statuses[node] = _STALE_STATUS
            del voted_rounds[node]
    entered_round = max((item.entered_round for item in signed_rounds.values()), default=0)
    fenced_rounds = {node: current_rounds[node].entered_round for node in voted_rounds}
    return _DiskSummary(
        statuses, entered_round, histories, stale_nodes, voted_rounds, fenced_rounds
    )


def _hides_truncation(disk: DiskCopy, state: RecoveredState) -> bool:
    """Return whether only the checkpoint's vote, the first record, satisfies the signing record."""
    rounds = [item.voted_round for item in state.records if isinstance(item, SafetyRecord)]
    is_log_behind = state.checkpoint is not None and rounds[0] > max(rounds[1:], default=0)
    return is_log_behind and not has_log_end(disk.path)


def _list_current_paths(cluster: ClusterDirectory, signing_paths: Sequence[Path]) -> list[Path]:
    """Return the signing records after which their nodes have signed nothing.

    A copy without a fence equals a backup of a host that has run again. Only this host's own
    records need none, until the operator has fenced any host. The only host of a cluster can remove
    its fences, so their copies show nothing.
    """
    own_paths = list_cluster_files(cluster).signing_paths
    if is_one_host(cluster):
        return own_paths
    fenced_paths = [path for path in signing_paths if has_epoch_fence(cluster, path)]
    if fenced_paths or any(map(has_fence, own_paths)):
        return fenced_paths
    hosts = [endpoint.host for endpoint in cluster.membership.endpoints]
    local_hosts = set(filter(is_local_address, set(hosts)))
    nodes = (node for node in find_own_nodes(cluster) if hosts[node] in local_hosts)
    return list(map(cluster.get_signing_path, nodes))


def _needs_no_record(cluster: ClusterDirectory, disk: DiskCopy, current_paths: list[Path]) -> bool:
    return (
        disk.path == cluster.get_data_directory(disk.node)
        and cluster.get_signing_path(disk.node) in current_paths
        and predates_signing_record(cluster, disk.node)
    )


def _read_signed_rounds(
    cluster: ClusterDirectory, paths: Sequence[Path]
) -> dict[int, SignedRounds]:
    """Merge each node's readable signing records and fences of the current epoch."""
    nodes_by_name = {str(node): node for node in range(cluster.config.node_count)}
    rounds: dict[int, SignedRounds] = {}
    for path in paths:
        if (node := nodes_by_name.get(path.stem)) is not None:
            with suppress(InputError, StorageError):
                if record := read_signing_record(path, cluster.get_disk_identity(node)):
                    rounds[node] = record.rounds.merge(rounds.get(node, record.rounds))
    return rounds


def _read_copy(disk: DiskCopy, identity: bytes, signed: SignedRounds) -> RecoveredState | None:
    with suppress(InputError, StorageError):
        return read_disk(disk.path, identity, signed)
    return None


def _read_backups(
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
        disks += found.disks
    cluster_id = read_cluster_id(disks, len(cluster.config.cluster_id))
    config = replace(cluster.config, cluster_id=cluster_id)
    source = ClusterDirectory(cluster.path, replace(cluster.membership, config=config))
    statuses, blocks = ["not found"] * config.node_count, None
    refusals = []  # an incomplete backup may be the latest, whatever its readable part shows
    for disk in disks:
        state = _read_copy(disk, source.get_disk_identity(disk.node), SignedRounds())
        status: str = state.status if state else "unreadable"
        if status == "old" and was_log_complete(disk.path):  # as old as any backup
            status = "intact"
        if status == "intact" and not has_log_end(disk.path):
            status = _TRUNCATED_STATUS
        elif state and status == "intact" and _lacks_checkpoint(state):
            status = "without the checkpoint"
        if status != "intact" and not (disk.path / _ACCEPTANCE_FILE).exists():
            refusals.append(f"{disk.path}: {status}")
        if statuses[disk.node] != "intact":
            statuses[disk.node] = status
        if state and blocks is None and (match := find_epoch(cluster, cluster_id, state)):
            source_epoch, shared = match
            blocks = SurvivingBlocks(shared)
        if state and blocks:
            blocks.add_disk(state)
    if blocks is None:
        raise InputError(f"--restore: no backup is readable and of an epoch of {cluster.path}")
    kept = blocks.execute_highest_chain()
    if refusals:
        message = (
            "Nothing was changed: these backups are incomplete. Leave each one out, or create an "
            f"empty file {_ACCEPTANCE_FILE} in it to use its readable part. That is all of it "
            "if version 0.2.0 or earlier stopped the node before its first write after a start."
        )
        raise InputError("\n".join([*_summarize_disks(statuses, kept), *refusals, message]))
    return statuses, source_epoch, kept


def _lacks_checkpoint(state: RecoveredState) -> bool:
    """A proposal is stored after its parent, or after a checkpoint that replaces the parent."""
    heights = {item.header.height for item in state.records if not isinstance(item, SafetyRecord)}
    first_height = state.checkpoint.snapshot.height + 1 if state.checkpoint else 1
    return any(height > first_height and height - 1 not in heights for height in heights)


def _summarize_disks(statuses: list[str], kept: KeptChain) -> list[str]:
    nodes_by_status = defaultdict(list)
    for node, status in enumerate(statuses):
        nodes_by_status[status].append(node)
    groups = (f"{status}: {format_node_set(nodes)}" for status, nodes in nodes_by_status.items())
    header = kept.tip.block.header
    return [
        f"Disks by node: {'; '.join(groups)}.",
        f"The highest certified chain has {header.height} blocks and "
        f"{header.first_position + header.command_count} commands.",
    ]


def _describe_dropped_commits(kept: KeptChain) -> str | None:
    if kept.has_conflict:
        return "Acknowledged commands may be lost: the disks hold conflicting histories."
    if kept.has_dropped_commit:
        return "Acknowledged commands may be lost: a certificate commits a block outside it."
    return None


def _describe_risk(
    cluster: ClusterDirectory, intact_count: int, kept: KeptChain, entered_round: int
) -> str | None:
    copy_count = count_guaranteed_copies(cluster.config, intact_count)
    if risk := _describe_dropped_commits(kept):
        return risk
    if copy_count == 0:
        return "Acknowledged commands may be lost: the lost disks may have held the only copies."
    if copy_count <= cluster.config.f:
        return (
            f"Acknowledged commands may be lost, but only if Byzantine nodes or unnoticed "
            f"rollbacks have changed at least {copy_count} of the {intact_count} intact disks."
        )
    # A quorum had stored a round of the same or the previous view, and one of those disks is here.
    if get_view(entered_round) > get_view(kept.last_round) + 1:
        return (
            f"Acknowledged commands may be lost: the copies are not current. They end in round "
            f"{kept.last_round}, but a signing record shows round {entered_round}."
        )
    return None


def _choose_epoch(cluster: ClusterDirectory) -> int:
    """Return an epoch without a directory. Only one that can never have run is deleted."""
    epoch = cluster.list_epochs()[-1]
    path = cluster.get_epoch_path(epoch)
    names = set(os.listdir(path))
    was_interrupted = PREVIOUS_MEMBERSHIP_FILE in names and EPOCH_MEMBERSHIP_FILE not in names
    if epoch > cluster.membership.epoch and was_interrupted:
        shutil.rmtree(path)
        return epoch
    return max(epoch, cluster.membership.epoch) + 1


def _create_epoch(
    previous: ClusterDirectory,
    source_epoch: int,
    kept: KeptChain,
    summary: list[str],
    vote_limits: dict[int, int] | None = None,
) -> RecoveryResult:
    config = replace(previous.config, cluster_id=os.urandom(32))
    epoch = _choose_epoch(previous)
    membership = replace(previous.membership, config=config, epoch=epoch, has_single_history=True)
    if Path(membership.data_root).is_absolute():
        data_root = name_data_root(Path(membership.data_root).parent, config)
        membership = replace(membership, data_root=data_root)
    cluster = ClusterDirectory(previous.path, membership)
    cluster.get_key_path(0).parent.mkdir(mode=0o700, parents=True)
    write_membership_file(cluster.epoch_path / PREVIOUS_MEMBERSHIP_FILE, previous.membership)
    signers = [create_key(cluster.get_key_path(node)) for node in range(config.node_count)]
    node_keys = [signer.derive_public_keys() for signer in signers]
    public_keys = (*node_keys, *membership.public_keys[config.node_count :])
    cluster = ClusterDirectory(previous.path, replace(membership, public_keys=public_keys))
    shared = SharedWork(config, cluster.membership.create_scheme())
    initial = build_initial_state(build_epoch_checkpoint(kept, shared, signers))
    write_initial_checkpoint(DiskDirectory(cluster.epoch_path), initial)
    kept_blocks = read_kept_blocks(cluster.get_epoch_path(source_epoch))
    kept_blocks[source_epoch] = [build_chain_block(item) for item in kept.last_headers]
    write_kept_blocks(cluster.epoch_path, kept_blocks)
    if vote_limits and not is_one_host(cluster):
        write_vote_limits(cluster, vote_limits)
    # On several hosts this directory is copied, so it must not hold an intact disk.
    nodes = range(config.node_count if is_one_host(cluster) else 0)
    for node in nodes:
        initialize_epoch_disk(cluster, node, initial)
    sync_path(cluster.path)
    cluster = write_membership(cluster.path, cluster.membership)
    mark_epoch_usable(cluster, nodes)
    return RecoveryResult(summary, cluster, needs_first_start=not nodes)
