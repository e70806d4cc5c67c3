"""Checks that correct nodes obey the voting rules from which agreement follows.

A broken rule forks the log only under some schedules. These checks find it under all.
"""

import numpy as np

from gact.arrays import IntArray
from gact.checks.findings import Findings
from gact.checks.scanning.node_rows import NodeRows
from gact.evidence.entries import (
    TAGS,
    LogSync,
    Observation,
    RecordedEvent,
    SentProposal,
    SentVote,
    Start,
)
from gact.evidence.manifest import Manifest
from gact.evidence.segment import Segment


class VotingChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        node_count = manifest.spec.cluster.node_count
        self._view_round_count = manifest.get_protocol().view_round_count
        self._findings = findings
        self._unsafe_digests: set[bytes] = set()  # blocks whose parent is below their TC's QCs
        # By node.
        self._vote_rounds = np.zeros(node_count, np.int64)
        self._vote_hashes = np.zeros(node_count, np.int64)
        self._timeout_rounds = np.zeros(node_count, np.int64)
        self._has_lost_disk = np.zeros(node_count, np.int64)
        self._proposals: dict[tuple[int, int], SentProposal] = {}  # by node and round

    def check_segment(self, segment: Segment) -> None:
        for node, proposal, _ in segment.iterate_records(segment.find_rows(SentProposal)):
            if self._proposals.setdefault((node, proposal.round), proposal) != proposal:
                self._findings.add_violation(
                    f"node {node} proposed two blocks in round {proposal.round}"
                )
        for sync in segment.list_entries(LogSync):
            for header in sync.payloads:
                if header.parent_round < header.locked_round:
                    self._unsafe_digests.add(header.digest)
        votes = NodeRows(segment, segment.find_rows(SentVote))
        rounds = segment.map_entries(SentVote, lambda vote: vote.round).take(votes.indexes)
        hashes = segment.map_entries(SentVote, hash).take(votes.indexes)
        is_unsafe = segment.map_entries(
            SentVote, lambda vote: vote.block_digest in self._unsafe_digests, np.bool_
        ).take(votes.indexes)
        is_new = hashes != votes.shift_column(hashes, self._vote_hashes)
        is_repeated_round = rounds <= votes.shift_column(rounds, self._vote_rounds)
        timeout_rounds, has_lost_disk = self._track_states(votes)
        # A vote of the timeout's own round may have been signed first and released later.
        is_given_up = (rounds > timeout_rounds) & (
            (rounds - 1) // self._view_round_count == (timeout_rounds - 1) // self._view_round_count
        )
        problems = {
            "after another vote in that round or a later one": is_new & is_repeated_round,
            "for a block whose parent is below a QC that its TC reports": is_unsafe,
            "after a timeout in that view": is_given_up,
            "after it lost its disk and before it rejoined": has_lost_disk > 0,
        }
        for problem, is_violation in problems.items():
            for index in is_violation.nonzero()[0]:
                self._findings.add_violation(
                    f"node {votes.nodes[index]} voted in round {rounds[index]} {problem}"
                )

    def _track_states(self, votes: NodeRows) -> tuple[IntArray, IntArray]:
        """Return, per vote, the round of the node's last timeout and whether its disk is lost."""
        segment = votes.segment
        timeout_rounds = segment.map_entries(
            Observation, lambda observation: observation.round * (observation.trigger == "timeout")
        )
        is_rejoin = segment.map_entries(
            RecordedEvent, lambda trace_event: trace_event.kind == "rejoined", np.bool_
        )
        is_loss = segment.map_entries(Start, lambda start: start.disk_status != "intact")
        # A node that lost its disk signs no timeout until it has rejoined.
        sets_disk = is_rejoin | (segment.entry_tags == TAGS[Start])
        events = NodeRows(segment, segment.select_rows((timeout_rounds > 0) | sets_disk))
        carried_losses = self._has_lost_disk.copy()
        losses = events.fill_forward(
            is_loss[events.indexes], sets_disk[events.indexes], self._has_lost_disk
        )
        return (
            votes.fill_from(events, timeout_rounds[events.indexes], self._timeout_rounds),
            votes.fill_from(events, losses, carried_losses),
        )
