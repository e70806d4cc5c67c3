"""Connections open, and stay open, at any round trip at which a round can complete."""

import asyncio
import socket
from types import SimpleNamespace

import pytest
import uvloop

from gact.transport import connection as connection_module
from gact.transport import tcp
from gact.transport.authentication import answer_challenge
from tests.transport.support import (
    Member,
    RawPeer,
    build_message,
    run_in_event_loop,
    start_node,
    wait_until,
)


@pytest.mark.parametrize(
    ("first_delay_s", "later_delay_s"), [(0.5, 0.5), (3600, 0)], ids=["long-path", "ended-outage"]
)
@run_in_event_loop
async def test_message_arrives_after_a_slow_connect(
    directory, listeners, monkeypatch, first_delay_s, later_delay_s
):
    create_connection, delays_s = uvloop.Loop.create_connection, iter([first_delay_s])

    async def connect_after_delay(*arguments):
        await asyncio.sleep(next(delays_s, later_delay_s))
        return await create_connection(*arguments)

    monkeypatch.setattr(uvloop.Loop, "create_connection", connect_after_delay)
    monkeypatch.setattr(tcp, "_CONNECT_TIMEOUT_S", 0.2)
    node = await start_node(directory, listeners, 0)
    Member(directory, 1).send(0, build_message(1))
    assert await asyncio.wait_for(node.received.get(), 10) == (1, build_message(1))


@run_in_event_loop
async def test_deadlines_follow_a_round_trip_of_40_seconds(directory, listeners, monkeypatch):
    clock = SimpleNamespace(now_s=0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(connection_module, "time", clock, raising=False)
    node = await start_node(directory, listeners, 0)
    node.max_round_trip_s = 60

    def run_sweeps(duration_s):
        clock.now_s += duration_s
        for _ in range(round(duration_s / tcp.SWEEP_INTERVAL_S)):
            node._sweep_timer.cancel()
            node._sweep_connections()

    peer = await RawPeer.connect(directory)
    run_sweeps(40)
    assert node.connection_count == 1
    peer.writer.write(answer_challenge(peer.challenge, node.get_pair_key(1), 1)[0])
    await wait_until(lambda: node._inbound)
    connection = node._inbound[1]
    tcp_socket = connection.stream.get_extra_info("socket")
    assert tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == 90_000
    node.send(1, build_message(1))
    run_sweeps(45)
    assert not connection.has_sent_eof
    run_sweeps(55)
    assert connection.has_sent_eof
    peer.writer.close()


@pytest.mark.parametrize(("address", "expected_timeout_s"), [(1, 10), (8, 60)])
@run_in_event_loop
async def test_node_waits_longer_for_a_session_to_acknowledge(
    directory, listeners, address, expected_timeout_s
):
    def get_timeout_s(connection):
        tcp_socket = connection.stream.get_extra_info("socket")
        timeout_ms = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT)
        return round(timeout_ms / 1000 - connection.extra_timeout_s)

    node, peer = await start_node(directory, listeners, 0), Member(directory, address)
    peer.send(0, build_message(0))
    await node.received.get()
    assert get_timeout_s(node.connect_peer(address)) == expected_timeout_s
    assert get_timeout_s(peer.connect_peer(0)) == 10
