"""Chooses between the histories of one epoch, of which a rollback of many nodes can leave two.

The abandoned one may be higher. But a quorum stored the one that ran last, which leaves at most
n - q nodes whose current disks hold another, unless a snapshot has replaced a node's log since.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from msgspec import Struct

from gact.consensus.restart.epochs import KeptChain, SurvivingBlocks
from gact.replication.conflicts import FORGOTTEN_VOTE
from gact.replication.records import RecoveredState, SafetyRecord
from gact.standing.recovery.disk_copies import DiskCopy
from gact.storage.replaced_logs import ReplacedLog
from gact.transport.membership import Membership


class DiskHistory(Struct, frozen=True):
    disk: DiskCopy
    digests: set[bytes]  # see `collect_block_digests`
    is_current: bool  # by its node's last signing record
    conflict: str = ""  # the finding at which its node has stopped
    replaced: ReplacedLog | None = None  # None for a node's data directory itself


class Comparison(NamedTuple):
    """The disks by their relation to a chain."""

    holders: list[DiskHistory]
    conflicting: list[DiskHistory]
    unlinked: list[DiskHistory]


class AmbiguousHistoryError(Exception):
    """The disks do not show which history ran last."""

    def __init__(self, comparison: Comparison) -> None:
        super().__init__()
        self.comparison = comparison


def collect_block_digests(state: RecoveredState) -> set[bytes]:
    """Blocks below the checkpoint are omitted, because a snapshot may have replaced them."""
    headers = [item.header for item in state.records if not isinstance(item, SafetyRecord)]
    if state.checkpoint is None:
        return {header.digest for header in headers}
    anchor = state.checkpoint.offer.anchor
    return {anchor.digest, *(header.digest for header in headers if header.height > anchor.height)}


def compare_histories(
    blocks: SurvivingBlocks, kept: KeptChain, histories: Sequence[DiskHistory]
) -> Comparison:
    kept_digests, conflicting_digests = blocks.classify_blocks(kept)
    comparison = Comparison([], [], [])
    for item in histories:
        if item.digests & conflicting_digests and kept.tip.block.digest not in item.digests:
            comparison.conflicting.append(item)
        elif item.digests & kept_digests:
            comparison.holders.append(item)
        elif item.digests:
            comparison.unlinked.append(item)
    return comparison


def find_rolled_back_disks(histories: Sequence[DiskHistory], f: int) -> set[DiskCopy]:
    """Return the disks that may have been written after a rollback of more than f nodes.

    Their nodes have stopped at a vote that they forgot, or a snapshot with that vote has replaced
    them. Without a stopped node, that snapshot must have replaced f others as well.
    """
    disks_by_round = defaultdict(set)
    for item in histories:
        if item.replaced and item.replaced.has_forgotten_vote:
            disks_by_round[item.replaced.snapshot_round].add(item.disk)
    max_count = 0 if any(item.conflict for item in histories) else f
    return {item.disk for item in histories if FORGOTTEN_VOTE in item.conflict}.union(
        *(disks for disks in disks_by_round.values() if len({x.node for x in disks}) > max_count)
    )


def has_reported_conflict(histories: Sequence[DiskHistory], f: int) -> bool:
    return any(item.conflict for item in histories) or bool(find_rolled_back_disks(histories, f))


def find_later_history(
    membership: Membership,
    blocks: SurvivingBlocks,
    kept: KeptChain,
    histories: Sequence[DiskHistory],
    stale_nodes: Sequence[int],
) -> list[DiskHistory]:
    """Return the disks whose history has replaced `kept`, if any.

    Raise AmbiguousHistoryError if the disks do not show which one ran last. A QC has a vote of each
    of `stale_nodes` that its current disk lacks, so that disk may have gone on to another history.
    """
    holders, conflicting, unlinked = compare_histories(blocks, kept, histories)
    config = membership.config
    # Below a checkpoint, a disk of a later history can equal a lagging one. Without a restore in
    # the epoch, such a history needs more than f nodes that have forgotten votes.
    if not (kept.has_conflict or has_reported_conflict(histories, config.f)):
        unlinked = [item for item in unlinked if not item.replaced]
        if membership.has_single_history:
            suspect_nodes = stale_nodes if len(stale_nodes) > config.f else ()
            unlinked = [
                item for item in unlinked if item.is_current and item.disk.node in suspect_nodes
            ]
    others = conflicting + unlinked
    # A node that came to `kept` by a snapshot may have left the history that ran last.
    moved_nodes = {item.disk.node for item in others if item.replaced}
    max_absent_count = config.node_count - config.quorum
    is_kept_last = len(_find_current_nodes(holders) - moved_nodes) > max_absent_count
    is_kept_last &= find_rolled_back_disks(histories, config.f).isdisjoint(x.disk for x in others)
    is_other_last = len(_find_current_nodes(conflicting)) > max_absent_count
    if others and is_kept_last == is_other_last:
        raise AmbiguousHistoryError(Comparison(holders, conflicting, unlinked))
    return conflicting if is_other_last else []


def _find_current_nodes(histories: Sequence[DiskHistory]) -> set[int]:
    return {item.disk.node for item in histories if item.is_current}
