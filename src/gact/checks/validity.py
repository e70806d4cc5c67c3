"""`validity`: the log holds the clients' requests, once and in order, and reads are right."""

from collections import deque
from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise
from operator import attrgetter, eq
from pathlib import Path

import numpy as np

from gact.arrays import BoolArray, IntArray
from gact.checks.findings import Findings
from gact.checks.results import PromiseResult
from gact.checks.validity_model import KeyValueModel
from gact.core.config import MAX_BLOCK_RESULT_BYTES, MAX_RESULT_BYTES
from gact.crypto.hashing import DIGEST_BYTES, ZERO_DIGEST
from gact.evidence.clients import ClientEvidence, SessionEvidence, read_client_evidence
from gact.evidence.entries import CommittedBlock
from gact.load.workload import CommandChunk, Workload, list_schedules
from gact.spec.experiment import ExperimentSpec
from gact.spec.load import LoadSpec
from gact.state import request_row
from gact.state.commands import Request, SessionHead
from gact.state.content_schemes import create_content_scheme
from gact.state.heads import pack_heads, view_heads
from gact.state.preload import iterate_preload_puts
from gact.state.requests import NO_REQUESTS, RequestTable, describe_requests

_MAX_BATCH_COMMAND_COUNT = 1 << 17
_MAX_BATCH_BYTES = 16 << 20
"""Spans are rebuilt and executed in batches of about this size."""


class _Log:
    """The committed spans in their order, as columns."""

    def __init__(self, blocks: Sequence[CommittedBlock]) -> None:
        self.spans = spans = [span for block in blocks for span in block.spans]
        heights = np.array([block.header.height for block in blocks], np.int64)
        self.heights = heights.repeat([len(block.spans) for block in blocks])
        self.sessions, self.first_sequences, self.last_sequences, self.command_counts = (
            np.fromiter(map(attrgetter(name), spans), np.int64, len(spans))
            for name in ("session", "first_sequence", "last_sequence", "command_count")
        )

    def find_wrong_span(self, evidence: ClientEvidence) -> tuple[int, str | None]:
        """Return the index of the first span that is out of order and why, or else the count."""
        sessions, signed_counts = self.sessions, [item.signed_count for item in evidence.sessions]
        order = sessions.argsort(kind="stable")
        expected = np.ones(len(order), np.int64)
        follows = sessions[order[1:]] == sessions[order[:-1]]
        expected[order[1:]] += self.last_sequences[order[:-1]] * follows
        is_foreign = (sessions < 0) | (sessions >= len(signed_counts))
        is_misplaced = (self.first_sequences != expected) | (self.last_sequences < expected)
        is_unsent = self.last_sequences > np.take(signed_counts, sessions, mode="clip")
        index = _count_leading(~(is_foreign | is_misplaced | is_unsent))
        if index == len(order):
            return index, None
        if is_foreign[index]:
            return index, "belong to no client"
        if is_misplaced[index]:
            return index, f"repeat or skip a request: expected request {expected[index]}"
        return index, "include one that the client never sent"


def _count_leading(flags: BoolArray) -> int:
    return len(flags) if flags.all() else int(flags.argmin())


def _iterate_sent_rows(
    workload: Workload, session: int, evidence: SessionEvidence
) -> Iterator[tuple[CommandChunk, IntArray]]:
    """Yield the requests that the client signed, as ranges of the rows of chunks."""
    # An expiry makes its sequence carry a later request. The last one for a sequence counts.
    sequences = [1, *evidence.expiries["sequence"].tolist(), 1 << 62]
    ranges = deque(
        (request_index, request_index + next_sequence - sequence)
        for (sequence, next_sequence), request_index in zip(
            pairwise(sequences), [0, *evidence.expiries["request_index"].tolist()], strict=True
        )
    )
    signed_count = 0
    for schedule in list_schedules(workload)[session]:
        first_index, request_count, chunk = schedule.first_request_index, len(schedule.due_us), None
        while ranges:
            start, end = max(ranges[0][0] - first_index, 0), ranges[0][1] - first_index
            if start < min(end, request_count):
                chunk = chunk or workload.build_chunk(schedule)
                rows = chunk.rows[start:end]
                stamps = evidence.stamps[signed_count : (signed_count := signed_count + len(rows))]
                rows[: len(stamps), request_row.STAMP] = stamps
                yield chunk, rows
            if end > request_count:
                break
            ranges.popleft()


