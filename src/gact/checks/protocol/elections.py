"""Checks that a majority of the nodes endorsed each leader that is not the baseline one."""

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
        self._node_count = manifest.spec.cluster.node_count
        self._majority = manifest.spec.cluster.node_count // 2 + 1
        self._endorsement_counts: Counter[tuple[int, int]] = Counter()  # by round and nominee
        self._elections: set[tuple[int, int]] = set()  # view and nominee

    def check_segment(self, segment: Segment) -> None:
        # Entries that only Byzantine nodes recorded have no rows.
        for entry, count in zip(segment.entries, segment.entry_row_counts.tolist(), strict=True):
            if type(entry) is SentVote:
                self._endorsement_counts[entry.round, entry.nominee] += count
            elif type(entry) is Observation and count:
                view = self._protocol.get_view(entry.round)
                if entry.is_leader_advised:
                    self._elections.add((view, entry.leader))
                elif entry.leader != self._protocol.get_baseline_leader(view):
                    self._elections.add((view, self._node_count + entry.leader))

    def check_elections(self, count_unobserved: Callable[[int], int]) -> None:
        """`count_unobserved` gives the nodes whose votes of a round the trace may lack."""
        for view, nominee in sorted(self._elections):
            round_number = (view - 1) * self._protocol.view_round_count
            count = self._endorsement_counts[round_number, nominee]
            if count < self._majority:
                count += count_unobserved(round_number)
            if count < self._majority:
                role = "advised leader" if nominee < self._node_count else "substitute"
                self._findings.add_violation(
                    f"node {nominee % self._node_count} is the {role} of view {view} with at most "
                    f"{count} endorsements; a majority is {self._majority}"
                )
