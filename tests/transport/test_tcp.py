import asyncio

import pytest

from gact.errors import RunError
from gact.transport import tcp
from gact.transport.authentication import FRAME_HEADER_BYTES, build_challenge
from gact.transport.connection import SEND_QUEUE_BYTES, SMALL_BODY_BYTES
from tests.transport.support import Member, build_message, run_in_event_loop, start_node, wait_until

SESSION_ADDRESS = 8


@run_in_event_loop
async def test_messages_of_all_sizes_from_a_session_arrive_in_order(directory, listeners):
    receiver, sender = await start_node(directory, listeners, 0), Member(directory, SESSION_ADDRESS)
    sizes = [0, 1 << 20, *range(SMALL_BODY_BYTES - 12, SMALL_BODY_BYTES + 2), 40_000, 2 << 20, 3]
    messages = [build_message(index, size) for index, size in enumerate(sizes)]
    for message in messages:
        sender.send(0, message)
    for message in messages:
        assert await receiver.received.get() == (SESSION_ADDRESS, message)


@run_in_event_loop
async def test_control_messages_overtake_a_blocked_data_connection(directory, listeners):
    receiver, sender = await start_node(directory, listeners, 0), Member(directory, 1)
    sender.send(0, build_message(0, 5000))
    await receiver.received.get()
    stream = receiver._inbound[1 | tcp.DATA_FLAG].stream
    stream.pause_reading()
    messages = [build_message(index, size) for index, size in enumerate([4 << 20, 0, 5000, 4000])]
    for message in messages:
        sender.send(0, message)
    assert [(await receiver.received.get())[1] for _ in range(2)] == messages[1::2]
    stream.resume_reading()
    assert [(await receiver.received.get())[1] for _ in range(2)] == messages[::2]


@run_in_event_loop
async def test_session_cannot_open_a_data_connection(directory, listeners):
    node = await start_node(directory, listeners, 0)
    Member(directory, SESSION_ADDRESS).connect_peer(0, is_data=True)
    await wait_until(lambda: node.rejected_connection_count)
    assert not node.connection_count


@run_in_event_loop
async def test_reply_to_a_session_uses_its_latest_connection(directory, listeners):
    node = await start_node(directory, listeners, 0)
    node.send(SESSION_ADDRESS, build_message(0))
    assert node.connection_count == 0
    for index in (1, 2):
        session = Member(directory, SESSION_ADDRESS)
        session.send(0, build_message(index))
        node.send(*await node.received.get())
        assert await session.received.get() == (0, build_message(index))
        assert node.connection_count == 1


@run_in_event_loop
async def test_simultaneous_connections_carry_both_directions(directory, listeners):
    first, second = [await start_node(directory, listeners, node) for node in (0, 1)]
    for index in range(3):
        first.send(1, build_message(index))
        second.send(0, build_message(index))
        assert await first.received.get() == (1, build_message(index))
        assert await second.received.get() == (0, build_message(index))


@run_in_event_loop
async def test_sender_reconnects_after_a_refused_connection(directory, listeners):
    listeners[0].close()
    sender = Member(directory, 1)
    sender.send(0, build_message(1))
    await wait_until(lambda: sender.connection_count == 0)
    listeners[0] = tcp.bind_listener(directory.membership.endpoints[0], 0)
    receiver = await start_node(directory, listeners, 0)
    sender.send(0, build_message(2))
    assert await receiver.received.get() == (1, build_message(2))


@run_in_event_loop
async def test_idle_close_loses_no_concurrent_message(directory, listeners):
    first, second = [await start_node(directory, listeners, node) for node in (0, 1)]
    first.send(1, build_message(1, 5000))
    await second.received.get()
    for _ in range(tcp.IDLE_SWEEP_COUNT + 1):
        first._sweep_connections()
    second.send(0, build_message(2, 2 << 20))
    assert await first.received.get() == (1, build_message(2, 2 << 20))
    await wait_until(lambda: first.connection_count == second.connection_count == 0)
    first.send(1, build_message(3))
    assert await second.received.get() == (0, build_message(3))


@run_in_event_loop
async def test_queue_to_a_peer_that_does_not_read_is_bounded(directory, listeners):
    receiver, sender = await start_node(directory, listeners, 0), Member(directory, 1)
    sender.send(0, build_message(0, 5000))
    await receiver.received.get()
    receiver.pause_reading()
    for index in range(1, 100):
        sender.send(0, build_message(index, 1 << 20))
        await asyncio.sleep(0)
    queued_bytes = sender._routes[tcp.DATA_FLAG].stream.get_write_buffer_size()
    assert SEND_QUEUE_BYTES - (4 << 20) < queued_bytes < SEND_QUEUE_BYTES + (2 << 20)
    assert receiver.received.empty()
    receiver.resume_reading()
    for index in range(1, 8):
        assert await receiver.received.get() == (1, build_message(index, 1 << 20))


@run_in_event_loop
async def test_reading_resumes_after_a_paused_connect_times_out(directory, listeners, monkeypatch):
    sender, connections = Member(directory, 1), []

    class LateConnection(tcp.Connection):
        """A frame is read in the loop iteration in which the connect is cancelled."""

        def connection_made(self, transport):
            super().connection_made(transport)
            connections.append(self)
            received = build_challenge() + bytes(FRAME_HEADER_BYTES)
            self.get_buffer(-1)[: len(received)] = received
            self.buffer_updated(len(received))
            next(iter(sender._connect_tasks)).cancel()

    monkeypatch.setattr(tcp, "Connection", LateConnection)
    sender.pause_reading()
    sender.connect_peer(0)
    await wait_until(lambda: not sender._connect_tasks)
    connections[0].abort()
    assert not connections[0].stream.is_closing()
    sender.resume_reading()
    assert sender.connection_count == 0


def test_port_in_use_is_reported_with_the_node_and_the_port(directory):
    endpoint = directory.membership.endpoints[3]
    with pytest.raises(RunError, match=rf"node 3 .* port {endpoint.port}: Address already in use"):
        tcp.bind_listener(endpoint, 3)
