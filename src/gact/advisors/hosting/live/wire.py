"""The authenticated connection between a node and the advisor host.

Its key is the link secret, not a node key: it lets its holder send hints and reports, no more.
"""

import asyncio
import struct

from msgspec import Struct

from gact.crypto.hashing import DIGEST_BYTES, hash_bytes
from gact.transport.authentication import Authenticator, Channel
from gact.transport.packets import ProtocolError

LINK_FILE = "advisor-link.json"
HANDSHAKE_TIMEOUT_S = 10.0
CONNECTION_ERRORS = (OSError, EOFError, ValueError, ProtocolError)

_SEND_QUEUE_BYTES = 1 << 16
_FIELDS = struct.Struct(f"<I{DIGEST_BYTES}s")
_HEADER_BYTES = len(Authenticator(bytes(DIGEST_BYTES)).append_mac(bytes(_FIELDS.size)))


class LinkSettings(Struct, frozen=True, kw_only=True):
    format_version: int = 1
    host: str
    port: int
    secret: bytes
    max_frame_count: int  # that a node reads per evaluation


class FrameStream:
    def __init__(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, channel: Channel
    ) -> None:
        self._reader = reader
        self._transport = writer.transport
        self._channel = channel

    def send_frame(self, body: bytes) -> None:
        """Drop the frame if the peer has stopped reading."""
        transport = self._transport
        if not transport.is_closing() and transport.get_write_buffer_size() < _SEND_QUEUE_BYTES:
            fields = _FIELDS.pack(len(body), hash_bytes(body))
            transport.write(self._channel.outgoing.append_mac(fields) + body)

    async def receive_frame(self, max_body_bytes: int) -> bytes:
        header = await self._reader.readexactly(_HEADER_BYTES)
        self._channel.incoming.verify_mac(header)
        body_bytes, digest = _FIELDS.unpack_from(header)
        if body_bytes > max_body_bytes:
            raise ProtocolError(
                f"the frame has {body_bytes} bytes; expected {max_body_bytes} at most"
            )
        body = await self._reader.readexactly(body_bytes)
        if hash_bytes(body) != digest:
            raise ProtocolError("the frame body does not match its digest")
        return body
