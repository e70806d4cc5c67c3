"""Checks that a correct node passes over a baseline leader only after that leader's silence."""

from itertools import takewhile

import numpy as np

from gact.checks.findings import Findings
from gact.evidence.entries import RecordedEvent, SentVote, Start
from gact.evidence.manifest import Manifest
from gact.evidence.segment import Segment

_EVENT_KINDS = ("leader_silent", "silence_ended", "leader_suspected")
_MAX_CANDIDATE_COUNT = 16


class SuspicionChecker:
    """A node records a silence at most half a base timeout after its first unanswered probe."""

    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        spec = manifest.spec
        self._findings = findings
        self._protocol = manifest.get_protocol()
        self._node_count = spec.cluster.node_count
        self._has_reputation = spec.cluster.leader_schedule == "reputation"
        self._wait_us = 1000 * spec.cluster.base_timeout_ms
        self._reserved_wait_us = max(self._wait_us, 1000 * spec.guard.timeout_envelope_ms[1])
        self._drift_ppm = spec.compute_max_drift_ppm()
        self._silence_starts_us: list[dict[int, int]] = [{} for _ in range(self._node_count)]
        self._silent_counts: dict[tuple[int, int], int] = {}  # by node and suspected view

    def check_segment(self, segment: Segment) -> None:
        period, node_count = self._protocol.view_round_count, self._node_count
        is_selected = (
            segment.map_entries(RecordedEvent, lambda item: item.kind in _EVENT_KINDS, np.bool_)
            | segment.map_entries(
                SentVote, lambda x: x.nominee >= node_count and x.round % period == 0, np.bool_
            )
            | segment.match_entries((Start,))
        )
        for node, entry, time_us in segment.iterate_records(segment.select_rows(is_selected)):
            starts_us = self._silence_starts_us[node]
            if type(entry) is Start:
                starts_us.clear()
            elif type(entry) is SentVote:
                self._check_endorsement(node, entry)
            elif entry.kind == "leader_silent":
                starts_us[entry.value] = time_us - self._wait_us // 2
            elif entry.kind == "silence_ended":
                starts_us.pop(entry.value, None)
            else:
                self._check_suspicion(node, entry.value, time_us)

    def _check_suspicion(self, node: int, view: int, time_us: int) -> None:
        def measure_silence_us(leader_view: int) -> int:
            leader = self._protocol.get_baseline_leader(leader_view)
            silence_us = time_us - self._silence_starts_us[node].get(leader, time_us)
            return silence_us + silence_us * self._drift_ppm // 500_000 + 2

        is_reserved = view % self._protocol.reserved_view_period == 0
        wait_us = self._reserved_wait_us if is_reserved else self._wait_us
        if not self._has_reputation:
            self._findings.add_violation(
                f'node {node} suspected the leader of view {view} under "round-robin"', time_us
            )
        elif measure_silence_us(view) < wait_us:
            self._findings.add_violation(
                f"node {node} suspected the leader of view {view} after a silence of at most "
                f"{measure_silence_us(view) // 1000} ms; expected {wait_us // 1000} ms",
                time_us,
            )
        views = range(view, view + _MAX_CANDIDATE_COUNT)
        count = len(list(takewhile(lambda item: measure_silence_us(item) >= self._wait_us, views)))
        self._silent_counts[node, view] = max(count, self._silent_counts.get((node, view), 0))

    def _check_endorsement(self, node: int, vote: SentVote) -> None:
        view, substitute = self._protocol.get_view(vote.round) + 1, vote.nominee - self._node_count
        silent_count = self._silent_counts.get((node, view), 0)
        views = range(view + 1, view + 1 + silent_count)
        if substitute not in map(self._protocol.get_baseline_leader, views):
            self._findings.add_violation(
                f"node {node} endorsed node {substitute} as the substitute in view {view}, but "
                f"only the next {silent_count} baseline leaders were silent"
            )
