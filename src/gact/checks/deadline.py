"""The deadlines of the `progress` promise. docs/reference/promises.md states them."""

from collections.abc import Iterable, Sequence
from itertools import groupby

import numpy as np

from gact.checks.protocol.registry import COMMIT_RULE_CHECKERS
from gact.evidence.entries import CommittedBlock
from gact.evidence.protocol import ProtocolConstants
from gact.spec.experiment import ExperimentSpec

# The current view, two in which restarted nodes abstain, one that a faulty or an advised leader
# wastes, and the one that commits.
_EXTRA_VIEW_COUNT = 5


class Deadlines:
    def __init__(
        self,
        spec: ExperimentSpec,
        protocol: ProtocolConstants,
        view_count: int,
        fork_leaders: Sequence[int] = (),
    ) -> None:
        """`fork_leaders` follow `view_count`, which is the highest view that the run reached."""
        self._spec = spec
        self._protocol = protocol
        views = range(1, view_count + protocol.near_collector_count + 1)
        self._leaders = [protocol.get_baseline_leader(view) for view in views]
        self._leaders[view_count:view_count] = fork_leaders
        self._round_ms = spec.guard.timeout_envelope_ms[1] + spec.cluster.min_round_interval_ms

    def compute_commit_deadline_us(self, faulty_nodes: frozenset[int]) -> int:
        if self._spec.verdict.progress_deadline_ms is not None:
            return 1000 * self._spec.verdict.progress_deadline_ms
        cluster = self._spec.cluster
        run_length = _measure_longest_run(self._leaders, faulty_nodes)
        collection_ms = cluster.base_timeout_ms
        if run_length >= self._protocol.near_collector_count:
            collection_ms *= 2 + cluster.node_count // self._protocol.collectors_per_base_timeout
        # A suspicion of a correct leader ends within the time of one more view.
        view_count = run_length + _EXTRA_VIEW_COUNT + (cluster.leader_schedule == "reputation")
        if self._spec.byzantine and COMMIT_RULE_CHECKERS[cluster.protocol].can_withhold_commits:
            # No view fails, so advice may name faulty leaders until a reserved one is correct.
            view_count += self._count_views_to_reserved_leader(faulty_nodes)
        return 1000 * view_count * (self._round_ms + collection_ms)

    def compute_session_deadline_us(self, faulty_nodes: frozenset[int]) -> int:
        deadline_us = 2 * self.compute_commit_deadline_us(faulty_nodes)
        deadline_us += 1000 * self._spec.load.retry_interval_ms
        if self._spec.byzantine:
            view_count = self._count_views_to_reserved_leader(faulty_nodes)
            deadline_us += 1000 * view_count * self._protocol.view_round_count * self._round_ms
        return deadline_us

    def compute_turn_delay_us(self, full_block_count: int) -> int:
        """Sessions take turns in full blocks, and up to half of a view's blocks are empty."""
        return 2000 * self._round_ms * min(self._spec.load.session_count - 1, full_block_count)

    def _count_views_to_reserved_leader(self, faulty_nodes: frozenset[int]) -> int:
        period = self._protocol.reserved_view_period
        return period * (
            _measure_longest_run(self._leaders[period - 1 :: period], faulty_nodes) + 1
        )


class SessionTurns:
    """The time for which a waiting session has to let the others go first."""

    def __init__(
        self,
        deadlines: Deadlines,
        history_count: int,
        full_blocks: Sequence[tuple[int, CommittedBlock]],
    ) -> None:
        """`full_blocks` has each one's first commit time, in ascending order."""
        self._deadlines, self._history_count = deadlines, history_count
        self._times_us = np.array([time_us for time_us, _ in full_blocks], np.int64)
        # By block: the index of the previous full block of its least recently served session.
        self._previous_indexes = np.zeros(len(full_blocks), np.int64)
        last_indexes: dict[int, int] = {}
        for index, (_, block) in enumerate(full_blocks):
            sessions = [span.session for span in block.spans]
            previous = (last_indexes.get(session, -1) for session in sessions)
            self._previous_indexes[index] = min(previous, default=index)
            last_indexes.update(dict.fromkeys(sessions, index))

    def measure_delay_us(self, start_us: int, end_us: int) -> int:
        """A full block is a turn only if it serves a session that had none during the wait."""
        first, last = self._times_us.searchsorted((start_us, end_us)).tolist()
        bounds = np.maximum(first, np.arange(first, last) - self._history_count)
        times_us = self._times_us[first:last][self._previous_indexes[first:last] < bounds]
        turns_us = np.diff(times_us, prepend=start_us)
        max_turn_us = self._deadlines.compute_turn_delay_us(1)
        max_delay_us = self._deadlines.compute_turn_delay_us(len(turns_us))
        return min(int(turns_us.clip(0, max_turn_us).sum()), max_delay_us)


def _measure_longest_run(leaders: Iterable[int], faulty_nodes: frozenset[int]) -> int:
    runs = groupby(leaders, faulty_nodes.__contains__)
    return max((len(list(run)) for is_faulty, run in runs if is_faulty), default=0)
