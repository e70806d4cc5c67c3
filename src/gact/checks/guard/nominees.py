"""Checks that no guard nominates a node that has stopped voting, or has just failed as a leader."""

from collections import defaultdict

import numpy as np

from gact.checks.findings import Findings
from gact.checks.guard.rules import is_rule_enabled
from gact.checks.scanning.compiled import guard_kernels
from gact.checks.scanning.decisions import NO_NODE, Decisions
from gact.checks.scanning.node_rows import NEVER, NodeRows
from gact.evidence.entries import SentVote
from gact.evidence.manifest import Manifest


class NomineeChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        spec, protocol = manifest.spec, manifest.get_protocol()
        self._findings = findings
        self._guard = spec.guard
        self._node_count = node_count = spec.cluster.node_count
        self._voter_round_count = protocol.voter_round_count
        self._first_backoff_us = protocol.nominee_backoff_us
        self._backoffs = np.zeros(2 * node_count * node_count, np.int64)
        self._voted_rounds = np.zeros(node_count, np.int64)
        self._vote_gaps: dict[int, list[range]] = defaultdict(list)  # by node
        self._nominations: dict[tuple[int, int], tuple[int, int]] = {}

    def check_decisions(self, decisions: Decisions) -> None:
        if is_rule_enabled(self._guard, "failed-nominee"):
            self._check_backoffs(decisions)
        if is_rule_enabled(self._guard, "silent-nominee"):
            self._record_votes(decisions)
            for case in decisions.cases:
                if case.outcome.nominee >= 0 and case.observation.trigger == "qc":
                    key = case.outcome.nominee, case.observation.round
                    self._nominations.setdefault(key, (case.node, case.time_us))

    def check_votes(self, unobserved_nodes: set[int]) -> None:
        """Call this after the last segment. The trace may lack votes of `unobserved_nodes`."""
        for (nominee, round_number), (node, time_us) in self._nominations.items():
            if nominee in unobserved_nodes or nominee >= self._node_count:
                continue
            first_round = max(round_number - self._voter_round_count, 1)
            gaps = (*self._vote_gaps[nominee], range(self._voted_rounds[nominee] + 1, NEVER))
            if any(gap.start <= first_round and round_number <= gap.stop for gap in gaps):
                self._findings.add_violation(
                    f"node {node} nominates node {nominee} in round {round_number}, which has not "
                    f"voted since before round {first_round}; 'silent-nominee' must withhold it",
                    time_us,
                )

    def _record_votes(self, decisions: Decisions) -> None:
        segment = decisions.segment
        votes = NodeRows(segment, segment.find_rows(SentVote))
        rounds = segment.map_entries(SentVote, lambda item: item.round).take(votes.indexes)
        carried = self._voted_rounds.copy()
        rounds = votes.accumulate_above(rounds, rounds < 0, self._voted_rounds)
        previous_rounds = votes.shift_column(rounds, carried)
        for row in (rounds - previous_rounds > self._voter_round_count).nonzero()[0]:
            gap = range(previous_rounds[row] + 1, rounds[row])
            self._vote_gaps[votes.nodes.item(row)].append(gap)

    def _check_backoffs(self, decisions: Decisions) -> None:
        def select_member(node: int) -> int:
            return node if 0 <= node < self._node_count else NO_NODE

        nominees = decisions.map_outcomes(lambda item: select_member(item.nominee))
        failed_leaders = decisions.map_observations(
            lambda item: (
                select_member(item.previous_leader)
                if item.trigger == "tc" and item.was_previous_leader_advised
                else NO_NODE
            )
        )
        ends_us = np.zeros(len(decisions.rows), np.int64)
        guard_kernels.find_backoff_ends(
            decisions.bounds,
            self._node_count,
            decisions.is_start.view(np.uint8),
            failed_leaders,
            nominees,
            decisions.times_us,
            self._first_backoff_us,
            self._backoffs,
            ends_us,
        )
        for row in ((ends_us != 0) & (decisions.times_us < ends_us)).nonzero()[0]:
            self._findings.add_violation(
                f"node {decisions.nodes[row]} nominates node {nominees[row]}, whose view failed; "
                f"'failed-nominee' must withhold it until {ends_us[row] / 1e6:.3f} s",
                decisions.times_us[row],
            )
