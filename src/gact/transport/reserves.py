"""Bounds on the memory of partly received frames. Nodes and sessions have separate reserves.

`reserve_body` returns the size that a connection's buffer may have now. If that is no more than
`received_bytes`, the connection was closed, or must wait for `resume_body`.
"""

import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from gact.transport.connection import Connection

_STARTUP_S = 1.0  # TCP's slow start
_MAX_TRANSFER_S = 10.0


class NodeReserve:
    """Never delays a frame: above `max_bytes`, it rejects the node that holds the most."""

    def __init__(self, max_bytes: int, reject_connection: Callable[[Connection], None]) -> None:
        self._max_bytes = max_bytes
        self._reject_connection = reject_connection
        self._reserved: dict[Connection, int] = {}

    def reserve_body(self, connection: Connection, body_bytes: int, received_bytes: int) -> int:
        self._reserved[connection] = body_bytes
        while sum(self._reserved.values()) > self._max_bytes:
            self._reject_connection(self._select_rejected_connection())
        return self._reserved.get(connection, 0)

    def release_body(self, connection: Connection) -> None:
        self._reserved.pop(connection, None)

    def _select_rejected_connection(self) -> Connection:
        """A node can have an inbound, an outbound and a half-closed connection per route."""
        peer_bytes: Counter[int] = Counter()
        for connection, body_bytes in self._reserved.items():
            peer_bytes[connection.peer] += body_bytes
        return max(self._reserved, key=lambda item: (peer_bytes[item.peer], self._reserved[item]))


@dataclass
class _WaitingFrame:
    body_bytes: int
    start_s: float
    buffer_bytes: int = 0


class SessionReserve:
    """Admits frames in order of arrival: correct sessions together may send any amount at once.

    Slow senders can hold `max_bytes` for minutes. So a waiting frame is read on, into buffers of
    another `max_bytes` in total, as long as it arrives fast enough to end in _MAX_TRANSFER_S.
    """

    def __init__(self, max_bytes: int, reject_connection: Callable[[Connection], None]) -> None:
        self._free_bytes = self._free_waiting_bytes = max_bytes
        self._reject_connection = reject_connection
        self._reserved: dict[Connection, int] = {}
        self._waiting: dict[Connection, _WaitingFrame] = {}  # oldest first
        self._is_stalled = False  # frames have waited since the last sweep, and none was admitted

    def reserve_body(self, connection: Connection, body_bytes: int, received_bytes: int) -> int:
        if connection in self._reserved:
            return body_bytes
        if not self._waiting and body_bytes <= self._free_bytes:
            self._admit_body(connection, body_bytes)
            return body_bytes
        now_s = time.monotonic()
        frame = self._waiting.setdefault(connection, _WaitingFrame(body_bytes, now_s))
        is_fast = (
            now_s - frame.start_s <= _STARTUP_S + _MAX_TRANSFER_S * received_bytes / body_bytes
        )
        added_bytes = min(2 * received_bytes + 1, body_bytes) - frame.buffer_bytes
        if is_fast and added_bytes <= self._free_waiting_bytes:
            frame.buffer_bytes += added_bytes
            self._free_waiting_bytes -= added_bytes
        return frame.buffer_bytes

    def release_body(self, connection: Connection) -> None:
        self._free_bytes += self._reserved.pop(connection, 0)
        self._remove_waiting(connection)
        while self._waiting:
            oldest, frame = next(iter(self._waiting.items()))
            if frame.body_bytes > self._free_bytes:
                return
            self._remove_waiting(oldest)
            self._admit_body(oldest, frame.body_bytes)
            oldest.resume_body()

    def reject_stalled_senders(self) -> None:
        """After a whole sweep without an admission, reject the frames that lack the most bytes."""
        if not all(connection.count_missing_bytes() for connection in self._reserved):
            return  # a complete frame awaits the scheduler, so this member causes the delay
        while self._is_stalled and self._waiting:
            self._reject_connection(max(self._reserved, key=Connection.count_missing_bytes))
        self._is_stalled = bool(self._waiting)

    def _remove_waiting(self, connection: Connection) -> None:
        if (frame := self._waiting.pop(connection, None)) is not None:
            self._free_waiting_bytes += frame.buffer_bytes

    def _admit_body(self, connection: Connection, body_bytes: int) -> None:
        self._reserved[connection] = body_bytes
        self._free_bytes -= body_bytes
        self._is_stalled = False
