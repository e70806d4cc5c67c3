"""Reads the disks of the current epoch and their copies, and finds out which ones are current."""

from collections.abc import Container, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from gact.consensus.restart.epochs import (
    SurvivingBlocks,
)
from gact.core.environment import NEVER
from gact.errors import InputError
from gact.replication.records import RecoveredState, SafetyRecord
from gact.replication.shared import SharedWork
from gact.runtime.launcher.ports import is_local_address
from gact.standing.directory import (
    is_one_host,
)
from gact.standing.fences import has_epoch_fence, has_fence
from gact.standing.first_start import (
    compute_rounds,
    read_initial_state,
)
from gact.standing.recovery.disk_copies import (
    DiskCopy,
    find_node_files,
    find_own_nodes,
    list_cluster_files,
)
from gact.standing.recovery.histories import (
    DiskHistory,
    collect_block_digests,
)
from gact.standing.upgrades import predates_signing_record
from gact.storage.files import StorageError
from gact.storage.inspection import (
    has_log_end,
    read_disk,
    read_disk_status,
    read_identity,
)
from gact.storage.recovery import has_unrecorded_votes
from gact.storage.replaced_logs import get_snapshot_round, list_replaced_logs
from gact.storage.signing import SignedRounds
from gact.storage.signing_file import read_signing_record
from gact.transport.membership import (
    ClusterDirectory,
)

STALE_STATUS = "behind the node's own votes"
UNRECORDED_STATUS = "without a signing record"
TRUNCATED_STATUS = "without the end of the log"
UNFENCED_STATUS = "copied before `down --fence`"
_MAX_RUNNING_READ_COUNT = 16  # a read that overlaps a checkpoint or a new segment looks like damage


class DiskSummary(NamedTuple):
    statuses: list[str]  # each node's best
    entered_round: int  # the highest that a signing record shows
    histories: list[DiskHistory]
    stale_nodes: list[int]
    voted_rounds: dict[int, int]  # of the intact disks, by node
    fenced_rounds: dict[int, int]  # that the intact disks had entered when they stopped, by node


def create_epoch_blocks(cluster: ClusterDirectory) -> SurvivingBlocks:
    blocks = SurvivingBlocks(SharedWork(cluster.config, cluster.membership.create_scheme()))
    with suppress(InputError):  # each disk of the epoch has this state or a later one
        blocks.add_disk(read_initial_state(cluster))
    return blocks


def read_disks(
    cluster: ClusterDirectory,
    copy_paths: Sequence[Path],
    blocks: SurvivingBlocks,
    running_nodes: Container[int] = (),
) -> DiskSummary:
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
        is_running = disk.node in running_nodes
        for _ in range(_MAX_RUNNING_READ_COUNT if is_running else 1):
            state = read_copy(disk, cluster.get_disk_identity(disk.node), signed or SignedRounds())
            if state and state.status == read_disk_status(disk.path):
                break
        status: str = state.status if state else "unreadable"
        if status == "intact" and disk.is_stale:
            status = "copied from another host"
        elif state and status == "intact" and not is_running and _hides_truncation(disk, state):
            status = TRUNCATED_STATUS
        elif status == "intact" and not (
            disk.node in current_rounds or _needs_no_record(cluster, disk, current_paths)
        ):
            is_fenced = any(path.stem == str(disk.node) for path in current_paths)
            status = UNRECORDED_STATUS if is_fenced and not signed else UNFENCED_STATUS
        elif state and status == "intact" and (current := current_rounds.get(disk.node)):
            is_ahead = has_unrecorded_votes(state.records, current)
            status = UNRECORDED_STATUS if is_ahead and not is_running else status
        if statuses[disk.node] != "intact":
            statuses[disk.node] = status
        if state:
            blocks.add_disk(state)
            digests = collect_block_digests(state)
            is_current = status == "intact"
            skipped_rounds = _find_skipped_rounds(state, NEVER if is_current else 0)
            histories.append(
                DiskHistory(disk, digests, is_current, state.conflict, False, skipped_rounds)
            )
        histories += _read_replaced_logs(cluster, disk, blocks)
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
            statuses[node] = STALE_STATUS
            del voted_rounds[node]
    entered_round = max((item.entered_round for item in signed_rounds.values()), default=0)
    fenced_rounds = {node: current_rounds[node].entered_round for node in voted_rounds}
    return DiskSummary(statuses, entered_round, histories, stale_nodes, voted_rounds, fenced_rounds)


def _read_replaced_logs(
    cluster: ClusterDirectory, disk: DiskCopy, blocks: SurvivingBlocks
) -> list[DiskHistory]:
    """Add the logs that snapshots have replaced on `disk` to `blocks`."""
    histories = []
    for path in list_replaced_logs(disk.path, disk.node):
        copy = DiskCopy(disk.node, path)
        if state := read_copy(copy, cluster.get_disk_identity(disk.node), SignedRounds()):
            blocks.add_disk(state)
            digests, skipped_rounds = (
                collect_block_digests(state),
                _find_skipped_rounds(state, get_snapshot_round(path)),
            )
            histories.append(DiskHistory(copy, digests, False, "", True, skipped_rounds))
    return histories


def _find_skipped_rounds(state: RecoveredState, last_round: int) -> range:
    """Return the rounds after the last block of `state`, in which its node cannot have voted."""
    rounds = [item.header.round for item in state.records if not isinstance(item, SafetyRecord)]
    rounds.append(state.checkpoint.offer.qc.round if state.checkpoint else 0)
    return range(max(rounds) + 1, last_round + 1 if state.status == "intact" else 0)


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


def read_copy(disk: DiskCopy, identity: bytes, signed: SignedRounds) -> RecoveredState | None:
    with suppress(InputError, StorageError):
        return read_disk(disk.path, identity, signed)
    return None
