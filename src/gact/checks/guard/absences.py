"""Checks that an advised leader gets no advised successor while a busy session is absent."""

import numpy as np

from gact.checks.findings import Findings
from gact.checks.scanning.decisions import Decisions, NodeValues
from gact.evidence.entries import Observation
from gact.evidence.manifest import Manifest


class AbsenceChecker:
    """A guard sees only the last block of each evaluation, so skipped blocks bind no node."""

    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        protocol = manifest.get_protocol()
        self._findings = findings
        self._block_count = protocol.reserved_view_period * protocol.span_round_count
        self._busy_command_count = protocol.busy_command_count
        self._busy_sessions: dict[int, set[int]] = {}  # by height
        self._last_busy_heights: dict[int, int] = {}  # by height; see `_add_block`
        self._last_values = NodeValues(manifest.spec.cluster.node_count)

    def check_decisions(self, decisions: Decisions) -> None:
        observations = decisions.segment.list_entries(Observation)
        blocks = {x.committed_height: x for x in observations if not _is_anchor(x)}
        for height in sorted(blocks.keys() - self._busy_sessions.keys()):
            self._add_block(blocks[height])
        heights = decisions.map_observations(lambda item: item.committed_height)
        previous_heights = decisions.shift_column(heights, self._last_values["height"])
        is_gap = decisions.is_start | (heights > previous_heights + 1)
        is_gap |= decisions.match_observations(_is_anchor)
        gap_heights = decisions.fill_forward(heights, is_gap, self._last_values["gap"])
        busy_heights = decisions.map_observations(
            lambda item: (
                self._last_busy_heights.get(item.committed_height, 0) * item.is_leader_advised
            )
        )
        rows = np.flatnonzero(busy_heights > gap_heights)
        if not len(rows):
            return
        nominees = decisions.map_outcomes(lambda outcome: outcome.nominee)
        for row in rows[nominees[rows] >= 0]:
            self._findings.add_violation(
                f"node {decisions.nodes[row]} nominates node {nominees[row]}, but the block at "
                f"height {heights[row]} lacks a session that was busy at height "
                f"{busy_heights[row]}; 'session-absent' must withhold it",
                decisions.times_us[row],
            )

    def _add_block(self, observation: Observation) -> None:
        """Store the last recent height at which a session that the block lacks was busy."""
        height, counts = observation.committed_height, observation.block_session_counts
        sessions = np.frombuffer(counts, np.uint8)
        self._busy_sessions[height] = set(np.flatnonzero(sessions >= self._busy_command_count))
        absent = set() if observation.is_block_full else set(np.flatnonzero(sessions == 0))
        for earlier in range(height - self._block_count, height if absent else 0):
            if not absent.isdisjoint(self._busy_sessions.get(earlier, ())):
                self._last_busy_heights[height] = earlier


def _is_anchor(observation: Observation) -> bool:
    """Return whether the block is a snapshot's, whose commands the node has never counted."""
    return observation.block_command_count > 0 and not any(observation.block_session_counts)
