"""Checks that a majority of the nodes endorsed each advised leader that a correct node followed."""

from collections import Counter
from collections.abc import Callable

from gact.checks.findings import Findings
from gact.evidence.entries import Observation, SentVote
from gact.evidence.manifest import Manifest
from gact.evidence.segment import Segment


class ElectionChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        self._findings = findings
        self._protocol = manifest.get_protocol()
        self._majority = manifest.spec.cluster.node_count // 2 + 1
        self._endorsement_counts: Counter[tuple[int, int]] = Counter()  # by round and nominee
        self._advised_leaders: set[tuple[int, int]] = set()  # view and leader

    def check_segment(self, segment: Segment) -> None:
        # Entries that only Byzantine nodes recorded have no rows.
        for entry, count in zip(segment.entries, segment.entry_row_counts.tolist(), strict=True):
            if type(entry) is SentVote:
                self._endorsement_counts[entry.round, entry.nominee] += count
            elif type(entry) is Observation and entry.is_leader_advised and count:
                self._advised_leaders.add((self._protocol.get_view(entry.round), entry.leader))

    def check_elections(self, count_unobserved: Callable[[int], int]) -> None:
        """`count_unobserved` gives the nodes whose votes of a round the trace may lack."""
        for view, leader in sorted(self._advised_leaders):
            round_number = (view - 1) * self._protocol.view_round_count
            count = self._endorsement_counts[round_number, leader]
            if count < self._majority:
                count += count_unobserved(round_number)
            if count < self._majority:
                self._findings.add_violation(
                    f"node {leader} is the advised leader of view {view} with at most {count} "
                    f"endorsements; a majority is {self._majority}"
                )
