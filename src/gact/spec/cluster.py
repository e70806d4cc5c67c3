"""The `[cluster]` table: the membership and the constants of the protocol."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from gact.core.views import VIEW_LAYOUTS, ProtocolName, ViewLayout

MAX_NODE_COUNT = 10_000
_Milliseconds = Annotated[int, Meta(ge=1, le=3_600_000)]
_Bytes = Annotated[int, Meta(ge=1024, le=1 << 30)]


class ClusterSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """See `ClusterConfig` for the meanings of the size limits."""

    node_count: Annotated[int, Meta(ge=4, le=MAX_NODE_COUNT)] = 4
    f: Annotated[int, Meta(ge=0)] | None = None  # None: the largest that node_count tolerates
    min_round_interval_ms: _Milliseconds = 400
    base_timeout_ms: _Milliseconds = 2000
    protocol: ProtocolName = "jolteon"
    leader_schedule: Literal["reputation", "round-robin"] = "reputation"
    max_run_bytes: Annotated[int, Meta(ge=1024, le=8 << 20)] = 2 << 20
    max_block_bytes: _Bytes = 32 << 20
    mempool_bytes: _Bytes = 256 << 20
    snapshot_interval_bytes: _Bytes = 12 << 20
    snapshot_interval_block_count: Annotated[int, Meta(ge=1, le=1_000_000)] = 256
    fetch_delay_ms: _Milliseconds = 100
    relay_bytes_per_s: Annotated[int, Meta(ge=1, le=10**12)] = 500_000_000
    direct_broadcast_bytes: Annotated[int, Meta(ge=0, le=1 << 40)] = 2 << 20
    min_striped_bytes: Annotated[int, Meta(ge=1, le=1 << 40)] | None = None  # None: by the links

    @property
    def views(self) -> ViewLayout:
        return VIEW_LAYOUTS[self.protocol]

    def check_values(self) -> None:
        if 3 * self.get_f() + 1 > self.node_count:
            raise ValueError(
                f"f = {self.f} is too large for node_count = {self.node_count}; expected "
                f"f <= {(self.node_count - 1) // 3}, because node_count must be at least 3f + 1"
            )
        if self.base_timeout_ms <= self.min_round_interval_ms:
            raise ValueError(
                f"base_timeout_ms = {self.base_timeout_ms}: expected more than "
                f"min_round_interval_ms = {self.min_round_interval_ms}"
            )
        if not self.max_run_bytes <= self.max_block_bytes <= self.mempool_bytes:
            raise ValueError(
                f"max_run_bytes = {self.max_run_bytes}, max_block_bytes = {self.max_block_bytes}, "
                f"mempool_bytes = {self.mempool_bytes}: expected non-decreasing sizes"
            )

    def get_f(self) -> int:
        return (self.node_count - 1) // 3 if self.f is None else self.f
