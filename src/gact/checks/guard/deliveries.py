"""Checks that each hint that the runtime delivered has a verdict, or counts as excess."""

import numpy as np

from gact.arrays import IntArray
from gact.checks.findings import Findings
from gact.checks.guard.hints import count_omitted_lines, quote_hint
from gact.checks.scanning.compiled import kernels
from gact.checks.scanning.decisions import Decisions
from gact.checks.scanning.kernels import UNDELIVERED_EXCESS, UNDELIVERED_HINT, UNRECORDED_HINTS
from gact.evidence.entries import Delivery, RecordedOutcome
from gact.spec.experiment import ExperimentSpec


class DeliveryChecker:
    """`replay_mailboxes` in `kernels.py` has the rules, and describes the arrays."""

    def __init__(self, spec: ExperimentSpec, findings: Findings) -> None:
        self._capacity = spec.guard.max_hint_count
        self._findings = findings
        self._mailboxes = np.zeros((spec.cluster.node_count, 3), np.int64)
        self._pending = np.zeros((0, 2), np.int64)

    def check_decisions(self, decisions: Decisions) -> None:
        segment = decisions.segment
        delivery_count = len(segment.find_rows(Delivery))
        self._findings.checked_count += delivery_count
        delivery_hashes = segment.map_entries(Delivery, lambda delivery: hash(delivery.raw))
        delivery_hashes = delivery_hashes.take(segment.indexes.take(segment.find_rows(Delivery)))
        hint_hashes, words = decisions.map_hints(lambda hint: hash(hint.raw)), decisions.words
        drop_counts = segment.map_entries(Delivery, lambda item: count_omitted_lines(item.raw))
        drop_counts += segment.map_entries(RecordedOutcome, lambda outcome: outcome.excess_count)
        queue = np.empty((len(self._pending) + delivery_count, 2), np.int64)
        problems = np.empty((len(decisions.rows), 3), np.int64)
        problem_count = kernels.replay_mailboxes(
            np.concatenate(([0], segment.row_ends)),
            len(segment.row_ends),
            segment.indexes,
            segment.values,
            segment.entry_tags,
            segment.map_entries(RecordedOutcome, lambda outcome: len(outcome.hints)),
            drop_counts,
            _add_words(delivery_hashes, words.delivered[: words.slot_count]),
            _add_words(hint_hashes, words.advised[: words.slot_count]),
            decisions.hint_arrivals_us,
            self._capacity,
            self._mailboxes,
            self._pending,
            queue,
            problems,
        )
        self._pending = queue[: self._mailboxes[:, 0].sum()].copy()
        rows, kinds, details = problems[:problem_count].T
        for row, kind, detail in zip(rows, kinds, details, strict=True):
            outcome = decisions.get_outcome(int(decisions.rows.searchsorted(row)))
            message = f"node {segment.nodes[row]} {_describe_problem(outcome, kind, detail)}"
            self._findings.add_violation(message, segment.values[row - 1])


def _add_words(hashes: IntArray, words: list[IntArray]) -> IntArray:
    """Return keys of the hints and their words. An unused slot, whose word is 0, changes none.

    The kernel reserves negative keys for counts of omitted lines.
    """
    for slot, column in enumerate(words):
        product = column * (hash(b"slot %d" % slot) | 1)
        hashes += product ^ (product >> 32 & 0xFFFFFFFF)
    return hashes & (2**63 - 1)


def _describe_problem(outcome: RecordedOutcome, kind: int, detail: int) -> str:
    if kind == UNDELIVERED_HINT:
        hint = quote_hint(outcome.hints[detail].raw)
        return f"traced the hint {hint}, which had not been delivered"
    if kind == UNRECORDED_HINTS:
        return f"has no record of {detail} delivered hints"
    if kind == UNDELIVERED_EXCESS:
        return f"counted {detail} excess hints that were not delivered"
    return f"dropped {outcome.excess_count} hints although its mailbox was not full"
