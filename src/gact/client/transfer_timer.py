"""Decides when a transfer that has not ended counts as lost."""

from gact.spec.network import MAX_EGRESS_DELAY_US

INITIAL_BYTES_PER_S = 2 << 20
MAX_UNDECLARED_US = 64_000_000
"""A faulty node can feign a slow link, so the time beyond the declared bandwidth is bounded."""


class TransferTimer:
    """Estimates one direction of a session's link, which may be slower than declared."""

    def __init__(self, declared_bytes_per_s: int, retry_interval_us: int) -> None:
        self._declared_bytes_per_s = declared_bytes_per_s
        self._max_bytes_per_s = self._bytes_per_s = min(declared_bytes_per_s, INITIAL_BYTES_PER_S)
        self.delay_us = 2 * retry_interval_us

    def compute_timeout_us(self, size_bytes: int) -> int:
        """Allow twice the transfer time, because other traffic shares the link."""
        declared_us = 2_000_000 * size_bytes // self._declared_bytes_per_s
        estimated_us = min(2_000_000 * size_bytes // self._bytes_per_s, MAX_UNDECLARED_US)
        return self.delay_us + max(declared_us, estimated_us)

    def compute_start_timeout_us(self, size_bytes: int) -> int:
        """Return when a sender has begun a transfer or dropped it, however slow the real link."""
        link_us = 2_000_000 * size_bytes // self._declared_bytes_per_s
        return self.delay_us + MAX_EGRESS_DELAY_US + link_us

    def record_expiry(self) -> None:
        """Back off steeply, because each further copy slows all that are in transit."""
        self._bytes_per_s = max(self._bytes_per_s // 16, 1)

    def record_completion(self, size_bytes: int, duration_us: int) -> None:
        """A short transfer is mostly delay, so it gives only a lower bound on the rate."""
        bytes_per_s = size_bytes * 1_000_000 // max(duration_us, 1)
        if duration_us <= self.delay_us:
            bytes_per_s = max(bytes_per_s, self._bytes_per_s)
        self._bytes_per_s = max(min(bytes_per_s, self._max_bytes_per_s), 1)
