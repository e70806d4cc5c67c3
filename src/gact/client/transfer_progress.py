"""Observes transfers on their connections, and decides which of two copies continues.

A session cannot tell its own slow link from a slow node. So it periodically starts a second copy
with another node, and aborts that one unless it is much faster.
"""

from typing import Protocol

from msgspec import Struct

from gact.core.environment import NEVER

CHECK_INTERVAL_US = 500_000

MIN_STALL_US = 5_000_000
"""A transfer may pause this long, or for half of its duration: TCP backs off on a shared link."""

COMPARISON_INTERVAL_US = 20_000_000
"""A faulty node can move a few bytes at a time, so progress prevents a copy only for this long."""

MAX_COMPARISON_INTERVAL_US = 60_000_000
"""After a second copy was no faster, the slow link is probably the session's own."""

COMPARISON_US = 2_000_000
"""A second copy's rate is measured for at least this long."""


class Connections(Protocol):
    """The library has these. The load generator relies on timeouts alone."""

    def measure_transfers(self, session: int, node: int) -> tuple[int, int]:
        """Return the bytes that are yet to be sent, and those that an incoming frame lacks."""

    def has_connection(self, session: int, node: int) -> bool:
        """Return whether a connection is open or being opened. If not, nothing is in transit."""

    def abort_connection(self, session: int, node: int) -> None:
        """Discard what is in transit in both directions. The next message connects again."""


class Progress(Struct):
    """The observations of one transfer's connection."""

    start_us: int
    comparison_us: int = 0  # when the next second copy is due
    remaining_bytes: int = 0
    moved_bytes: int = 0
    measured_us: int = 0  # the time in which `moved_bytes` moved
    observed_us: int = 0
    stall_us: int = 0
    due_us: int = NEVER  # the earliest end that has justified aborting a second copy

    def __post_init__(self) -> None:
        self.postpone_comparison(self.start_us)

    def postpone_comparison(self, now_us: int) -> None:
        self.comparison_us = now_us + COMPARISON_INTERVAL_US

    def observe_bytes(self, now_us: int, remaining_bytes: int) -> None:
        """An increase of `remaining_bytes` is the start of another frame."""
        if remaining_bytes != self.remaining_bytes:
            stall_us = min(max(self.measured_us // 2, MIN_STALL_US), COMPARISON_INTERVAL_US)
            self.stall_us = now_us + stall_us
        if self.remaining_bytes:
            self.moved_bytes += max(self.remaining_bytes - remaining_bytes, 0)
            self.measured_us += now_us - self.observed_us
        self.remaining_bytes, self.observed_us = remaining_bytes, now_us

    def is_advancing(self, now_us: int) -> bool:
        return self.remaining_bytes > 0 and now_us < self.stall_us

    def supersede_copy(self, now_us: int, copy: "Progress") -> bool:
        """Return whether the later `copy` is redundant: it needs over half of this one's time.

        A node can feign a near end, so a transfer that misses that bound supersedes no other copy.
        """
        if copy.measured_us < COMPARISON_US or not copy.remaining_bytes:
            return False
        due_us = min(self.due_us, now_us + 2 * copy._estimate_remaining_us())
        is_moving = self.moved_bytes > 0 and self.is_advancing(now_us)
        if not is_moving or now_us + self._estimate_remaining_us() > due_us:
            return False
        interval_us = min(max(due_us - now_us, COMPARISON_INTERVAL_US), MAX_COMPARISON_INTERVAL_US)
        self.due_us, self.comparison_us = due_us, now_us + interval_us
        return True

    def _estimate_remaining_us(self) -> int:
        return self.remaining_bytes * self.measured_us // max(self.moved_bytes, 1)
