"""Runs pure client logic on an asyncio event loop, over one TCP transport per session."""

import asyncio
import socket
import struct
from collections.abc import Callable, Mapping
from functools import partial
from typing import Protocol

from gact.core.environment import NEVER
from gact.node.inputs import Submissions
from gact.replication.messages.clients import Reply, SessionReply
from gact.transport.clock import Clock
from gact.transport.membership import ClusterDirectory
from gact.transport.packets import Packet
from gact.transport.tcp import Shaper, TcpTransport


class ClientLogic(Protocol):
    deadline_us: int

    def handle_timer(self, now_us: int) -> Submissions | None: ...

    def handle_reply(self, now_us: int, sender: int, reply: Reply) -> Submissions | None: ...


class NetworkDriver:
    """The keys of `shapers` are the sessions. `on_error` receives what `logic` raises."""

    def __init__(
        self,
        logic: ClientLogic,
        directory: ClusterDirectory,
        shapers: Mapping[int, Shaper | None],
        clock: Clock,
        on_error: Callable[[Exception], None],
    ) -> None:
        self._logic = logic
        self._clock = clock
        self._on_error = on_error
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_us = NEVER
        self._transports = {
            session: TcpTransport(
                directory,
                directory.config.node_count + session,
                partial(self._handle_packet, session),
                shaper,
            )
            for session, shaper in shapers.items()
        }
        self.update_timer()

    def update_timer(self) -> None:
        """Call this after lowering the logic's deadline from outside this class."""
        if self._logic.deadline_us < self._timer_us:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_us = self._logic.deadline_us
            # Rounded up to the loop's resolution, because an early call would find nothing due.
            delay_ms = -((self._clock.get_time_us() - self._timer_us) // 1_000)
            self._timer = self._loop.call_later(delay_ms / 1e3, self._handle_timer)

    def measure_transfers(self, session: int, node: int) -> tuple[int, int]:
        return self._transports[session].measure_transfers(node)

    def has_connection(self, session: int, node: int) -> bool:
        return self._transports[session].has_connection(node)

    def abort_connection(self, session: int, node: int) -> None:
        """Without a linger time of 0, the kernel would still send its buffer after the close."""
        transport = self._transports[session]
        if any(transport.measure_transfers(node)) and (connection := transport.connect_peer(node)):
            tcp_socket = connection.stream.get_extra_info("socket")
            tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.abort()

    def close(self) -> None:
        self._timer_us = -NEVER  # no deadline is earlier, so the timer stays off
        if self._timer is not None:
            self._timer.cancel()
        for transport in self._transports.values():
            transport.close()

    def _handle_timer(self) -> None:
        self._timer_us = NEVER
        self._run_step(self._logic.handle_timer)

    def _handle_packet(self, session: int, sender: int, packet: Packet) -> None:
        message = packet.message
        if isinstance(message, SessionReply) and message.session != session:
            return
        if isinstance(message, Reply):
            self._run_step(lambda now_us: self._logic.handle_reply(now_us, sender, message))

    def _run_step(self, step: Callable[[int], Submissions | None]) -> None:
        try:
            if submissions := step(self._clock.get_time_us()):
                for session, node, submit in submissions.iterate_messages():
                    self._transports[session].send(node, submit)
        except Exception as error:
            self._on_error(error)
        else:
            self.update_timer()
