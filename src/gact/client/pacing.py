"""Bounds what one session sends again. journal/congestion-window.md has the measurements."""

from collections.abc import Sequence

from gact.core.config import ClusterConfig
from gact.state.commands import Request

MAX_SUBMIT_BYTES = 128 << 10
"""A leader can propose the first requests of a backlog while the others are still in transit."""

MIN_BATCH_BYTES = 2 << 10
MAX_BATCH_BYTES = 32 << 10
"""A signed request cannot be split, and the links may be slower than declared."""

MIN_LIMIT_BYTES = 2 << 20
"""The send limits of all sessions never fall below equal parts of this."""

LIMIT_BLOCK_COUNT = 6
"""Three blocks are in flight, and each may be twice as large as the last acknowledged one."""

RETRY_BYTES_PER_S = 512 << 10
MAX_WITNESS_BYTES = 2 << 20


def compute_batch_bytes(config: ClusterConfig) -> int:
    """Return the size up to which commands share a request: several such fit into a fast round."""
    size_bytes = max(_count_relayed_bytes(config, config.base_timeout_us // 16), MIN_BATCH_BYTES)
    return min(size_bytes, MAX_BATCH_BYTES, config.max_run_bytes)


def compute_committable_bytes(config: ClusterConfig) -> int:
    """Return the size of the largest request whose block is certified after one backoff.

    Every leader proposes a larger one and times out, which blocks all other sessions too.
    """
    return max(_count_relayed_bytes(config, 2 * config.base_timeout_us), MIN_BATCH_BYTES)


def _count_relayed_bytes(config: ClusterConfig, duration_us: int) -> int:
    """Return the payload that crosses both levels of the relay tree in `duration_us`."""
    return config.egress_bytes_per_s * duration_us // (2_000_000 * config.fan_out)


class SendLimit:
    """How much of a session's backlog one leader is sent. It follows the acknowledged bytes.

    Each new leader is sent the backlog again, which must take less time than that leader's view.
    """

    __slots__ = ("_max_bytes", "_min_bytes", "size_bytes")

    def __init__(self, config: ClusterConfig) -> None:
        self._max_bytes = min(config.session_quota_bytes, 4 * config.max_block_bytes)
        self._min_bytes = min(MIN_LIMIT_BYTES // config.session_count, self._max_bytes)
        link_bytes = config.egress_bytes_per_s * config.round_interval_us // 1_000_000
        self.size_bytes = min(
            max(link_bytes // config.session_count, self._min_bytes), self._max_bytes
        )

    def record_acknowledgement(self, acknowledged_bytes: int, backlog_bytes: int) -> None:
        """The limit decays only while it binds: a light load says nothing about capacity."""
        size_bytes = self.size_bytes
        if backlog_bytes > size_bytes:
            size_bytes -= size_bytes // 4
        size_bytes = max(size_bytes, LIMIT_BLOCK_COUNT * acknowledged_bytes, self._min_bytes)
        self.size_bytes = min(size_bytes, self._max_bytes)

    def count_sendable_requests(self, requests: Sequence[Request], backlog_bytes: int) -> int:
        """Return the length of the longest prefix within the limit, and at least one request."""
        if backlog_bytes > self.size_bytes:
            free_bytes = self.size_bytes
            for index, request in enumerate(requests):
                free_bytes -= request.size_bytes
                if free_bytes < 0:
                    return max(index, 1)
        return len(requests)


def select_part(requests: Sequence[Request], start: int, stop: int) -> tuple[int, int]:
    """Return the end and size of the requests from `start` that fit one submit: at least one."""
    end, size_bytes = start + 1, requests[start].size_bytes
    while end < stop and size_bytes + requests[end].size_bytes <= MAX_SUBMIT_BYTES:
        size_bytes += requests[end].size_bytes
        end += 1
    return end, size_bytes
