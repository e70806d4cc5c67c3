"""Applies the ingress bandwidth and its faults to what one member receives."""

import asyncio
import heapq
import itertools
from collections.abc import Callable, Sequence

from gact.spec.network import MAX_EGRESS_DELAY_US, Link
from gact.transport.clock import Clock
from gact.transport.connection import get_frame_bytes
from gact.transport.egress import BULK_TYPES
from gact.transport.fault_tracker import FaultTracker
from gact.transport.link_time import CURSOR_COUNT, DROPPED, is_control_message, pass_link
from gact.transport.packets import Packet


class IngressLink:
    """Holds each received packet until it has passed the modelled link."""

    def __init__(
        self,
        bytes_per_us: float,
        sender_links: Sequence[Link],
        address: int,
        node_count: int,
        faults: FaultTracker,
        clock: Clock,
        on_packet: Callable[[int, Packet], None],
    ) -> None:
        self._bytes_per_us = bytes_per_us
        self._sender_links = sender_links
        self._address = address
        self._node_count = node_count
        self._faults = faults
        self._clock = clock
        self._on_packet = on_packet
        self._cursors = [0] * CURSOR_COUNT
        self._held: list[tuple[int, int, int, Packet]] = []
        self._sequence = itertools.count()

    def receive_packet(self, sender: int, packet: Packet) -> None:
        now_us, size_bytes = self._clock.get_time_us(), get_frame_bytes(packet)
        end_us = pass_link(
            self._cursors,
            self._faults.get_conditions(now_us).list_throttles("ingress", self._address),
            self._bytes_per_us,
            now_us - int(size_bytes / self._sender_links[sender].egress_bytes_per_us),
            now_us,
            size_bytes,
            is_control_message(sender, self._address, self._node_count, size_bytes),
            type(packet.message) in BULK_TYPES,
            MAX_EGRESS_DELAY_US,
        )
        if end_us != DROPPED:
            heapq.heappush(self._held, (end_us, next(self._sequence), sender, packet))
            asyncio.get_running_loop().call_later((end_us - now_us) / 1e6, self._deliver_packet)

    def _deliver_packet(self) -> None:
        """Timers within one millisecond fire in any order, so each takes the earliest packet."""
        _, _, sender, packet = heapq.heappop(self._held)
        self._on_packet(sender, packet)
