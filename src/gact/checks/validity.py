"""`validity`: the log holds the clients' requests, once and in order, and reads are right."""

from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from itertools import pairwise
from pathlib import Path

import numpy as np

from gact.checks.findings import Findings
from gact.checks.results import PromiseResult
from gact.checks.validity_model import KeyValueModel
from gact.core.config import MAX_RESULT_BYTES
from gact.crypto.hashing import hash_bytes
from gact.evidence.clients import SessionEvidence, hash_results, read_client_evidence
from gact.evidence.entries import CommittedBlock, RequestSpan
from gact.load.workload import OWNER_NONCE, CommandChunk, Workload, list_schedules
from gact.spec.experiment import ExperimentSpec
from gact.spec.load import LoadSpec
from gact.state.commands import Commands, SessionHead, hash_request
from gact.state.preload import iterate_preload_puts

_REHASH_INTERVAL_BLOCK_COUNT = 16
"""Such a block is hashed even if its digests are known, which tests the regenerated load."""


def _iterate_sent_ranges(
    workload: Workload, session: int, evidence: SessionEvidence
) -> Iterator[tuple[CommandChunk, range]]:
    """Yield the requests that the client signed, as ranges of indexes in chunks."""
    # An expiry makes its sequence carry a later request. The last one for a sequence counts.
    sequences = [1, *evidence.expiries["sequence"].tolist(), 1 << 62]
    ranges = deque(
        (request_index, request_index + next_sequence - sequence)
        for (sequence, next_sequence), request_index in zip(
            pairwise(sequences), [0, *evidence.expiries["request_index"].tolist()], strict=True
        )
    )
    for schedule in list_schedules(workload)[session]:
        first_index, request_count, chunk = schedule.first_request_index, len(schedule.due_us), None
        while ranges:
            start, end = max(ranges[0][0] - first_index, 0), ranges[0][1] - first_index
            if start < min(end, request_count):
                chunk = chunk or workload.build_chunk(schedule)
                yield chunk, range(start, min(end, request_count))
            if end > request_count:
                break
            ranges.popleft()


class _SentRequests:
    """A cursor over the requests that one session signed."""

    def __init__(self, workload: Workload, session: int, evidence: SessionEvidence) -> None:
        self._ranges = _iterate_sent_ranges(workload, session, evidence)
        self._remainder: tuple[CommandChunk, range] | None = None

    def take_ranges(self, request_count: int) -> Iterator[tuple[CommandChunk, range]]:
        while request_count and (item := self._remainder or next(self._ranges, None)):
            chunk, indexes = item
            self._remainder = (
                (chunk, indexes[request_count:]) if len(indexes) > request_count else None
            )
            yield chunk, indexes[:request_count]
            request_count = max(request_count - len(indexes), 0)


def _find_signed_sequences(digests: dict[int, bytes], evidence: SessionEvidence) -> set[int]:
    """Return the sequences at which the log's `digests` are known to match signed requests."""
    sequences, chain_digest = evidence.acknowledgements["sequence"].tolist(), b""
    for sequence in sequences:
        chain_digest = hash_bytes(chain_digest + digests.get(sequence, b""))
    return set(sequences) if chain_digest == evidence.acknowledged_digest else set()


class _ReadChecker:
    """Executes the log on the model, and compares what clients accepted."""

    def __init__(self, load: LoadSpec, sessions: list[SessionEvidence], findings: Findings) -> None:
        self.violations: list[str] = []
        self._findings = findings
        max_size_bytes = max(size.size_bytes for size in load.list_command_sizes())
        self._model = KeyValueModel(max_size_bytes, MAX_RESULT_BYTES)
        if preload := load.build_preload():
            for puts in iterate_preload_puts(preload):
                self._model.execute_span([puts])
        self._accepted = [_iterate_accepted_results(evidence) for evidence in sessions]
        self._next_accepted = [next(results, None) for results in self._accepted]

    def check_span(self, height: int, span: RequestSpan, requests: list[Commands]) -> None:
        lengths, values = self._model.execute_span(requests)
        session, digest, get_count = span.session, hash_results(lengths, values), len(lengths) >> 2
        while (accepted := self._next_accepted[session]) and accepted[0] <= span.last_sequence:
            self._next_accepted[session] = next(self._accepted[session], None)
            self._findings.checked_count += get_count
            if accepted != [span.first_sequence, span.last_sequence, digest]:
                self.violations.append(
                    f"height {height}, session {session}: "
                    f"the read results of requests {accepted[0]} "
                    f"to {accepted[1]} differ from those of a sequential execution of the log"
                )


