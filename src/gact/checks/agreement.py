"""`agreement`: the correct nodes commit one log, and execute it to the same states."""

import numpy as np

from gact.arrays import IntArray
from gact.checks.findings import Findings
from gact.checks.scanning.heights import HeightRows
from gact.checks.scanning.node_rows import NEVER
from gact.evidence.entries import CommittedBlock


class AgreementChecker:
    def __init__(self, node_count: int, findings: Findings) -> None:
        self.first_commit_us: dict[int, int] = {}  # by height
        self.commit_count = 0
        self._findings = findings
        self._blocks: dict[int, tuple[CommittedBlock, int]] = {}  # by height, with one node
        self._heights = np.zeros(node_count, np.int64)

    def check_changes(self, changes: HeightRows) -> None:
        self.check_blocks(changes)
        self._check_heights(changes)

    def check_blocks(self, changes: HeightRows) -> None:
        """This part needs none of the earlier records, which the trace of a fork lacks."""
        segment = changes.segment
        commit_count = len(segment.find_rows(CommittedBlock))
        self.commit_count += commit_count
        self._findings.checked_count += commit_count
        times_us = np.full(len(segment.entries), NEVER)
        np.minimum.at(times_us, changes.indexes, changes.values)
        nodes = np.zeros(len(segment.entries), np.int64)
        nodes[changes.indexes] = changes.nodes
        is_committed = segment.match_entries([CommittedBlock]) & (times_us != NEVER)
        for index in is_committed.nonzero()[0].tolist():
            self._add_block(segment.entries[index], nodes.item(index), times_us.item(index))
        rows = segment.find_event_rows("commit_conflict")
        for node, entry, time_us in segment.iterate_records(rows):
            self._findings.add_violation(
                f"node {node} stopped at evidence of a log up to height {entry.value} that "
                "conflicts with another",
                time_us,
            )

    def build_log(self) -> list[CommittedBlock]:
        """Return the committed blocks from height 1 for as long as they form a chain."""
        log: list[CommittedBlock] = []
        for height, (block, node) in sorted(self._blocks.items()):
            if not _extends_log(log, block):
                self._findings.add_violation(
                    f"the block that node {node} committed at height {height} does not extend "
                    f"the log at height {len(log)}",
                    self.first_commit_us[height],
                )
                break
            log.append(block)
        return log

    def list_commit_times_us(self) -> IntArray:
        return np.sort(np.fromiter(self.first_commit_us.values(), np.int64))

    def _add_block(self, block: CommittedBlock, node: int, time_us: int) -> None:
        height = block.header.height
        self.first_commit_us[height] = min(time_us, self.first_commit_us.get(height, time_us))
        expected, other_node = self._blocks.setdefault(height, (block, node))
        if block.header.digest != expected.header.digest:
            self._findings.add_violation(
                f"nodes {other_node} and {node} committed different blocks at height {height}: "
                f"{expected.header.digest.hex()[:16]} and {block.header.digest.hex()[:16]}",
                time_us,
            )
        elif block != expected:
            self._findings.add_violation(
                f"nodes {other_node} and {node} have different commands or execution digests at "
                f"height {height}",
                time_us,
            )

    def _check_heights(self, changes: HeightRows) -> None:
        """Each commit follows the node's previous one, a recovered or an installed snapshot."""
        previous_heights = changes.shift_column(changes.heights, self._heights)
        for row in (changes.is_commit & (changes.heights != previous_heights + 1)).nonzero()[0]:
            self._findings.add_violation(
                f"node {changes.nodes[row]} committed height {changes.heights[row]} after "
                f"height {previous_heights[row]}",
                changes.values[row],
            )


def _extends_log(log: list[CommittedBlock], block: CommittedBlock) -> bool:
    header = block.header
    if not log:
        return header.height == 1 and header.first_position == 0
    last = log[-1].header
    expected = (last.height + 1, last.digest, last.first_position + last.command_count)
    return (header.height, header.parent_digest, header.first_position) == expected
