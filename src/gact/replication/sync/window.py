"""The limit on the bytes that one catch-up has requested from all of its sources together.

Their responses share the node's own link. Without a common limit they queue there and time out,
and the repeated queries lengthen the queue.
"""

from msgspec import Struct
from msgspec.structs import replace

from gact.replication.sync.source import MIN_QUERY_BYTES, PendingQuery

MAX_INITIAL_BYTES_PER_S = 16 << 20
MEMBER_RATE_DIVISOR = 4  # a source gives one member this share of its bandwidth
_MAX_WINDOW_BYTES = 64 << 20
_SILENCE_DIVISOR = 4


class DownloadWindow(Struct, frozen=True):
    """The window holds what the link is estimated to deliver within `target_us`."""

    bytes_per_s: int
    base_timeout_us: int
    round_trip_us: int = 0  # the shortest; 0 before the first sample
    is_round_trip_ambiguous: bool = False  # it counts from a retry, so it may be too short
    fastest_bytes_per_s: int = 1  # of a single response
    large_bytes_per_s: int = 0  # the same among large responses; 0 before the first
    response_bytes: int = 0  # of the last response
    received_bytes: int = 0  # in this catch-up

    @property
    def target_us(self) -> int:
        """A response that takes longer has queued: slow sources alone do not explain it."""
        transfer_us = self.response_bytes * 1_000_000 // self.fastest_bytes_per_s
        pacing_us = min(MEMBER_RATE_DIVISOR * transfer_us, self.base_timeout_us)
        return max(2 * self.round_trip_us, pacing_us) + self.base_timeout_us // 4

    @property
    def size_bytes(self) -> int:
        return min(1 + self.bytes_per_s * self.target_us // 1_000_000, _MAX_WINDOW_BYTES)

    def add_round_trip(self, latency_us: int, is_ambiguous: bool = False) -> "DownloadWindow":
        if self.round_trip_us and not self.is_round_trip_ambiguous:
            latency_us = min(self.round_trip_us, latency_us)
        return replace(self, round_trip_us=latency_us, is_round_trip_ambiguous=is_ambiguous)

    def add_response(
        self, query: PendingQuery, size_bytes: int, latency_us: int
    ) -> "DownloadWindow":
        """Double each round trip. After a late response, fall to the rate that it has measured."""
        window = replace(
            self.add_round_trip(latency_us),
            fastest_bytes_per_s=max(self.fastest_bytes_per_s, size_bytes * 1_000_000 // latency_us),
            response_bytes=size_bytes,
            received_bytes=self.received_bytes + size_bytes,
        )
        if size_bytes >= MIN_QUERY_BYTES:
            bytes_per_s = max(self.large_bytes_per_s, size_bytes * 1_000_000 // latency_us, 1)
            window = replace(window, large_bytes_per_s=bytes_per_s)
        if latency_us <= window.target_us:
            return window._set_rate(self.bytes_per_s + size_bytes * 1_000_000 // window.target_us)
        delivered_bytes = window.received_bytes - query.received_bytes
        return window._set_rate(delivered_bytes * 1_000_000 // latency_us)

    def add_timeout(self, query: PendingQuery, queued_bytes: int) -> "DownloadWindow":
        """Only silence with a filled window, on a path with a known round trip, is congestion."""
        is_silent = self.round_trip_us and self.received_bytes == query.received_bytes
        is_congested = is_silent and 2 * queued_bytes >= self.size_bytes
        return self._set_rate(self.bytes_per_s // _SILENCE_DIVISOR) if is_congested else self

    def _set_rate(self, bytes_per_s: int) -> "DownloadWindow":
        return replace(self, bytes_per_s=max(bytes_per_s, MIN_QUERY_BYTES))
