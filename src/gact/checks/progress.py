"""`progress`: with at most f nodes faulty, the cluster, each node and each session advance."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from itertools import chain
from operator import itemgetter

import numpy as np

from gact.arrays import IntArray
from gact.checks.deadline import Deadlines, SessionTurns
from gact.checks.findings import Findings
from gact.checks.scanning.faults import (
    Interval,
    NodeIntervals,
    list_impairments,
    list_untrusted_intervals,
    split_intervals,
)
from gact.checks.scanning.node_rows import NEVER, NodeRows
from gact.evidence.entries import CommittedBlock, Observation
from gact.evidence.manifest import Manifest
from gact.evidence.segment import Segment
from gact.load.outcomes import RequestOutcomes

# A run that ends this many base timeouts into a gap has not shown progress.
_OPEN_STALL_TIMEOUT_COUNT = 5


class ProgressChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        self.rejoin_times_us: dict[int, list[int]] = defaultdict(list)
        self._protocol = protocol = manifest.get_protocol()
        # The longest that applied; at first the shortest that can apply.
        self.deadline_us = Deadlines(manifest.spec, protocol, 0).compute_commit_deadline_us(
            frozenset()
        )
        self._manifest = manifest
        self._findings = findings
        self._highest_round = 0
        timeout_us = manifest.spec.cluster.base_timeout_ms * 1000
        self._min_gap_us = min(self.deadline_us, _OPEN_STALL_TIMEOUT_COUNT * timeout_us)
        self._last_commit_us = np.zeros(manifest.spec.cluster.node_count, np.int64)
        self._node_gaps: list[tuple[int, int, int]] = []  # node, start_us, end_us
        self._full_blocks: dict[int, tuple[int, CommittedBlock]] = {}  # by height, with a time

    def check_segment(self, segment: Segment) -> None:
        commits = NodeRows(segment, segment.find_rows(CommittedBlock))
        times_us = commits.values
        previous_us = commits.shift_column(times_us, self._last_commit_us)
        for row in (times_us - previous_us > self.deadline_us).nonzero()[0]:
            self._node_gaps.append((commits.nodes[row], previous_us[row], times_us[row]))
        is_full = segment.map_entries(CommittedBlock, lambda block: block.header.is_full, np.bool_)
        rows = is_full.take(commits.indexes).nonzero()[0]
        first_times_us = np.full(len(segment.entries), NEVER)
        np.minimum.at(first_times_us, commits.indexes[rows], times_us[rows])
        for index in (first_times_us != NEVER).nonzero()[0].tolist():
            block = segment.entries[index]
            self._full_blocks.setdefault(block.header.height, (first_times_us.item(index), block))
        rounds = segment.map_entries(Observation, lambda observation: observation.round)
        rounds = rounds[segment.entry_row_counts > 0]
        self._highest_round = int(rounds.max(initial=self._highest_round))
        for node, _, time_us in segment.iterate_records(segment.find_event_rows("rejoined")):
            self.rejoin_times_us[node].append(time_us)

    def check_deadlines(
        self,
        commit_times_us: IntArray,
        outcomes: RequestOutcomes | None,
        unobserved_nodes: set[int],
    ) -> None:
        """`commit_times_us` has each block's first commit. `outcomes` is None if incomplete."""
        manifest = self._manifest
        deadlines = Deadlines(
            manifest.spec, self._protocol, self._protocol.get_view(self._highest_round)
        )
        intervals = list_impairments(manifest, is_for_clients=False)
        self._node_gaps += [
            (node, time_us, manifest.end_us)
            for node, time_us in enumerate(self._last_commit_us.tolist())
            if manifest.end_us - time_us > self._min_gap_us and node not in unobserved_nodes
        ]
        untrusted = list_untrusted_intervals(manifest, self.rejoin_times_us)
        periods = self._list_healthy_periods(intervals + untrusted)
        deadlines_us = [deadlines.compute_commit_deadline_us(period.nodes) for period in periods]
        self.deadline_us = max([self.deadline_us, *deadlines_us])
        for period, deadline_us in zip(periods, deadlines_us, strict=True):
            self._check_cluster(period, deadline_us, commit_times_us)
        self._check_nodes(periods, deadlines_us, NodeIntervals(intervals))
        if outcomes is not None:
            cutoffs = list_impairments(manifest, is_for_clients=True)
            self._check_sessions(
                self._list_healthy_periods(cutoffs + untrusted), deadlines, outcomes
            )
        self._check_end(periods, int(commit_times_us.max(initial=0)))

    def _check_end(self, periods: list[Interval], last_commit_us: int) -> None:
        """No deadline applies while more than f nodes are faulty, but a halt is never a pass."""
        end_us = self._manifest.end_us
        is_healthy = bool(periods) and periods[-1].end_us == end_us
        timeout_us = self._manifest.spec.cluster.base_timeout_ms * 1000
        if end_us - last_commit_us > (self._min_gap_us if is_healthy else timeout_us):
            cause = "" if is_healthy else ", and it ended with more than f nodes faulty"
            self._findings.mark_undecided(
                "progress is undecided: no correct node committed for the run's last "
                f"{(end_us - last_commit_us) / 1e6:.1f} s{cause}"
            )

    def _list_healthy_periods(self, intervals: list[Interval]) -> list[Interval]:
        """Return the maximal periods with at most f faulty nodes at each instant."""
        periods: list[Interval] = []
        for part in split_intervals(intervals, self._manifest.end_us):
            if len(part.nodes) <= self._manifest.spec.cluster.get_f():
                if periods and periods[-1].end_us == part.start_us:
                    # A new period starts once more than f different nodes have been faulty.
                    nodes = periods[-1].nodes | part.nodes
                    if len(nodes) <= self._manifest.spec.cluster.get_f():
                        part = Interval(periods.pop().start_us, part.end_us, nodes)
                periods.append(part)
        return periods

    def _check_cluster(self, period: Interval, deadline_us: int, commit_times_us: IntArray) -> None:
        first, last = commit_times_us.searchsorted((period.start_us, period.end_us))
        times_us = np.concatenate(([period.start_us], commit_times_us[first:last], [period.end_us]))
        gaps_us = times_us[1:] - times_us[:-1]
        self._findings.checked_count += last - first
        for index in (gaps_us > self._min_gap_us).nonzero()[0]:
            self._check_gap(
                "no correct node committed", times_us[index], gaps_us[index], deadline_us
            )

    def _check_nodes(
        self, periods: list[Interval], deadlines_us: list[int], faults: NodeIntervals
    ) -> None:
        for node, start_us, end_us in self._node_gaps:
            own_faults = chain(faults.iterate_intervals(node, start_us), [(end_us, end_us)])
            while start_us < end_us:
                stop_us, resume_us = next(own_faults)
                for index, gap in self._split_gap(periods, start_us, min(stop_us, end_us)):
                    self._check_gap(f"node {node} committed nothing", *gap, 2 * deadlines_us[index])
                start_us = resume_us

    def _split_gap(
        self, periods: list[Interval], start_us: int, end_us: int
    ) -> Iterator[tuple[int, tuple[int, int]]]:
        """Yield the period's index, the start and the length of each long part of a gap."""
        first = bisect_right(periods, start_us, key=lambda period: period.end_us)
        for index in range(first, bisect_left(periods, end_us, key=lambda period: period.start_us)):
            part_start_us = max(start_us, periods[index].start_us)
            length_us = min(end_us, periods[index].end_us) - part_start_us
            if length_us > self._min_gap_us:
                yield index, (part_start_us, length_us)

    def _check_sessions(
        self, periods: list[Interval], deadlines: Deadlines, outcomes: RequestOutcomes
    ) -> None:
        """A session waits from a request's send time or its predecessor's acknowledgement on."""
        is_sent = outcomes.sequence > 0
        sessions, ends_us = outcomes.session[is_sent], outcomes.acknowledged_us[is_sent]
        ends_us[ends_us < 0] = self._manifest.end_us
        starts_us = (
            outcomes.last_scheduled_us[is_sent] + self._manifest.spec.load.get_request_interval_us()
        )
        starts_us[1:] = np.maximum(starts_us[1:], ends_us[:-1] * (sessions[1:] == sessions[:-1]))
        full_blocks = sorted(self._full_blocks.values(), key=itemgetter(0))
        turns = SessionTurns(deadlines, self._protocol.turn_history_block_count, full_blocks)
        compute_deadline_us = cache(deadlines.compute_session_deadline_us)
        for row in (ends_us - starts_us > self._min_gap_us).nonzero()[0]:
            subject = f"session {sessions[row]} had pending commands and no acknowledgement"
            for index, (start_us, wait_us) in self._split_gap(
                periods, starts_us[row], ends_us[row]
            ):
                deadline_us = compute_deadline_us(periods[index].nodes)
                deadline_us += turns.measure_delay_us(start_us, start_us + wait_us)
                self._check_gap(subject, start_us, wait_us, deadline_us)

    def _check_gap(self, subject: str, start_us: int, gap_us: int, deadline_us: int) -> None:
        length = f"{gap_us / 1e6:.1f} s; the deadline is {deadline_us / 1e6:.1f} s"
        if gap_us > deadline_us:
            self._findings.add_violation(f"{subject} for the next {length}", start_us)
        elif start_us + gap_us == self._manifest.end_us:
            self._findings.mark_undecided(
                f"progress is undecided: {subject} for the run's last {length}"
            )
