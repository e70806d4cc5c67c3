"""Compares the blocks of correct leaders with their traced batch limit, window and nominee."""

from collections import defaultdict
from typing import NamedTuple

from gact.checks.findings import Findings
from gact.checks.scanning.decisions import NO_NODE, Decisions
from gact.checks.scanning.node_rows import NodeRows
from gact.evidence.entries import BlockHeader, LogSync
from gact.evidence.manifest import Manifest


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

    def check_full_blocks(self, max_request_command_count: int) -> None:
        """A full block with room for the clients' largest request shows an untraced limit."""
        command_bytes = self._protocol.command_overhead_bytes + max(
            size.size_bytes for size in self._spec.load.list_command_sizes()
        )
        request_bytes = min(
            self._protocol.request_overhead_bytes + max_request_command_count * command_bytes,
            self._spec.cluster.max_run_bytes,
        )
        for header in self._full_headers:
            if all(
                header.command_count + max_request_command_count <= limits.batch_limit
                and header.payload_bytes + request_bytes <= limits.window_bytes
                for limits in self._limits[header.proposer, header.round]
            ):
                self._report_header(header, "and left out a request that fits")

    def _check_header(self, header: BlockHeader) -> None:
        # Before a view's last round, a nominee only carries the current leader forward.
        nominee = NO_NODE if header.round % self._protocol.view_round_count else header.nominee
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