class _SentRequests:
    """A cursor over the requests that one session signed."""

    def __init__(self, workload: Workload, session: int, evidence: SessionEvidence) -> None:
        self._parts = _iterate_sent_rows(workload, session, evidence)
        self._remainder: tuple[CommandChunk, IntArray] | None = None

    def take_rows(self, count: int) -> Iterator[tuple[CommandChunk, IntArray]]:
        while count and (part := self._remainder or next(self._parts, None)):
            chunk, rows = part
            self._remainder = (chunk, rows[count:]) if len(rows) > count else None
            yield chunk, rows[:count]
            count = max(count - len(rows), 0)


class _Replica:
    """Rebuilds the requests of a log whose spans are in order, and executes them on the model."""

    def __init__(self, spec: ExperimentSpec, evidence: ClientEvidence, log: _Log) -> None:
        # For each executed span, the count, the size and the digest of its results.
        columns = np.zeros((3, len(log.spans)), np.int64)
        self.result_counts, self.result_sizes_bytes, self.result_digests = columns
        # Its gets, less the results that its client accepted.
        self.unanswered_get_counts = np.zeros(len(log.spans), np.int64)
        workload, self._log = Workload(spec), log
        self._sent = [_SentRequests(workload, *item) for item in enumerate(evidence.sessions)]
        self._content = create_content_scheme(evidence.content_hash)
        self._tails = view_heads(pack_heads([SessionHead()] * len(self._sent))).copy()
        self._model = _create_model(spec.load)
        self._workload = workload  # owns the values, which the model does not copy

    def execute_spans(self, start: int, end: int) -> int:
        """Return the end of the spans from `start` that equal what the clients sent."""
        log, sessions = self._log, self._log.sessions[start:end]
        counts = log.last_sequences[start:end] - log.first_sequences[start:end] + 1
        requests = self._rebuild_requests(np.bincount(sessions, counts).astype(np.int64))
        if not requests:
            return start
        # A span's rows follow those of its session's earlier spans, unless the load has too few.
        rows, order = requests.rows, sessions.argsort(kind="stable")
        offsets, starts = counts[order].cumsum() - counts[order], np.empty_like(counts)
        starts[order] = offsets - offsets[sessions[order].searchsorted(sessions[order])]
        starts += rows[:, request_row.SESSION].searchsorted(sessions)
        is_sent = starts + counts <= rows[:, request_row.SESSION].searchsorted(sessions, "right")
        spans = np.column_stack((starts, counts))[: _count_leading(is_sent)]
        spans = spans[: self._count_equal_spans(start, requests, spans)]
        get_counts = np.append(0, rows[:, request_row.GET_COUNT].cumsum())
        counts = get_counts[spans.sum(1)] - get_counts[spans[:, 0]]
        self.unanswered_get_counts[start : start + len(spans)] = counts
        for sizes, *columns in self._model.execute_spans(requests, spans, copies_values=False):
            own = slice(start, start := start + len(sizes))
            self.result_counts[own], self.result_sizes_bytes[own] = sizes.T
            self.result_digests[own] = self._content.hash_reads(sizes, *columns)
        return start

    def _rebuild_requests(self, counts: IntArray) -> RequestTable:
        """Return up to `counts` next requests of each session, unsigned."""
        parts = [
            part
            for sent, count in zip(self._sent, counts.tolist(), strict=False)
            for part in sent.take_rows(count)
        ]
        rows = np.concatenate([NO_REQUESTS.rows, *[rows for _, rows in parts]])
        chunks = np.fromiter([chunk for chunk, _ in parts], object, len(parts))
        return RequestTable(rows, chunks.repeat([len(rows) for _, rows in parts]))

    def _count_equal_spans(self, start: int, requests: RequestTable, spans: IntArray) -> int:
        """Compare the log from `start` with `spans`: each is a first row and a row count."""
        rows = self._content.sign_requests(requests, self._tails, None).rows
        starts, ends, own = spans[:, 0], spans.sum(1), slice(start, start + len(spans))
        totals = np.append(0, rows[:, request_row.COMMAND_COUNT].cumsum())
        digests = rows[ends - 1, request_row.DIGEST :].view(f"V{DIGEST_BYTES}").ravel().tolist()
        log_digests = map(attrgetter("last_digest"), self._log.spans[own])
        is_equal = np.fromiter(map(eq, digests, log_digests), np.bool_, len(spans))
        return _count_leading(
            is_equal & (totals[ends] - totals[starts] == self._log.command_counts[own])
        )


