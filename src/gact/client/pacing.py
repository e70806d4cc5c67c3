"""Bounds what one session sends again. journal/congestion-window.md has the measurements."""

from gact.core.config import ClusterConfig
from gact.core.environment import NEVER

MAX_SUBMIT_BYTES = 128 << 10
"""A leader can propose the first requests of a backlog while the others are still in transit."""

MAX_BATCH_BYTES = 32 << 10
"""A signed request cannot be split, and the links may be slower than declared."""

MIN_LIMIT_BYTES = 2 << 20
"""The send limits of all sessions never fall below equal parts of this."""

RETRY_BYTES_PER_S = 512 << 10
MAX_COPY_BYTES = 2 << 20

MAX_UNSOLICITED_WEIGHT = 2
"""A session with more than an equal part of the last block sends up to so many times as much."""

MIN_UNSOLICITED_DIVISOR = 16
"""Among many sessions, one whose requests are that large sends up to this part of the total."""

RETRY_MESSAGE_BYTES = 600
"""A session's retry and its answers on one node's link, with their frames and packet headers."""

MAX_ASSUMED_BYTES_PER_S = 1 << 20
MAX_SEPARATE_BYTES_PER_S = 32 << 10
"""Separate clients share no replies, so they allow for a link that is slower still."""

MAX_RETRY_US = 25_000_000


def compute_max_retry_us(
    config: ClusterConfig, active_count: int = 0, has_group: bool = False
) -> int:
    """Return the interval at which all sessions' retries take a quarter of a node's link.

    `active_count` is that of a `LoadNotice`. The links of a group are as declared.
    """
    bytes_per_s = min(config.egress_bytes_per_s, NEVER if has_group else MAX_ASSUMED_BYTES_PER_S)
    configured_us = 4_000_000 * config.session_count * RETRY_MESSAGE_BYTES // bytes_per_s
    active_us = 4_000_000 * active_count * RETRY_MESSAGE_BYTES // MAX_SEPARATE_BYTES_PER_S
    return min(max(configured_us, active_us), MAX_RETRY_US)


def compute_batch_bytes(config: ClusterConfig) -> int:
    """Return the size up to which commands share a request: several such fit into a fast round."""
    size_bytes = config.count_relayed_bytes(config.base_timeout_us // 16)
    return min(size_bytes, MAX_BATCH_BYTES, config.max_request_bytes)


def compute_committable_bytes(config: ClusterConfig) -> int:
    """Return the size of the largest request whose block is certified after one backoff.

    Every leader proposes a larger one and times out, which blocks all other sessions too.
    """
    return config.count_relayed_bytes(2 * config.base_timeout_us)


def compute_send_limits(config: ClusterConfig) -> tuple[int, int, int]:
    """Return the initial, least and greatest part of a session's backlog that a leader is sent.

    Each new leader is sent the backlog again, which must take less time than that leader's view.
    Between the two bounds, the limit follows the acknowledged bytes.
    """
    max_bytes = min(config.session_quota_bytes, 4 * config.max_block_bytes)
    min_bytes = min(MIN_LIMIT_BYTES // config.session_count, max_bytes)
    link_bytes = config.egress_bytes_per_s * config.round_interval_us // 1_000_000
    return min(max(link_bytes // config.session_count, min_bytes), max_bytes), min_bytes, max_bytes
