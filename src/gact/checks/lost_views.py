"""The time that the cluster spent in views whose leaders a fault with `nodes = "leader"` hit.

Such faults can halt any protocol that has a leader. A fault on fixed nodes extends no deadline: the
protocol's own timing decides which views it meets, so a halt would excuse itself.
"""

from bisect import bisect_left

import numpy as np

from gact.checks.scanning.faults import NodeIntervals, list_impairments
from gact.checks.scanning.node_rows import NEVER
from gact.evidence.entries import Observation
from gact.evidence.manifest import Manifest
from gact.evidence.segment import Segment


class LostViews:
    """Tracks the views that a timeout certificate started. A halt has at most one other view."""

    def __init__(self, manifest: Manifest) -> None:
        self._manifest = manifest
        spec, cluster = manifest.spec, manifest.spec.cluster
        self._proposal_us = 1000 * (cluster.min_round_interval_ms + cluster.base_timeout_ms)
        self._max_view_us = self._proposal_us + 1000 * spec.guard.timeout_envelope_ms[1]
        self._entries: dict[int, tuple[int, int]] = {}  # by round: the first time, and the leader
        self._starts_us: list[int] = []
        self._ends_us: list[int] = []

    def add_segment(self, segment: Segment) -> None:
        is_entry = segment.map_entries(Observation, lambda item: item.trigger == "tc", np.bool_)
        if is_entry.any():
            rows = is_entry.take(segment.indexes).nonzero()[0]
            times_us = np.full(len(is_entry), NEVER)
            np.minimum.at(times_us, segment.indexes[rows], segment.values[rows])
            for index in (times_us != NEVER).nonzero()[0].tolist():
                observation = segment.entries[index]
                entry = times_us.item(index), observation.leader
                self._entries[observation.round] = min(
                    entry, self._entries.get(observation.round, entry)
                )

    def select_views(self) -> None:
        """Keep the views whose leader was hit within a round interval and a base timeout."""
        manifest = self._manifest
        impairments = zip(manifest.faults, list_impairments(manifest, False), strict=True)
        faults = NodeIntervals(
            interval
            for fault, interval in impairments
            if not fault.is_unscheduled and manifest.spec.faults[fault.index].targets_leader
        )
        entries = sorted(self._entries.values())
        next_starts_us = [*(time_us for time_us, _ in entries), NEVER][1:]
        self._starts_us, self._ends_us = [], []
        for (start_us, leader), next_us in zip(entries, next_starts_us, strict=True):
            fault_us = next(faults.iterate_intervals(leader, start_us), (NEVER,))[0]
            if fault_us < min(next_us, start_us + self._proposal_us):
                self._starts_us.append(start_us)
                self._ends_us.append(min(next_us, start_us + self._max_view_us))

    def measure_time_us(self, start_us: int, end_us: int) -> int:
        """Return the length of the selected views that start between the two times."""
        views = slice(bisect_left(self._starts_us, start_us), bisect_left(self._starts_us, end_us))
        return sum(self._ends_us[views]) - sum(self._starts_us[views])
