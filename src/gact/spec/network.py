"""The `[network]` table of an experiment file. Both runtimes apply it."""

from collections import Counter
from functools import lru_cache
from math import inf
from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import asdict, replace

from gact.spec.cluster import MAX_NODE_COUNT
from gact.spec.node_table import Bandwidth, NodeTable, decode_node_table
from gact.spec.placement import assign_node_regions
from gact.spec.round_trips import (
    MAX_REGION_COUNT,
    MAX_ROUND_TRIP_MS,
    RoundTripUnit,
    check_matrix,
    decode_round_trips,
    suggest_region,
)
from gact.units import BYTES_PER_MEGABIT

MAX_EGRESS_DELAY_US = 10_000_000
"""A message is dropped after this long in its sender's queue or in retransmission."""
_Milliseconds = Annotated[float, Meta(ge=0, le=MAX_ROUND_TRIP_MS)]
_RegionNames = Annotated[
    tuple[Annotated[str, Meta(min_length=1)], ...], Meta(min_length=1, max_length=MAX_REGION_COUNT)
]
_Matrix = tuple[tuple[_Milliseconds, ...], ...]
CongestionControl = Literal["cubic", "bbr", "none"]


class NodeRegionSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    region: str
    weight: Annotated[float, Meta(ge=1e-12, le=1e12)] = 1.0


class LinkOverrideSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Other links for a node set. For each key, a node gets the last entry that has it."""

    nodes: str
    bandwidth_mbit_per_s: Bandwidth | None = None
    ingress_mbit_per_s: Bandwidth | None = None

    def check_values(self) -> None:
        if self.bandwidth_mbit_per_s is None and self.ingress_mbit_per_s is None:
            raise ValueError("expected bandwidth_mbit_per_s, ingress_mbit_per_s or both")


class Link(Struct, frozen=True, gc=False):
    """The rates of one node or session."""

    bandwidth_mbit_per_s: float
    ingress_mbit_per_s: float

    @property
    def egress_bytes_per_us(self) -> float:
        return self.bandwidth_mbit_per_s * BYTES_PER_MEGABIT / 1e6

    @property
    def ingress_bytes_per_us(self) -> float:
        return self.ingress_mbit_per_s * BYTES_PER_MEGABIT / 1e6

    @property
    def min_bytes_per_s(self) -> int:
        rate_mbit_per_s = min(self.bandwidth_mbit_per_s, self.ingress_mbit_per_s)
        return max(1, round(rate_mbit_per_s * BYTES_PER_MEGABIT))


class NetworkSettings(Struct, frozen=True, kw_only=True):
    """A preset with the keys of a `NetworkSpec` applied."""

    regions: tuple[str, ...]
    round_trip_ms: tuple[tuple[float, ...], ...]  # by source region, then destination region
    jitter_ms: float | _Matrix  # upper bound of a uniform further one-way delay
    jitter_fraction: float = 0.0  # of the round trip, which adds to that bound
    bandwidth_mbit_per_s: float  # egress, per node
    ingress_mbit_per_s: float = inf  # per node
    node_regions: tuple[NodeRegionSpec, ...] = ()  # empty: all regions, with equal weights
    congestion_control: CongestionControl = "cubic"
    loss_fraction: float = 0.0  # of TCP segments; without congestion control, of messages
    retransmit_timeout_ms: float = 200.0  # with congestion control, beyond the round trip

    node_file: str | None = None

    @property
    def node_table(self) -> NodeTable:
        return decode_node_table(self.node_file)

    def list_node_regions(self, node_count: int) -> tuple[int, ...]:
        """Return each node's index into `regions`."""
        if self.node_table.region:
            return _index_regions(self.node_table.region, self.regions)
        weights = {entry.region: entry.weight for entry in self.node_regions}
        default_weight = 0.0 if weights else 1.0
        return assign_node_regions(
            node_count, tuple(weights.get(region, default_weight) for region in self.regions)
        )

    def get_jitter_us(self, source_region: int, destination_region: int) -> float:
        jitter_ms = self.jitter_ms
        if isinstance(jitter_ms, tuple):
            jitter_ms = jitter_ms[source_region][destination_region]
        round_trip_ms = self.round_trip_ms[source_region][destination_region]
        return 1000 * (jitter_ms + self.jitter_fraction * round_trip_ms)

    def remove_delays(self) -> "NetworkSettings":
        """Return the network without what a real one adds by itself, apart from the bandwidths."""
        return replace(
            self,
            round_trip_ms=((0.0,) * len(self.regions),) * len(self.regions),
            jitter_ms=0.0,
            loss_fraction=0.0,
            congestion_control="none",
        )

    def get_longest_round_trip_ms(self) -> float:
        return max(map(max, self.round_trip_ms))

    def get_delay_us(self, source_region: int, destination_region: int) -> int:
        """Return the one-way delay without jitter."""
        return round(self.round_trip_ms[source_region][destination_region] * 500)

    def get_round_trip_us(self, first_region: int, second_region: int) -> int:
        outward_us = self.get_delay_us(first_region, second_region)
        return outward_us + self.get_delay_us(second_region, first_region)


