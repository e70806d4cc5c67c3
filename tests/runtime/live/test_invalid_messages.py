"""A member's invalid or useless messages take only a bounded part of a node's time."""

import asyncio
from itertools import count
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

import gact
from gact.replication.messages.blocks import Certificates, Proposal
from gact.replication.messages.restart import RestartQuery
from gact.state.commands import REQUEST_OVERHEAD_BYTES, Commands, Request
from gact.transport.membership import ClusterDirectory
from gact.transport.packets import encode_packet
from gact.transport.penalties import Penalties
from gact.transport.tcp import TcpTransport
from tests.support.scripted_network import ScriptedNetwork
from tests.support.standing import SHORT_ROUNDS, kill_nodes, run_command, stop_on_exit


def test_peer_is_blocked_beyond_a_burst_and_in_proportion_to_its_cost(monkeypatch):
    clock, penalties = Mock(), Penalties(node_count=4)
    monkeypatch.setattr("gact.transport.penalties.time", clock)
    clock.monotonic.return_value = 100
    penalties.charge_peer(3, 0.05, 0)
    assert not penalties.is_blocked(3)
    penalties.charge_peer(3, 0, 10_000_000)
    clock.monotonic.return_value = 115
    assert penalties.is_blocked(3) and not penalties.is_blocked(2)
    clock.monotonic.return_value = 116
    assert not penalties.is_blocked(3)


def test_payload_with_more_requests_than_its_declared_size_allows_does_not_match():
    validator = ScriptedNetwork().shared.validator
    requests = (Request(0, 0, bytes(32), 0, Commands(b"", b"", b"", b""), b""),) * 100
    _, digest = validator.tabulate_payload(Proposal(validator.genesis.block.header, requests))
    header = replace(validator.genesis.block.header, payload_digest=digest)
    assert not validator.has_matching_payload(Proposal(header, requests))
    assert validator.has_matching_payload(Proposal(replace(header, payload_bytes=12_800), requests))


async def send_forgeries(transport, header):
    for round_number in count(10**6):
        for node in range(3):
            transport.send(node, Certificates(replace(header.parent_qc, round=round_number), None))
        if round_number % 500 == 0:
            await asyncio.sleep(0.1)


async def send_stale_proposals(transport, header):
    payload_bytes = transport.config.max_block_bytes
    request = Request(0, 0, b"", 0, Commands(b"", b"", b"", b""), b"")
    requests = (request,) * (payload_bytes // REQUEST_OVERHEAD_BYTES)
    header = replace(header, round=0, payload_bytes=payload_bytes)
    packet = encode_packet(Proposal(header, requests))
    while True:
        for node in range(3):
            transport.send_packet(node, packet)
        await asyncio.sleep(0.01)


async def send_restart_queries(transport, header):
    packet = encode_packet(RestartQuery(b""))
    while True:
        for node in range(3):
            for _ in range(5000 if transport.measure_transfers(node)[0] < 4 << 20 else 0):
                transport.send_packet(node, packet)
        await asyncio.sleep(0.01)


@pytest.mark.live
@pytest.mark.parametrize(
    "send_messages", [send_forgeries, send_stale_proposals, send_restart_queries]
)
def test_cluster_commits_while_a_member_floods_it(tmp_path, send_messages):
    async def put_during_flood(directory):
        messages = asyncio.Queue()
        transport = TcpTransport(
            ClusterDirectory(directory), 3, lambda _, packet: messages.put_nowait(packet.message)
        )
        for node in range(3):
            transport.connect_peer(node)
        async with asyncio.timeout(60):
            while type(message := await messages.get()) is not Proposal:
                pass
        async with gact.AsyncClient(directory) as client:
            flood = asyncio.create_task(send_messages(transport, message.header))
            await asyncio.sleep(1)
            async with asyncio.timeout(40):
                for index in range(10):
                    await client.put(b"key", bytes(index))
            assert flood.cancel()
        transport.close()

    with stop_on_exit(tmp_path / "cluster") as directory:
        run_command(directory, "cluster", "up", "--advisor=none", *SHORT_ROUNDS)
        kill_nodes(directory, [3])
        asyncio.run(put_during_flood(directory))
