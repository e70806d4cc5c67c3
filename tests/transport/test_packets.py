"""A relay forwards received bytes and its replay encodes the message, so both must be equal."""

import pytest
from msgspec.msgpack import encode

from gact.crypto.hashing import hash_bytes
from gact.replication.messages.sync import ChunkResponse
from gact.transport.packets import ProtocolError, decode_message, decode_packet, encode_packet

MESSAGE = ChunkResponse(1, 2, b"c")
EQUIVALENT_BODIES = {
    "wide integer": b"\x96\x0d\xcc\x01\x02\xc4\x01c\x00\x00",
    "signed integer": b"\x96\x0d\xd0\x01\x02\xc4\x01c\x00\x00",
    "wide tag": b"\x96\xcc\x0d\x01\x02\xc4\x01c\x00\x00",
    "wide bytes length": b"\x96\x0d\x01\x02\xc5\x00\x01c\x00\x00",
    "wide array length": b"\xdc\x00\x06\x0d\x01\x02\xc4\x01c\x00\x00",
    "extra field": encode([13, 1, 2, b"c", 0, 0, None]),
    "omitted default": encode([13, 1, 2, b"c", 0]),
    "canonical length": b"\x95\x0d\xcc\x01\x02\xc4\x01c\x00",
}


@pytest.mark.parametrize("body_type", [bytes, bytearray])
def test_canonical_body_is_accepted(body_type):
    packet = encode_packet(MESSAGE)
    assert decode_packet(body_type(packet.body), packet.digest, False) == packet


@pytest.mark.parametrize("name", EQUIVALENT_BODIES)
def test_other_encoding_of_the_same_message_is_refused(name):
    body = EQUIVALENT_BODIES[name]
    assert decode_message(body) == MESSAGE
    with pytest.raises(ProtocolError, match="not the canonical ChunkResponse"):
        decode_packet(body, hash_bytes(body), False)
