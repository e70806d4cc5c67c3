"""Connections and frames that no correct member produces deliver nothing, in bounded memory."""

import tracemalloc

import pytest

from gact.crypto.hashing import hash_bytes
from gact.transport import tcp
from gact.transport.authentication import answer_challenge
from gact.transport.membership import create_cluster_directory
from gact.transport.packets import Packet
from tests.transport.support import (
    Member,
    RawPeer,
    build_message,
    run_in_event_loop,
    start_node,
    wait_until,
)


async def assert_only_members_are_heard(directory, node):
    Member(directory, 1).send(0, build_message(7, 100_000))
    assert await node.received.get() == (1, build_message(7, 100_000))
    assert node.received.empty()


def build_header(peer, body_bytes):
    return peer.channel.outgoing.build_frame_header(Packet(None, range(body_bytes), bytes(32)))


@run_in_event_loop
async def test_member_of_another_cluster_is_rejected(directory, listeners, tmp_path):
    node = await start_node(directory, listeners, 0)
    endpoints = directory.membership.endpoints
    other = create_cluster_directory(tmp_path / "other", directory.config, endpoints)
    Member(other, 1).send(0, build_message(1))
    await wait_until(lambda: node.rejected_connection_count == 1)
    await assert_only_members_are_heard(directory, node)


@pytest.mark.parametrize("claimed_address", [0, 2, 9, 2**32 - 1])
@run_in_event_loop
async def test_member_cannot_claim_another_address(directory, listeners, claimed_address):
    node, member = await start_node(directory, listeners, 0), Member(directory, 2)
    member.send(0, build_message(1))
    await node.received.get()
    peer = await RawPeer.connect(directory)
    pair_key = Member(directory, 1).get_pair_key(0)
    peer.writer.write(answer_challenge(peer.challenge, pair_key, claimed_address)[0])
    await peer.wait_closed()
    assert (node.rejected_connection_count, node.connection_count) == (1, 1)
    node.send(2, build_message(2))
    assert await member.received.get() == (0, build_message(2))


@run_in_event_loop
async def test_repeated_frame_and_repeated_connection_are_rejected(directory, listeners):
    node = await start_node(directory, listeners, 0)
    peer = await RawPeer.connect(directory, 2)
    frame = peer.build_frame(build_message(1))
    peer.writer.write(frame + frame)
    await peer.wait_closed()
    repetition = await RawPeer.connect(directory)
    repetition.writer.write(peer.hello + frame)
    await repetition.wait_closed()
    assert node.rejected_connection_count == 2
    assert await node.received.get() == (2, build_message(1))
    await assert_only_members_are_heard(directory, node)


@run_in_event_loop
async def test_frame_reflected_to_its_sender_is_rejected(directory, listeners):
    node = await start_node(directory, listeners, 0)
    peer = await RawPeer.connect(directory, 2)
    await wait_until(lambda: 2 in node._routes)
    frame_bytes = len(peer.build_frame(build_message(1)))
    for _ in range(2):  # the second frame has the counter that follows the hello's
        node.send(2, build_message(1))
        frame = await peer.reader.readexactly(frame_bytes)
    peer.writer.write(frame)
    await peer.wait_closed()
    await assert_only_members_are_heard(directory, node)


@pytest.mark.parametrize(
    "body", [b"\xc1", b"\x92\x63\x00", b"\x93\x0e\xc4\x00" + b"\x91" * 500_000 + b"\x00"], ids=len
)
@run_in_event_loop
async def test_authenticated_body_that_is_no_message_is_rejected(directory, listeners, body):
    node = await start_node(directory, listeners, 0)
    Member(directory, 2).send_packet(0, Packet(None, body, hash_bytes(body)))
    await wait_until(lambda: node.rejected_connection_count == 1)
    await assert_only_members_are_heard(directory, node)


@pytest.mark.parametrize("excess_bytes", [1, 1 << 31])
@run_in_event_loop
async def test_oversized_frame_is_rejected_before_allocation(directory, listeners, excess_bytes):
    node = await start_node(directory, listeners, 0)
    peer = await RawPeer.connect(directory, 2)
    tracemalloc.start()
    try:
        peer.writer.write(build_header(peer, node.max_body_bytes + excess_bytes))
        await peer.wait_closed()
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < node.max_body_bytes // 10
    assert node.rejected_connection_count == 1
    await assert_only_members_are_heard(directory, node)


@run_in_event_loop
async def test_incomplete_frames_of_many_nodes_share_one_bound(directory, listeners):
    node = await start_node(directory, listeners, 0)
    peers = [await RawPeer.connect(directory, address) for address in range(2, 9)]
    for peer in peers:
        peer.writer.write(build_header(peer, node.max_body_bytes))
    await wait_until(lambda: 8 in node._inbound and node._inbound[8]._header is not None)
    await wait_until(lambda: node.rejected_connection_count == 2)
    assert node.connection_count == 4 + 1  # address 8 is a session, and uses the other reserve
    await assert_only_members_are_heard(directory, node)


@run_in_event_loop
async def test_unauthenticated_connections_are_bounded_and_expire(directory, listeners):
    node = await start_node(directory, listeners, 0)
    limit = (
        len(directory.membership.public_keys) + node.config.node_count + tcp.SPARE_HANDSHAKE_COUNT
    )
    peers = [await RawPeer.connect(directory) for _ in range(limit + 30)]
    assert (node.connection_count, node.rejected_connection_count) == (limit, 30)
    await assert_only_members_are_heard(directory, node)
    for _ in range(tcp.HANDSHAKE_SWEEP_COUNT + 1):
        node._sweep_connections()
    assert node.connection_count == 1
    for peer in peers:
        await peer.wait_closed()
