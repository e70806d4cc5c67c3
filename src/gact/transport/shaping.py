"""Applies the `[network]` settings and the link faults to what one member sends."""

import asyncio
import heapq
import itertools
import random
from collections import Counter, defaultdict
from collections.abc import Callable
from math import inf
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import asdict, replace

from gact.core import tcp_model
from gact.crypto.hashing import hash_fields
from gact.faults.conditions import FaultConditions, LinkFault
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.spec.network import MAX_EGRESS_DELAY_US, PRESETS
from gact.transport import link_time
from gact.transport.clock import Clock
from gact.transport.connection import get_frame_bytes, get_queue_limit_bytes
from gact.transport.egress import BULK_TYPES, EgressLink
from gact.transport.fault_tracker import FaultTracker
from gact.transport.ingress import IngressLink
from gact.transport.packets import Packet

_Transmit = Callable[[int, Packet], None]
_TIMER_RESOLUTION_US = 1000


class _Copy(NamedTuple):
    destination: int
    packet: Packet
    transmit: _Transmit
    send_us: int
    link_us: float
    delay_us: float
    is_control: bool

    @property
    def route(self) -> tuple[int, bool]:
        return self.destination, self.is_control


class NetworkTables:
    """What the shapers of one process share. Building it takes time for each address."""

    def __init__(self, spec: ExperimentSpec, cluster_directory: Path) -> None:
        self.faults = FaultTracker(spec, cluster_directory)
        self.links = spec.list_address_links()
        self.regions = spec.list_address_regions()
        self.timing_seed = spec.compute_timing_seed()
        self.max_body_bytes = build_cluster_config(spec).max_message_bytes


