"""What a session, or a node that forwards its requests, sends without a grant."""

from gact.core.config import ClusterConfig

LIMIT_BLOCK_COUNT = 6
"""Three blocks are in flight, and each may be twice as large as the last acknowledged one."""

INITIAL_UNSOLICITED_BYTES = 4 << 20
"""What all sessions together send a node without a grant, until large blocks have committed."""

GROUP_UNSOLICITED_BYTES = 64 << 10
"""The least such part of a session in a group, whose links are as declared."""

MIN_UNSOLICITED_BYTES = 512
"""An offer, its grant and the receipt take as much."""


def compute_total_unsolicited_bytes(
    config: ClusterConfig, block_bytes: int, has_group: bool
) -> int:
    """Return how much all sessions together send a node without a grant.

    Votes wait behind these bytes, so they take a quarter of the base timeout.
    The links may be slower than declared, but they have carried a block of `block_bytes`.
    """
    link_bytes = config.egress_bytes_per_s * config.base_timeout_us // 4_000_000
    initial_bytes = max(
        INITIAL_UNSOLICITED_BYTES, has_group * GROUP_UNSOLICITED_BYTES * config.session_count
    )
    return min(link_bytes, max(initial_bytes, LIMIT_BLOCK_COUNT * block_bytes))


def is_slow_start_costly(config: ClusterConfig) -> bool:
    """Return whether the three round trips of a full submit on a cold connection delay a block."""
    has_windows = config.congestion_control != "none"
    return has_windows and 3 * config.max_round_trip_us > config.round_interval_us // 4
