"""Keeps some calls answered while they arrive faster than the cluster commits them.

In a first-in, first-out backlog, each call would be signed just before its timeout, and would then
wait behind the signed requests of calls that have timed out. None would be answered.
"""

from collections import deque

from msgspec import Struct

LATENCY_MARGIN_FACTOR = 2

TARGET_LATENCY_FACTOR = 1.5
"""Below the margin, so that a call that was not shed is answered behind a full window."""

OVERLOAD_LIFETIME_US = 60_000_000
"""A shorter pause does not reset the window: a burst that is signed whole cannot be shed."""


class CommandShedError(TimeoutError):
    """The command was withdrawn unsigned, shortly before its deadline."""


class RequestTiming(Struct, frozen=True):
    signed_us: int
    deadline_us: int  # of its last call
    size_bytes: int
    open_bytes: int  # when it was signed, including itself

    @property
    def is_first(self) -> bool:
        return self.open_bytes == self.size_bytes


class LoadShedder:
    """`window_bytes` bounds a session's open requests, and follows those acknowledged in time."""

    def __init__(self, min_bytes: int, max_bytes: int) -> None:
        self.window_bytes = self._max_bytes = max_bytes
        self._min_bytes = min(min_bytes, max_bytes)
        self._latencies_us = deque([0, 0], maxlen=2)  # of first requests; an outage lengthens one
        self._blocked_us = 0  # when a command was last seen to wait for the window
        self._acknowledged_us = 0  # of the last acknowledgement
        self._outage_end_us = 0  # requests that were signed earlier say nothing about capacity
        self._overload_expiry_us = 0

    @property
    def is_overloaded(self) -> bool:
        return self.window_bytes < self._max_bytes

    def reset_window(self, now_us: int) -> None:
        """Call this when the load fits into the window. It has no effect soon after an overload."""
        if now_us >= self._overload_expiry_us:
            self.window_bytes = self._max_bytes

    def record_blocked_command(self, now_us: int) -> None:
        self._blocked_us = now_us

    def record_shed_command(self, now_us: int) -> None:
        if now_us < self._overload_expiry_us:
            self._overload_expiry_us = now_us + OVERLOAD_LIFETIME_US

    def record_acknowledgement(self, now_us: int, request: RequestTiming) -> None:
        if request.is_first:
            self._latencies_us.append(now_us - request.signed_us)
        if now_us >= request.deadline_us:
            self._record_late_request(now_us, request)
        elif self._blocked_us < request.signed_us:
            self.reset_window(now_us)  # the load has fitted into the window for a whole round trip
        else:
            self._grow_window(now_us, request)
        self._acknowledged_us = now_us

    def compute_min_deadline_us(self, now_us: int) -> int:
        """A call with an earlier deadline would probably time out, and delay the later ones."""
        return now_us + LATENCY_MARGIN_FACTOR * min(self._latencies_us)

    def _grow_window(self, now_us: int, request: RequestTiming) -> None:
        """During an overload, stop at what commits in the target latency at `request`'s rate."""
        window_bytes = min(self.window_bytes + request.size_bytes, self._max_bytes)
        if now_us < self._overload_expiry_us:
            target_us = int(TARGET_LATENCY_FACTOR * min(self._latencies_us))
            limit_bytes = request.open_bytes * target_us // max(now_us - request.signed_us, 1)
            window_bytes = min(window_bytes, limit_bytes)
        self.window_bytes = max(self.window_bytes, window_bytes)

    def _record_late_request(self, now_us: int, request: RequestTiming) -> None:
        """The cause is an outage if nothing was acknowledged in the second half of its wait."""
        if 2 * (now_us - self._acknowledged_us) > now_us - request.signed_us:
            self._outage_end_us = now_us
        if request.signed_us > self._outage_end_us:
            self._overload_expiry_us = now_us + OVERLOAD_LIFETIME_US
        window_bytes = 0 if request.is_first else self.window_bytes - request.size_bytes
        self.window_bytes = max(window_bytes, self._min_bytes)
