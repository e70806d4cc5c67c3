"""Bounds on the memory of partly received frames. Nodes and sessions have separate reserves."""

from collections.abc import Callable

from gact.transport.connection import Connection


class NodeReserve:
    """Never delays a frame: above `max_bytes`, it rejects the sender of the largest."""

    def __init__(self, max_bytes: int, reject_connection: Callable[[Connection], None]) -> None:
        self._max_bytes = max_bytes
        self._reject_connection = reject_connection
        self._reserved: dict[Connection, int] = {}

    def reserve_body(self, connection: Connection, body_bytes: int) -> bool:
        self._reserved[connection] = body_bytes
        if sum(self._reserved.values()) > self._max_bytes:
            self._reject_connection(max(self._reserved, key=self._reserved.__getitem__))
        return connection in self._reserved

    def release_body(self, connection: Connection) -> None:
        self._reserved.pop(connection, None)


class SessionReserve:
    """Admits frames in order of arrival: correct sessions together may send any amount at once."""

    def __init__(self, max_bytes: int, reject_connection: Callable[[Connection], None]) -> None:
        self._free_bytes = max_bytes
        self._reject_connection = reject_connection
        self._reserved: dict[Connection, int] = {}
        self._waiting: dict[Connection, int] = {}  # oldest first
        self._is_stalled = False  # frames have waited since the last sweep, and none was admitted

    def reserve_body(self, connection: Connection, body_bytes: int) -> bool:
        if self._waiting or body_bytes > self._free_bytes:
            self._waiting[connection] = body_bytes
            return False
        self._admit_body(connection, body_bytes)
        return True

    def release_body(self, connection: Connection) -> None:
        self._free_bytes += self._reserved.pop(connection, 0)
        self._waiting.pop(connection, None)
        while self._waiting and next(iter(self._waiting.values())) <= self._free_bytes:
            oldest = next(iter(self._waiting))
            self._admit_body(oldest, self._waiting.pop(oldest))
            oldest.resume_body()

    def reject_stalled_senders(self) -> None:
        """After a whole sweep without an admission, reject the frames that lack the most bytes."""
        while self._is_stalled and self._waiting:
            self._reject_connection(max(self._reserved, key=Connection.count_missing_bytes))
        self._is_stalled = bool(self._waiting)

    def _admit_body(self, connection: Connection, body_bytes: int) -> None:
        self._reserved[connection] = body_bytes
        self._free_bytes -= body_bytes
        self._is_stalled = False
