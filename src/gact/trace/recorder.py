"""The interface through which both runtimes record evidence about nodes."""

import struct
from abc import ABC, abstractmethod
from collections.abc import Collection, Hashable, Sequence

import numpy as np

from gact.arrays import IntArray
from gact.core.config import NO_NODE
from gact.core.effects import TraceEvent
from gact.evidence.compiled import kernels
from gact.evidence.entries import (
    Arrival,
    DeliveredWord,
    Delivery,
    Entry,
    Observation,
    RecordedEvent,
    SentFinalizeVote,
    SentProposal,
    SentTimeout,
    SentVote,
)
from gact.guard.hints import ReceivedHint
from gact.guard.records import Decision
from gact.replication.effects import Commit
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.payloads import Piece
from gact.replication.messages.unions import Message
from gact.replication.records import LogRecord, RecoveredState
from gact.trace import conversion

RECORD = struct.Struct("<iiq")
"""A buffered record: node, entry index, value."""

_pack_record = RECORD.pack
_ARRIVAL = Arrival()
_ARRIVAL_INDEX = 0
_MAX_BUFFERED_ROW_COUNT = 1 << 23  # keeps a frame below MAX_FRAME_BYTES, even if no node decides


class Recorder(ABC):
    """Buffers records. Call the methods in the order in which things happen on each node."""

    def __init__(self, decisions_per_flush: int) -> None:
        self._decisions_per_flush = decisions_per_flush
        self._last_sent: dict[tuple[int, type], SentProposal | SentTimeout] = {}
        self._reset_buffer()

    @abstractmethod
    def flush(self) -> None:
        """Hand the buffered records to the operating system."""

    def record_start(self, node: int, time_us: int, recovered: RecoveredState) -> None:
        self.record_entry(node, conversion.convert_recovered_state(recovered), time_us)

    def record_trace_event(self, node: int, time_us: int, trace_event: TraceEvent) -> None:
        time_us -= time_us % conversion.get_granularity_us(trace_event)
        self.record_entry(node, RecordedEvent(trace_event.kind, trace_event.value), time_us)

    def record_delivery(self, node: int, arrival_us: int, hint: ReceivedHint) -> None:
        self.record_entry(node, Delivery(hint.get_traced_bytes()), arrival_us)
        for slot, word in hint.get_words():
            self.record_entry(node, DeliveredWord(slot), word)

    def record_decision(self, node: int, decision: Decision) -> None:
        for entry, value in conversion.convert_decision(decision):
            self.record_entry(node, entry, value)
        self._count_decisions(1)

    def record_commit(self, node: int, time_us: int, commit: Commit) -> None:
        self.record_entry(node, conversion.convert_commit(commit), time_us)

    def record_sync(self, node: int, log_records: Collection[LogRecord]) -> None:
        """`log_records` are those that a completed fsync made durable."""
        self.record_entry(node, conversion.convert_log_records(log_records), 0)

    def record_sent(self, node: int, time_us: int, message: Message) -> bool:
        """Call this when any message leaves the node. Return whether it was recorded."""
        entry, author = conversion.convert_sent_message(message)
        if entry is None or author not in (NO_NODE, node):
            return False
        if not isinstance(entry, SentVote | SentFinalizeVote):
            if self._last_sent.get((node, type(entry))) == entry:
                return False
            self._last_sent[node, type(entry)] = entry
        self.record_entry(node, entry, time_us if isinstance(entry, SentFinalizeVote) else 0)
        return True

    def record_payload(self, node: int, relays: tuple[int, ...], message: Proposal | Piece) -> None:
        """Call this in the event that multicasts `message`, so that it follows its evaluation."""
        if message.header.proposer == node:
            self.record_entry(node, conversion.convert_sent_payload(relays, message), 0)

    def record_rows(self, entries: Sequence[Entry], rows: IntArray) -> None:
        """Append rows of (index in `entries` << 32 | node, value), which split no evaluation."""
        counts, used_indexes = np.zeros(len(entries), np.int64), np.empty(len(entries), np.int64)
        used_count = kernels.list_used_entries(rows, len(rows), counts, used_indexes)
        used_indexes = used_indexes[:used_count]
        used = [entries[index] for index in used_indexes.tolist()]
        is_observation = np.array([type(entry) is Observation for entry in used], bool)
        new_indexes = np.empty_like(counts)
        new_indexes[used_indexes] = np.fromiter(map(self._intern_entry, used), np.int64)
        kernels.replace_indexes(rows, len(rows), new_indexes)
        self._append_records(rows)
        self._row_count += len(rows)
        self._count_decisions(int(counts[used_indexes[is_observation]].sum()))

    def _append_records(self, rows: IntArray) -> None:
        self._records += rows.data

    def _count_decisions(self, count: int) -> None:
        self._decision_count += count
        if self._decisions_per_flush and (
            self._decision_count >= self._decisions_per_flush
            or self._row_count >= _MAX_BUFFERED_ROW_COUNT
        ):
            self.flush()

    def record_entry(self, node: int, entry: Entry, value: int) -> None:
        self._records += _pack_record(node, self._intern_entry(entry), value)

    def _intern_entry(self, entry: Entry) -> int:
        index = self._indexes.setdefault(entry, len(self._entries))
        if index == len(self._entries):
            self._entries.append(entry)
        return index

    def _reset_buffer(self) -> None:
        self._entries: list[Entry] = [_ARRIVAL]
        self._indexes: dict[Hashable, int] = {_ARRIVAL: _ARRIVAL_INDEX}
        self._records = bytearray()
        self._decision_count = self._row_count = 0
