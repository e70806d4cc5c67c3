"""Keeps some calls answered while they arrive faster than the cluster commits them.

In a first-in, first-out backlog, each call would be signed just before its timeout, and would then
wait behind the signed requests of calls that have timed out. None would be answered.
"""

from collections import deque

from msgspec import Struct

LATENCY_MARGIN_FACTOR = 2
_SPARE_CAPACITY_DIVISOR = 4  # a block with this part of the capacity, and room for more, refutes it


class CommandShedError(TimeoutError):
    """The command was withdrawn unsigned, shortly before its deadline."""


class RequestTiming(Struct, frozen=True):
    signed_us: int
    deadline_us: int  # of its last call
    size_bytes: int
    is_first: bool  # no other request was open when it was signed
    acknowledged_bytes: int  # of the session, by then


class LoadShedder:
    """`window_bytes` bounds a session's open requests, and follows those acknowledged in time."""

    def __init__(self, min_bytes: int, max_bytes: int) -> None:
        self.window_bytes = self._max_bytes = max_bytes
        self.acknowledged_bytes = 0
        # What full blocks have taken from the session within a call's timeout. A pause keeps it.
        self._capacity_bytes = max_bytes
        self._timeout_us = 0
        self._min_bytes = min(min_bytes, max_bytes)
        self._latencies_us = deque([0, 0], maxlen=2)  # of first requests; an outage lengthens one
        self._blocked_us = 0  # when a command was last seen to wait for the window

    @property
    def is_overloaded(self) -> bool:
        return self.window_bytes < self._max_bytes

    def reset_window(self) -> None:
        self.window_bytes = self._capacity_bytes

    def record_blocked_command(self, now_us: int) -> None:
        self._blocked_us = now_us

    def record_block(self, now_us: int, requests: list[RequestTiming], is_full: bool) -> None:
        """A small window limits no full block, so only those measure the capacity."""
        size_bytes, last = sum(request.size_bytes for request in requests), requests[-1]
        self.acknowledged_bytes += size_bytes
        if is_full and now_us >= last.deadline_us:
            self._timeout_us = max(self._timeout_us, last.deadline_us - last.signed_us)
            delivered_bytes = self.acknowledged_bytes - last.acknowledged_bytes
            capacity_bytes = delivered_bytes * self._timeout_us // max(now_us - last.signed_us, 1)
            self._capacity_bytes = min(max(capacity_bytes, self._min_bytes), self._max_bytes)
        elif not is_full and _SPARE_CAPACITY_DIVISOR * size_bytes >= self._capacity_bytes:
            self._capacity_bytes = self._max_bytes
        for request in requests:
            self._record_acknowledgement(now_us, request)

    def _record_acknowledgement(self, now_us: int, request: RequestTiming) -> None:
        if request.is_first:
            self._latencies_us.append(now_us - request.signed_us)
        if now_us < request.deadline_us and self._blocked_us < request.signed_us:
            self.reset_window()  # the load has fitted into the window for a whole round trip
        elif now_us < request.deadline_us:
            self.window_bytes = min(self.window_bytes + request.size_bytes, self._capacity_bytes)
        elif request.is_first:
            self.window_bytes = self._min_bytes
        else:
            self.window_bytes = max(self.window_bytes - request.size_bytes, self._min_bytes)

    def compute_min_deadline_us(self, now_us: int) -> int:
        """A call with an earlier deadline would probably time out, and delay the later ones."""
        return now_us + LATENCY_MARGIN_FACTOR * min(self._latencies_us)
