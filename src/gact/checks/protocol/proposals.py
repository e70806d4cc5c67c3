"""Compares the blocks of correct leaders with their traced batch limit, window and nominee."""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from gact.arrays import IntArray
from gact.checks.findings import Findings
from gact.checks.scanning.decisions import NO_NODE, Decisions
from gact.checks.scanning.node_rows import NodeRows
from gact.core.config import MAX_BLOCK_RESULT_BYTES, MAX_RESULT_BYTES
from gact.evidence.entries import BlockHeader, CommittedBlock, LogSync
from gact.evidence.manifest import Manifest
from gact.load.outcomes import RequestOutcomes


class _Limits(NamedTuple):
    batch_limit: int
    window_bytes: int
    nominee: int


class ProposalChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        self._findings = findings
        self._spec = manifest.spec
        self._protocol = manifest.get_protocol()
        # By (leader, round), from each of the leader's evaluations.
        self._limits: dict[tuple[int, int], set[_Limits]] = defaultdict(set)
        self._full_headers: list[BlockHeader] = []

    def check_decisions(self, decisions: Decisions) -> None:
        for row in decisions.find_leader_rows().tolist():
            outcome = decisions.get_outcome(row)
            window_bytes = min(outcome.window_bytes, self._spec.cluster.max_block_bytes)
            key = decisions.nodes.item(row), decisions.rounds.item(row)
            self._limits[key].add(_Limits(outcome.batch_limit, window_bytes, outcome.nominee))
        segment = decisions.segment
        syncs = NodeRows(segment, segment.find_rows(LogSync))
        payload_counts = segment.map_entries(LogSync, lambda sync: len(sync.payloads))
        proposers = segment.map_entries(
            LogSync, lambda sync: sync.payloads[0].proposer if sync.payloads else NO_NODE
        )
        may_be_own = (payload_counts > 1).take(syncs.indexes)
        may_be_own |= proposers.take(syncs.indexes) == syncs.nodes
        for node, sync, _ in segment.iterate_records(syncs.rows[may_be_own]):
            for header in sync.payloads:
                if header.proposer == node:
                    self._check_header(header)

    def check_full_blocks(
        self,
        log: list[CommittedBlock],
        outcomes: RequestOutcomes,
        commit_heights: IntArray | None,
        commit_times_us: IntArray,
    ) -> None:
        """A full block with room for each request that it can have left out has an untraced limit.

        `commit_heights` is by request, or None if the clients' evidence is incomplete.
        """
        load = self._spec.load
        value_bytes = max(size.size_bytes for size in load.list_command_sizes())
        command_bytes = self._protocol.command_overhead_bytes + value_bytes
        max_count = int(outcomes.command_count.max(initial=0))
        next_counts = None
        if commit_heights is not None and self._full_headers:
            next_counts = _find_next_request_counts(outcomes, commit_heights, commit_times_us)
        for header in self._full_headers:
            result_bytes = header.command_count * value_bytes * (load.read_fraction > 0)
            if result_bytes + MAX_RESULT_BYTES > MAX_BLOCK_RESULT_BYTES:
                continue  # a further session's results may not have fitted
            count = max_count
            is_committed = header.height <= len(log) and log[header.height - 1].header == header
            if next_counts is not None and is_committed:
                count = next_counts.item(header.height)
            request_bytes = min(
                self._protocol.request_overhead_bytes + count * command_bytes,
                self._spec.cluster.max_run_bytes,
            )
            if all(
                header.command_count + count <= limits.batch_limit
                and header.payload_bytes + request_bytes <= limits.window_bytes
                for limits in self._limits[header.proposer, header.round]
            ):
                self._report_header(header, "and left out a request that fits")

    def _check_header(self, header: BlockHeader) -> None:
        # Before a view's last round, a nominee only carries the current leader forward.
        nominee = NO_NODE if header.round % self._protocol.view_round_count else header.nominee
        if nominee // self._spec.cluster.node_count == 1:  # a substitute is no advice
            nominee = NO_NODE
        if not any(
            header.command_count <= limits.batch_limit
            and (header.request_count <= 1 or header.payload_bytes <= limits.window_bytes)
            and nominee in (NO_NODE, limits.nominee)
            for limits in self._limits[header.proposer, header.round]
        ):
            self._report_header(header, f"with nominee {nominee}")
        elif header.is_full:
            self._full_headers.append(header)

    def _report_header(self, header: BlockHeader, detail: str) -> None:
        limits = sorted(map(tuple, self._limits[header.proposer, header.round]))
        self._findings.add_violation(
            f"node {header.proposer} proposed {header.command_count} commands of "
            f"{header.payload_bytes} bytes in round {header.round} {detail}, but its traced "
            f"(batch_limit, window_bytes, nominee) values are {limits}"
        )


def _find_next_request_counts(
    outcomes: RequestOutcomes, commit_heights: IntArray, commit_times_us: IntArray
) -> IntArray:
    """Return, by height, the most commands in a request that could have followed that block.

    That is the next request of any session, if it was scheduled before the block's commit.
    """
    height_count = len(commit_times_us) + 1
    rows = outcomes.sequence.nonzero()[0]
    ends = np.where(commit_heights[rows] > 0, commit_heights[rows], height_count)
    starts = 1 + commit_times_us.searchsorted(outcomes.first_scheduled_us[rows])
    is_successor = outcomes.session[rows[1:]] == outcomes.session[rows[:-1]]
    starts[1:] = np.maximum(starts[1:], ends[:-1] * is_successor)
    is_next = starts < ends
    starts, ends, counts = starts[is_next], ends[is_next], outcomes.command_count[rows[is_next]]
    next_counts = np.zeros(height_count, np.int64)
    np.maximum.at(next_counts, starts, counts)
    for row in (ends - starts > 1).nonzero()[0].tolist():
        later_counts = next_counts[starts[row] : ends[row]]
        np.maximum(later_counts, counts[row], out=later_counts)
    return next_counts
