"""Builds trace entries from the node's own types."""

from collections.abc import Iterable
from functools import reduce
from itertools import starmap

from msgspec.structs import asdict, replace

from gact.core.config import NO_NODE
from gact.core.effects import TraceEvent
from gact.core.hint_fields import NUMBER_FIELDS, TIMEOUT
from gact.core.hint_words import Shape
from gact.core.local_parameters import LocalPeers
from gact.core.parameters import Parameters
from gact.crypto.bitmaps import count_nodes
from gact.evidence.entries import (
    FREQUENT_EVENT_KINDS,
    PER_NODE,
    UNKNOWN,
    AdvisedWord,
    Arrival,
    Backlog,
    Balance,
    BlockHeader,
    CommittedBlock,
    EffectiveWord,
    Entry,
    HintRecord,
    LogSync,
    Observation,
    PendingSince,
    RecordedOutcome,
    RequestSpan,
    SentFinalizeVote,
    SentPayload,
    SentPieces,
    SentProposal,
    SentTimeout,
    SentVote,
    Start,
)
from gact.guard import records
from gact.replication.effects import Commit
from gact.replication.messages.blocks import Header, Proposal
from gact.replication.messages.finalization import FinalizeVote
from gact.replication.messages.payloads import Piece
from gact.replication.messages.rounds import Timeout, Vote
from gact.replication.messages.unions import Message
from gact.replication.records import LogRecord, RecoveredState, SafetyRecord
from gact.replication.schedule import get_entered_round
from gact.state.heads import iterate_spans

NO_RECORDS = LogSync(0, ())
BACKLOG_TYPES = Backlog, PendingSince


def convert_decision(decision: records.Decision) -> list[tuple[Entry, int]]:
    """Return the records of one evaluation."""
    return list_decision_records(decision, bool(decision.observation.backlog_count))


def list_decision_records(decision: records.Decision, has_backlog: bool) -> list[tuple[Entry, int]]:
    """The records of BACKLOG_TYPES are omitted unless `has_backlog`."""
    observation, outcome = decision.observation, decision.outcome
    rows: list[tuple[Entry, int]] = [(Balance(use), value) for use, value in decision.balances_us]
    if has_backlog:
        since_us = observation.time_us - observation.oldest_pending_age_us
        rows += ((Backlog(), observation.backlog_count), (PendingSince(), since_us))
    for index, words in enumerate(decision.hint_words):
        rows += [(AdvisedWord(slot, index), word) for slot, word in words]
    parameters = decision.parameters  # the trace holds those that consensus receives
    if decision.per_node_names or isinstance(parameters.peers, LocalPeers):
        parameters, word_rows = _extract_words(decision)
        rows += word_rows
    if parameters is not outcome.parameters:
        outcome = replace(outcome, parameters=parameters)
    rows += [(Arrival(), arrival_us) for arrival_us in decision.arrivals_us]
    entry = Observation(
        observation.trigger,
        observation.round,
        observation.leader,
        observation.is_leader_advised,
        observation.previous_leader,
        observation.was_previous_leader_advised,
        observation.was_previous_leader_seen,
        observation.failed_view_count,
        observation.is_caught_up,
        observation.committed_height,
        observation.committed_command_count,
        observation.block_command_count,
        observation.block_bytes,
        observation.is_block_full,
        observation.recent_leaders,
        observation.previous_block_bytes,
        observation.was_previous_block_full,
        observation.is_timeout_forced,
        observation.has_failed_view_block,
        observation.block_round,
        observation.is_block_advised,
        observation.block_session_counts,
        observation.block_wait_counts,
        observation.was_abstaining,
    )
    rows += (
        (entry, observation.time_us),
        (convert_outcome(outcome), observation.previous_round_us),
    )
    return rows


def _extract_words(decision: records.Decision) -> tuple[Parameters, list[tuple[Entry, int]]]:
    """Return the parameters with PER_NODE for each local integer, and the records of their words.

    A number that equals the baseline's stays in the outcome, which then shows that it does.
    """
    parameters, baseline = decision.parameters, decision.outcome.baseline
    values, names = asdict(parameters), []
    shared = {name: getattr(baseline, name) for name in decision.per_node_names}
    for name in decision.per_node_names:
        if values[name] != shared[name]:
            shared[name] = PER_NODE
            names.append(name)
    if TIMEOUT.name in names:
        binding_ms = parameters.binding_timeout_ms
        is_binding = binding_ms == parameters.timeout_ms
        shared["binding_timeout_ms"] = PER_NODE if is_binding else int(binding_ms)
    shape = Shape(tuple(names), len(parameters.peers) * isinstance(parameters.peers, LocalPeers))
    if shape.peer_count:
        shared["peers"] = (PER_NODE,) * shape.peer_count
    rows = zip(map(EffectiveWord, shape.list_slots()), shape.pack_fields(values), strict=True)
    return replace(parameters, **shared), list(rows)


