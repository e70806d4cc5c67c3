"""The `[network]` table of an experiment file. Both runtimes apply it."""

from collections import Counter
from math import inf
from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import asdict, replace

from gact.spec.placement import assign_node_regions
from gact.spec.round_trips import (
    MAX_REGION_COUNT,
    MAX_ROUND_TRIP_MS,
    RoundTripUnit,
    check_matrix,
    decode_round_trips,
    suggest_region,
)

MAX_EGRESS_DELAY_US = 10_000_000
"""A message is dropped after this long in its sender's queue or in retransmission."""
_Milliseconds = Annotated[float, Meta(ge=0, le=MAX_ROUND_TRIP_MS)]
_RegionNames = Annotated[
    tuple[Annotated[str, Meta(min_length=1)], ...], Meta(min_length=1, max_length=MAX_REGION_COUNT)
]
_Bandwidth = Annotated[float, Meta(ge=0.001, le=1e9)]
CongestionControl = Literal["cubic", "bbr", "none"]


class NodeRegionSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    region: str
    weight: Annotated[float, Meta(ge=1e-12, le=1e12)] = 1.0


class NetworkSettings(Struct, frozen=True, kw_only=True):
    """A preset with the overrides of a `NetworkSpec` applied."""

    regions: tuple[str, ...]
    round_trip_ms: tuple[tuple[float, ...], ...]  # by source region, then destination region
    jitter_ms: float  # upper bound of a uniform further one-way delay
    bandwidth_mbit_per_s: float  # egress, per node
    ingress_mbit_per_s: float = inf  # per node
    node_regions: tuple[NodeRegionSpec, ...] = ()  # empty: all regions, with equal weights
    congestion_control: CongestionControl = "cubic"
    loss_fraction: float = 0.0  # of TCP segments; without congestion control, of messages
    retransmit_timeout_ms: float = 200.0  # with congestion control, beyond the round trip

    def list_region_weights(self) -> tuple[float, ...]:
        if not self.node_regions:
            return (1.0,) * len(self.regions)
        weights = {entry.region: entry.weight for entry in self.node_regions}
        return tuple(weights.get(region, 0.0) for region in self.regions)

    def list_node_regions(self, node_count: int) -> tuple[int, ...]:
        """Return each node's index into `regions`."""
        return assign_node_regions(node_count, self.list_region_weights())

    def get_longest_round_trip_ms(self) -> float:
        return max(map(max, self.round_trip_ms))

    def get_delay_us(self, source_region: int, destination_region: int) -> int:
        """Return the one-way delay without jitter."""
        return round(self.round_trip_ms[source_region][destination_region] * 500)

    def get_round_trip_us(self, first_region: int, second_region: int) -> int:
        outward_us = self.get_delay_us(first_region, second_region)
        return outward_us + self.get_delay_us(second_region, first_region)


PRESETS = {
    "lan": NetworkSettings(
        regions=("local",), round_trip_ms=((0.4,),), jitter_ms=0.1, bandwidth_mbit_per_s=10_000
    ),
    "wan": NetworkSettings(
        regions=("us-east", "us-west", "europe", "asia", "south-america"),
        round_trip_ms=(
            (2, 65, 80, 160, 120),
            (65, 2, 140, 105, 175),
            (80, 140, 2, 220, 190),
            (160, 105, 220, 2, 250),
            (120, 175, 190, 250, 2),
        ),
        jitter_ms=2,
        bandwidth_mbit_per_s=2_500,
    ),
}


class NetworkSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A key that is absent has the preset's value. See `NetworkSettings` for the meanings."""

    preset: Literal["lan", "wan"] = "lan"
    regions: _RegionNames | None = None
    node_regions: tuple[NodeRegionSpec, ...] = ()
    round_trip_ms: tuple[tuple[_Milliseconds, ...], ...] | None = None
    round_trip_file: str | None = None  # a path, which loading replaces with a data URL
    round_trip_columns: tuple[str, str, str] | None = None
    round_trip_fill: bool = False
    round_trip_unit: RoundTripUnit | None = None
    round_trip_one_way: bool | None = None
    jitter_ms: _Milliseconds | None = None
    bandwidth_mbit_per_s: _Bandwidth | None = None
    ingress_mbit_per_s: _Bandwidth | None = None
    congestion_control: CongestionControl = "cubic"
    loss_fraction: Annotated[float, Meta(ge=0, lt=1)] | None = None
    retransmit_timeout_ms: _Milliseconds | None = None

    def check_values(self) -> None:
        settings = self.resolve_settings()
        check_matrix(settings.regions, settings.round_trip_ms)
        names = Counter(entry.region for entry in self.node_regions)
        for name, count in names.items():
            if name not in settings.regions:
                suggestion = suggest_region(name, settings.regions)
                raise ValueError(f"node_regions has the unknown region {name!r}; {suggestion}")
            if count > 1:
                raise ValueError(f"node_regions has {name!r} {count} times: expected it once")

    def check_region_order(self) -> None:
        """`regions` only names the rows, so it may not move a name of the preset."""
        if self.regions is None or self.round_trip_ms or self.round_trip_file:
            return
        preset_regions = PRESETS[self.preset].regions
        for name, preset_name in zip(self.regions, preset_regions, strict=True):
            if name != preset_name and name in preset_regions:
                raise ValueError(
                    f"network.regions has {name!r} in the row of {preset_name!r}; expected the "
                    f"preset's order ({', '.join(preset_regions)}), or network.round_trip_ms too. "
                    "network.node_regions selects the regions that have nodes"
                )

    def resolve_settings(self) -> NetworkSettings:
        values = {name: getattr(self, name) for name in NetworkSettings.__struct_fields__}
        if self.round_trip_file:
            values |= asdict(decode_round_trips(self.round_trip_file))
        overrides = {name: value for name, value in values.items() if value is not None}
        return replace(PRESETS[self.preset], **overrides)
