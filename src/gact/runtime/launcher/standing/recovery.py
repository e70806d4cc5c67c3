"""`gact cluster recover`: starts a new epoch of a halted standing cluster from its disks.

The files of the new epoch are written beside the old ones, which never change. Replacing
`cluster.json` is the last step, so an interrupted recovery has no effect and can be repeated.
"""

import os
import shutil
from collections import defaultdict
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from functools import reduce
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from gact.consensus.restart.epochs import (
    KeptChain,
    SurvivingBlocks,
    build_epoch_checkpoint,
    build_initial_state,
    count_guaranteed_copies,
)
from gact.consensus.shared import SharedWork
from gact.durable_files import sync_path
from gact.errors import InputError
from gact.runtime.launcher.limits import raise_descriptor_limit
from gact.runtime.launcher.node_disks import initialize_disk
from gact.runtime.launcher.process_locks import find_process, get_node_name, hold_process_lock
from gact.runtime.launcher.provisioning import name_data_root
from gact.runtime.launcher.standing.cluster import OPERATOR_PROCESS
from gact.runtime.launcher.standing.directory import check_public_keys, read_settings
from gact.runtime.launcher.standing.first_start import read_initial_state
from gact.runtime.launcher.standing.health import find_listening_nodes, name_nodes
from gact.spec.node_sets import format_node_set
from gact.storage.checkpoints import write_initial_checkpoint
from gact.storage.disk import DiskDirectory
from gact.storage.files import StorageError
from gact.storage.inspection import find_node_files, read_disk
from gact.storage.signing import SignedRounds
from gact.storage.signing_file import read_signing_record
from gact.transport.membership import ClusterDirectory, create_key, write_membership


class RecoveryResult(Struct, frozen=True):
    summary: list[str]
    cluster: ClusterDirectory  # of the new epoch
    needs_first_start: bool


def recover_cluster(
    cluster: ClusterDirectory, copy_paths: Sequence[Path], accepts_loss: bool
) -> RecoveryResult:
    """`copy_paths` hold copies of the other hosts' data directories and signing records."""
    raise_descriptor_limit(read_settings(cluster).spec)
    check_public_keys(cluster)
    with ExitStack() as stack:
        stack.enter_context(hold_process_lock(cluster.path, OPERATOR_PROCESS))
        _lock_stopped_nodes(cluster, stack)
        blocks = SurvivingBlocks(SharedWork(cluster.config, cluster.membership.create_scheme()))
        with suppress(InputError):  # each disk of the epoch has this state or a later one
            blocks.add_disk(read_initial_state(cluster))
        statuses = _read_disks(cluster, copy_paths, blocks)
        kept = blocks.execute_highest_chain()
        summary = _summarize_disks(statuses, kept)
        if risk := _describe_risk(cluster, statuses.count("intact"), kept):
            summary.append(risk)
        else:
            summary.append("No acknowledged command is lost.")
        if risk and not accepts_loss:
            summary.append(
                "Nothing was changed. Add --from for each other host whose disks survive, "
                "or confirm with --accept-data-loss."
            )
            raise InputError("\n".join(summary))
        # On several hosts this directory is copied, so it must not hold an intact disk.
        is_one_host = len({endpoint.host for endpoint in cluster.membership.endpoints}) == 1
        recovered = _create_epoch(cluster, kept, should_initialize=is_one_host)
    return RecoveryResult(summary, recovered, needs_first_start=not is_one_host)


def _lock_stopped_nodes(cluster: ClusterDirectory, stack: ExitStack) -> None:
    nodes = range(cluster.config.node_count)
    running_nodes = {node for node in nodes if find_process(cluster.path, get_node_name(node))}
    if running_nodes := running_nodes | find_listening_nodes(cluster, nodes):
        raise InputError(
            f"{cluster.path}: {name_nodes(running_nodes)} must be stopped; run "
            "`gact cluster down` on every host before you copy their disks and recover"
        )
    for node in nodes:
        stack.enter_context(hold_process_lock(cluster.path, get_node_name(node)))


def _read_disks(
    cluster: ClusterDirectory, copy_paths: Sequence[Path], blocks: SurvivingBlocks
) -> list[str]:
    """Add every readable disk to `blocks`, and return each node's best status."""
    nodes = range(cluster.config.node_count)
    data_paths = {node: [cluster.get_data_directory(node)] for node in nodes}
    signing_paths = {node: [cluster.get_signing_path(node)] for node in nodes}
    identities = {node: cluster.get_disk_identity(node) for node in nodes}
    for root in copy_paths:
        if not (found := find_node_files(root, identities)):
            raise InputError(
                f"--from {root}: it holds no data directory or signing record of {cluster.path}, "
                f"which is in epoch {cluster.membership.epoch}"
            )
        for node, path in found:
            (data_paths if path.is_dir() else signing_paths)[node].append(path)
    statuses = []
    for node in nodes:
        records, node_statuses = [], []
        for path in signing_paths[node]:
            with suppress(InputError, StorageError):
                records.append(read_signing_record(path, identities[node]))
        rounds = (record.rounds for record in records if record)
        signed = reduce(SignedRounds.merge, rounds, SignedRounds())
        for path in filter(os.path.lexists, data_paths[node]):
            try:
                state = read_disk(path, identities[node], signed)
            except (InputError, StorageError):
                node_statuses.append("unreadable")
            else:
                blocks.add_disk(state)
                node_statuses.append(state.status)
        statuses.append(max(node_statuses, key="intact".__eq__, default="not found"))
    return statuses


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


def _describe_risk(cluster: ClusterDirectory, intact_count: int, kept: KeptChain) -> str | None:
    copy_count = count_guaranteed_copies(cluster.config, intact_count)
    if kept.has_dropped_commit:
        return "Acknowledged commands may be lost: a certificate commits a block outside it."
    if copy_count == 0:
        return "Acknowledged commands may be lost: the lost disks may have held the only copies."
    if copy_count <= cluster.config.f:
        return (
            f"Acknowledged commands may be lost, but only if Byzantine nodes or unnoticed "
            f"rollbacks have changed at least {copy_count} of the {intact_count} intact disks."
        )
    return None


def _create_epoch(
    previous: ClusterDirectory, kept: KeptChain, should_initialize: bool
) -> ClusterDirectory:
    config = replace(previous.config, cluster_id=os.urandom(32))
    membership = replace(previous.membership, config=config, epoch=previous.membership.epoch + 1)
    if Path(membership.data_root).is_absolute():
        data_root = name_data_root(Path(membership.data_root).parent, config)
        membership = replace(membership, data_root=data_root)
    cluster = ClusterDirectory(previous.path, membership)
    if cluster.epoch_path.exists():
        shutil.rmtree(cluster.epoch_path)  # of an interrupted recovery
    cluster.get_key_path(0).parent.mkdir(mode=0o700, parents=True)
    signers = [create_key(cluster.get_key_path(node)) for node in range(config.node_count)]
    node_keys = [signer.derive_public_keys() for signer in signers]
    public_keys = (*node_keys, *membership.public_keys[config.node_count :])
    cluster = ClusterDirectory(previous.path, replace(membership, public_keys=public_keys))
    shared = SharedWork(config, cluster.membership.create_scheme())
    initial = build_initial_state(build_epoch_checkpoint(kept, shared, signers))
    write_initial_checkpoint(DiskDirectory(cluster.epoch_path), initial)
    for node in range(config.node_count) if should_initialize else ():
        initialize_disk(cluster, node, initial)
    sync_path(cluster.path)
    return write_membership(cluster.path, cluster.membership)
