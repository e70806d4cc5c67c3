"""The time zero that a starting host adopts from its peers' answers."""

import asyncio
import socket
import time
from unittest.mock import AsyncMock, Mock

import pytest

from gact.replication.messages.launcher import TimeZero
from gact.spec.loading import build_experiment
from gact.standing import peer_queries
from gact.standing.creation import create_standing_cluster


@pytest.mark.parametrize(
    ("times_ns", "expected_ns"),
    [
        ([], 0),
        ([150], 150),
        ([2**64 - 1], 200),
        ([-(2**63)], 0),
        ([1, 150], 150),
        ([50, 50, 1], 50),
        ([97, 98, 99], 98),
        ([1, 99], 99),
        ([1], 100),
    ],
)
def test_one_answer_stays_between_the_previous_start_and_now(monkeypatch, times_ns, expected_ns):
    answers = dict(enumerate(map(TimeZero, times_ns), 1))
    monkeypatch.setattr(peer_queries, "query_peers", AsyncMock(return_value=answers))
    monkeypatch.setattr(peer_queries, "time", Mock(time_ns=lambda: 200))
    cluster = Mock(config=Mock(node_count=4, f=1))
    assert peer_queries.query_time_zero_ns(cluster, [0], 100) == expected_ns


def test_query_waits_for_three_round_trips(monkeypatch, tmp_path):
    round_trip_s, answer = 0.5, TimeZero(150)

    async def open_connection(host, port):
        await asyncio.sleep(round_trip_s)
        return Mock(), Mock()

    def create_transport(cluster, sender, receive_packet):
        loop = asyncio.get_running_loop()
        loop.call_later(3 * round_trip_s, receive_packet, 1, Mock(message=answer))
        return Mock()

    monkeypatch.setattr(asyncio, "open_connection", open_connection)
    monkeypatch.setattr(peer_queries, "TcpTransport", create_transport)
    monkeypatch.setattr(peer_queries, "_MIN_QUERY_TIMEOUT_S", 0)
    config = Mock(base_timeout_us=600_000, max_timeout_us=6_000_000, resend_interval_us=50_000)
    config.quorum = 3
    cluster = Mock(path=tmp_path, config=config, membership=Mock(endpoints=[Mock()] * 4))
    query = peer_queries.query_peers(cluster, 0, {1}, TimeZero(), TimeZero)
    assert asyncio.run(query) == {1: answer}


@pytest.mark.parametrize(
    ("running_nodes", "start_timeout_s", "expected_ns"), [([1, 2], 120, 150), ([], 8, 0)]
)
def test_host_that_drops_packets_does_not_delay_a_start_by_the_largest_timeout(
    monkeypatch, tmp_path, running_nodes, start_timeout_s, expected_ns
):
    guard, live = {"timeout_envelope_ms": [500, 20_000]}, {"start_timeout_s": start_timeout_s}
    cluster = create_standing_cluster(tmp_path, build_experiment({"guard": guard, "live": live}))
    ports = [endpoint.port for endpoint in cluster.membership.endpoints]

    async def open_connection(host, port):
        if port == ports[3]:
            await asyncio.Future()
        if ports.index(port) not in running_nodes:
            raise ConnectionRefusedError
        return Mock(), Mock()

    def create_connection(address, timeout_s):
        time.sleep(timeout_s * (address[1] == ports[3]))
        raise TimeoutError

    def create_transport(cluster, sender, receive_packet):
        return Mock(send=lambda peer, _: receive_packet(peer, Mock(message=TimeZero(150))))

    monkeypatch.setattr(asyncio, "open_connection", open_connection)
    monkeypatch.setattr(socket, "create_connection", create_connection)
    monkeypatch.setattr(peer_queries, "TcpTransport", create_transport)
    start_s = time.monotonic()
    time_zero_ns = peer_queries.query_time_zero_ns(cluster, [0], 100)
    assert time.monotonic() - start_s < 15
    assert time_zero_ns == expected_ns
