"""A message with its encoding, so that a broadcast or a relay encodes and hashes it only once."""

import threading
from collections.abc import Callable

from msgspec import DecodeError, Struct
from msgspec.msgpack import Decoder, Encoder, encode

from gact.consensus.messages import Message, Submit, TimeZero
from gact.crypto.hashing import hash_bytes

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
    body: bytes | bytearray
    digest: bytes  # of `body`
    is_recorded: bool = False  # the originator synced it to its trace, so receivers need not


def encode_packet(message: Message) -> Packet:
    body = encode(message)
    return Packet(message, body, hash_bytes(body))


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
