"""Translates a step's effects to the kernel's, with the virtual time that each costs."""

from collections.abc import Callable, Iterable
from typing import Any, cast

from gact.advisors.calls.report_layout import ENTRY_REPORT, TIMEOUT_REPORT
from gact.core import effects
from gact.core.effects import SaveCounters
from gact.core.local import flag_different, flag_less, look_up, select_value
from gact.evidence.entries import (
    LogSync,
    RecordedEvent,
    RecordedOutcome,
    SelectedSource,
    SentFinalizeVote,
    SentProposal,
    SentQuery,
    SentTimeout,
)
from gact.guard.records import Decision
from gact.replication.effects import Commit, ModelledDecoding, Resend, SaveCheckpoint
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.clients import Forward, Reply
from gact.replication.messages.payloads import Piece
from gact.replication.messages.sync import ChunkResponse
from gact.replication.messages.unions import FetchQuery, Message, ShareMessage
from gact.runtime.sim.costs import CostModel
from gact.runtime.sim.environment import SimEnvironment
from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.layout import NO_OBJECT, NONE
from gact.runtime.sim.objects import ObjectTable
from gact.runtime.sim.routines import CallEffects
from gact.runtime.sim.window_rows import WINDOW_ENTRY_ID, extract_window
from gact.trace import conversion
from gact.transport.egress import BULK_TYPES

_MAX_LISTED_DESTINATION_COUNT = 12
# No two senders build equal ones.
_UNSHARED_TYPES = frozenset({ChunkResponse, Forward, *Reply.__args__})
_SHARE_TYPES = frozenset(ShareMessage.__args__)
_ADDRESS_RADIX = 1 << layout.ADDRESS_BITS


