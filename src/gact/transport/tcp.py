"""One member's connections: opened on first use, reopened after a failure, closed when idle.

Two nodes have a control and a data connection, so a small message never waits for a large one.
"""

import asyncio
import math
import socket
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from typing import Protocol

from gact.crypto.hashing import hash_fields
from gact.errors import RunError
from gact.replication.messages.unions import Message
from gact.transport.connecting import open_stream
from gact.transport.connection import DATA_FLAG, Connection, get_frame_bytes
from gact.transport.host_names import get_host_addresses
from gact.transport.link_time import is_control_message
from gact.transport.listen_addresses import list_listen_hosts, resolve_listen_address
from gact.transport.membership import ClusterDirectory, Endpoint
from gact.transport.packets import (
    MessageDecoder,
    Packet,
    ProtocolError,
    decode_message,
    encode_packet,
)
from gact.transport.penalties import Penalties
from gact.transport.reserves import NodeReserve, SessionReserve
from gact.transport.scheduler import PeerScheduler
from gact.transport.send_queue import SMALL_BODY_BYTES, release_large_owners

SWEEP_INTERVAL_S = 5.0
HANDSHAKE_SWEEP_COUNT = 2
IDLE_SWEEP_COUNT = 6
SILENT_SWEEP_COUNT = 3  # a peer answers received bytes within one sweep, if only by a heartbeat
RECONNECT_DELAY_S = 0.1
SPARE_HANDSHAKE_COUNT = 64
_CONNECT_TIMEOUT_S = 3.0


class Shaper(Protocol):
    @property
    def has_held_packets(self) -> bool: ...

    def wrap_receiver(
        self, on_packet: Callable[[int, Packet], None]
    ) -> Callable[[int, Packet], None]:
        """Return a function that calls `on_packet` later or never, or `on_packet` itself."""

    def schedule_packet(
        self, destination: int, packet: Packet, transmit: Callable[[int, Packet], None]
    ) -> None:
        """Call `transmit` now, later or never."""


def bind_listener(endpoint: Endpoint, node: int) -> socket.socket:
    try:
        family, address = resolve_listen_address(endpoint.host)
        listener = socket.create_server(
            (address, endpoint.port), family=family, backlog=socket.SOMAXCONN
        )
    except OSError as error:
        raise RunError(
            f"node {node} cannot listen on {endpoint.host} port {endpoint.port}: {error.strerror}"
        ) from error
    return listener


def bind_listeners(endpoint: Endpoint, node: int, stack: ExitStack) -> list[socket.socket]:
    """Listen in each address family of `endpoint.host`, until `stack` closes."""
    endpoints = [Endpoint(host, endpoint.port) for host in list_listen_hosts(endpoint.host)]
    return [stack.enter_context(bind_listener(item, node)) for item in endpoints]


def _abort_open_handshake(connection: Connection) -> None:
    if connection.channel is None:
        connection.abort()


