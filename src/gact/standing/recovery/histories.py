"""Chooses between the histories of one epoch, of which a restore by version 0.2.0 left two.

The abandoned one may be higher. But a quorum stored the one that ran last, which leaves at most
n - q nodes whose current disks hold another.
"""

from collections.abc import Sequence

from msgspec import Struct

from gact.consensus.restart.epochs import KeptChain, SurvivingBlocks
from gact.errors import InputError
from gact.replication.records import RecoveredState, SafetyRecord
from gact.standing.recovery.disk_copies import DiskCopy
from gact.transport.membership import Membership


class DiskHistory(Struct, frozen=True):
    disk: DiskCopy
    digests: set[bytes]  # see `collect_block_digests`
    is_current: bool  # by its node's last signing record


def collect_block_digests(state: RecoveredState) -> set[bytes]:
    """Blocks below the checkpoint are omitted, because a snapshot may have replaced them."""
    headers = [item.header for item in state.records if not isinstance(item, SafetyRecord)]
    if state.checkpoint is None:
        return {header.digest for header in headers}
    anchor = state.checkpoint.offer.anchor
    return {anchor.digest, *(header.digest for header in headers if header.height > anchor.height)}


def find_later_history(
    membership: Membership,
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
    config = membership.config
    # Below a checkpoint, a disk of a later history can equal a lagging one. Without a restore in
    # the epoch, such a history needs more than f nodes that have forgotten votes.
    if membership.has_single_history and not kept.has_conflict:
        suspect_nodes = stale_nodes if len(stale_nodes) > config.f else ()
        unlinked = [
            item for item in unlinked if item.is_current and item.disk.node in suspect_nodes
        ]
    max_absent_count = config.node_count - config.quorum
    is_kept_last = _count_current_nodes(holders) > max_absent_count
    is_other_last = _count_current_nodes(conflicting) > max_absent_count
    if (conflicting or unlinked) and is_kept_last == is_other_last:
        raise InputError(
            f"The disks {'hold' if conflicting else 'may hold'} conflicting histories, and do not "
            f"show which one ran last.\nThe highest chain is in: {_format_paths(holders)}\n"
            f"It may lack the commands of: {_format_paths(conflicting + unlinked)}\n"
            "Nothing was changed. If a copy lacks a fence, run `gact cluster down --fence` on "
            "every host, and copy the hosts again. Otherwise, instead of --from, pass --restore "
            "for each data directory of the history to keep: the one that has run since a rollback "
            "or a restore by version 0.2.0, or the highest chain if there was neither."
        )
    return conflicting if is_other_last else []


def _count_current_nodes(histories: Sequence[DiskHistory]) -> int:
    return len({item.disk.node for item in histories if item.is_current})


def _format_paths(histories: Sequence[DiskHistory]) -> str:
    return ", ".join(str(item.disk.path) for item in histories)
