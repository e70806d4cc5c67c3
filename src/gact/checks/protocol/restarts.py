"""Checks that a restarted node abstains until it cannot repeat a vote that it has forgotten."""

from bisect import bisect_right

import numpy as np

from gact.checks.findings import Findings
from gact.checks.scanning.node_rows import NodeRows
from gact.evidence.entries import TAGS, CommittedBlock, SentVote, Start
from gact.evidence.manifest import Manifest
from gact.evidence.segment import Segment


class RestartChecker:
    """A quorum had reached the view of each block that was committed before a node's restart.

    One of them answers the node's restart query, so the node abstains in that view and the next.
    """

    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        node_count = manifest.spec.cluster.node_count
        self._get_view = manifest.get_protocol().get_view
        self._findings = findings
        self._has_event = np.zeros(node_count, np.int64)
        self._restart_us = np.zeros(node_count, np.int64)  # 0 unless the last event was a restart
        self._first_votes: list[tuple[int, int, int]] = []  # node, restart time and round

    def check_segment(self, segment: Segment) -> None:
        if not len(segment.find_rows(Start)) and not self._restart_us.any():
            return
        events = NodeRows(segment, segment.select_rows(segment.match_entries((SentVote, Start))))
        is_start = segment.entry_tags.take(events.indexes) == TAGS[Start]
        is_restart = events.shift_column(np.ones_like(events.rows), self._has_event) * is_start
        restarts_us = events.shift_column(events.values * is_restart, self._restart_us)
        for row in ((restarts_us > 0) & ~is_start).nonzero()[0]:
            vote = segment.entries[events.indexes[row]]
            self._first_votes.append((events.nodes.item(row), restarts_us.item(row), vote.round))

    def check_log(self, log: list[CommittedBlock], first_commit_us: dict[int, int]) -> None:
        commit_times_us = [first_commit_us[block.header.height] for block in log]
        for node, restart_us, round_number in self._first_votes:
            height = bisect_right(commit_times_us, restart_us)
            view = self._get_view(log[height - 1].header.round) if height else 0
            if self._get_view(round_number) <= view + 1:
                self._findings.add_violation(
                    f"node {node} restarted after a commit in view {view} and voted in round "
                    f"{round_number}; expected it to abstain through view {view + 1}",
                    restart_us,
                )
