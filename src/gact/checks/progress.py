"""`progress`: with at most f nodes faulty, the cluster, each node and each session advance."""

from collections import defaultdict
from collections.abc import Callable
from functools import cache, partial
from itertools import chain
from operator import itemgetter

import numpy as np

from gact.arrays import IntArray
from gact.checks.deadline import Deadlines, SessionTurns
from gact.checks.findings import Findings
from gact.checks.lost_views import LostViews
from gact.checks.metrics.disturbances import QuorumClock
from gact.checks.periods import HealthyPeriods, list_excused_intervals, list_faulty_intervals
from gact.checks.scanning.faults import (
    Interval,
    NodeIntervals,
    list_untrusted_intervals,
)
from gact.checks.scanning.node_rows import NEVER, NodeRows
from gact.evidence.entries import CommittedBlock, Observation
from gact.evidence.forks import ForkRecord
from gact.evidence.manifest import Manifest
from gact.evidence.segment import Segment
from gact.load.outcomes import RequestOutcomes

# A run that ends this many base timeouts into a gap has not shown progress.
_OPEN_STALL_TIMEOUT_COUNT = 5
_Deadline = Callable[[frozenset[int]], int]  # in microseconds, given the faulty nodes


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
        self._lost_views = LostViews(manifest)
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
        self._lost_views.add_segment(segment)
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
        intervals = list_faulty_intervals(manifest, is_for_clients=False)
        self._node_gaps += [
            (node, time_us, manifest.end_us)
            for node, time_us in enumerate(self._last_commit_us.tolist())
            if manifest.end_us - time_us > self._min_gap_us and node not in unobserved_nodes
        ]
        untrusted = list_untrusted_intervals(manifest, self.rejoin_times_us)
        healthy = HealthyPeriods(manifest, intervals + untrusted)
        self._lost_views.select_views()
        compute_deadline_us = cache(deadlines.compute_commit_deadline_us)
        shortest_deadline_us = compute_deadline_us(frozenset())
        self.deadline_us = max(
            [self.deadline_us, *(compute_deadline_us(period.nodes) for period in healthy.periods)]
        )
        edges_us = np.concatenate(([0], commit_times_us, [manifest.end_us]))
        for period in healthy.periods:
            first, last = commit_times_us.searchsorted((period.start_us, period.end_us))
            self._findings.checked_count += last - first
        self._check_commit_gaps(edges_us, healthy, compute_deadline_us)
        self._check_nodes(
            healthy, lambda nodes: 2 * compute_deadline_us(nodes), NodeIntervals(intervals)
        )
        if outcomes is not None:
            cutoffs = list_faulty_intervals(manifest, is_for_clients=True)
            self._check_sessions(HealthyPeriods(manifest, cutoffs + untrusted), deadlines, outcomes)
        self._check_end(healthy.periods, int(commit_times_us.max(initial=0)))
        self._check_halts(healthy, edges_us, shortest_deadline_us)

    def check_fork_commits(self, record: ForkRecord, commit_times_us: IntArray) -> None:
        """A fork is too short for the deadlines of a node and of a session."""
        manifest = self._manifest
        deadlines = Deadlines(manifest.spec, self._protocol, record.first_view - 1, record.leaders)
        intervals = list_faulty_intervals(manifest, is_for_clients=False)
        intervals += list_untrusted_intervals(manifest, self.rejoin_times_us)
        healthy = HealthyPeriods(manifest, intervals)
        self._lost_views.select_views()
        later_us = commit_times_us[commit_times_us > record.start_us]
        edges_us = np.concatenate(([record.start_us], later_us, [manifest.end_us]))
        self._check_commit_gaps(edges_us, healthy, deadlines.compute_commit_deadline_us)

    def _check_commit_gaps(
        self, edges_us: IntArray, healthy: HealthyPeriods, compute_deadline_us: _Deadline
    ) -> None:
        for index in (np.diff(edges_us) > self._min_gap_us).nonzero()[0]:
            gap_us = edges_us.item(index), edges_us.item(index + 1)
            self._check_gap("no correct node committed", *gap_us, healthy, compute_deadline_us)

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

    def _check_halts(self, healthy: HealthyPeriods, edges_us: IntArray, deadline_us: int) -> None:
        """A halt above `deadline_us` passes only within one period, or for lack of a quorum."""
        clock = QuorumClock(list_excused_intervals(self._manifest, self.rejoin_times_us))
        halts_us = np.diff(clock.convert_times(edges_us))
        for index in (halts_us > deadline_us).nonzero()[0]:
            start_us, end_us = edges_us[index : index + 2].tolist()
            periods = chain.from_iterable(healthy.iterate_sequences(start_us, end_us))
            covered_us = max((item.end_us - item.start_us for item in periods), default=0)
            if halts_us[index] - covered_us > self._min_gap_us:
                self._findings.mark_undecided(
                    f"progress is undecided: from {start_us / 1e6:.1f} s on, no correct node "
                    f"committed for {(end_us - start_us) / 1e6:.1f} s, in which more than f "
                    "different nodes were faulty"
                )

    def _check_nodes(
        self, healthy: HealthyPeriods, compute_deadline_us: _Deadline, faults: NodeIntervals
    ) -> None:
        for node, start_us, end_us in self._node_gaps:
            subject = f"node {node} committed nothing"
            own_faults = chain(faults.iterate_intervals(node, start_us), [(end_us, end_us)])
            while start_us < end_us:
                stop_us, resume_us = next(own_faults)
                self._check_gap(
                    subject, start_us, min(stop_us, end_us), healthy, compute_deadline_us
                )
                start_us = resume_us

    def _check_sessions(
        self, healthy: HealthyPeriods, deadlines: Deadlines, outcomes: RequestOutcomes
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
        check_gap = partial(
            self._check_gap,
            healthy=healthy,
            compute_deadline_us=cache(deadlines.compute_session_deadline_us),
            turns=turns,
        )
        for row in (ends_us - starts_us > self._min_gap_us).nonzero()[0]:
            subject = f"session {sessions[row]} had pending commands and no acknowledgement"
            check_gap(subject, starts_us.item(row), ends_us.item(row))

    def _check_gap(
        self,
        subject: str,
        start_us: int,
        end_us: int,
        healthy: HealthyPeriods,
        compute_deadline_us: _Deadline,
        turns: SessionTurns | None = None,
    ) -> None:
        """Check the gap's part in each period, and then in each sequence of several periods.

        Only faults that select the leader extend a sequence's deadline, by the views that they hit.
        """

        def check_part(periods: list[Interval]) -> bool:
            times_us = periods[0].start_us, periods[-1].end_us
            if times_us[1] - times_us[0] <= self._min_gap_us:
                return True
            deadline_us = max(compute_deadline_us(period.nodes) for period in periods)
            deadline_us += self._lost_views.measure_time_us(*times_us) if periods[1:] else 0
            deadline_us += turns.measure_delay_us(*times_us) if turns else 0
            return self._check_deadline(subject, *times_us, deadline_us)

        for sequence in healthy.iterate_sequences(start_us, end_us):
            results = [check_part([period]) for period in sequence]
            if len(sequence) > 1 and all(results):
                check_part(sequence)

    def _check_deadline(self, subject: str, start_us: int, end_us: int, deadline_us: int) -> bool:
        """Return False after a violation."""
        gap_us = end_us - start_us
        length = f"{gap_us / 1e6:.1f} s; the deadline is {deadline_us / 1e6:.1f} s"
        if gap_us > deadline_us:
            self._findings.add_violation(f"{subject} for the next {length}", start_us)
        elif end_us == self._manifest.end_us:
            self._findings.mark_undecided(
                f"progress is undecided: {subject} for the run's last {length}"
            )
        return gap_us <= deadline_us
