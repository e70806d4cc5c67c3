"""A message with its encoding, so that a broadcast or a relay encodes and hashes it only once."""

import os
import threading
from collections.abc import Callable

from blake3 import blake3
from msgspec import DecodeError, Raw, Struct
from msgspec.msgpack import Decoder, Encoder, encode

from gact.byte_ranges import JoinedRanges, join_ranges, wrap_bytes
from gact.crypto.hashing import hash_bytes
from gact.replication.messages.clients import Submit
from gact.replication.messages.launcher import TimeZero
from gact.replication.messages.unions import Message

PIECE_BYTES = 128 << 10
"""A deferred body is hashed and sent in copies of at most this size."""

_BIN_32 = b"\xc6"  # MessagePack's canonical format for bytes from `_MIN_BIN_32_BYTES` on
_MIN_BIN_32_BYTES = 1 << 16
_PLACEHOLDER = os.urandom(16)  # never leaves the process, so no message contains it

MessageDecoder = Callable[[bytes | bytearray], Message]

_decoder: Decoder[Message] = Decoder(Message)
decode_message = _decoder.decode
decode_session_message: MessageDecoder = Decoder(Submit | TimeZero).decode
_encoder = Encoder()


class _ThreadState(threading.local):
    """A new buffer would copy a payload several times as it grows."""

    def __init__(self) -> None:
        self.buffer = bytearray()


_thread_state = _ThreadState()


class ProtocolError(Exception):
    """The peer sent bytes that no correct member sends. Its connection is closed."""


class MalformedBodyError(ProtocolError):
    """The body matches its authenticated digest, so the peer, not the network, produced it."""


class Packet(Struct, gc=False):
    message: Message
    body: bytes | bytearray  # a JoinedRanges if `message` has a large one
    digest: bytes  # of `body`
    is_recorded: bool = False  # the originator synced it to its trace, so receivers need not


def encode_packet(message: Message) -> Packet:
    fields: list[JoinedRanges] = []

    def encode_field(field: object) -> bytes | Raw:
        if not isinstance(field, JoinedRanges):
            raise TypeError(f"cannot encode an object of type {type(field).__name__}")
        if len(field) < _MIN_BIN_32_BYTES:
            return bytes(field)
        fields.append(field)
        return Raw(_BIN_32 + len(field).to_bytes(4, "big") + _PLACEHOLDER)

    body = encode(message, enc_hook=encode_field)
    if not fields:
        return Packet(message, body, hash_bytes(body))
    prefix, *suffixes = map(wrap_bytes, body.split(_PLACEHOLDER))
    ranges, hasher = [prefix], blake3()
    for field, suffix in zip(fields, suffixes, strict=True):
        ranges += (*field.ranges, suffix)
    for item in ranges:
        for offset in range(0, item.size_bytes, PIECE_BYTES):
            hasher.update(item.select_range(offset, offset + PIECE_BYTES).copy_bytes())
    return Packet(message, join_ranges(ranges), hasher.digest())


def decode_packet(
    body: bytes | bytearray,
    digest: bytes,
    is_recorded: bool,
    decoder: MessageDecoder = decode_message,
) -> Packet:
    """Decode `body` if it matches the authenticated `digest` and is the canonical encoding.

    The decoder also accepts wider integers and lengths, and extra or omitted fields. A relay
    forwards `body`, whereas its replay encodes the message, so the two must be equal.
    """
    if hash_bytes(body) != digest:
        raise ProtocolError("the frame body does not match its digest")
    try:
        message = decoder(body)
    except (DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise MalformedBodyError(f"the frame body is not a message: {error}") from error
    canonical = _thread_state.buffer
    _encoder.encode_into(message, canonical)
    if canonical != body:
        raise MalformedBodyError(f"the frame body is not the canonical {type(message).__name__}")
    return Packet(message, body, digest, is_recorded)
