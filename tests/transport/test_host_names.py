"""Connections to a node whose endpoint has a host name."""

import asyncio
import socket
import time
from contextlib import closing, suppress
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gact.transport import tcp
from gact.transport.authentication import HELLO_BYTES, build_challenge
from gact.transport.membership import Endpoint
from tests.transport.support import Member, build_message, run_in_event_loop, start_node, wait_until


class NameServer:
    def __init__(self, name):
        self.name, self.addresses, self.delay_s = name, ["127.0.0.1"], 0

    def get_address_info(self, host, port, **options):
        assert host == self.name
        time.sleep(self.delay_s)
        if not self.addresses:
            raise socket.gaierror(socket.EAI_AGAIN, "no answer")
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (item, 0)) for item in self.addresses]

    def create_sender(self, directory):
        sender, endpoint = Member(directory, 1), directory.membership.endpoints[0]
        endpoints = (Endpoint(self.name, endpoint.port),)
        sender._membership = replace(directory.membership, endpoints=endpoints)
        return sender


@pytest.fixture
def server(monkeypatch, tmp_path):
    server = NameServer(f"{tmp_path.name}.localhost")
    monkeypatch.setattr(socket, "getaddrinfo", server.get_address_info)
    return server


async def assert_delivery(sender, node):
    sender.send(0, build_message(1))
    assert await asyncio.wait_for(node.received.get(), 10) == (1, build_message(1))


@run_in_event_loop
async def test_lookup_may_outlast_the_connect_timeout(directory, listeners, server):
    server.delay_s = tcp._CONNECT_TIMEOUT_S + 0.2
    await assert_delivery(
        server.create_sender(directory), await start_node(directory, listeners, 0)
    )


@run_in_event_loop
async def test_every_address_is_tried_and_outlives_the_name_server(directory, listeners, server):
    node, server.addresses = await start_node(directory, listeners, 0), ["127.0.0.2", "127.0.0.1"]
    await asyncio.get_running_loop().shutdown_default_executor()  # as when the main thread returns
    await assert_delivery(server.create_sender(directory), node)
    server.addresses = []
    await assert_delivery(server.create_sender(directory), node)


@run_in_event_loop
async def test_changed_address_is_used_after_a_failed_connect(directory, listeners, server):
    node, server.addresses = await start_node(directory, listeners, 0), ["127.0.0.2"]
    sender = server.create_sender(directory)
    connection = sender.connect_peer(0)
    await wait_until(lambda: connection.is_closed)
    server.addresses = ["127.0.0.1"]
    await wait_until(lambda: sender.connect_peer(0).channel is not None)
    await assert_delivery(sender, node)


@run_in_event_loop
async def test_changed_address_is_used_although_the_old_one_accepts(directory, listeners, server):
    node, server.addresses = await start_node(directory, listeners, 0), ["127.0.0.2"]
    port = directory.membership.endpoints[0].port
    async with await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.2", port):
        sender = server.create_sender(directory)
        connection = sender.connect_peer(0)
        await wait_until(lambda: connection.is_closed)
        server.addresses = ["127.0.0.1"]
        await wait_until(lambda: sender.connect_peer(0).channel is not None)
        await assert_delivery(sender, node)


@pytest.mark.parametrize("kind", ["closing", "silent", "other protocol", "other cluster"])
@run_in_event_loop
async def test_next_address_is_used_if_the_first_is_not_the_node(
    directory, listeners, server, monkeypatch, kind
):
    async def serve_connection(reader, writer):
        writer.write(
            {"other protocol": bytes(64), "other cluster": build_challenge()}.get(kind, b"")
        )
        with closing(writer), suppress(ConnectionError):
            if kind != "closing":
                await reader.read(HELLO_BYTES)

    def has_delivered():
        sender.send(0, build_message(1))
        return not node.received.empty()

    monkeypatch.setattr(tcp, "_CONNECT_TIMEOUT_S", 0.5)
    node, server.addresses = await start_node(directory, listeners, 0), ["127.0.0.2", "127.0.0.1"]
    port = directory.membership.endpoints[0].port
    async with await asyncio.start_server(serve_connection, "127.0.0.2", port):
        sender = server.create_sender(directory)
        await wait_until(has_delivered)


def test_name_with_only_an_ipv6_address_gets_an_ipv6_listener(monkeypatch):
    result = (socket.AF_INET6, socket.SOCK_STREAM, 0, "", ("::1", 0, 0, 0))
    monkeypatch.setattr(socket, "getaddrinfo", lambda *arguments, **options: [result])
    monkeypatch.setattr(socket, "create_server", create_server := Mock())
    tcp.bind_listener(Endpoint("node.localhost", 1), 0)
    assert create_server.call_args.kwargs["family"] == socket.AF_INET6
