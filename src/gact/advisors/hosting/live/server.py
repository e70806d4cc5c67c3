"""The advisor host's side of the nodes' links."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import msgspec

from gact.advisors.hosting.live.wire import CONNECTION_ERRORS, HANDSHAKE_TIMEOUT_S, FrameStream
from gact.guard.records import Decision
from gact.transport.authentication import (
    HELLO_BYTES,
    build_challenge,
    get_claimed_address,
    verify_hello,
)
from gact.transport.packets import ProtocolError

_MAX_REPORT_BYTES = 1 << 16
_DECODER = msgspec.msgpack.Decoder(Decision)


class LinkServer:
    def __init__(self, secret: bytes, node_count: int, on_connect: Callable[[int], None]) -> None:
        """`on_connect` gets the node's id before the first report of each connection."""
        self._secret = secret
        self._node_count = node_count
        self._on_connect = on_connect
        self._streams: dict[int, FrameStream] = {}
        self._is_reading = asyncio.Event()
        self._is_reading.set()

    def pause_reports(self) -> None:
        """Nodes can still connect. Their reports wait in their connections."""
        self._is_reading.clear()

    def resume_reports(self) -> None:
        self._is_reading.set()

    def send_hint(self, node: int, line: bytes) -> None:
        if node in self._streams:
            self._streams[node].send_frame(line)

    async def serve_connection(
        self,
        on_decision: Callable[[Decision], None],
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        with suppress(asyncio.CancelledError, *CONNECTION_ERRORS):
            challenge = build_challenge()
            writer.write(challenge)
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                hello = await reader.readexactly(HELLO_BYTES)
            stream = FrameStream(reader, writer, verify_hello(challenge, self._secret, hello))
            node = get_claimed_address(hello)
            while node < self._node_count:
                await self._is_reading.wait()
                decision = _DECODER.decode(await stream.receive_frame(_MAX_REPORT_BYTES))
                if decision.observation.node != node:
                    raise ProtocolError(f"node {node} reported for {decision.observation.node}")
                if self._streams.get(node) is not stream:
                    self._streams[node] = stream
                    self._on_connect(node)
                on_decision(decision)
        writer.transport.abort()
