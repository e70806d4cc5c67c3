"""Finds the blocks in a node's trace that its current history lacks.

A commit has its epoch, and a recovery stores the end of the chain that it kept. Commits of earlier
releases have no epoch, and their restores forked within one. Such a block is superseded if no chain
can contain both it and a block that was kept, or that the node has committed later.
"""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from itertools import pairwise, takewhile
from math import inf
from operator import attrgetter

from msgspec import Struct

from gact.trace.kept_blocks import KEPT_BLOCKS_FILE, BlocksByEpoch, ChainBlock


class Lineage(Struct, frozen=True):
    """The current epoch and its ancestors. The defaults describe a cluster without a recovery."""

    epoch: int = 0
    kept_blocks: BlocksByEpoch = {}
    has_unrecorded_recovery: bool = False  # else a commit without an epoch is of epoch 0

    def get_max_height(self, epoch: int | None) -> float:
        """Return the height above which the blocks of `epoch` are superseded."""
        epoch = max(epoch or 0, self._get_first_epoch())
        if epoch in self.kept_blocks:
            return self.kept_blocks[epoch][-1].height
        return inf if epoch >= self.epoch else 0

    def covers_epoch(self, epoch: int | None) -> bool:
        if epoch is None and self.has_unrecorded_recovery:
            return False
        return (epoch or 0) >= self._get_first_epoch()

    def _get_first_epoch(self) -> int:
        return min(self.kept_blocks, default=self.epoch)


class _Run(Struct, frozen=True):
    blocks: list[ChainBlock]  # each is the parent of the next
    epoch: int | None


class NodeHistory:
    """The blocks that one node has committed, in that order."""

    def __init__(self) -> None:
        self._runs: list[_Run] = []

    def add_commit(self, block: ChainBlock, epoch: int | None) -> None:
        last = self._runs[-1] if self._runs else None
        if last and last.epoch == epoch and last.blocks[-1].digest == block.parent_digest:
            last.blocks.append(block)
        else:
            self._runs.append(_Run([block], epoch))

    def iterate_warnings(self, lineage: Lineage) -> Iterator[str]:
        """Describe the superseded heights, and then the missing ones."""
        ranges = []
        for run, count in zip(self._runs, self._count_current_blocks(lineage), strict=True):
            if count:
                ranges.append((run.blocks[0].height, run.blocks[count - 1].height))
            if count and not lineage.covers_epoch(run.epoch):
                yield (
                    f"heights {ranges[-1][0]} to {ranges[-1][1]} may include rows that a recovery "
                    f"has discarded: it was by version 0.2.0, or its {KEPT_BLOCKS_FILE} is lost"
                )
            if count < len(run.blocks):
                yield (
                    f"the earlier rows of heights {run.blocks[count].height} to "
                    f"{run.blocks[-1].height} are superseded, as after a restore"
                )
        for (_, last_height), (next_height, _) in pairwise(sorted(ranges)):
            if next_height > last_height + 1:
                yield (
                    f"heights {last_height + 1} to {next_height - 1} have no row in the current "
                    "history, as after a snapshot or a recovery"
                )

    def _count_current_blocks(self, lineage: Lineage) -> list[int]:
        """Return the length of each run's prefix that is not superseded."""
        chain = [block for _, blocks in sorted(lineage.kept_blocks.items()) for block in blocks]
        counts = [0] * len(self._runs)
        for index, run in reversed(list(enumerate(self._runs))):
            candidates = run.blocks[
                : _find_index(run.blocks, lineage.get_max_height(run.epoch) + 1)
            ]
            if blocks := list(takewhile(lambda block: _fits_chain(block, chain), candidates)):
                counts[index] = len(blocks)
                start = _find_index(chain, blocks[0].height)
                chain[start : _find_index(chain, blocks[-1].height + 1)] = blocks
        return counts


def _find_index(chain: Sequence[ChainBlock], height: float) -> int:
    return bisect_left(chain, height, key=attrgetter("height"))


def _fits_chain(block: ChainBlock, chain: Sequence[ChainBlock]) -> bool:
    index = _find_index(chain, block.height)
    return (index == 0 or _may_be_ancestor(chain[index - 1], block)) and (
        index == len(chain) or _may_be_ancestor(block, chain[index])
    )


def _may_be_ancestor(lower: ChainBlock, upper: ChainBlock) -> bool:
    """A block counts as its own ancestor."""
    distance = upper.height - lower.height
    if distance <= 1:
        return lower.digest == (upper.parent_digest if distance else upper.digest)
    return lower.end_position <= upper.first_position and lower.round + distance <= upper.round
