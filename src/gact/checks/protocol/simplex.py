"""Checks the finalize votes of Simplex, and that each commit has a quorum of them."""

from collections import defaultdict
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from gact.arrays import BoolArray
from gact.checks.findings import Findings
from gact.checks.protocol.commit_rules import CommitRuleChecker
from gact.checks.protocol.quorums import QuorumChecker
from gact.checks.scanning.faults import RollbackTracker, is_undetectable
from gact.checks.scanning.node_rows import NodeRows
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


class FinalizationChecker(CommitRuleChecker):
    can_withhold_commits = True

    def __init__(
        self, manifest: Manifest, findings: dict[str, Findings], quorums: QuorumChecker
    ) -> None:
        super().__init__(manifest, findings, quorums)
        node_count = manifest.spec.cluster.node_count
        self._manifest, self._rollbacks = manifest, RollbackTracker(manifest)
        # The nodes that sent each entry.
        self._senders: dict[SentFinalizeVote | SentTimeout, BoolArray] = defaultdict(
            lambda: np.zeros(node_count, np.bool_)
        )
        # The lowest round of an evaluation, by the height at which the node's log ended in it.
        self._commit_rounds: dict[int, int] = {}
        self._snapshot_heights: set[int] = set()  # from which a node's log began
        # By node.
        self._entered_rounds, self._synced_rounds, self._has_lost_disk, self._is_rolled_back = (
            np.zeros((4, node_count), np.int64)
        )

    def check_segment(self, segment: Segment) -> None:
        for entry, count in zip(segment.entries, segment.entry_row_counts.tolist(), strict=True):
            if type(entry) is Observation and count:
                commit_round = self._commit_rounds.get(entry.committed_height, entry.round)
                self._commit_rounds[entry.committed_height] = min(commit_round, entry.round)
            elif type(entry) is Start:
                self._snapshot_heights.add(entry.snapshot_height)
            elif type(entry) is RecordedEvent and entry.kind == "snapshot_installed":
                self._snapshot_heights.add(entry.value)
        is_rejoin = segment.map_entries(RecordedEvent, lambda x: x.kind == "rejoined", np.bool_)
        types = Observation, LogSync, Start, SentFinalizeVote, SentTimeout
        events = NodeRows(segment, segment.select_rows(segment.match_entries(types) | is_rejoin))
        tags, is_rejoin = segment.entry_tags.take(events.indexes), is_rejoin.take(events.indexes)
        is_vote = tags == TAGS[SentFinalizeVote]
        self._check_votes(events, tags, is_vote, is_rejoin)
        is_timeout = (tags == TAGS[SentTimeout]) & ~self._match_rolled_back(events, tags, is_rejoin)
        rows = (is_vote | is_timeout).nonzero()[0]
        indexes, positions = np.unique(events.indexes[rows], return_inverse=True)
        is_sender = np.zeros((len(indexes), len(self._synced_rounds)), np.bool_)
        is_sender[positions, events.nodes[rows]] = True
        for index, row in zip(indexes.tolist(), is_sender, strict=True):
            self._senders[segment.entries[index]] |= row

    def check_log(self, log: list[CommittedBlock], count_unobserved: Callable[[int], int]) -> None:
        quorum = self._quorums.quorum
        for vote, is_sender in list(self._senders.items()):
            if not isinstance(vote, SentFinalizeVote):
                continue
            for node in (is_sender & self._senders.get(SentTimeout(vote.round), False)).nonzero()[
                0
            ]:
                self._agreement.add_violation(
                    f"node {node} sent both a timeout and a finalize vote for round {vote.round}"
                )
            count = self._quorums.vote_counts[vote.block_digest]
            if count < quorum and (count := count + count_unobserved(vote.round)) < quorum:
                self._agreement.add_violation(
                    f"node {is_sender.argmax()} finalized a block of round {vote.round} with at "
                    f"most {count} votes; the quorum is {quorum}"
                )
        for block in log:
            height, round_number = block.header.height, block.header.round
            if height in self._snapshot_heights or not (
                height in self._commit_rounds or block is log[-1]
            ):
                continue
            count = int(self._senders[SentFinalizeVote(round_number, block.header.digest)].sum())
            if count < quorum:
                commit_round = self._commit_rounds.get(height, int(self._entered_rounds.max()))
                rounds = range(
                    round_number, max(round_number + _LATE_ROUND_COUNT, commit_round) + 1
                )
                count += max(map(count_unobserved, rounds))
            if count < quorum:
                self._agreement.add_violation(
                    f"a node's log ended in the block at height {height}, which has at most "
                    f"{count} finalize votes; the quorum is {quorum}"
                )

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
