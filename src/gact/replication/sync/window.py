"""The delivery rate of a path, and the bytes that a lagging node may have requested over it."""

from msgspec import Struct

from gact.core.config import MIN_SUPPORTED_BYTES_PER_S

MIN_RANGE_BYTES = 12 << 10
"""With its frame, such a range fits into TCP's initial window."""

MAX_RANGE_BYTES = 4 << 20
MIN_WINDOW_BYTES = 4 * MIN_RANGE_BYTES
_MAX_GROWTH_FACTOR = 16  # per round trip, because a link's burst can exceed its rate


class Window(Struct, frozen=True):
    """It holds what the path delivers within a target latency, so ranges never queue for longer."""

    size_bytes: int
    bytes_per_s: int
    max_bytes_per_s: int
    received_bytes: int = 0
    is_starting: bool = True  # until a response is late, it at least triples each round trip

    def add_response(
        self, earlier_bytes: int, size_bytes: int, latency_us: int, target_us: int
    ) -> "Window":
        """`earlier_bytes` is what `received_bytes` was when the query was sent.

        A response within `target_us` shows only a lower bound, since the window may not be full.
        """
        received_bytes = self.received_bytes + size_bytes
        duration_us = max(latency_us, target_us // _MAX_GROWTH_FACTOR)
        window_bytes = (received_bytes - earlier_bytes) * target_us // duration_us
        if is_timely := latency_us <= target_us:
            grown_bytes = self.size_bytes + 2 * size_bytes * self.is_starting
            min_bytes = MIN_SUPPORTED_BYTES_PER_S * target_us // 1_000_000
            window_bytes = max(window_bytes, grown_bytes, MIN_WINDOW_BYTES, min_bytes)
        bytes_per_s = min(1 + window_bytes * 1_000_000 // target_us, self.max_bytes_per_s)
        window_bytes, is_starting = (
            bytes_per_s * target_us // 1_000_000,
            self.is_starting and is_timely,
        )
        return Window(window_bytes, bytes_per_s, self.max_bytes_per_s, received_bytes, is_starting)

    def estimate_transfer_us(self, size_bytes: int) -> int:
        return size_bytes * 1_000_000 // self.bytes_per_s
