"""The wait that advised leaders added to commands, from the clients' stamps and the log."""

import numpy as np
from msgspec.structs import astuple

from gact.arrays import IntArray
from gact.checks.findings import Findings
from gact.checks.guard.kernels import (
    ADVISED,
    BASELINE,
    EXCLUDED,
    GROUP_COUNT,
    WAIT_ROW_COUNT,
    WAIT_STATE_WIDTH,
)
from gact.checks.scanning.compiled import guard_kernels
from gact.checks.scanning.decisions import Decisions, NodeValues
from gact.core.stamps import NO_STAMP, STAMP_STEP_COUNT
from gact.evidence.clients import SessionEvidence
from gact.evidence.entries import CommittedBlock, Observation
from gact.evidence.manifest import Manifest
from gact.evidence.protocol import WaitConstants
from gact.load.outcomes import RequestOutcomes

_WaitCounts = tuple[tuple[int, ...], ...]


class WaitMeter:
    """Charges the traced wait counts, and `check_log` then compares them with the evidence."""

    def __init__(self, manifest: Manifest, constants: WaitConstants, findings: Findings) -> None:
        spec, node_count = manifest.spec, manifest.spec.cluster.node_count
        self._spec = spec
        self._findings = findings
        self._protocol = manifest.get_protocol()
        self._wait_constants = constants
        group_count = min(spec.load.session_count, GROUP_COUNT)
        self._constants = np.array(
            [self._protocol.span_round_count, group_count, *astuple(constants)], np.int64
        )
        self._state = np.zeros(node_count * WAIT_STATE_WIDTH, np.int64)
        self._last_values = NodeValues(node_count)
        # The height, round, leader's kind and wait counts of each traced block.
        self._traced_blocks: set[tuple[int, int, bool, _WaitCounts]] = set()

    def measure_losses(self, decisions: Decisions) -> IntArray:
        """Return the time that each evaluation has to charge, at one round interval per round."""
        matrices = np.zeros(
            (len(decisions.segment.list_entries(Observation)), WAIT_ROW_COUNT, GROUP_COUNT),
            np.int64,
        )
        indexes = iter(range(len(matrices)))

        def store_counts(item: Observation) -> int:
            index, rows = next(indexes), item.block_wait_counts
            for age, row in enumerate(rows):
                matrices[index, age, : len(row)] = row
            if any(item.block_session_counts):  # a snapshot's anchor has no requests
                block = item.committed_height, item.block_round, item.is_block_advised, rows
                self._traced_blocks.add(block)
            return index

        block_indexes = np.where(
            decisions.has_committed, decisions.map_observations(store_counts), -1
        )
        excesses = np.zeros(len(decisions.rows), np.int64)
        guard_kernels.measure_waits(
            decisions.bounds,
            len(decisions.bounds) - 1,
            decisions.is_start.view(np.uint8),
            block_indexes,
            decisions.map_observations(lambda item: item.block_round),
            self._classify_blocks(decisions),
            matrices,
            self._classify_rounds(decisions),
            np.minimum(decisions.elapsed_us, self._protocol.slow_round_us),
            self._constants,
            self._state,
            excesses,
        )
        interval_us = 1000 * self._spec.cluster.min_round_interval_ms
        return excesses * interval_us // self._wait_constants.scale

    def _classify_rounds(self, decisions: Decisions) -> IntArray:
        """Return the leader of the round that each evaluation certifies."""
        previous_rounds = decisions.shift_column(decisions.rounds, self._last_values["round"])
        is_next = decisions.is_certified & (decisions.rounds == previous_rounds + 1)
        sources = decisions.map_observations(
            lambda item: ADVISED if item.is_leader_advised else BASELINE
        )
        sources = decisions.shift_column(sources, self._last_values["source"])
        return np.where(is_next, sources, EXCLUDED)

    def _classify_blocks(self, decisions: Decisions) -> IntArray:
        windows_bytes = decisions.map_outcomes(lambda item: item.baseline_window_bytes)
        windows_bytes = decisions.shift_column(windows_bytes, self._last_values["window"])
        windows_bytes *= ~decisions.is_start
        max_count = self._spec.guard.get_baseline_batch_limit()
        max_count -= self._protocol.max_request_command_count
        is_near_limit = decisions.match_observations(
            lambda item: item.block_command_count > max_count
        ) | (decisions.map_observations(lambda item: 2 * item.block_bytes) >= windows_bytes)
        is_full = decisions.match_observations(lambda item: item.is_block_full)
        is_advised = decisions.match_observations(lambda item: item.is_block_advised)
        is_excluded = is_full & (is_near_limit | ~is_advised)
        return np.where(is_excluded, EXCLUDED, np.where(is_advised, ADVISED, BASELINE))

    def check_log(
        self,
        log: list[CommittedBlock],
        sessions: list[SessionEvidence],
        outcomes: RequestOutcomes,
        commit_heights: IntArray,
    ) -> None:
        expected_counts = self._count_waits(log, sessions, outcomes, commit_heights)
        get_leader, get_view = self._protocol.get_baseline_leader, self._protocol.get_view
        for height, *traced in sorted(self._traced_blocks):
            if height <= len(log):
                header = log[height - 1].header
                is_advised = header.proposer != get_leader(get_view(header.round))
                if is_advised and height > 1:  # the parent names the leader, maybe as a substitute
                    is_advised = log[height - 2].header.nominee < self._spec.cluster.node_count
                rows = tuple(tuple(row) for row in expected_counts[height - 1].tolist() if any(row))
                if traced != (expected := [header.round, is_advised, rows]):
                    self._findings.add_violation(
                        f"a guard saw the round, advice and wait counts {traced} in block "
                        f"{height}, but the log and the stamps give {expected}"
                    )

    def _count_waits(
        self,
        log: list[CommittedBlock],
        sessions: list[SessionEvidence],
        outcomes: RequestOutcomes,
        heights: IntArray,
    ) -> IntArray:
        """Return a matrix for each block of `log`, with a row per round and a column per group."""
        stamps = np.zeros_like(heights)
        for session, evidence in enumerate(sessions):
            rows = slice(*outcomes.session.searchsorted([session, session + 1]))
            stamps[rows] = np.r_[NO_STAMP, evidence.stamps, NO_STAMP].take(
                outcomes.sequence[rows], mode="clip"
            )
        is_counted = (heights > 0) & (stamps != NO_STAMP)
        indexes = heights[is_counted] - 1
        rounds = np.array([block.header.round for block in log], np.int64)[indexes]
        waits = rounds - 1 - stamps[is_counted] // STAMP_STEP_COUNT
        waits = waits.clip(0, self._wait_constants.max_round_count)
        counts = np.zeros((len(log), waits.max(initial=0) + 1, self._constants[1]), np.int64)
        groups = outcomes.session[is_counted] % GROUP_COUNT
        np.add.at(counts, (indexes, waits, groups), outcomes.command_count[is_counted])
        counts[:, ::-1].cumsum(axis=1, out=counts[:, ::-1])
        return counts
