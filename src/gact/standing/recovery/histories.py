"""Chooses between the histories of one epoch, of which a rollback of many nodes can leave two.

The abandoned one may be higher. But a quorum stored the one that ran last, which leaves at most
n - q nodes whose current disks hold another, unless a snapshot has replaced a node's log since.
"""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec import Struct

from gact.consensus.restart.epochs import KeptChain, SurvivingBlocks
from gact.core.config import ClusterConfig
from gact.replication.conflicts import FORGOTTEN_VOTE
from gact.replication.records import RecoveredState, SafetyRecord
from gact.standing.recovery.disk_copies import DiskCopy
from gact.transport.membership import Membership


class DiskHistory(Struct, frozen=True):
    disk: DiskCopy
    digests: set[bytes]  # see `collect_block_digests`
    is_current: bool  # by its node's last signing record
    conflict: str = ""  # the finding at which its node has stopped
    is_replaced: bool = False  # by a snapshot, so this is a copy in the node's data directory
    skipped_rounds: range = range(0)  # after its last block, and up to such a snapshot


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


def find_rolled_back_nodes(histories: Sequence[DiskHistory], config: ClusterConfig) -> set[int]:
    """Return the nodes that may have run since a rollback of more than f nodes.

    Such a node has stopped at a forgotten vote, or has skipped a snapshot's round with too many
    others: q nodes have voted in that round, so at most n - q correct ones have skipped it.
    """
    nodes = {item.disk.node for item in histories if FORGOTTEN_VOTE in item.conflict}
    replaced = [item for item in histories if item.is_replaced and item.skipped_rounds]
    for snapshot_round in {item.skipped_rounds[-1] for item in replaced}:
        absent = {item.disk.node for item in histories if snapshot_round in item.skipped_rounds}
        if len(absent) > config.node_count - config.quorum + config.f:
            nodes |= absent
    return nodes


def has_reported_conflict(histories: Sequence[DiskHistory], config: ClusterConfig) -> bool:
    has_finding = any(item.conflict for item in histories)
    return has_finding or bool(find_rolled_back_nodes(histories, config))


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
    if not (kept.has_conflict or has_reported_conflict(histories, config)):
        replaced = [item for item in unlinked if item.is_replaced]
        unlinked = [item for item in unlinked if not item.is_replaced]
        if membership.has_single_history:
            suspect_nodes = stale_nodes if len(stale_nodes) > config.f else ()
            unlinked = [
                item for item in unlinked if item.is_current and item.disk.node in suspect_nodes
            ]
        if conflicting or unlinked:  # alone, a replaced log is that of a node that has lagged
            unlinked += replaced
    others = conflicting + unlinked
    # A node that came to `kept` by a snapshot may have left the history that ran last.
    moved_nodes = {item.disk.node for item in others if item.is_replaced}
    max_absent_count = config.node_count - config.quorum
    is_kept_last = len(_find_current_nodes(holders) - moved_nodes) > max_absent_count
    is_kept_last &= not find_rolled_back_nodes(others, config)
    is_other_last = len(_find_current_nodes(conflicting)) > max_absent_count
    if others and is_kept_last == is_other_last:
        raise AmbiguousHistoryError(Comparison(holders, conflicting, unlinked))
    return conflicting if is_other_last else []


def _find_current_nodes(histories: Sequence[DiskHistory]) -> set[int]:
    return {item.disk.node for item in histories if item.is_current}