@lru_cache(4)
def _index_regions(names: tuple[str, ...], regions: tuple[str, ...]) -> tuple[int, ...]:
    """A name may differ in its letter case."""
    indexes = {name.lower(): index for index, name in enumerate(regions)}
    indexes |= {name: index for index, name in enumerate(regions)}
    for node, name in enumerate(names):
        if name not in indexes and name.lower() not in indexes:
            raise ValueError(
                f"node_file has the unknown region {name[:40]!r} for node {node}; "
                + suggest_region(name, regions)
            )
    return tuple(indexes[name if name in indexes else name.lower()] for name in names)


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
    node_file: str | None = None  # a path, which loading replaces with a data URL
    round_trip_ms: _Matrix | None = None
    round_trip_file: str | None = None  # as `node_file`
    round_trip_columns: tuple[str, str, str] | None = None
    round_trip_fill: bool = False
    round_trip_unit: RoundTripUnit | None = None
    round_trip_one_way: bool | None = None
    jitter_ms: _Milliseconds | _Matrix | None = None
    jitter_fraction: Annotated[float, Meta(ge=0, le=10)] | None = None
    bandwidth_mbit_per_s: Bandwidth | None = None
    ingress_mbit_per_s: Bandwidth | None = None
    overrides: Annotated[tuple[LinkOverrideSpec, ...], Meta(max_length=MAX_NODE_COUNT)] = ()
    congestion_control: CongestionControl = "cubic"
    loss_fraction: Annotated[float, Meta(ge=0, lt=1)] | None = None
    retransmit_timeout_ms: _Milliseconds | None = None

    def check_values(self) -> None:
        settings = self.resolve_settings()
        check_matrix(settings.regions, settings.round_trip_ms)
        if isinstance(settings.jitter_ms, tuple):
            check_matrix(settings.regions, settings.jitter_ms, "jitter_ms")
        if settings.node_table.region and self.node_regions:
            raise ValueError("node_file has a region column too; expected no node_regions")
        _index_regions(settings.node_table.region, settings.regions)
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
        if self.jitter_fraction is not None and self.jitter_ms is None:
            values["jitter_ms"] = 0.0
        changes = {name: value for name, value in values.items() if value is not None}
        return replace(PRESETS[self.preset], **changes)


@lru_cache(4)  # each session's shaper needs all links
def list_links(
    network: NetworkSpec, address_count: int, node_sets: tuple[tuple[int, ...], ...]
) -> tuple[Link, ...]:
    """`node_sets` has the nodes of each override. Those replace the values of `node_file`."""
    settings, columns = network.resolve_settings(), {}
    for key in Link.__struct_fields__:
        default = getattr(settings, key)
        columns[key] = [rate or default for rate in getattr(settings.node_table, key)]
        columns[key] += [default] * (address_count - len(columns[key]))
    for override, nodes in zip(network.overrides, node_sets, strict=True):
        for key, column in columns.items():
            for node in nodes if (rate := getattr(override, key)) else ():
                column[node] = rate
    return tuple(map(Link, *columns.values()))