def _create_model(load: LoadSpec) -> KeyValueModel:
    max_size_bytes = max(size.size_bytes for size in load.list_command_sizes())
    model, preload = KeyValueModel(max_size_bytes, MAX_RESULT_BYTES), load.build_preload()
    for puts in iterate_preload_puts(preload) if preload else ():
        requests = describe_requests([Request(0, 1, ZERO_DIGEST, 0, puts, b"")])
        deque(model.execute_spans(requests, np.array([[0, 1]]), copies_values=True))
    return model


def _execute_log(replica: _Replica, load: LoadSpec, command_counts: IntArray) -> int:
    """Return how many of the first spans, which claim `command_counts`, the clients sent."""
    batch_count = min(
        _MAX_BATCH_COMMAND_COUNT, _MAX_BATCH_BYTES // int(load.compute_mean_size_bytes())
    )
    batches = command_counts.clip(1, batch_count).cumsum() // batch_count
    starts = np.flatnonzero(np.diff(batches, prepend=-1)).tolist()
    for start, end in pairwise([*starts, len(batches)]):
        if (executed_count := replica.execute_spans(start, end)) < end:
            return executed_count
    return len(batches)


def _check_reads(
    findings: Findings, evidence: ClientEvidence, log: _Log, replica: _Replica, span_count: int
) -> None:
    """Compare each result that a client accepted with the executed span in which it starts."""
    violations = []
    order = log.sessions[:span_count].argsort(kind="stable")
    bounds = log.sessions[order].searchsorted(np.arange(len(evidence.sessions) + 1))
    for session, item in enumerate(evidence.sessions):
        own, accepted = order[bounds[session] : bounds[session + 1]], item.results
        positions = log.last_sequences[own].searchsorted(accepted["first_sequence"])
        is_executed = positions < len(own)
        spans = own[positions[is_executed]]
        firsts, lasts, digests = (
            accepted[name][is_executed] for name in ("first_sequence", "last_sequence", "digest")
        )
        findings.checked_count += int(replica.result_counts[spans].sum())
        replica.unanswered_get_counts[spans] -= replica.result_counts[spans]
        is_wrong = (firsts != log.first_sequences[spans]) | (lasts != log.last_sequences[spans])
        is_wrong |= digests != replica.result_digests[spans]
        violations += np.column_stack((spans, firsts, lasts))[is_wrong].tolist()
    for span, first_sequence, last_sequence in sorted(violations):
        findings.add_violation(
            f"height {log.heights[span]}, session {log.sessions[span]}: "
            f"the read results of requests {first_sequence} "
            f"to {last_sequence} differ from those of a sequential execution of the log"
        )


def _check_result_sizes(findings: Findings, log: _Log, replica: _Replica) -> None:
    sizes_bytes = np.bincount(log.heights, replica.result_sizes_bytes)
    for height in (sizes_bytes > MAX_BLOCK_RESULT_BYTES).nonzero()[0].tolist():
        findings.add_violation(
            f"height {height}: the read results have {sizes_bytes[height]:.0f} bytes; expected "
            f"at most {MAX_BLOCK_RESULT_BYTES}"
        )


def check_validity(
    run_directory: Path,
    spec: ExperimentSpec,
    blocks: Sequence[CommittedBlock],
    record_unanswered_gets: Callable[[IntArray], None] = lambda _: None,
) -> PromiseResult:
    """Check `blocks`, the log from height 1. The count is of commands plus read results.

    `record_unanswered_gets` gets the number of each block's gets whose value reached no client.
    """
    findings, evidence = Findings(), read_client_evidence(run_directory, spec.load.session_count)
    if not evidence.is_complete:
        findings.note = "the client evidence is missing, truncated or damaged"
        return findings.build_result()
    log = _Log(blocks)
    replica, (ordered_count, problem) = _Replica(spec, evidence, log), log.find_wrong_span(evidence)
    # The state after unknown commands is unknown, so the check ends at the first wrong span.
    count = _execute_log(replica, spec.load, log.command_counts[:ordered_count])
    findings.checked_count += sum(log.command_counts[: count + 1].tolist())
    if count < ordered_count:
        problem = "differ from those that the client sent"
    if problem is not None:
        span = log.spans[count]
        findings.add_violation(
            f"height {log.heights[count]}, session {span.session}: the committed requests "
            f"{span.first_sequence} to {span.last_sequence} {problem}"
        )
    _check_reads(
        findings, evidence, log, replica, count
    )  # after a wrong log, which can be their cause
    _check_result_sizes(findings, log, replica)
    counts = np.bincount(log.heights - 1, replica.unanswered_get_counts, len(blocks))
    record_unanswered_gets(counts.astype(np.int64))
    return findings.build_result()
