"""Applies the ingress bandwidth and its faults to what one member receives."""

import asyncio
import heapq
import itertools
from collections.abc import Callable
from math import inf

from gact.spec.experiment import ExperimentSpec
from gact.spec.network import MAX_EGRESS_DELAY_US, NetworkSpec
from gact.transport.clock import Clock
from gact.transport.connection import get_frame_bytes
from gact.transport.egress import BULK_TYPES
from gact.transport.fault_tracker import FaultTracker
from gact.transport.link_time import CURSOR_COUNT, DROPPED, pass_link
from gact.transport.packets import Packet
from gact.units import BYTES_PER_MEGABIT


def has_ingress_limit(spec: ExperimentSpec) -> bool:
    is_limited = spec.network.resolve_settings().ingress_mbit_per_s < inf
    return is_limited or any(fault.direction != "egress" for fault in spec.faults)


class IngressLink:
    """Holds each received packet until it has passed the modelled link."""

    def __init__(
        self,
        network: NetworkSpec,
        address: int,
        faults: FaultTracker,
        clock: Clock,
        on_packet: Callable[[int, Packet], None],
    ) -> None:
        settings = network.resolve_settings()
        self._bytes_per_us = settings.ingress_mbit_per_s * BYTES_PER_MEGABIT / 1e6
        self._sender_bytes_per_us = settings.bandwidth_mbit_per_s * BYTES_PER_MEGABIT / 1e6
        self._address = address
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
            now_us - int(size_bytes / self._sender_bytes_per_us),
            now_us,
            size_bytes,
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
