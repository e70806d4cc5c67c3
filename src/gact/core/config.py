"""The constants that all members of a cluster share."""

from functools import cached_property
from itertools import count
from math import gcd, isqrt

from msgspec import Struct

from gact.core.views import VIEW_LAYOUTS, ProtocolName, ViewLayout

NO_NODE = -1

MAX_RESULT_BYTES = 8 << 20
"""Bounds the values of one entry and of one proof: a short get can name a large value."""

MAX_BLOCK_RESULT_BYTES = 8 * MAX_RESULT_BYTES
"""Bounds the values that the gets of one block return."""

MIN_SUPPORTED_BYTES_PER_S = 31_250
"""0.25 Mbit/s. On a slower link, a lagging node's smallest window outlasts its timeouts."""

MIN_RELAYED_BYTES = 2 << 10
"""No limit on a request is lower, on any link."""


class Preload(Struct, frozen=True):
    """Key i is i in 8 little-endian bytes. The values are consecutive parts of one BLAKE3 stream.

    Stored results and node data depend on these definitions.
    """

    key_count: int
    value_sizes: tuple[tuple[int, float], ...]  # a length in bytes, and its weight


class ClusterConfig(Struct, frozen=True, dict=True, kw_only=True):
    """Addresses are integers: nodes are 0..node_count-1, and session s is node_count + s."""

    cluster_id: bytes
    seed: int
    node_count: int
    f: int
    session_count: int
    round_interval_us: int = 400_000
    base_timeout_us: int = 2_000_000
    max_timeout_us: int = 6_000_000  # of a round
    # (region index, host index) per node, for grouping the relay tree. Empty: one location.
    locations: tuple[tuple[int, int], ...] = ()
    # Per node, the declared delay that its location adds to a command while it leads. Empty: none.
    leader_delays_us: tuple[int, ...] = ()
    max_run_command_count: int = 1_000
    max_run_bytes: int = 2 << 20
    max_block_bytes: int = 32 << 20
    mempool_bytes: int = 256 << 20
    snapshot_interval_bytes: int = 12 << 20
    snapshot_interval_block_count: int = 256
    # A payload is fetched after fetch_delay_us plus its time through the tree at this rate.
    fetch_delay_us: int = 100_000
    relay_bytes_per_s: int = 500_000_000
    # The leader sends the payload to every node itself if that takes at most this many bytes.
    direct_broadcast_bytes: int = 2 << 20
    # A payload of at least this size is striped. None: the declared links decide.
    min_striped_bytes: int | None = None
    # The declared rate at which one member can send to another: the lower of the two directions.
    egress_bytes_per_s: int = 1_250_000_000
    # The outgoing rate alone, if it is higher: the copies of a broadcast share no incoming link.
    broadcast_bytes_per_s: int | None = None
    # Per node, the lower of its two declared rates. Empty: all are `egress_bytes_per_s`.
    node_bytes_per_s: tuple[int, ...] = ()
    max_round_trip_us: int = 0  # declared, between the regions that have nodes
    congestion_control: str = "none"
    # The largest payload within the capacity condition. None: unknown.
    max_initial_window_bytes: int | None = None
    # A standing cluster's nodes refuse a larger request. Blocks are valid up to `max_run_bytes`.
    max_admitted_bytes: int | None = None
    preload: Preload | None = None
    max_value_bytes: int | None = None  # of an experiment's load; None: up to `max_run_bytes`
    # Whether the node replaces silent leaders. It follows a substitute that others elect anyway.
    has_leader_reputation: bool = False
    protocol: ProtocolName = "jolteon"

    @cached_property
    def views(self) -> ViewLayout:
        return VIEW_LAYOUTS[self.protocol]

    @cached_property
    def fan_out(self) -> int:
        """The most nodes in one group of the relay tree: ceil(sqrt(node_count))."""
        return isqrt(self.node_count - 1) + 1

    @cached_property
    def quorum(self) -> int:
        return compute_quorum(self.node_count, self.f)

    @cached_property
    def blocking_count(self) -> int:
        """The smallest size of a set that intersects every quorum. It is at least f + 1."""
        return self.node_count - self.quorum + 1

    @cached_property
    def resend_interval_us(self) -> int:
        return max(1_000, self.base_timeout_us // 4)

    @cached_property
    def max_query_timeout_us(self) -> int:
        """The longest wait for a sync response. It exceeds any round trip that allows a commit."""
        return max(3 * self.base_timeout_us, self.max_timeout_us)

    @cached_property
    def source_stride(self) -> int:
        """The step between the ids of the peers that a node asks in turn.

        At about 0.38 n it leaves the node's own relay group, which lacks the same payloads, and
        any range of f faulty nodes. It is coprime to the number of peers, so it visits them all.
        """
        peer_count = self.node_count - 1
        return next(
            item for item in count(peer_count * 38 // 100 + 1) if gcd(item, peer_count) == 1
        )

    @cached_property
    def session_quota_bytes(self) -> int:
        """One session's part of a node's mempool."""
        return max(self.mempool_bytes // self.session_count, self.max_run_bytes)

    @property
    def max_request_bytes(self) -> int:
        """The largest request that this member admits, or signs."""
        return min(self.max_admitted_bytes or self.max_run_bytes, self.max_run_bytes)

    def get_link_bytes_per_s(self, node: int) -> int:
        return self.node_bytes_per_s[node] if self.node_bytes_per_s else self.egress_bytes_per_s

    def count_relayed_bytes(self, duration_us: int) -> int:
        """Return the payload that crosses both levels of the relay tree in `duration_us`."""
        size_bytes = self.egress_bytes_per_s * duration_us // (2_000_000 * self.fan_out)
        return max(size_bytes, MIN_RELAYED_BYTES)

    @property
    def max_message_bytes(self) -> int:
        """No correct member sends a larger encoded message.

        The results of one block's gets have up to MAX_RESULT_BYTES of values at any block size,
        and lengths that are smaller than the block.
        """
        return self.max_block_bytes + max(self.max_block_bytes, MAX_RESULT_BYTES) + (1 << 20)


def compute_quorum(node_count: int, f: int) -> int:
    """Return the smallest size at which two sets of nodes share at least f + 1 nodes."""
    return (node_count + f) // 2 + 1
