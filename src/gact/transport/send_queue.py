"""A connection's unsent frames. A deferred body is copied in pieces, as the socket drains."""

import asyncio
from collections import Counter, deque
from collections.abc import Callable, Collection

from gact.byte_ranges import ByteRange, RangeOwner, has_ranges, list_ranges, wrap_bytes
from gact.transport.packets import PIECE_BYTES

SMALL_BODY_BYTES = 16 << 10
"""A larger body is received into its own buffer, and sent without a copy."""


class SendQueue:
    def __init__(self, stream: asyncio.Transport) -> None:
        self.ranges: deque[ByteRange] = deque()  # not yet written to `stream`
        self._stream = stream
        self._range_bytes = 0
        self._tail = bytearray()  # the frames that follow `ranges`
        self._is_paused = False
        self._on_empty: Callable[[], None] | None = None

    @property
    def size_bytes(self) -> int:
        return self._stream.get_write_buffer_size() + self._range_bytes + len(self._tail)

    def write_frame(self, header: bytes, body: bytes | bytearray = b"") -> None:
        if has_ranges(body):
            self.ranges += (wrap_bytes(bytes(self._tail) + header), *list_ranges(body))
            self._range_bytes += len(self._tail) + len(header) + len(body)
            self._tail.clear()
            self._write_ranges()
        elif self.ranges:
            self._tail += header + body
        elif len(body) <= SMALL_BODY_BYTES:
            self._stream.write(header + body)
        else:
            self._stream.writelines((header, body))

    def call_when_written(self, callback: Callable[[], None]) -> None:
        """Call `callback` once the stream has every frame. It replaces an earlier callback."""
        self._on_empty = callback
        self._write_ranges()

    def pause_writing(self) -> None:
        self._is_paused = True

    def resume_writing(self) -> None:
        self._is_paused = False
        self._write_ranges()

    def clear(self) -> None:
        self.ranges.clear()
        self._tail.clear()
        self._range_bytes, self._on_empty = 0, None

    def _write_ranges(self) -> None:
        while self.ranges and not self._is_paused and not self._stream.is_closing():
            first = self.ranges.popleft()
            if first.size_bytes > PIECE_BYTES:
                self.ranges.appendleft(first.select_range(PIECE_BYTES, first.size_bytes))
            piece = first.select_range(0, PIECE_BYTES).copy_bytes()
            self._range_bytes -= len(piece)
            self._stream.write(piece)
        if not self.ranges and self._tail:
            tail, self._tail = self._tail, bytearray()
            if not self._stream.is_closing():
                self._stream.write(tail)
        if not self.ranges and (callback := self._on_empty) is not None:
            self._on_empty = None
            callback()


def release_large_owners(queues: Collection[SendQueue]) -> None:
    """Copy the ranges of each owner that retains more memory than their copies take.

    Otherwise one slow reader could keep many old snapshots in memory.
    """
    sizes_bytes: Counter[RangeOwner] = Counter()
    for queue in queues:
        for item in queue.ranges:
            if item.owner is not None:
                sizes_bytes[item.owner] += item.size_bytes
    owners = {owner for owner, size in sizes_bytes.items() if size < owner.count_retained_bytes()}
    for queue in queues if owners else ():
        queue.ranges = deque(
            wrap_bytes(item.copy_bytes()) if item.owner in owners else item for item in queue.ranges
        )
