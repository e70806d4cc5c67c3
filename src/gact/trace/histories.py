"""Finds the blocks in a node's trace that its current history lacks.

Heights cannot show this: a restart commits blocks again, and a recovery skips heights. So a block
is superseded only if no chain can contain both it and a block that the node has adopted later.
"""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from itertools import pairwise, takewhile
from math import inf
from operator import attrgetter

from msgspec import Struct


class ChainBlock(Struct, frozen=True, gc=False):
    height: int
    digest: bytes
    parent_digest: bytes
    round: int
    first_position: int
    end_position: int


class EpochAnchor(Struct, frozen=True):
    """The block of an epoch's checkpoint. Epochs that restore one backup have the same block."""

    epoch: int
    block: ChainBlock


class _Run(Struct, frozen=True):
    blocks: list[ChainBlock]  # each is the parent of the next
    epoch: int | None = None  # known for an anchor, and for the run that extends it
    starts_epoch: bool = False  # it is an epoch's anchor, and every earlier run predates the epoch

    def predates_epoch(self, anchor: EpochAnchor) -> bool:
        """Return False if that is unknown."""
        if self.epoch is None:
            return self.blocks[0].height <= anchor.block.height
        return self.epoch < anchor.epoch


class NodeHistory:
    """The blocks that one node has adopted, in that order."""

    def __init__(self) -> None:
        self._runs: list[_Run] = []

    def add_commit(self, block: ChainBlock, parent_anchor: EpochAnchor | None) -> None:
        """`parent_anchor` is None unless `block` is the first commit of an epoch."""
        last = self._runs[-1] if self._runs else None
        if last and not last.starts_epoch and last.blocks[-1].digest == block.parent_digest:
            last.blocks.append(block)
        else:
            self._runs.append(_Run([block], parent_anchor.epoch if parent_anchor else None))

    def start_epoch(self, anchor: EpochAnchor) -> None:
        """Record a start from an epoch's initial data, unless the node has run in it before."""
        if all(run.epoch != anchor.epoch for run in self._runs):
            self._runs.append(_Run([anchor.block], anchor.epoch, starts_epoch=True))

    def iterate_warnings(self, current_anchor: EpochAnchor | None) -> Iterator[str]:
        """Describe the superseded heights, and then the missing ones."""
        ranges = []
        for run, count in zip(self._runs, self._count_current_blocks(current_anchor), strict=True):
            if run.starts_epoch:
                continue
            if count:
                ranges.append((run.blocks[0].height, run.blocks[count - 1].height))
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

    def _count_current_blocks(self, current_anchor: EpochAnchor | None) -> list[int]:
        """Return the length of each run's prefix that is not superseded."""
        chain = [current_anchor.block] if current_anchor else []  # by height
        counts, end_height = [0] * len(self._runs), inf

        def is_current(block: ChainBlock) -> bool:
            return block.height < end_height and _fits_chain(block, chain)

        for index, run in reversed(list(enumerate(self._runs))):
            if current_anchor and run.predates_epoch(current_anchor):
                end_height = min(end_height, current_anchor.block.height)
            if blocks := list(takewhile(is_current, run.blocks)):
                counts[index] = len(blocks)
                start = _find_index(chain, blocks[0].height)
                chain[start : _find_index(chain, blocks[-1].height + 1)] = blocks
                if run.starts_epoch:
                    end_height = blocks[0].height
        return counts


def _find_index(chain: Sequence[ChainBlock], height: int) -> int:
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
