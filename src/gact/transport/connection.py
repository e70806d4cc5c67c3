"""One TCP connection: the handshake, then authenticated frames in both directions."""

import asyncio
import fcntl
import socket
import sys
import termios
import time
from asyncio.trsock import TransportSocket
from collections.abc import Callable
from contextlib import suppress
from typing import Protocol, cast

from gact.core.config import ClusterConfig
from gact.transport.authentication import (
    CHALLENGE_BYTES,
    FRAME_HEADER_BYTES,
    HELLO_BYTES,
    Channel,
    FrameHeader,
    answer_challenge,
    build_challenge,
    get_claimed_address,
    verify_hello,
)
from gact.transport.congestion_control import configure_connection
from gact.transport.egress import BULK_TYPES
from gact.transport.packets import (
    MalformedBodyError,
    MessageDecoder,
    Packet,
    ProtocolError,
    decode_packet,
)
from gact.transport.padding import is_padded
from gact.transport.penalties import Penalties
from gact.transport.scheduler import PeerScheduler
from gact.transport.send_queue import SMALL_BODY_BYTES, SendQueue

UNKNOWN_PEER = -1
DATA_FLAG = 1 << 31
"""A *route* is a peer's address, plus this flag for a data connection. A hello has it likewise."""

SEND_QUEUE_BYTES = 8 << 20
"""A bulk message is dropped if more than this is already queued for its destination."""

_LONG_JOB_BYTES = 256 << 10  # decoding a larger body can take more than a time slice

# Bounds TCP's exponential backoff, so that recovery does not grow with the length of an outage.
_UNACKNOWLEDGED_TIMEOUT_MS = 10_000
# A session reconnects by its own timeout, and an abort by the node discards a partly sent result.
_SESSION_UNACKNOWLEDGED_TIMEOUT_MS = 60_000


def get_frame_bytes(packet: Packet) -> int:
    return FRAME_HEADER_BYTES + len(packet.body)


def get_queue_limit_bytes(packet: Packet, max_body_bytes: int) -> int:
    """Return the queued bytes above which `packet` is dropped. Bulk cannot displace the rest."""
    is_bulk = type(packet.message) in BULK_TYPES
    return SEND_QUEUE_BYTES if is_bulk else SEND_QUEUE_BYTES + 2 * max_body_bytes


class ConnectionOwner(Protocol):
    address: int
    config: ClusterConfig
    max_body_bytes: int
    max_round_trip_s: float
    read_buffer: memoryview  # shared by all connections
    on_packet: Callable[[int, Packet], None]
    penalties: Penalties
    scheduler: PeerScheduler

    def get_decoder(self, peer: int) -> MessageDecoder: ...
    def get_pair_key(self, peer: int) -> bytes: ...
    def register_peer(self, connection: "Connection") -> None: ...
    def reserve_body(
        self, connection: "Connection", body_bytes: int, received_bytes: int
    ) -> int: ...
    def release_body(self, connection: "Connection") -> None: ...
    def reject_connection(self, connection: "Connection") -> None: ...
    def drain_connection(self, connection: "Connection") -> None: ...
    def remove_connection(self, connection: "Connection") -> None: ...


