"""Writes the files of a new epoch beside the old ones, which never change.

Replacing `cluster.json` is the last step, so an interrupted recovery has no effect and can be
repeated.
"""

import os
import shutil
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from gact.consensus.restart.epochs import (
    KeptChain,
    build_epoch_checkpoint,
    build_initial_state,
)
from gact.durable_files import sync_path
from gact.replication.shared import SharedWork
from gact.runtime.launcher.provisioning import name_data_root
from gact.standing.directory import (
    PREVIOUS_MEMBERSHIP_FILE,
    is_one_host,
)
from gact.standing.first_start import (
    initialize_epoch_disk,
)
from gact.standing.start_checks import (
    EPOCH_MEMBERSHIP_FILE,
    mark_epoch_usable,
)
from gact.standing.vote_limits import write_vote_limits
from gact.storage.checkpoints import write_initial_checkpoint
from gact.storage.disk import DiskDirectory
from gact.trace.kept_blocks import build_chain_block, read_kept_blocks, write_kept_blocks
from gact.transport.membership import (
    ClusterDirectory,
    create_key,
    write_membership,
    write_membership_file,
)


class RecoveryResult(Struct, frozen=True):
    summary: list[str]
    cluster: ClusterDirectory  # of the new epoch
    needs_first_start: bool


def create_epoch(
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
