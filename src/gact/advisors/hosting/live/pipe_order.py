"""Tells whether a command reads its input before it next writes its output.

The contents of the two pipes cannot, because both may change between two queries. One inotify queue
has the events of both in order.
"""

import ctypes
import os
import struct
from contextlib import suppress

_IN_ACCESS, _IN_MODIFY, _IN_ONESHOT = 1, 2, 1 << 31
_EVENT_MASK = struct.Struct("4xI8x")  # an event of a pipe has no name
_READ_BYTES = 4096


class PipeOrder:
    def __init__(self, input_descriptor: int, output_descriptor: int) -> None:
        self._masks = {input_descriptor: _IN_ACCESS, output_descriptor: _IN_MODIFY}
        self._libc = ctypes.CDLL(None)
        self._descriptor = -1  # opened on demand, because a user has few inotify instances

    def start_watching(self) -> bool:
        """Discard earlier events. Return False if the kernel refuses a watch."""
        if self._descriptor < 0:
            self._descriptor = self._libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
            if self._descriptor < 0:
                return False
        self._read_masks()
        for descriptor, mask in self._masks.items():
            path = b"/proc/self/fd/%d" % descriptor
            if self._libc.inotify_add_watch(self._descriptor, path, mask | _IN_ONESHOT) < 0:
                return False
        return True

    def has_read_first(self) -> bool:
        """Whether the first event since `start_watching` is a read. This consumes the events."""
        return self._read_masks()[:1] == [_IN_ACCESS]

    def close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)
            self._descriptor = -1

    def _read_masks(self) -> list[int]:
        data = b""
        with suppress(BlockingIOError):
            data = os.read(self._descriptor, _READ_BYTES)
        return [mask for (mask,) in _EVENT_MASK.iter_unpack(data) if mask in self._masks.values()]
