"""Sessions cannot take the memory that nodes need, and no connection hangs or leaks."""

import asyncio
import errno
from unittest.mock import Mock

import pytest

from gact.core.config import ClusterConfig
from gact.transport import tcp
from gact.transport.authentication import FRAME_HEADER_BYTES
from gact.transport.membership import Endpoint, create_cluster_directory
from gact.transport.reserves import NodeReserve
from tests.transport.support import (
    Member,
    RawPeer,
    build_message,
    run_in_event_loop,
    start_node,
    wait_until,
)
from tests.transport.test_invalid_peers import build_header

SESSIONS = range(8, 68)


@pytest.fixture
def directory(tmp_path, listeners, monkeypatch):
    monkeypatch.setattr(tcp, "SWEEP_INTERVAL_S", 3600)  # the tests call each sweep
    config = ClusterConfig(
        cluster_id=bytes(32), seed=1, node_count=8, f=0, session_count=60, max_block_bytes=1 << 20
    )
    endpoints = [Endpoint(*listener.getsockname()) for listener in listeners]
    return create_cluster_directory(tmp_path / "cluster", config, endpoints)


async def send_partial_frame(directory, node, address, build_bytes):
    peer = await RawPeer.connect(directory, address)
    await wait_until(lambda: address in node._inbound)
    connection, peer.frame = node._inbound[address], build_bytes(peer)
    peer.writer.write(peer.frame[:1000])
    await wait_until(lambda: connection._header is not None)
    return peer


@run_in_event_loop
async def test_concurrent_requests_displace_no_frame(directory, listeners):
    node = await start_node(directory, listeners, 0)
    messages = {1: build_message(1, 2 << 20)}
    messages |= {address: build_message(address, 1 << 20) for address in SESSIONS}
    peers = [
        await send_partial_frame(directory, node, address, lambda p, m=message: p.build_frame(m))
        for address, message in messages.items()
    ]
    assert node.rejected_connection_count == 0
    bodies = [node._inbound[address]._large_body or b"" for address in SESSIONS]
    assert sum(map(len, bodies)) <= 4 * node.max_body_bytes < len(SESSIONS) << 20
    node.pause_reading()
    for peer in peers:
        peer.writer.write(peer.frame[1000:])
    await asyncio.sleep(0.05)
    node.resume_reading()
    assert dict([await node.received.get() for _ in peers]) == messages


@run_in_event_loop
async def test_stalled_sessions_do_not_keep_their_reserve(directory, listeners):
    node, message = await start_node(directory, listeners, 0), build_message(1, 1 << 20)
    peers = [
        await send_partial_frame(
            directory, node, address, lambda peer: build_header(peer, node.max_body_bytes)
        )
        for address in SESSIONS[:4]
    ]
    peers.append(await send_partial_frame(directory, node, 20, lambda p: p.build_frame(message)))
    peers[-1].writer.write(peers[-1].frame[1000:])
    node._sweep_connections()
    node._sweep_connections()
    assert await node.received.get() == (20, message)
    assert node.rejected_connection_count == 1


@run_in_event_loop
async def test_connection_that_delivers_nothing_is_replaced(directory, listeners):
    node, sender = await start_node(directory, listeners, 0), Member(directory, 1)
    sender.send(0, build_message(0))
    await node.received.get()
    node._inbound[1].stream.pause_reading()  # the kernel still acknowledges, as a proxy does
    for _ in range(4):
        sender.send(0, build_message(1))
        sender._sweep_connections()
    assert 0 not in sender._routes
    sender.send(0, build_message(2))
    assert await node.received.get() == (1, build_message(2))


@pytest.mark.parametrize("is_paused", [False, True])
@run_in_event_loop
async def test_connection_to_a_receiver_that_never_replies_is_kept(directory, listeners, is_paused):
    node, sender = await start_node(directory, listeners, 0), Member(directory, 1)
    connection = sender.connect_peer(0)
    await wait_until(lambda: 1 in node._inbound)
    if is_paused:
        node.pause_reading()
    for index in range(20):
        sender.send(0, build_message(index))
        if is_paused:
            await wait_until(lambda: not node._inbound[1].stream.is_reading())
        else:
            await node.received.get()
        sender._sweep_connections()
        node._sweep_connections()
        await wait_until(lambda: connection.idle_sweep_count == 0)
    assert sender.connect_peer(0) is connection


@run_in_event_loop
async def test_frame_may_take_longer_than_the_idle_limit(directory, listeners):
    node, message = await start_node(directory, listeners, 0), build_message(1, 30_000)
    peer = await send_partial_frame(directory, node, 1, lambda peer: peer.build_frame(message))
    connection = node._inbound[1]
    for offset in range(1000, len(peer.frame), 1000):
        node._sweep_connections()
        await peer.reader.readexactly(FRAME_HEADER_BYTES)
        peer.writer.write(peer.frame[offset : offset + 1000])
        await wait_until(lambda: connection.idle_sweep_count == 0)
    assert await node.received.get() == (1, message)