def convert_outcome(outcome: records.Outcome) -> RecordedOutcome:
    baseline, parameters = outcome.baseline, asdict(outcome.parameters)
    del parameters["signal_timeout_ms"]
    return RecordedOutcome(
        hints=tuple(
            [HintRecord(hint.raw, hint.verdict, hint.rules) for hint in outcome.hint_decisions]
        ),
        excess_count=outcome.excess_count,
        mode=outcome.mode,
        mode_reason=outcome.mode_reason,
        limits=outcome.limits,
        min_timeout_ms=UNKNOWN,
        min_batch_limit=outcome.min_batch_limit,
        baseline_window_bytes=baseline.window_bytes,
        silent_nodes=outcome.silent_nodes,
        excess_packs=outcome.excess_packs,
        **parameters,
        **{field.baseline_name: getattr(baseline, field.name) for field in NUMBER_FIELDS},
    )


def convert_commit(commit: Commit) -> CommittedBlock:
    return CommittedBlock(
        header=_convert_header(commit.proposal),
        spans=tuple(starmap(RequestSpan, iterate_spans(commit.spans))),
        state_digest=commit.execution.state_digest,
        results_root=commit.execution.results_root,
        snapshot_digest=commit.execution.snapshot_digest,
    )


def convert_sent_message(
    message: Message,
) -> tuple[SentVote | SentFinalizeVote | SentTimeout | SentProposal | None, int]:
    """Return the entry, if any, and the only node that records it, or NO_NODE for any sender."""
    if isinstance(message, Vote):
        return SentVote(message.round, message.block_digest, message.nominee), NO_NODE
    if isinstance(message, FinalizeVote):
        return SentFinalizeVote(message.round, message.block_digest), NO_NODE
    if isinstance(message, Timeout):
        return SentTimeout(message.round), NO_NODE
    header = message.header if isinstance(message, (Proposal, Piece)) else message
    if isinstance(header, Header):
        return SentProposal(header.round, header.digest), header.proposer
    return None, NO_NODE


def convert_sent_payload(
    relays: tuple[int, ...], message: Proposal | Piece
) -> SentPayload | SentPieces:
    fields = message.header.round, tuple(map(int, relays)), message.header.parent_qc.voters
    if isinstance(message, Piece):
        return SentPieces(*fields, message.sent_count, message.attempt, message.is_packed)
    return SentPayload(*fields)


def get_granularity_us(trace_event: TraceEvent) -> int:
    """Return the step to which the trace event's time is rounded down."""
    return 1_000_000 if trace_event.kind in FREQUENT_EVENT_KINDS else 1


def add_log_record(entry: LogSync, record: LogRecord) -> LogSync:
    if isinstance(record, Proposal):
        return replace(entry, payloads=(*entry.payloads, _convert_header(record)))
    # An older proposal would give each node an entry of its own at every view change.
    is_current = record.proposed_round >= get_entered_round(record.certificates)
    return replace(
        entry,
        voted_round=max(entry.voted_round, record.voted_round),
        proposed_round=record.proposed_round if is_current else entry.proposed_round,
    )


def convert_log_records(log_records: Iterable[LogRecord]) -> LogSync:
    return reduce(add_log_record, log_records, NO_RECORDS)


def convert_recovered_state(recovered: RecoveredState) -> Start:
    log = convert_log_records(recovered.records)
    safety_records = (item for item in recovered.records if isinstance(item, SafetyRecord))
    return Start(
        disk_status=recovered.status,
        voted_round=log.voted_round,
        snapshot_height=recovered.checkpoint.snapshot.height if recovered.checkpoint else 0,
        block_digests=tuple(header.digest for header in log.payloads),
        proposed_round=max((record.proposed_round for record in safety_records), default=0),
    )


def _convert_header(proposal: Proposal) -> BlockHeader:
    header = proposal.header
    return BlockHeader(
        digest=header.digest,
        parent_digest=header.parent_qc.block_digest,
        round=header.round,
        height=header.height,
        proposer=header.proposer,
        nominee=header.nominee,
        parent_round=header.parent_qc.round,
        locked_round=max(header.entry_tc.groups)[0] if header.entry_tc else 0,
        first_position=header.first_position,
        command_count=header.command_count,
        payload_bytes=header.payload_bytes,
        request_count=len(proposal.requests),
        parent_voter_count=count_nodes(header.parent_qc.voters),
        is_full=header.is_full,
    )
