"""A live node's link to the advisor host. No method blocks or fails because of the advisor."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from gact.advisors.hosting.live.wire import (
    CONNECTION_ERRORS,
    HANDSHAKE_TIMEOUT_S,
    LINK_FILE,
    FrameStream,
    LinkSettings,
)
from gact.guard.hints import MAX_RECORD_BYTES, ReceivedHint, decode_hint_record
from gact.guard.records import Decision
from gact.transport.authentication import CHALLENGE_BYTES, answer_challenge

RECONNECT_DELAY_S = 1.0


class AdvisorLink:
    """Create it in a running event loop. It connects once `cluster_path` has a link file."""

    def __init__(
        self, cluster_path: Path, node_id: int, on_hint: Callable[[ReceivedHint], None]
    ) -> None:
        self._path = cluster_path / LINK_FILE
        self._node_id = node_id
        self._on_hint = on_hint
        self._stream: FrameStream | None = None
        self._unsent: Decision | None = None
        self._frame_count = 0  # since the last evaluation
        self._has_evaluated = asyncio.Event()
        self._task = asyncio.create_task(self._maintain_link())

    def send_decision(self, decision: Decision) -> None:
        self._frame_count = 0
        self._has_evaluated.set()
        if self._stream is None:
            self._unsent = decision
            return
        self._unsent = None
        hint_decisions = tuple(
            replace(item, raw=b"") for item in decision.outcome.hint_decisions[-1:]
        )
        outcome = replace(decision.outcome, hint_decisions=hint_decisions, excess_packs=())
        report = replace(decision, outcome=outcome, hint_words=())
        self._stream.send_frame(msgspec.msgpack.encode(report))

    def close(self) -> None:
        self._task.cancel()

    async def _maintain_link(self) -> None:
        while True:
            with suppress(*CONNECTION_ERRORS):
                # A restarted host has a new port and secret.
                settings = msgspec.json.decode(self._path.read_bytes(), type=LinkSettings)
                await self._receive_hints(settings)
            await asyncio.sleep(RECONNECT_DELAY_S)

    async def _receive_hints(self, settings: LinkSettings) -> None:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(settings.host, settings.port)
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                challenge = await reader.readexactly(CHALLENGE_BYTES)
            hello, channel = answer_challenge(challenge, settings.secret, self._node_id)
            writer.write(hello)
            self._stream = stream = FrameStream(reader, writer, channel)
            if self._unsent is not None:
                self.send_decision(self._unsent)
            while True:
                self._on_hint(decode_hint_record(await stream.receive_frame(MAX_RECORD_BYTES)))
                self._frame_count += 1
                if self._frame_count >= settings.max_frame_count:
                    self._has_evaluated.clear()
                    await self._has_evaluated.wait()
        finally:
            self._stream = None
            writer.transport.abort()