class Connection(asyncio.BufferedProtocol):
    stream: asyncio.Transport
    send_queue: SendQueue

    def __init__(self, owner: ConnectionOwner, route: int = UNKNOWN_PEER) -> None:
        self.route = route
        self.is_inbound = route == UNKNOWN_PEER
        self.peer = UNKNOWN_PEER if self.is_inbound else route & ~DATA_FLAG
        self.is_closed = False
        self.idle_sweep_count = 0
        self.silent_sweep_count = 0  # since the first message that no received byte has followed
        self.extra_timeout_s = 0.0  # twice the round trip of the handshake, added to each deadline
        self._handshake_start_s = 0.0
        self.has_sent_eof = False
        self.has_verified_frame = False  # only this authenticates the peer that has accepted
        self._expects_bytes = self._needs_heartbeat = False
        self.channel: Channel | None = None  # None during the handshake
        self._owner = owner
        self._challenge = b""
        self._queued: list[Packet] = []
        self._queued_bytes = 0
        self._expected_bytes = HELLO_BYTES if self.is_inbound else CHALLENGE_BYTES
        self._unparsed = bytearray()  # at most one read, after the start of a unit
        self._has_job = False  # in the scheduler; reading pauses while it waits
        self._awaits_reserve = self._is_paused = False
        self._header: FrameHeader | None = None  # of the frame whose body is expected
        self._large_body: bytearray | None = None
        self._large_body_offset = 0

    @property
    def is_open(self) -> bool:
        # After a cancelled connect, uvloop closes the stream without marking it as closing.
        return not self.is_closed and not self.stream.is_closing()

    @property
    def has_unsent_bytes(self) -> bool:
        if self.channel is None:
            return bool(self._queued)
        return self.is_open and self.send_queue.size_bytes > 0

    def send_packet(self, packet: Packet) -> None:
        limit_bytes = get_queue_limit_bytes(packet, self._owner.max_body_bytes)
        if self.channel is None:
            if self._queued_bytes <= limit_bytes:
                self._queued.append(packet)
                self._queued_bytes += get_frame_bytes(packet)
            return
        self._expects_bytes = True
        if not self.is_open or self.send_queue.size_bytes > limit_bytes:
            return
        self.idle_sweep_count, self._needs_heartbeat = 0, False
        header = self.channel.outgoing.build_frame_header(packet)
        self.send_queue.write_frame(header, packet.body)

    def count_unacknowledged_bytes(self) -> int:
        """Return the written bytes that the peer's kernel has yet to acknowledge."""
        descriptor = self.stream.get_extra_info("socket").fileno()
        pending = fcntl.ioctl(descriptor, termios.TIOCOUTQ, bytes(4))
        return self.send_queue.size_bytes + int.from_bytes(pending, sys.byteorder)

    def measure_transfers(self) -> tuple[int, int]:
        """Return the unacknowledged bytes, and the missing ones of a large incoming frame."""
        if self.channel is None or not self.is_open:
            return 0, 0
        # A complete frame is in transit until the scheduler delivers it.
        missing_bytes = 0 if self._large_body is None else max(self.count_missing_bytes(), 1)
        return self.count_unacknowledged_bytes(), missing_bytes

    def record_sweep(self) -> None:
        """Advance the deadlines, and send a heartbeat if the peer's bytes have no reply yet."""
        is_established = self.channel is not None and self.is_open
        if is_established and self._is_paused:  # this member delays the peer's bytes
            self._needs_heartbeat = True
        else:
            self.idle_sweep_count += 1
            self.silent_sweep_count += self._expects_bytes
        if self.channel and is_established and self._needs_heartbeat and not self.has_sent_eof:
            self._needs_heartbeat = False
            if not self.has_unsent_bytes:
                self.send_queue.write_frame(self.channel.outgoing.build_heartbeat())

    def send_eof(self) -> None:
        self.has_sent_eof, self._expects_bytes = True, False
        self.idle_sweep_count = self.silent_sweep_count = 0
        self.send_queue.call_when_written(self._write_eof)

    def _write_eof(self) -> None:
        try:
            if self.is_open:
                self.stream.write_eof()
        except OSError:  # the peer has just reset the connection
            self.abort()

    def count_missing_bytes(self) -> int:
        return self._expected_bytes - self._large_body_offset - len(self._unparsed)

    def resume_body(self) -> None:
        """Receive the body that `reserve_body` has delayed."""
        if self.is_open and self._awaits_reserve:
            self._awaits_reserve = False
            self._allocate_large_body(self._expected_bytes)
            self._update_reading()

    def abort(self) -> None:
        self.connection_lost(None)
        if hasattr(self, "stream"):
            self.stream.abort()

    def shut_down_socket(self) -> None:
        """Replaces `abort` once the event loop is closed. The finalizer frees the descriptor."""
        if hasattr(self, "stream") and self.is_open:
            tcp_socket = self.stream.get_extra_info("socket")
            if isinstance(tcp_socket, TransportSocket):  # uvloop closes its sockets with the loop
                with suppress(OSError):
                    tcp_socket.shutdown(socket.SHUT_RDWR)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.stream = cast(asyncio.Transport, transport)
        self.send_queue = SendQueue(self.stream)
        self._handshake_start_s, self.idle_sweep_count = time.monotonic(), 0
        if self.is_closed:
            self.stream.abort()
        elif self.is_inbound:
            self._challenge = build_challenge()
            self.stream.write(self._challenge)

    def pause_writing(self) -> None:
        self.send_queue.pause_writing()

    def resume_writing(self) -> None:
        self.send_queue.resume_writing()

    def eof_received(self) -> bool:
        # The peer closed an idle connection. It still reads what is already queued here.
        self._large_body = None
        self._owner.release_body(self)
        self._owner.drain_connection(self)
        self.send_queue.call_when_written(self.stream.close)
        return True

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_closed = True
        self._queued = []
        self._unparsed.clear()
        self._large_body = None
        if hasattr(self, "send_queue"):
            self.send_queue.clear()
        self._owner.remove_connection(self)

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._large_body is not None:
            return memoryview(self._large_body)[self._large_body_offset :]
        return self._owner.read_buffer

    def buffer_updated(self, nbytes: int) -> None:
        self.silent_sweep_count, self._expects_bytes = 0, False
        if self.channel is not None:
            self.idle_sweep_count = 0
        if self._large_body is None:
            self._unparsed += self._owner.read_buffer[:nbytes]
        else:
            self._large_body_offset += nbytes
        if self.channel is None and self.count_missing_bytes() <= 0:
            try:
                self._complete_handshake(self._take_unit())
            except ProtocolError:
                self._owner.reject_connection(self)
                return
        self._schedule_frame()

    def _schedule_frame(self) -> None:
        """Add a job for the next unit if it is complete, or else prepare to read more of it."""
        if self.is_closed:
            return
        self._needs_heartbeat |= self._header is not None
        self._has_job = self.count_missing_bytes() <= 0
        if self._has_job:
            is_long = self._expected_bytes > _LONG_JOB_BYTES
            self._owner.scheduler.add_job(self.peer, self._process_frame, is_long)
        elif self._large_body is None:
            if self._expected_bytes > SMALL_BODY_BYTES:
                self._grow_large_body(len(self._unparsed))
        elif self._large_body_offset == len(self._large_body):
            self._grow_large_body(self._large_body_offset)
        self._update_reading()

    def _update_reading(self) -> None:
        should_pause = self._has_job or self._awaits_reserve
        if should_pause != self._is_paused and self.is_open:
            self._is_paused = should_pause
            if should_pause:
                self.stream.pause_reading()
            else:
                self.stream.resume_reading()

    def _process_frame(self) -> None:
        if self.is_closed:
            return
        try:
            if self._header is None:
                self._parse_header(self._take_unit())
            if self._header is not None and self.count_missing_bytes() <= 0:
                self._deliver_body(self._header, self._take_body())
        except ProtocolError:
            self._owner.reject_connection(self)
        except Exception:
            self.abort()  # as the event loop does if `buffer_updated` raises
            raise
        else:
            self._schedule_frame()

    def _take_unit(self) -> bytes:
        unit = bytes(self._unparsed[: self._expected_bytes])
        del self._unparsed[: self._expected_bytes]
        return unit

    def _take_body(self) -> bytes | bytearray:
        if (body := self._large_body) is None:
            return self._take_unit()
        self._large_body, self._large_body_offset = None, 0
        self._owner.release_body(self)
        return body

    def _grow_large_body(self, received_bytes: int) -> None:
        size_bytes = self._owner.reserve_body(self, self._expected_bytes, received_bytes)
        self._awaits_reserve = size_bytes <= received_bytes
        if not self._awaits_reserve:
            self._allocate_large_body(size_bytes)

    def _allocate_large_body(self, size_bytes: int) -> None:
        received = memoryview(self._unparsed)
        if self._large_body is not None:
            received = memoryview(self._large_body)[: self._large_body_offset]
        self._unparsed, self._large_body = bytearray(), bytearray(size_bytes)
        self._large_body_offset = len(received)
        self._large_body[: len(received)] = received

    def _parse_header(self, unit: bytes) -> None:
        assert self.channel is not None
        header = self.channel.incoming.parse_frame_header(unit, self._owner.max_body_bytes)
        self.has_verified_frame = True
        if header.body_bytes:  # otherwise it is a heartbeat
            self._header, self._expected_bytes = header, header.body_bytes

    def _deliver_body(self, header: FrameHeader, body: bytes | bytearray) -> None:
        self._header, self._needs_heartbeat = None, True
        self._expected_bytes = FRAME_HEADER_BYTES
        if not self._owner.penalties.is_blocked(self.peer):
            self._owner.on_packet(self.peer, self._decode_body(header, body))

    def _decode_body(self, header: FrameHeader, body: bytes | bytearray) -> Packet:
        """Charge the peer for a malformed or padded `body`, which may never reach a verifier."""
        penalties, start_s = self._owner.penalties, time.thread_time()
        decoder = self._owner.get_decoder(self.peer)
        try:
            packet = decode_packet(body, header.digest, header.is_recorded, decoder)
        except MalformedBodyError:
            penalties.charge_peer(self.peer, time.thread_time() - start_s, len(body))
            raise
        if is_padded(packet.message, len(body), self._owner.config):
            penalties.charge_peer(self.peer, time.thread_time() - start_s, len(body))
        return packet

    def _complete_handshake(self, received: bytes) -> None:
        owner = self._owner
        if self.is_inbound:
            route = get_claimed_address(received)
            peer = route & ~DATA_FLAG
            if route != peer and max(peer, owner.address) >= owner.config.node_count:
                raise ProtocolError(f"address {peer} may not open a data connection")
            self.channel = verify_hello(self._challenge, owner.get_pair_key(peer), received)
            self.peer, self.route = peer, route
            owner.register_peer(self)
        else:
            pair_key = owner.get_pair_key(self.peer)
            address = owner.address | self.route & DATA_FLAG
            hello, self.channel = answer_challenge(received, pair_key, address)
            self.stream.write(hello)
        self._set_options(min(time.monotonic() - self._handshake_start_s, owner.max_round_trip_s))
        self._expected_bytes = FRAME_HEADER_BYTES
        queued, self._queued = self._queued, []
        for packet in queued:
            self.send_packet(packet)

    def _set_options(self, round_trip_s: float) -> None:
        self.extra_timeout_s = 2 * round_trip_s
        if self.is_open and hasattr(socket, "TCP_USER_TIMEOUT"):
            is_session = self.peer >= self._owner.config.node_count
            timeout_ms = (
                _SESSION_UNACKNOWLEDGED_TIMEOUT_MS if is_session else _UNACKNOWLEDGED_TIMEOUT_MS
            )
            timeout_ms += round(1000 * self.extra_timeout_s)
            tcp_socket = self.stream.get_extra_info("socket")
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)
            configure_connection(tcp_socket, self._owner.config.congestion_control)
