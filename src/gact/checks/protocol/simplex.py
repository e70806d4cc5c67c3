"""Checks the finalize votes of Simplex, and that a quorum of them precedes each commit."""

from collections import defaultdict
from collections.abc import Callable
from operator import attrgetter

import numpy as np
from numpy.typing import NDArray

from gact.arrays import BoolArray, IntArray
from gact.checks.findings import Findings
from gact.checks.protocol.commit_rules import CommitRuleChecker
from gact.checks.protocol.quorums import QuorumChecker
from gact.checks.scanning.faults import RollbackTracker, is_undetectable
from gact.checks.scanning.heights import HeightRows
from gact.checks.scanning.node_rows import NEVER, NodeRows
from gact.evidence.entries import (
    TAGS,
    CommittedBlock,
    LogSync,
    Observation,
    RecordedEvent,
    SentFinalizeVote,
    SentTimeout,
    Start,
)
from gact.evidence.manifest import Manifest
from gact.evidence.segment import Segment

_LATE_ROUND_COUNT = 9
"""A node that loses records may have finalized a round this much later, or until its commit."""

_HOST_CLOCK_ERROR_US = 200_000  # between hosts, whose offsets are measured only at the start


class FinalizationChecker(CommitRuleChecker):
    can_withhold_commits = True

    def __init__(
        self, manifest: Manifest, findings: dict[str, Findings], quorums: QuorumChecker
    ) -> None:
        super().__init__(manifest, findings, quorums)
        node_count = manifest.spec.cluster.node_count
        self._manifest, self._rollbacks = manifest, RollbackTracker(manifest)
        self._clock_error_us = _HOST_CLOCK_ERROR_US * (manifest.resources.get("host_count", 1) > 1)
        # When each node first sent an entry, or NEVER. A timeout's time is 0.
        self._sent_times_us: dict[SentFinalizeVote | SentTimeout, IntArray] = defaultdict(
            lambda: np.full(node_count, NEVER)
        )
        # By height.
        self._first_commits_us: dict[int, int] = {}
        self._first_log_ends_us: dict[int, int] = {}  # of commits that an evaluation followed
        self._commit_rounds: dict[int, int] = {}  # the lowest round of such an evaluation
        # By node. The last commit's time is NEVER while the log ends in a snapshot.
        self._last_commits_us = np.full(node_count, NEVER)
        self._entered_rounds, self._synced_rounds, self._has_lost_disk, self._is_rolled_back = (
            np.zeros((4, node_count), np.int64)
        )

    def check_segment(self, segment: Segment) -> None:
        self._record_commits(segment)
        is_rejoin = segment.map_entries(RecordedEvent, lambda x: x.kind == "rejoined", np.bool_)
        types = Observation, LogSync, Start, SentFinalizeVote, SentTimeout
        events = NodeRows(segment, segment.select_rows(segment.match_entries(types) | is_rejoin))
        tags, is_rejoin = segment.entry_tags.take(events.indexes), is_rejoin.take(events.indexes)
        is_vote = tags == TAGS[SentFinalizeVote]
        self._check_votes(events, tags, is_vote, is_rejoin)
        is_timeout = (tags == TAGS[SentTimeout]) & ~self._match_rolled_back(events, tags, is_rejoin)
        rows = (is_vote | is_timeout).nonzero()[0]
        indexes, positions = np.unique(events.indexes[rows], return_inverse=True)
        times_us = np.full((len(indexes), len(self._synced_rounds)), NEVER)
        np.minimum.at(times_us, (positions, events.nodes[rows]), events.values[rows])
        for index, row in zip(indexes.tolist(), times_us, strict=True):
            first_times_us = self._sent_times_us[segment.entries[index]]
            np.minimum(first_times_us, row, out=first_times_us)

    def check_log(self, log: list[CommittedBlock], count_unobserved: Callable[[int], int]) -> None:
        quorum = self._quorums.quorum
        for vote, times_us in list(self._sent_times_us.items()):
            if not isinstance(vote, SentFinalizeVote):
                continue
            timeouts_us = self._sent_times_us.get(SentTimeout(vote.round), NEVER)
            for node in (np.maximum(times_us, timeouts_us) != NEVER).nonzero()[0]:
                self._agreement.add_violation(
                    f"node {node} sent both a timeout and a finalize vote for round {vote.round}"
                )
            count = self._quorums.vote_counts[vote.block_digest]
            if count < quorum and (count := count + count_unobserved(vote.round)) < quorum:
                self._agreement.add_violation(
                    f"node {times_us.argmin()} finalized a block of round {vote.round} with at "
                    f"most {count} votes; the quorum is {quorum}"
                )
        self._check_commits(log, count_unobserved)

    def _check_commits(
        self, log: list[CommittedBlock], count_unobserved: Callable[[int], int]
    ) -> None:
        """A commit follows the quorum of its block or a descendant; a log's last, its block's."""
        quorum, first_quorum_us = self._quorums.quorum, NEVER
        commit_round = int(self._entered_rounds.max())
        for header in (block.header for block in reversed(log)):
            commit_round = self._commit_rounds.get(header.height, commit_round)
            vote = SentFinalizeVote(header.round, header.digest)
            times_us = np.sort(self._sent_times_us[vote]) - self._clock_error_us
            rounds = range(header.round, max(header.round + _LATE_ROUND_COUNT, commit_round) + 1)
            unobserved_count = max(map(count_unobserved, rounds))
            missing_count = quorum - unobserved_count
            quorum_us = times_us.item(missing_count - 1) if missing_count > 0 else 0
            first_quorum_us = min(first_quorum_us, quorum_us)
            commit_us = self._first_commits_us[header.height]
            if first_quorum_us <= commit_us:
                commit_us = self._first_log_ends_us.get(header.height, NEVER)
            if commit_us < quorum_us:
                count = int(times_us.searchsorted(commit_us, "right")) + unobserved_count
                self._agreement.add_violation(
                    f"a node committed the block at height {header.height} when it had at most "
                    f"{count} finalize votes; the quorum is {quorum}",
                    commit_us,
                )

    def _record_commits(self, segment: Segment) -> None:
        changes = HeightRows(segment)
        commits_us = np.where(changes.is_commit, changes.values, NEVER)
        _record_minimums(self._first_commits_us, changes.heights, commits_us)
        evaluations = NodeRows(segment, segment.find_rows(Observation))
        commits_us = evaluations.fill_from(changes, commits_us, self._last_commits_us)
        heights, rounds = (
            segment.map_entries(Observation, attrgetter(name)).take(evaluations.indexes)
            for name in ("committed_height", "round")
        )
        _record_minimums(self._first_log_ends_us, heights, commits_us)
        _record_minimums(self._commit_rounds, heights, rounds)

    def _check_votes(
        self, events: NodeRows, tags: NDArray[np.uint8], is_vote: BoolArray, is_rejoin: BoolArray
    ) -> None:
        segment, indexes, is_start = events.segment, events.indexes, tags == TAGS[Start]
        entered_rounds = events.fill_forward(
            segment.map_entries(Observation, lambda item: item.round).take(indexes),
            is_start | (tags == TAGS[Observation]),
            self._entered_rounds,
        )
        is_sync = is_start | (tags == TAGS[LogSync])
        synced_rounds = events.fill_forward(entered_rounds, is_sync, self._synced_rounds)
        is_loss = segment.map_entries(Start, lambda start: start.disk_status != "intact")
        losses = events.fill_forward(is_loss[indexes], is_start | is_rejoin, self._has_lost_disk)
        rounds = segment.map_entries(SentFinalizeVote, lambda vote: vote.round).take(indexes)
        for findings, is_violation, problem in (
            (self._durability, synced_rounds <= rounds, "before it synced the end of that round"),
            (self._agreement, losses > 0, "after it lost its disk and before it rejoined"),
        ):
            for row in (is_vote & is_violation).nonzero()[0]:
                findings.add_violation(
                    f"node {events.nodes[row]} sent its finalize vote of round {rounds[row]} "
                    f"{problem}"
                )

    def _match_rolled_back(
        self, events: NodeRows, tags: NDArray[np.uint8], is_rejoin: BoolArray
    ) -> BoolArray:
        """Return the rows at which the node cannot know its earlier finalize votes.

        Its signing record was rolled back too, so it counts toward f until it has rejoined.
        """
        is_rollback, positions = np.zeros_like(is_rejoin), (tags == TAGS[Start]).nonzero()[0]
        records = events.segment.iterate_records(events.rows[positions])
        for position, (node, start, time_us) in zip(positions.tolist(), records, strict=True):
            faults = self._rollbacks.record_start(node, start, time_us)
            is_rollback[position] = any(is_undetectable(self._manifest, fault) for fault in faults)
        return events.fill_forward(is_rollback, is_rollback | is_rejoin, self._is_rolled_back) > 0


def _record_minimums(minimums: dict[int, int], heights: IntArray, values: IntArray) -> None:
    """Lower each entry of `minimums` to the least of `values` with its height."""
    unique_heights, positions = np.unique(heights, return_inverse=True)
    least_values = np.full(len(unique_heights), NEVER)
    np.minimum.at(least_values, positions, values)
    for height, value in zip(unique_heights.tolist(), least_values.tolist(), strict=True):
        minimums[height] = min(minimums.get(height, NEVER), value)