def _iterate_accepted_results(evidence: SessionEvidence) -> Iterator[list[int]]:
    """Yield [first_sequence, last_sequence, digest] in sequence order."""
    table = evidence.results
    rows = np.column_stack((table["first_sequence"], table["last_sequence"], table["digest"]))
    return (row.tolist() for row in rows[rows[:, 0].argsort()])


def check_validity(
    run_directory: Path, spec: ExperimentSpec, blocks: Sequence[CommittedBlock]
) -> PromiseResult:
    """Check `blocks`, the log from height 1. The count is of commands plus read results."""
    findings, workload = Findings(), Workload(spec)
    evidence = read_client_evidence(run_directory, spec.load.session_count)
    if not evidence.is_complete:
        findings.note = "the client evidence is missing, truncated or damaged"
        return findings.build_result()
    sent_requests = [_SentRequests(workload, *item) for item in enumerate(evidence.sessions)]
    log_digests: defaultdict[int, dict[int, bytes]] = defaultdict(dict)
    for block in blocks:
        for span in block.spans:
            log_digests[span.session].setdefault(span.last_sequence, span.last_digest)
    signed_sequences = [
        _find_signed_sequences(log_digests[session], item)
        for session, item in enumerate(evidence.sessions)
    ]
    heads = [(0, SessionHead().request_digest)] * len(sent_requests)
    reads = _ReadChecker(spec.load, evidence.sessions, findings)

    def check_span(height: int, span: RequestSpan) -> str | None:
        session, last_sequence = span.session, span.last_sequence
        if not 0 <= session < len(sent_requests):
            return "belong to no client"
        sequence, digest = heads[session]
        if not sequence + 1 == span.first_sequence <= last_sequence:
            return f"repeat or skip a request: expected request {sequence + 1}"
        if last_sequence > evidence.sessions[session].signed_count:
            return "include one that the client never sent"
        is_sampled = sequence == 0 or height % _REHASH_INTERVAL_BLOCK_COUNT == 0
        skips_hash = not is_sampled and last_sequence in signed_sequences[session]
        requests = []
        stamps = evidence.sessions[session].get_stamps(range(sequence + 1, last_sequence + 1))
        for chunk, indexes in sent_requests[session].take_ranges(last_sequence - sequence):
            if skips_hash:
                requests.append(chunk.build_request(indexes.start, request_count=len(indexes)))
                sequence, digest = sequence + len(indexes), span.last_digest
                continue
            for commands in map(chunk.build_request, indexes):
                requests.append(commands)
                sequence += 1
                stamp = stamps[sequence - span.first_sequence]
                digest = hash_request(session, sequence, digest, OWNER_NONCE, commands, stamp)
        command_count = sum([len(commands.key_lengths) for commands in requests]) >> 1
        heads[session] = head = (sequence, digest)
        if head != (last_sequence, span.last_digest) or command_count != span.command_count:
            return "differ from those that the client sent"
        findings.checked_count += command_count
        reads.check_span(height, span, requests)
        return None

    for height, span in ((block.header.height, span) for block in blocks for span in block.spans):
        if (problem := check_span(height, span)) is not None:
            findings.checked_count += span.command_count
            findings.add_violation(
                f"height {height}, session {span.session}: the committed requests "
                f"{span.first_sequence} to {span.last_sequence} {problem}"
            )
            break  # the state after unknown commands is unknown
    for message in reads.violations:  # after a wrong log, which can be their cause
        findings.add_violation(message)
    return findings.build_result()
