"""Feeds events to the pure node and performs its effects in order.

While the disk is synced, the event loop keeps sending what was released earlier, and the
node handles no event, so no later message can leave before the sync has finished.
"""

import asyncio
import os
from collections import deque
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import asdict

from gact.core.effects import Effect, ExitProcess, Multicast, SaveConflict, Transmission
from gact.evidence.entries import SentQuery
from gact.guard.hints import ReceivedHint
from gact.guard.records import Decision
from gact.node.interface import NodeInterface
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.payloads import Piece
from gact.replication.messages.rounds import Vote
from gact.replication.messages.unions import FetchQuery
from gact.replication.records import RecoveredState
from gact.runtime.live.conflicts import ConflictError, describe_conflict
from gact.runtime.live.disk import DiskEffect, NodeDisk
from gact.runtime.live.status import ProcessStatus
from gact.runtime.replay.outputs import record_output
from gact.runtime.replay.recording import InputRecorder
from gact.runtime.replay.records import compute_fingerprint, get_destinations
from gact.trace.journal import JournalRecorder
from gact.transport.clock import Clock
from gact.transport.packets import Packet, encode_packet
from gact.transport.tcp import TcpTransport

_MAX_TIMER_MS = 3_600_000


class _OutgoingPacket(NamedTuple):
    destinations: Sequence[int]
    packet: Packet