class Translator:
    """`words` may hold symbols. The other attributes describe the step that was translated last."""

    def __init__(
        self, objects: ObjectTable, costs: CostModel, node_count: int, has_advisor: bool
    ) -> None:
        self._objects = objects
        self._costs = costs
        self._node_count = node_count
        self._node_cycle = tuple(range(node_count)) * 2
        self._has_advisor = has_advisor

    def translate_effects(
        self, environment: SimEnvironment, items: Iterable[Any], unsynced: LogSync
    ) -> None:
        """Extend `environment.words`. `unsynced` are the records since the node's last sync."""
        self.words = environment.words
        self.unsynced = unsynced
        self.copy_count = self.disk_operation_count = self.decision_count = 0
        self._environment = environment
        for effect in items:
            _TRANSLATIONS[type(effect)](self, effect)
        del self._environment  # a fork cannot copy it

    def _select_message(self, effect: effects.Transmission) -> None:
        message, objects = effect.message, self._objects
        is_shared = type(message) not in _UNSHARED_TYPES
        object_id = objects.ids.get(message) if is_shared else None
        if object_id is None:
            object_id = objects.intern_object(message) if is_shared else objects.add_object(message)
            size_bytes, cost_us = self._costs.measure_message(message)
            objects.set_costs(
                object_id,
                size_bytes,
                cost_us,
                type(message) in BULK_TYPES,
                type(message) in _SHARE_TYPES,
            )
        if is_shared:
            self._trace_message(message)
        self.words += (layout.SELECT_MESSAGE, object_id, NONE, 0)
        if effect.recipients is not None:
            self._select_recipients(effect.recipients)

    def _select_recipients(self, recipients: frozenset[int]) -> None:
        self.words += (layout.SELECT_RECIPIENTS, self._objects.intern_addresses(recipients), 0, 0)

    def _trace_message(self, message: Message) -> None:
        entry, author = conversion.convert_sent_message(message)
        if entry is None:
            return
        entry_id = self._objects.intern_object(entry)
        if isinstance(entry, SentProposal):
            key = int.from_bytes(entry.block_digest[:7], "little")
            self.words += (layout.TRACE_PROPOSAL, entry_id, key, author)
        elif isinstance(entry, SentTimeout):
            self.words += (layout.TRACE_TIMEOUT, entry_id, entry.round, 0)
        else:
            is_timed = int(isinstance(entry, SentFinalizeVote))
            self.words += (layout.TRACE_VOTE, entry_id, self._costs.vote_us, is_timed)

    def _trace_query(self, message: Message, recipients: Iterable[int], flag: int = 1) -> None:
        """`flag` is a local integer, and 0 if `message` is not sent."""
        if isinstance(message, FetchQuery):
            entry_id = select_value(flag, self._objects.intern_object(SentQuery()), NO_OBJECT)
            for recipient in recipients:
                self.words += (layout.TRACE, entry_id, recipient, 0)

    def _add_send(self, effect: effects.Send) -> None:
        self._trace_query(effect.message, (effect.destination,))
        self._select_message(effect)
        self.words += (layout.SEND_TO, NO_OBJECT, effect.destination, 0)

    def _add_multicast(self, effect: effects.Multicast) -> None:
        self._trace_query(effect.message, effect.destinations)
        if isinstance(effect.message, Proposal | Piece):  # a correct relay forwards it with `Relay`
            entry = conversion.convert_sent_payload(effect.destinations, effect.message)
            self.words += (layout.TRACE, self._objects.intern_object(entry), 0, 0)
        self._select_message(effect)
        if len(effect.destinations) > _MAX_LISTED_DESTINATION_COUNT:
            self._add_range(tuple(map(int, effect.destinations)), 0, len(effect.destinations))
        else:
            for destination in effect.destinations:
                self.words += (layout.SEND_TO, NO_OBJECT, destination, 0)

    def _add_broadcast(self, effect: effects.Broadcast) -> None:
        self._select_message(effect)
        node_id = self._environment.node_id
        self._add_range(self._node_cycle, node_id + 1, node_id + self._node_count)

    def _add_relay(self, effect: effects.Relay) -> None:
        if isinstance(effect.message, FetchQuery):  # it has at most one recipient
            recipient = look_up(effect.members, effect.start)
            self._trace_query(effect.message, (recipient,), flag_less(effect.start, effect.stop))
        self._select_message(effect)
        self.words += (layout.SELECT_SKIPPED, NO_OBJECT, effect.source, self._environment.node_id)
        self._add_range(effect.members, effect.start, effect.stop)

    def _add_range(self, nodes: tuple[int, ...], start: int, stop: int) -> None:
        self.words += (layout.SEND_RANGE, self._objects.intern_array(nodes), start, stop)
        self.copy_count += len(nodes)

    def _add_resend(self, effect: Resend) -> None:
        retained = self._environment.load_value(effect.table, effect.index)
        self.words += (
            layout.SELECT_MESSAGE,
            retained // _ADDRESS_RADIX,
            retained % _ADDRESS_RADIX,
            0,
        )
        if effect.recipients is not None:
            self._select_recipients(effect.recipients)
        self.words += (layout.SEND_TO, NO_OBJECT, effect.destination, 0)

    def _add_persist(self, effect: effects.Persist) -> None:
        record = effect.record
        operation = self._objects.add_object(record)
        if isinstance(record, Proposal):
            header = record.header
            self.words += (layout.APPEND_PROPOSAL, operation, header.height, header.payload_bytes)
        else:
            self.words += (layout.WRITE_DISK, operation, layout.SAFETY_APPENDED, 0)
        self.unsynced = conversion.add_log_record(self.unsynced, record)
        self.disk_operation_count += 3
        if effect.sync:
            entry_id = self._objects.intern_object(self.unsynced)
            self.unsynced = conversion.NO_RECORDS
            self.words += (layout.BEGIN_SYNC, NO_OBJECT, 0, 0, layout.END_LOG_SYNC, entry_id, 0, 0)
            self.words += (layout.WRITE_DISK, NO_OBJECT, layout.SIGNING_SYNCED, 0)

    def _add_checkpoint(self, effect: SaveCheckpoint) -> None:
        operation, snapshot = self._objects.add_object(effect), effect.checkpoint.snapshot
        size_bytes = sum(map(len, snapshot.chunks))
        self.words += (layout.WRITE_DISK, operation, layout.CHECKPOINT_BEGUN, snapshot.height)
        self.disk_operation_count += 2
        if effect.sync:
            self.words += (layout.BEGIN_SYNC, NO_OBJECT, size_bytes, 0)
            self.words += (layout.END_CHECKPOINT, operation, 0, 0)
        else:
            self.words += (layout.DEFER_CHECKPOINT, operation, size_bytes, 0)

    def _add_rejoin(self, effect: effects.MarkRejoined) -> None:
        self.words += (layout.WRITE_DISK, self._objects.add_object(effect), layout.REJOINED, 0)
        self.disk_operation_count += 1

    def _add_conflict(self, effect: effects.SaveConflict) -> None:
        operation = self._objects.add_object(effect)
        self.words += (layout.WRITE_DISK, operation, layout.CONFLICT_SAVED, 0)
        self.disk_operation_count += 1

    def _add_counters(self, effect: SaveCounters) -> None:
        self.words += (layout.SAVE_COUNTERS, self._objects.add_object(effect), 0, 0)
        self.disk_operation_count += 1

    def _add_commit(self, effect: Commit) -> None:
        objects, header = self._objects, effect.proposal.header
        key = (header.digest, effect.execution)
        entry_id = objects.ids.get(key)
        if entry_id is None:
            entry_id = objects.ids[key] = objects.add_object(conversion.convert_commit(effect))
        work_us = header.command_count * self._costs.execute_command_ns // 1000
        self.words += (layout.TRACE_TIME, entry_id, 1, 0, layout.WORK, work_us, 0, 0)

    def _add_decoding(self, effect: ModelledDecoding) -> None:
        cost_us, parity_us = self._costs.measure_decoding(effect.proposal)
        self.words += (layout.WORK, cost_us + effect.has_parity * parity_us, 0, 0)

    def _add_call(self, effect: CallEffects) -> None:
        self.words += (layout.PERFORM_CALL, effect.start, effect.stop, 0)
        self.decision_count += effect.decision_count

    def _add_trace_event(self, effect: effects.TraceEvent) -> None:
        entry_id = self._objects.intern_object(RecordedEvent(effect.kind, effect.value))
        self.words += (layout.TRACE_TIME, entry_id, conversion.get_granularity_us(effect), 0)

    def _add_source_selection(self, effect: effects.SourceSelection) -> None:
        entry = SelectedSource(effect.voters, effect.scope)
        self.words += (layout.TRACE, self._objects.intern_object(entry), effect.peer, 0)

    def _add_decision(self, decision: Decision) -> None:
        words, objects, observation = self.words, self._objects, decision.observation
        # A query would give the few nodes with a backlog an evaluation of their own.
        has_backlog = flag_different(observation.backlog_count, 0)
        *rows, (recorded, round_us) = conversion.list_decision_records(decision, has_backlog=True)
        for entry, value in rows:
            flag = has_backlog if type(entry) in conversion.BACKLOG_TYPES else 1
            words += (layout.TRACE, flag * objects.intern_object(entry), value, 0)  # or NO_OBJECT
        template, window_bytes = extract_window(cast(RecordedOutcome, recorded))
        if window_bytes is not None:
            words += (layout.TRACE, WINDOW_ENTRY_ID, window_bytes, 0)
        words += (layout.TRACE, objects.intern_object(template), round_us, 0)
        words += (layout.WORK, self._costs.round_entry_us, 0, 0)
        self.decision_count += 1
        if self._has_advisor:
            kind = TIMEOUT_REPORT if observation.trigger == "timeout" else ENTRY_REPORT
            outcome = observation.leader_outcome
            words += (layout.REPORT, objects.add_object(decision), observation.round, kind)
            parameters = decision.outcome.parameters
            values = (
                *(observation.backlog_count, observation.previous_round_us),
                *(observation.oldest_pending_age_us, decision.min_timeout_ms),
                outcome.duration_us if outcome else 0,
                *(parameters.timeout_ms, parameters.batch_limit, *observation.peer_delays, 0),
            )
            for index in range(0, len(values), 3):
                words += (layout.REPORT_VALUES, *values[index : index + 3])


_TRANSLATIONS: dict[type, Callable[[Translator, Any], None]] = {
    effects.Send: Translator._add_send,
    effects.Multicast: Translator._add_multicast,
    effects.Broadcast: Translator._add_broadcast,
    effects.Relay: Translator._add_relay,
    Resend: Translator._add_resend,
    effects.Persist: Translator._add_persist,
    SaveCheckpoint: Translator._add_checkpoint,
    effects.MarkRejoined: Translator._add_rejoin,
    effects.SaveConflict: Translator._add_conflict,
    effects.ExitProcess: lambda translator, effect: None,
    SaveCounters: Translator._add_counters,
    Commit: Translator._add_commit,
    ModelledDecoding: Translator._add_decoding,
    effects.TraceEvent: Translator._add_trace_event,
    effects.SourceSelection: Translator._add_source_selection,
    Decision: Translator._add_decision,
    CallEffects: Translator._add_call,
}
ROUTINE_EFFECT_TYPES = frozenset({Decision, SaveCounters, effects.TraceEvent})