class TcpTransport:
    """Best-effort, authenticated messages for the member at `address`. No method blocks.

    Create it in a running event loop. `on_packet` receives the sender's address and the packet.
    """

    def __init__(
        self,
        directory: ClusterDirectory,
        address: int,
        on_packet: Callable[[int, Packet], None],
        shaper: Shaper | None = None,
        session_decoder: MessageDecoder = decode_message,
    ) -> None:
        config = directory.config
        self.address = address
        self.config = config
        self.scheduler = PeerScheduler(config.node_count)
        self.on_packet = on_packet if shaper is None else self._shape_receiver(shaper, on_packet)
        self.max_body_bytes = config.max_message_bytes
        self.max_round_trip_s = config.max_timeout_us / 1e6  # no round completes on a longer one
        self.read_buffer = memoryview(bytearray(4 * SMALL_BODY_BYTES))
        self.rejected_connection_count = 0
        self.penalties = Penalties(config.node_count)
        self._membership = directory.membership
        self._private_keys = directory.load_private_keys(address)
        self._nodes = range(config.node_count)
        self._shaper = shaper
        self._session_decoder = session_decoder
        self._loop = asyncio.get_running_loop()
        route_count = len(self._membership.public_keys) + config.node_count
        self._max_handshake_count = route_count + SPARE_HANDSHAKE_COUNT
        reserve_bytes = 4 * self.max_body_bytes
        faulty_bytes = config.f * self.max_body_bytes  # f nodes may never finish their frames
        self._node_reserve = NodeReserve(reserve_bytes + faulty_bytes, self.reject_connection)
        self._session_reserve = SessionReserve(reserve_bytes, self.reject_connection)
        self._pair_keys: dict[int, bytes] = {}
        self._connections: set[Connection] = set()
        self._unauthenticated: dict[Connection, None] = {}  # inbound ones, oldest first
        self._inbound: dict[int, Connection] = {}
        self._routes: dict[int, Connection] = {}  # the newest connection of each route
        self._draining: dict[int, Connection] = {}  # half-closed by either side
        self._written: set[Connection] = set()  # these may have unsent bytes
        self._host_addresses: dict[Connection, str] = {}  # of outbound connections
        self._retry_times: dict[int, float] = {}
        self._connect_tasks: set[asyncio.Task[None]] = set()
        self._servers: list[asyncio.Server] = []
        self._is_closed = False
        self._sweep_timer = self._loop.call_later(SWEEP_INTERVAL_S, self._sweep_connections)

    @property
    def connection_count(self) -> int:
        return len(self._connections)

    def has_pending_output(self) -> bool:
        """Return whether a packet or a connect would be delayed if the event loop blocked."""
        self._written = {connection for connection in self._written if connection.has_unsent_bytes}
        is_shaping = self._shaper is not None and self._shaper.has_held_packets
        return bool(self._written or self._connect_tasks or is_shaping)

    def has_connection(self, peer: int) -> bool:
        return peer in self._routes

    def measure_transfers(self, peer: int) -> tuple[int, int]:
        """See `Connection.measure_transfers`."""
        return self._routes[peer].measure_transfers() if peer in self._routes else (0, 0)

    async def accept_connections(self, listener: socket.socket) -> None:
        server = await self._loop.create_server(
            self._create_inbound_connection, sock=listener, backlog=socket.SOMAXCONN
        )
        self._servers.append(server)

    def send(self, destination: int, message: Message) -> None:
        self.send_packet(destination, encode_packet(message))

    def send_packet(self, destination: int, packet: Packet) -> None:
        if self._shaper is None:
            self._transmit_packet(destination, packet)
        else:
            self._shaper.schedule_packet(destination, packet, self._transmit_packet)

    def pause_reading(self) -> None:
        """Deliver no packet until `resume_reading`."""
        self.scheduler.pause_jobs()

    def resume_reading(self) -> None:
        self.scheduler.resume_jobs()

    def close(self) -> None:
        self._is_closed = True
        self._sweep_timer.cancel()
        if self._loop.is_closed():
            for connection in self._connections:
                connection.shut_down_socket()
            return
        for server in self._servers:
            server.close()
        for task in self._connect_tasks:
            task.cancel()
        for connection in list(self._connections):
            connection.abort()

    def connect_peer(self, peer: int, is_data: bool = False) -> Connection | None:
        """Return the connection with `peer`, which is opened now unless `peer` is a session."""
        route = peer | DATA_FLAG * is_data
        connection = self._routes.get(route)
        if connection is None and not self._is_closed and peer in self._nodes:
            connection = self._routes[route] = Connection(self, route)
            self._connections.add(connection)
            task = self._loop.create_task(self._open_connection(connection))
            self._connect_tasks.add(task)
            task.add_done_callback(self._connect_tasks.discard)
        return connection

    def _shape_receiver(
        self, shaper: Shaper, on_packet: Callable[[int, Packet], None]
    ) -> Callable[[int, Packet], None]:
        """A packet that `shaper` delays is handled in a second job of its sender."""

        def schedule_packet(sender: int, packet: Packet) -> None:
            self.scheduler.add_job(sender, partial(on_packet, sender, packet))

        receiver = shaper.wrap_receiver(schedule_packet)
        return on_packet if receiver is schedule_packet else receiver

    def _transmit_packet(self, destination: int, packet: Packet) -> None:
        is_data = max(self.address, destination) in self._nodes and not is_control_message(
            self.address, destination, len(self._nodes), get_frame_bytes(packet)
        )
        connection = self.connect_peer(destination, is_data)
        if connection is not None:
            connection.send_packet(packet)
            self._written.add(connection)

    async def _open_connection(self, connection: Connection) -> None:
        endpoint = self._membership.endpoints[connection.peer]
        delay_s = self._retry_times.pop(connection.route, 0.0) - self._loop.time()
        if delay_s > 0:
            await asyncio.sleep(delay_s)
        host = get_host_addresses(endpoint.host)
        for address in await host.resolve_addresses(endpoint.port):
            if connection.is_closed or hasattr(connection, "stream"):
                break
            self._host_addresses[connection] = address
            has_alternative = host.has_alternative(address, endpoint.port)
            timeout_s = max(_CONNECT_TIMEOUT_S, 0 if has_alternative else self.max_round_trip_s)
            with suppress(OSError):
                await open_stream(connection, address, endpoint.port, timeout_s, _CONNECT_TIMEOUT_S)
                if has_alternative:
                    self._loop.call_later(_CONNECT_TIMEOUT_S, _abort_open_handshake, connection)
                host.prefer_address(address)
                return
            host.record_failure(address, endpoint.port)
        self._retry_times[connection.route] = self._loop.time() + RECONNECT_DELAY_S
        connection.abort()

    def _create_inbound_connection(self) -> Connection:
        if len(self._unauthenticated) >= self._max_handshake_count:
            self.reject_connection(next(iter(self._unauthenticated)))
        connection = Connection(self)
        self._connections.add(connection)
        self._unauthenticated[connection] = None
        return connection

    def _sweep_connections(self) -> None:
        self._sweep_timer = self._loop.call_later(SWEEP_INTERVAL_S, self._sweep_connections)
        round_trip_count = math.ceil(self.max_round_trip_s / SWEEP_INTERVAL_S)
        handshake_count = max(HANDSHAKE_SWEEP_COUNT, round_trip_count)
        for connection in list(self._connections):
            connection.record_sweep()
            limit = handshake_count if connection.channel is None else IDLE_SWEEP_COUNT
            extra_count = connection.extra_timeout_s // SWEEP_INTERVAL_S
            if (
                connection.idle_sweep_count > limit + extra_count
                or connection.silent_sweep_count > SILENT_SWEEP_COUNT + extra_count
            ):
                self._close_connection(connection)
        self._session_reserve.reject_stalled_senders()
        release_large_owners([item.send_queue for item in self._connections if item.channel])

    def _close_connection(self, connection: Connection) -> None:
        if connection.channel is None or not connection.is_open or connection.has_sent_eof:
            connection.abort()
        else:  # a half-close loses no frame that the peer is sending at this moment
            self.drain_connection(connection)
            connection.send_eof()

    def _get_reserve(self, connection: Connection) -> NodeReserve | SessionReserve:
        return self._node_reserve if connection.peer in self._nodes else self._session_reserve

    # The methods below implement `ConnectionOwner`.

    def get_decoder(self, peer: int) -> MessageDecoder:
        return decode_message if peer in self._nodes else self._session_decoder

    def get_pair_key(self, peer: int) -> bytes:
        if peer not in self._pair_keys:
            public_keys = self._membership.public_keys
            if peer >= len(public_keys) or peer == self.address:
                raise ProtocolError(f"address {peer} is not another member of the cluster")
            secret = self._private_keys.derive_shared_key(public_keys[peer])
            self._pair_keys[peer] = hash_fields("pair", self._membership.config.cluster_id, secret)
        return self._pair_keys[peer]

    def register_peer(self, connection: Connection) -> None:
        del self._unauthenticated[connection]
        if connection.route in self._inbound:
            self._inbound[connection.route].abort()
        self._inbound[connection.route] = self._routes[connection.route] = connection

    def reserve_body(self, connection: Connection, body_bytes: int, received_bytes: int) -> int:
        return self._get_reserve(connection).reserve_body(connection, body_bytes, received_bytes)

    def release_body(self, connection: Connection) -> None:
        self._get_reserve(connection).release_body(connection)

    def reject_connection(self, connection: Connection) -> None:
        self.rejected_connection_count += 1
        connection.abort()

    def drain_connection(self, connection: Connection) -> None:
        """Send no more on a half-closed connection. Each route keeps only its latest one."""
        if self._routes.get(connection.route) is connection:
            del self._routes[connection.route]
        if (earlier := self._draining.get(connection.route, connection)) is not connection:
            earlier.abort()
        self._draining[connection.route] = connection

    def remove_connection(self, connection: Connection) -> None:
        address = self._host_addresses.pop(connection, None)
        if address is not None and not connection.has_verified_frame:
            endpoint = self._membership.endpoints[connection.peer]
            get_host_addresses(endpoint.host).record_failure(address, endpoint.port)
        self._connections.discard(connection)
        self._written.discard(connection)
        self._unauthenticated.pop(connection, None)
        self.release_body(connection)
        for connections_by_route in (self._inbound, self._routes, self._draining):
            if connections_by_route.get(connection.route) is connection:
                del connections_by_route[connection.route]