class NodeDriver:
    """`stopped` resolves after `stop`, or with the exception that stopped the node."""

    _transport: TcpTransport
    _publish_decision: Callable[[Decision], None]

    def __init__(
        self,
        node_id: int,
        node_count: int,
        node: NodeInterface,
        *,
        clock: Clock,
        disk: NodeDisk,
        journal: JournalRecorder,
        inputs: InputRecorder | None,
        publish_status: Callable[[ProcessStatus], None],
        on_vote: Callable[[Vote], None] = lambda vote: None,
        stops_on_conflict: bool = False,
        on_step: Callable[[], None] = lambda: None,
    ) -> None:
        self._node_id = node_id
        self._other_nodes = (*range(node_id + 1, node_count), *range(node_id))
        self._node = node
        self._clock = clock
        self._disk = disk
        self._journal = journal
        self._inputs = inputs
        self._publish_status = publish_status
        self._on_vote = on_vote
        self._on_step = on_step  # before its effects
        self._stops_on_conflict = stops_on_conflict
        self._pid = os.getpid()
        self._loop = asyncio.get_running_loop()
        self._inbox: deque[tuple[int, Packet]] = deque()
        self._actions: deque[_OutgoingPacket | DiskEffect] = deque()
        self._is_blocked = False
        self._is_leader = False
        self._conflict = ""  # the finding at which the node has stopped
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline_us: int | None = None
        self.stopped: asyncio.Future[None] = self._loop.create_future()

    def start(
        self,
        transport: TcpTransport,
        publish_decision: Callable[[Decision], None],
        recovered: RecoveredState,
        nonce: bytes | None,
    ) -> None:
        self._transport, self._publish_decision = transport, publish_decision
        now_us, self._conflict = self._clock.get_time_us(), recovered.conflict
        self._journal.record_start(self._node_id, now_us, recovered)
        fingerprints = self._queue_effects(now_us, self._node.start(now_us, recovered, nonce), None)
        if self._inputs is not None:
            self._inputs.record_start(now_us, recovered, nonce, fingerprints)
        self._journal.flush()
        self._process_events()

    def stop(self, error: Exception | None = None) -> None:
        self._is_blocked = True
        if self.stopped.done():
            return
        if error is None:
            self.stopped.set_result(None)
        else:
            self.stopped.set_exception(error)

    def connect_peers(self) -> None:
        """1,000 handshakes take a new leader 0.2 s, so they precede its first proposal."""
        for node in self._other_nodes:
            self._transport.connect_peer(node)

    def receive_packet(self, sender: int, packet: Packet) -> None:
        self._inbox.append((sender, packet))
        self._process_events()

    def receive_hint(self, hint: ReceivedHint) -> None:
        now_us = self._clock.get_time_us()
        if self._inputs is not None:
            self._inputs.record_hint(now_us, hint)
        self._journal.record_delivery(self._node_id, now_us, hint)
        self._node.deliver_hint(now_us, hint)

    def _process_events(self, has_timer_fired: bool = False) -> None:
        try:
            while not self._is_blocked:
                if self._actions:
                    self._perform_next_action()
                elif self._inbox:
                    self._handle_packet(*self._inbox.popleft())
                elif has_timer_fired:
                    has_timer_fired = False
                    self._handle_timer()
                else:
                    self._arm_timer()
                    return
        except Exception as error:  # the event loop would log it and keep the node running
            self.stop(error)

    def _handle_packet(self, sender: int, packet: Packet) -> None:
        now_us, inputs = self._clock.get_time_us(), self._inputs
        recorded = inputs.prepare_received(packet) if inputs is not None else b""
        if type(packet.message) is Proposal:
            self._disk.received_proposal = packet
        effects = self._node.handle_message(now_us, sender, packet.message)
        fingerprints = self._queue_effects(now_us, effects, packet)
        if inputs is not None:
            inputs.record_message(now_us, sender, recorded, fingerprints)
        # An input without effects stays buffered until the next write, up to a bound.
        if effects or (inputs is not None and inputs.take_flush_request()):
            self._journal.flush()

    def _handle_timer(self) -> None:
        now_us = self._clock.get_time_us()
        if now_us >= self._node.deadline_us:
            fingerprints = self._queue_effects(now_us, self._node.handle_timer(now_us), None)
            if self._inputs is not None:
                self._inputs.record_timer(now_us, fingerprints)
            self._journal.flush()

    def _queue_effects(self, now_us: int, effects: list[Effect], packet: Packet | None) -> bytes:
        """Record one event's outputs, queue its actions and return its messages' fingerprints.

        `packet` is the event's input. Its encoding is reused if the node relays its message.
        """
        self._on_step()
        fingerprints = b""
        for effect in effects:
            if isinstance(effect, Transmission):
                if packet is None or effect.message is not packet.message:
                    packet = encode_packet(effect.message)
                if type(effect) is Multicast and isinstance(effect.message, Proposal | Piece):
                    self._journal.record_payload(self._node_id, effect.destinations, effect.message)
                destinations = get_destinations(effect)
                if destinations is None:
                    destinations = self._other_nodes
                if isinstance(effect.message, FetchQuery):
                    for destination in destinations:
                        self._journal.record_entry(self._node_id, SentQuery(), destination)
                if self._inputs is not None:
                    self._inputs.record_outgoing(packet, len(destinations))
                    fingerprints += compute_fingerprint(effect, packet.digest)
                self._actions.append(_OutgoingPacket(destinations, packet))
            elif isinstance(effect, DiskEffect):
                if type(effect) is SaveConflict:
                    self._conflict = effect.finding
                self._actions.append(effect)
            elif type(effect) is ExitProcess and self._stops_on_conflict:
                raise ConflictError(describe_conflict(self._node_id, self._conflict))
            else:
                record_output(self._journal, self._node_id, now_us, effect)
                if isinstance(effect, Decision):
                    self._publish_decision(effect)
        if effects:
            self._update_status()
        return fingerprints

    def _update_status(self) -> None:
        status = self._node.get_status()
        self._publish_status(
            ProcessStatus(self._pid, **asdict(status), sync_wait_ns=self._disk.sync_wait_ns)
        )
        was_leader, self._is_leader = self._is_leader, status.leader == self._node_id
        if self._is_leader and not was_leader and status.is_caught_up:
            self.connect_peers()

    def _perform_next_action(self) -> None:
        action = self._actions[0]
        if not isinstance(action, _OutgoingPacket):
            self._actions.popleft()
            if self._disk.perform_effect(action, self._finish_sync):
                self._wait_for_sync()
        elif self._inputs is not None and self._inputs.needs_sync:
            self._disk.start_sync(self._finish_sync)
            self._wait_for_sync()
        else:
            self._actions.popleft()
            self._transmit_packet(*action)

    def _transmit_packet(self, destinations: Sequence[int], packet: Packet) -> None:
        if self._journal.record_sent(self._node_id, self._clock.get_time_us(), packet.message):
            self._journal.flush()
        for destination in destinations:
            if destination == self._node_id:
                self._inbox.append((destination, packet))
            else:
                self._transport.send_packet(destination, packet)
        if type(packet.message) is Vote:
            self._on_vote(packet.message)

    def _wait_for_sync(self) -> None:
        self._is_blocked = True
        if self._inputs is not None:
            self._inputs.needs_sync = False
        self._transport.pause_reading()

    def _finish_sync(self) -> None:
        if not self.stopped.done():
            self._is_blocked = False
            self._process_events()
            # The inbox stays bounded because reading resumes only once it is empty.
            if not self._is_blocked:
                self._transport.resume_reading()

    def _arm_timer(self) -> None:
        deadline_us = self._node.deadline_us
        if deadline_us != self._timer_deadline_us:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_deadline_us = deadline_us
            delay_ms = min((deadline_us - self._clock.get_time_us() + 999) // 1000, _MAX_TIMER_MS)
            # `call_soon` lets a pending time slice first deliver packets that were already read.
            self._timer = self._loop.call_later(
                delay_ms / 1000, self._loop.call_soon, self._fire_timer
            )

    def _fire_timer(self) -> None:
        if self._transport.scheduler.has_priority_jobs():
            self._loop.call_soon(self._fire_timer)
            return
        self._timer_deadline_us = None
        self._process_events(has_timer_fired=True)
