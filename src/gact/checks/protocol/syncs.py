"""Checks that a proposal or a timeout leaves a node only after its safety record is synced."""

from operator import attrgetter

import numpy as np

from gact.checks.findings import Findings
from gact.checks.scanning.node_rows import NodeRows
from gact.evidence.entries import TAGS, LogSync, SentProposal, SentTimeout, Start
from gact.evidence.segment import Segment

_FIELDS = {SentProposal: ("proposal", "proposed_round"), SentTimeout: ("timeout", "voted_round")}


class SyncChecker:
    def __init__(
        self,
        sent_type: type[SentProposal | SentTimeout],
        node_count: int,
        findings: Findings,
        synced_round: int = 0,
    ) -> None:
        """Rounds up to `synced_round` may have been synced before the trace begins."""
        self._sent_type = sent_type
        self._findings = findings
        self._synced_rounds = np.full(node_count, synced_round, np.int64)
        self._sent_proposals: set[tuple[int, SentProposal]] = set()  # with the node

    def check_segment(self, segment: Segment) -> None:
        name, field = _FIELDS[self._sent_type]
        stored_rounds = segment.map_entries(LogSync, attrgetter(field))
        stored_rounds += segment.map_entries(Start, attrgetter(field))
        sent_rounds = segment.map_entries(self._sent_type, attrgetter("round"))
        is_start = segment.entry_tags == TAGS[Start]
        is_sent = segment.entry_tags == TAGS[self._sent_type]
        is_event = is_start | (stored_rounds > 0) | is_sent
        events = NodeRows(segment, segment.select_rows(is_event))
        synced_rounds = events.accumulate_above(
            stored_rounds.take(events.indexes), is_start.take(events.indexes), self._synced_rounds
        )
        sent_rounds = sent_rounds.take(events.indexes)
        is_unsynced = sent_rounds > synced_rounds
        if self._sent_type is SentProposal:
            is_unsynced[events.rows.searchsorted(self._find_repeated_proposals(segment))] = False
        for index in is_unsynced.nonzero()[0]:
            self._findings.add_violation(
                f"node {events.nodes[index]} sent its {name} of round {sent_rounds[index]} before "
                "it synced the safety record"
            )

    def _find_repeated_proposals(self, segment: Segment) -> list[int]:
        """Return the rows of proposals that their node has sent before.

        A node that has lost its disk may relay a replayed copy, for which it signs nothing.
        """
        rows, repeated_rows = segment.find_rows(SentProposal), []
        for row, (node, entry, _) in zip(rows.tolist(), segment.iterate_records(rows), strict=True):
            if (node, entry) in self._sent_proposals:
                repeated_rows.append(row)
            self._sent_proposals.add((node, entry))
        return repeated_rows
