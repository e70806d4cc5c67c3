"""The handshake and the frame headers, without I/O. docs/internals/formats.md has the format."""

import os
import struct
from hmac import compare_digest
from typing import NamedTuple

from blake3 import blake3

from gact.crypto.hashing import DIGEST_BYTES, hash_fields
from gact.transport.packets import Packet, ProtocolError

PROTOCOL_NAME = b"gact"
_PROTOCOL_ID = PROTOCOL_NAME + b"\x05"  # the last byte is the version
_NONCE_BYTES = 16
_MAC_BYTES = 16
_ADDRESS_BYTES = 4
_FRAME_FIELDS = struct.Struct(f"<I?{DIGEST_BYTES}s")

CHALLENGE_BYTES = len(_PROTOCOL_ID) + _NONCE_BYTES
HELLO_BYTES = _ADDRESS_BYTES + _NONCE_BYTES + _MAC_BYTES
FRAME_HEADER_BYTES = _FRAME_FIELDS.size + _MAC_BYTES


class FrameHeader(NamedTuple):
    body_bytes: int
    is_recorded: bool
    digest: bytes


class Authenticator:
    """The MACs of one direction of one connection. A counter makes each valid only once."""

    __slots__ = ("_counter", "_key")

    def __init__(self, key: bytes) -> None:
        self._key = key
        self._counter = 0

    def append_mac(self, fields: bytes) -> bytes:
        self._counter += 1
        authenticated = self._counter.to_bytes(8, "little") + fields
        return fields + blake3(authenticated, key=self._key).digest(_MAC_BYTES)

    def verify_mac(self, received: bytes) -> None:
        if not compare_digest(self.append_mac(received[:-_MAC_BYTES]), received):
            raise ProtocolError("the MAC is invalid")

    def build_frame_header(self, packet: Packet) -> bytes:
        fields = _FRAME_FIELDS.pack(len(packet.body), packet.is_recorded, packet.digest)
        return self.append_mac(fields)

    def build_heartbeat(self) -> bytes:
        """Return a frame without a body."""
        return self.append_mac(bytes(_FRAME_FIELDS.size))

    def parse_frame_header(self, received: bytes, max_body_bytes: int) -> FrameHeader:
        self.verify_mac(received)
        header = FrameHeader(*_FRAME_FIELDS.unpack_from(received))
        if header.body_bytes > max_body_bytes:
            raise ProtocolError(
                f"the frame has {header.body_bytes} bytes; expected at most {max_body_bytes}"
            )
        return header


class Channel(NamedTuple):
    outgoing: Authenticator
    incoming: Authenticator


def build_challenge() -> bytes:
    return _PROTOCOL_ID + os.urandom(_NONCE_BYTES)


def answer_challenge(challenge: bytes, pair_key: bytes, address: int) -> tuple[bytes, Channel]:
    """Return the hello with which the connecting member `address` proves its identity."""
    if not challenge.startswith(_PROTOCOL_ID):
        raise ProtocolError(f"the challenge does not start with {_PROTOCOL_ID!r}")
    fields = address.to_bytes(_ADDRESS_BYTES, "little") + os.urandom(_NONCE_BYTES)
    initiator, responder = _derive_authenticators(pair_key, challenge, fields)
    return initiator.append_mac(fields), Channel(outgoing=initiator, incoming=responder)


def get_claimed_address(hello: bytes) -> int:
    return int.from_bytes(hello[:_ADDRESS_BYTES], "little")


def verify_hello(challenge: bytes, pair_key: bytes, hello: bytes) -> Channel:
    initiator, responder = _derive_authenticators(pair_key, challenge, hello[:-_MAC_BYTES])
    initiator.verify_mac(hello)
    return Channel(outgoing=responder, incoming=initiator)


def _derive_authenticators(
    pair_key: bytes, challenge: bytes, hello_fields: bytes
) -> tuple[Authenticator, Authenticator]:
    return (
        Authenticator(hash_fields("initiator key", pair_key, challenge, hello_fields)),
        Authenticator(hash_fields("responder key", pair_key, challenge, hello_fields)),
    )
