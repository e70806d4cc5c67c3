"""A peer is charged for decoding a body only if no correct member sends or relays it."""

import pytest
from msgspec.structs import replace

from gact.crypto.hashing import hash_bytes
from gact.replication.messages.blocks import (
    MAX_RECENT_LEADER_COUNT,
    Certificates,
    Proposal,
    TimeoutCertificate,
)
from gact.replication.messages.clients import Submit
from gact.replication.messages.launcher import TimeZero
from gact.replication.messages.restart import Poll, PollResult
from gact.replication.messages.rounds import Accusation, SignedShare
from gact.replication.messages.sync import MAX_RESPONSE_BLOCK_COUNT, SnapshotOffer, SyncResponse
from gact.replication.messages.unions import Encapsulated
from gact.state.commands import REQUEST_OVERHEAD_BYTES, Commands, Request, SessionHead
from gact.transport.packets import Packet, decode_session_message, encode_packet
from gact.transport.padding import is_padded
from gact.transport.tcp import TcpTransport
from tests.support.scripted_network import ScriptedNetwork
from tests.transport.support import (
    Member,
    RawPeer,
    build_message,
    run_in_event_loop,
    start_node,
    wait_until,
)

MAX_BLOCK_BYTES = 1 << 20  # of the `directory` fixture
MAX_REQUEST_COUNT = MAX_BLOCK_BYTES // REQUEST_OVERHEAD_BYTES
HEADER = replace(
    ScriptedNetwork().shared.validator.genesis.block.header,
    payload_bytes=MAX_BLOCK_BYTES,
    recent_leaders=(0,) * MAX_RECENT_LEADER_COUNT,
)
QC = HEADER.parent_qc
EMPTY_REQUEST = Request(0, 0, b"", 0, Commands(b"", b"", b"", b""), b"")


def build_proposal(request_count, **header_fields):
    return Proposal(replace(HEADER, **header_fields), (EMPTY_REQUEST,) * request_count)


def build_certificates(group_count):
    return Certificates(QC, TimeoutCertificate(0, ((0, b""),) * group_count, b""))


PADDED_MESSAGES = {
    "nested groups": Encapsulated(0, Poll(b"", build_certificates(1000))),
    "recent leaders": SyncResponse((build_proposal(0, recent_leaders=(0,) * 2000),), QC),
    "path": PollResult(0, (b"",) * 1000, (), b"", build_certificates(1)),
    "shares": Accusation((SignedShare(0, bytes(32), b"", b""),) * 1000),
    "heads": SnapshotOffer(HEADER, (SessionHead(),) * 1000, (), HEADER, QC),
    "chunk digests": SnapshotOffer(HEADER, (), (b"",) * 1000, HEADER, QC),
    "proposals": SyncResponse((build_proposal(0),) * 1000, QC),
    "requests above payload_bytes": build_proposal(1000, payload_bytes=0),
    "requests above max_block_bytes": build_proposal(MAX_REQUEST_COUNT + 1, payload_bytes=1 << 40),
    "requests of two blocks": SyncResponse((build_proposal(MAX_REQUEST_COUNT),) * 2, QC),
    "submitted requests": Submit((EMPTY_REQUEST,) * 1000, 0, 0, 0),
}
LEGAL_MESSAGES = {
    "relayed empty requests": build_proposal(MAX_REQUEST_COUNT),
    "one full block": SyncResponse((build_proposal(MAX_REQUEST_COUNT),), QC),
    "most blocks": SyncResponse(
        (build_proposal(MAX_REQUEST_COUNT // MAX_RESPONSE_BLOCK_COUNT),) * MAX_RESPONSE_BLOCK_COUNT,
        QC,
    ),
    "heads": SnapshotOffer(HEADER, (SessionHead(),) * 4096, (), HEADER, QC),
    "chunk digests": SnapshotOffer(HEADER, (), (bytes(32),) * 10**5, HEADER, QC),
    "shares": Accusation((SignedShare(0, bytes(32), b"", b""),) * 1000),
    "submitted requests": Submit(
        (replace(EMPTY_REQUEST, previous_digest=bytes(32)),) * 1000, 0, 0, 0
    ),
}
LEGAL_CONFIG_FIELDS = {"heads": {"session_count": 4096}, "shares": {"node_count": 1000}}


@pytest.mark.parametrize("name", PADDED_MESSAGES)
def test_overlong_tuple_is_padding(directory, name):
    packet = encode_packet(PADDED_MESSAGES[name])
    assert is_padded(packet.message, len(packet.body), directory.config)


@pytest.mark.parametrize("name", LEGAL_MESSAGES)
def test_long_legal_tuple_is_not_padding(directory, name):
    packet = encode_packet(LEGAL_MESSAGES[name])
    config = replace(directory.config, **LEGAL_CONFIG_FIELDS.get(name, {}))
    assert not is_padded(packet.message, len(packet.body), config)


def test_one_head_above_session_count_is_padding(directory):
    packet = encode_packet(LEGAL_MESSAGES["heads"])
    config = replace(directory.config, session_count=len(packet.message.heads) - 1)
    assert is_padded(packet.message, len(packet.body), config)


@pytest.mark.parametrize("sender", [2, 8], ids=["node", "session"])
@pytest.mark.parametrize(
    ("message", "expected_is_blocked"),
    [
        pytest.param(build_certificates(2_000_000), True, id="groups"),
        pytest.param(build_proposal(400_000), True, id="requests"),
        pytest.param(build_message(1, 8_000_000), False, id="chunk"),
    ],
)
@run_in_event_loop
async def test_only_a_padded_message_blocks_its_sender(
    directory, listeners, sender, message, expected_is_blocked
):
    node = await start_node(directory, listeners, 0)
    Member(directory, sender).send(0, message)
    await node.received.get()
    assert node.penalties.is_blocked(sender) == expected_is_blocked


@pytest.mark.parametrize("has_matching_digest", [True, False])
@pytest.mark.parametrize("last_field", [b"\xc1", b"\xcc\x00"], ids=["invalid", "not canonical"])
@run_in_event_loop
async def test_malformed_body_blocks_its_sender_unless_the_network_changed_it(
    directory, listeners, has_matching_digest, last_field
):
    node = await start_node(directory, listeners, 0)
    peer, packet = await RawPeer.connect(directory, 2), encode_packet(build_message(1, 8_000_000))
    body = packet.body[:-1] + last_field
    digest = hash_bytes(body) if has_matching_digest else packet.digest
    peer.writer.write(peer.channel.outgoing.build_frame_header(Packet(None, body, digest)) + body)
    await peer.wait_closed()
    assert node.penalties.is_blocked(2) == has_matching_digest


@run_in_event_loop
async def test_peer_message_from_a_session_is_rejected_at_its_tag(directory, listeners):
    senders = []
    node = TcpTransport(
        directory, 0, lambda peer, _: senders.append(peer), None, decode_session_message
    )
    await node.accept_connections(listeners[0].dup())
    session = await RawPeer.connect(directory, 8)
    for message in (Submit((), 0, 0, 0), TimeZero(), build_certificates(1)):
        session.writer.write(session.build_frame(message))
    await session.wait_closed()
    Member(directory, 2).send(0, build_certificates(1))
    await wait_until(lambda: 2 in senders)
    assert senders == [8, 8, 2]
