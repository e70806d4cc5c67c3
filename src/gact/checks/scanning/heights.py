"""The records that change a node's committed height, which several checkers share."""

import numpy as np

from gact.arrays import IntArray
from gact.checks.scanning.node_rows import NodeRows
from gact.evidence.entries import TAGS, CommittedBlock, RecordedEvent, Start
from gact.evidence.segment import Segment


class HeightRows(NodeRows):
    """One row for each commit, start and installed snapshot. Its value is the time."""

    def __init__(self, segment: Segment) -> None:
        next_heights = (
            segment.map_entries(CommittedBlock, lambda block: block.header.height + 1)
            + segment.map_entries(Start, lambda start: start.snapshot_height + 1)
            + segment.map_entries(
                RecordedEvent,
                lambda item: (item.kind == "snapshot_installed") * (item.value + 1),
            )
        )
        is_change = (next_heights > 0) | (segment.entry_tags == TAGS[CommittedBlock])
        super().__init__(segment, segment.select_rows(is_change))
        self.entry_heights: IntArray = next_heights - 1
        self.heights = self.entry_heights.take(self.indexes)
        tags = segment.entry_tags.take(self.indexes)
        self.is_commit = np.equal(tags, TAGS[CommittedBlock])
        self.is_start = np.equal(tags, TAGS[Start])