class LinkShaper:
    """Holds each packet until its modelled arrival. Those of one connection keep their order."""

    def __init__(
        self,
        spec: ExperimentSpec,
        address: int,
        cluster_directory: Path,
        clock: Clock,
        is_standing: bool = False,
        tables: NetworkTables | None = None,
    ) -> None:
        tables = tables or NetworkTables(spec, cluster_directory)
        self._spec = spec
        self._address = address
        self._node_count = spec.cluster.node_count
        self._clock = clock
        self._faults = tables.faults
        settings, is_real = spec.network.resolve_settings(), not spec.live.emulate_network
        self._settings = settings = settings.remove_delays() if is_real else settings
        self._links = tables.links
        self._bytes_per_us = self._links[address].egress_bytes_per_us
        own_settings = replace(settings, **asdict(self._links[address]), node_file=None)
        is_lan = replace(own_settings, congestion_control="cubic") == PRESETS["lan"]
        self._adds_only_faults = is_real or is_lan
        self._algorithm = tcp_model.ALGORITHMS[settings.congestion_control]
        self._retransmit_us = max(round(1000 * settings.retransmit_timeout_ms), 1000)
        self._connections: dict[int, tcp_model.ConnectionState]
        self._connections = defaultdict(tcp_model.ConnectionState)
        self._has_real_links = is_real or (is_standing and spec.live.has_real_links)
        self._regions = tables.regions
        self._random = random.Random(hash_fields("shaping", tables.timing_seed, address))
        self._max_body_bytes = tables.max_body_bytes
        self._egress: EgressLink[_Copy] = EgressLink()
        self._last_release_us: dict[tuple[int, bool], float] = {}  # by `_Copy.route`
        self._held_bytes: Counter[tuple[int, bool]] = Counter()  # likewise
        self._held: list[tuple[float, int, _Copy]] = []
        self._sequence = itertools.count()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_us = inf

    @property
    def has_held_packets(self) -> bool:
        return bool(self._held or self._egress.bulk_items)

    def wrap_receiver(self, on_packet: _Transmit) -> _Transmit:
        # A received packet has passed a real link, so only faults delay it.
        rate = inf if self._has_real_links else self._links[self._address].ingress_bytes_per_us
        if rate == inf and not self._spec.has_ingress_fault():
            return on_packet
        link = IngressLink(
            rate, self._links, self._address, self._node_count, self._faults, self._clock, on_packet
        )
        return link.receive_packet

    def schedule_packet(self, destination: int, packet: Packet, transmit: _Transmit) -> None:
        now_us = self._clock.get_time_us()
        conditions = self._faults.get_conditions(now_us)
        if self._adds_only_faults and not conditions.faults and not self.has_held_packets:
            transmit(destination, packet)
            return
        fault = conditions.get_link_fault(self._address, destination)
        limit_bytes = get_queue_limit_bytes(packet, self._max_body_bytes)
        egress, size_bytes = self._egress, get_frame_bytes(packet)
        is_control = link_time.is_control_message(
            self._address, destination, self._node_count, size_bytes
        )
        if fault.is_blocked or self._held_bytes[destination, is_control] > limit_bytes:
            return
        delay_us = self._draw_delay_us(destination, fault)
        is_bulk = not is_control and link_time.is_bulk_message(
            type(packet.message) in BULK_TYPES, size_bytes, bool(egress.bulk_items)
        )
        start_us = link_time.get_start_us(egress, now_us, is_control)
        is_full = link_time.is_egress_full(egress, start_us - now_us, is_bulk, MAX_EGRESS_DELAY_US)
        if delay_us is None or is_full:
            return
        bytes_per_us = self._bytes_per_us
        throttles = conditions.list_throttles("egress", self._address)
        duration_us = link_time.compute_link_us(throttles, bytes_per_us, start_us, size_bytes)
        copy = _Copy(destination, packet, transmit, now_us, duration_us, delay_us, is_control)
        self._held_bytes[copy.route] += size_bytes
        if is_bulk:
            egress.queue_bulk_item(start_us, duration_us, copy)
        else:
            send = link_time.send_control_message if is_control else link_time.send_priority_message
            send(egress, start_us, duration_us)
            # A real link takes this time after the write, so the packet waits only for its turn.
            real_link_us = size_bytes / bytes_per_us if self._has_real_links else 0
            self._hold_packet(start_us + duration_us, copy, conditions, real_link_us)
        if self._get_next_event_us() < self._timer_us:
            self._release_packets()

    def _hold_packet(
        self, departure_us: float, copy: _Copy, conditions: FaultConditions, real_link_us: float = 0
    ) -> None:
        destination, size_bytes = copy.destination, get_frame_bytes(copy.packet)
        if self._algorithm and not copy.is_control and size_bytes > tcp_model.SEGMENT_BYTES:
            departure_us = tcp_model.send_message(
                self._connections[destination],
                self._algorithm,
                self._build_path(destination, conditions),
                size_bytes,
                copy.send_us,
                int(copy.link_us),
                int(departure_us),
                seed=self._random.randint(1, tcp_model.MAX_SEED),
            )
            if departure_us == tcp_model.DROPPED:
                self._held_bytes[copy.route] -= size_bytes
                return
        release_us = self._last_release_us[copy.route] = max(
            departure_us - real_link_us + copy.delay_us, self._last_release_us.get(copy.route, 0)
        )
        heapq.heappush(self._held, (release_us, next(self._sequence), copy))

    def _build_path(self, destination: int, conditions: FaultConditions) -> tcp_model.Path:
        fault = conditions.get_link_fault(self._address, destination)
        return_fault = conditions.get_link_fault(destination, self._address)
        round_trip_us = self._get_round_trip_us(destination)
        return (
            round_trip_us,
            self._settings.loss_fraction,
            round_trip_us + fault.delay_us + return_fault.delay_us,
            1 - (1 - self._settings.loss_fraction) * (1 - fault.loss_fraction),
            max(fault.end_us, return_fault.end_us),
            self._retransmit_us,
            MAX_EGRESS_DELAY_US,
        )

    def _get_round_trip_us(self, destination: int) -> int:
        regions = self._regions[self._address], self._regions[destination]
        return max(self._settings.get_round_trip_us(*regions), 1)

    def _get_next_event_us(self) -> float:
        release_us = self._held[0][0] if self._held else inf
        return min(release_us, self._egress.bulk_end_us) if self._egress.bulk_items else release_us

    def _release_packets(self) -> None:
        """Transmit the packets that are due, and set a timer for the next one."""
        if self._timer is not None:
            self._timer.cancel()
        now_us, held = self._clock.get_time_us(), self._held
        due_us = now_us + _TIMER_RESOLUTION_US // 2
        for departure_us, copy in self._egress.pop_departed_items(due_us):
            self._hold_packet(departure_us, copy, self._faults.get_conditions(now_us))
        while held and held[0][0] < due_us:
            _, _, copy = heapq.heappop(held)
            self._held_bytes[copy.route] -= get_frame_bytes(copy.packet)
            copy.transmit(copy.destination, copy.packet)
        self._timer_us = self._get_next_event_us()
        if self._timer_us < inf:
            delay_s = max(self._timer_us - now_us, _TIMER_RESOLUTION_US) / 1e6
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._release_packets)

    def _draw_delay_us(self, destination: int, fault: LinkFault) -> float | None:
        settings = self._settings
        regions = self._regions[self._address], self._regions[destination]
        delay_us = fault.delay_us + self._random.uniform(0, fault.jitter_us)
        delay_us += settings.get_delay_us(*regions)
        delay_us += self._random.uniform(0, settings.get_jitter_us(*regions))
        loss_fraction = 1 - (1 - settings.loss_fraction) * (1 - fault.loss_fraction)
        while self._random.random() < loss_fraction:
            delay_us += self._retransmit_us
            delay_us += self._get_round_trip_us(destination) if self._algorithm else 0
            if delay_us > fault.delay_us + MAX_EGRESS_DELAY_US:
                return None
        return delay_us
