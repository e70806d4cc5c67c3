"""Chooses between the histories of one epoch, of which a restore by version 0.2.0 left two.

The abandoned one may be higher. But a quorum stored the one that ran last, which leaves at most
n - q nodes whose current disks hold another.
"""

from collections.abc import Sequence

from msgspec import Struct

from gact.consensus.records import RecoveredState, SafetyRecord
from gact.consensus.restart.epochs import KeptChain, SurvivingBlocks
from gact.core.config import ClusterConfig
from gact.errors import InputError
from gact.runtime.launcher.standing.disk_copies import DiskCopy
from gact.storage.inspection import read_data_version
from gact.storage.recovery import FIRST_SINGLE_HISTORY_VERSION


class DiskHistory(Struct, frozen=True):
    disk: DiskCopy
    digests: set[bytes]  # see `collect_block_digests`
    is_current: bool  # by its node's last signing record
    has_record: bool  # the restore deleted it, and a host that has not started since has none

    @property
    def has_run_since_restore(self) -> bool:
        """It is also true if there was no restore."""
        return self.has_record or self.is_current


def collect_block_digests(state: RecoveredState) -> set[bytes]:
    """Blocks below the checkpoint are omitted, because a snapshot may have replaced them."""
    headers = [item.header for item in state.records if not isinstance(item, SafetyRecord)]
    if state.checkpoint is None:
        return {header.digest for header in headers}
    anchor = state.checkpoint.offer.anchor
    return {anchor.digest, *(header.digest for header in headers if header.height > anchor.height)}


def find_later_history(
    config: ClusterConfig,
    blocks: SurvivingBlocks,
    kept: KeptChain,
    histories: Sequence[DiskHistory],
    stale_nodes: Sequence[int],
) -> list[DiskHistory]:
    """Return the disks whose history has replaced `kept`, if any.

    Raise InputError if the disks do not show which one ran last. A QC has a vote of each of
    `stale_nodes` that its current disk lacks, so that disk may have gone on to another history.
    """
    kept_digests, conflicting_digests = blocks.classify_blocks(kept)
    conflicting, holders, unlinked = [], [], []
    for item in histories:
        if item.digests & conflicting_digests and kept.tip.block.digest not in item.digests:
            conflicting.append(item)
        elif item.digests & kept_digests:
            holders.append(item)
        elif item.digests:
            unlinked.append(item)
    if not kept.has_conflict:
        unlinked = _exclude_lagging_disks(config, holders, unlinked, stale_nodes)
    max_absent_count = config.node_count - config.quorum
    is_kept_last = _count_current_nodes(holders) > max_absent_count
    is_other_last = _count_current_nodes(conflicting) > max_absent_count
    if (conflicting or unlinked) and is_kept_last == is_other_last:
        raise InputError(
            f"The disks {'hold' if conflicting else 'may hold'} conflicting histories, and do not "
            f"show which one ran last.\nThe highest chain is in: {_format_paths(holders)}\n"
            f"It may lack the commands of: {_format_paths(conflicting + unlinked)}\n"
            "Nothing was changed. Instead of --from, pass --restore for each data directory of the "
            "history to keep. If the cluster has run since a restore, that is the one that ran."
        )
    return conflicting if is_other_last else []


def _exclude_lagging_disks(
    config: ClusterConfig,
    holders: Sequence[DiskHistory],
    unlinked: Sequence[DiskHistory],
    stale_nodes: Sequence[int],
) -> list[DiskHistory]:
    """Return those of `unlinked` that may hold a later history than the chain of `holders`.

    Below a checkpoint, such a disk can equal a lagging one. So `holders` must show that their chain
    was not abandoned: each quorum includes one of them, or one has run since the upgrade.
    """
    nodes = {item.disk.node for item in holders if item.has_run_since_restore}
    max_absent_count = config.node_count - config.quorum
    if len(nodes) <= max_absent_count and not any(map(_has_run_since_upgrade, holders)):
        return list(unlinked)
    if len(stale_nodes) <= config.f:  # they are among the tolerated faults
        return []
    return [item for item in unlinked if item.is_current and item.disk.node in stale_nodes]


def _has_run_since_upgrade(history: DiskHistory) -> bool:
    """A start without a signing record also upgrades the data."""
    version = read_data_version(history.disk.path)
    return version >= FIRST_SINGLE_HISTORY_VERSION and history.has_run_since_restore


def _count_current_nodes(histories: Sequence[DiskHistory]) -> int:
    return len({item.disk.node for item in histories if item.is_current})


def _format_paths(histories: Sequence[DiskHistory]) -> str:
    return ", ".join(str(item.disk.path) for item in histories)