@run_in_event_loop
async def test_member_keeps_at_most_one_half_closed_connection(directory, listeners):
    node, connections, peers = await start_node(directory, listeners, 0), [], []
    for _ in range(5):
        peers.append(await RawPeer.connect(directory, 8))
        await wait_until(lambda: 8 in node._routes)
        connections.append(node._routes[8])
        for index in range(16):
            node.send(8, build_message(index, 1 << 20))
        peers[-1].writer.write_eof()
        await wait_until(lambda: 8 not in node._routes)
    assert [connection.is_closed for connection in connections] == [True] * 4 + [False]
    for _ in range(tcp.IDLE_SWEEP_COUNT + 1):
        node._sweep_connections()
    assert connections[-1].is_closed


async def fill_session_reserve(directory, node):
    return [
        await send_partial_frame(
            directory, node, address, lambda peer: build_header(peer, node.max_body_bytes)
        )
        for address in SESSIONS[:4]
    ]


@run_in_event_loop
async def test_fast_session_overtakes_slow_ones(directory, listeners):
    node, message = await start_node(directory, listeners, 0), build_message(1, 1 << 20)
    peers = await fill_session_reserve(directory, node)
    sender = Member(directory, 20)
    for _ in range(50):  # more than the reserve holds
        sender.send(0, message)
        assert await asyncio.wait_for(node.received.get(), 10) == (20, message)
    assert node.rejected_connection_count == 0 and len(peers) == 4


@run_in_event_loop
async def test_frames_without_a_reservation_take_bounded_memory(directory, listeners):
    node, message = await start_node(directory, listeners, 0), build_message(1, 4 << 20)
    holders = await fill_session_reserve(directory, node)
    peers = [
        await send_partial_frame(directory, node, address, lambda p: p.build_frame(message))
        for address in SESSIONS[4:30]
    ]
    for peer in peers:
        peer.writer.write(peer.frame[1000:-1])
    connections = [node._inbound[address] for address in SESSIONS[4:30]]
    await wait_until(lambda: any(not item.stream.is_reading() for item in connections))
    await asyncio.sleep(0.2)
    assert sum(len(item._large_body or b"") for item in connections) <= 4 * node.max_body_bytes
    for peer in holders:
        peer.writer.close()
    for peer in peers:
        peer.writer.write(peer.frame[-1:])
    assert {(await node.received.get())[0] for _ in peers} == set(SESSIONS[4:30])


@run_in_event_loop
async def test_sweep_closes_a_connection_that_cannot_be_half_closed(directory, listeners):
    node, sender = await start_node(directory, listeners, 0), Member(directory, 1)
    sender.send(0, build_message(0))
    await node.received.get()
    connection = sender._routes[0]
    connection.stream = Mock(wraps=connection.stream)
    connection.stream.write_eof.side_effect = OSError(errno.ENOTCONN, "the peer has reset it")
    for _ in range(tcp.IDLE_SWEEP_COUNT + 1):
        sender._sweep_connections()
    assert connection.is_closed


@run_in_event_loop
async def test_session_is_not_stalled_while_its_complete_frame_awaits_the_node(
    directory, listeners
):
    node = await start_node(directory, listeners, 0)
    message = build_message(1, node.max_body_bytes - 100)
    peers = [
        await send_partial_frame(directory, node, address, lambda peer: peer.build_frame(message))
        for address in SESSIONS[:5]
    ]
    node.pause_reading()
    for peer in peers:
        peer.writer.write(peer.frame[1000:])
    await wait_until(lambda: not node._inbound[SESSIONS[0]].count_missing_bytes())
    node._sweep_connections()
    node._sweep_connections()
    assert node.rejected_connection_count == 0
    node.resume_reading()
    assert {(await node.received.get())[0] for _ in peers} == set(SESSIONS[:5])


@run_in_event_loop
async def test_partial_frames_of_f_nodes_displace_no_largest_frame(tmp_path, listeners):
    config = ClusterConfig(
        cluster_id=bytes(32), seed=1, node_count=31, f=10, session_count=1, max_block_bytes=1 << 20
    )
    endpoints = [Endpoint(*listeners[0].getsockname())] * config.node_count
    directory = create_cluster_directory(tmp_path / "cluster", config, endpoints)
    node = await start_node(directory, listeners, 0)
    peers = [
        await send_partial_frame(directory, node, address, lambda peer: build_header(peer, 5 << 20))
        for address in range(21, 31)
    ]
    message = build_message(1, node.max_body_bytes - 100)
    peers.append(await send_partial_frame(directory, node, 1, lambda p: p.build_frame(message)))
    assert node.rejected_connection_count == 0
    peers[-1].writer.write(peers[-1].frame[1000:])
    assert await node.received.get() == (1, message)


def test_node_reserve_adds_up_the_connections_of_a_node():
    reserve = NodeReserve(20, lambda connection: reserve.release_body(connection))
    for _ in range(3):
        reserve.reserve_body(Mock(peer=1), 6, 0)
    assert reserve.reserve_body(Mock(peer=2), 10, 0) == 10
    assert sum(reserve._reserved.values()) <= 20
