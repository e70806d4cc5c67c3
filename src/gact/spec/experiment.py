"""The specification of one experiment, and the rules that span several of its tables."""

from collections.abc import Iterator
from math import inf
from typing import Annotated, Literal

from msgspec import Meta, Struct, field
from msgspec.structs import replace

from gact.core.config import MIN_RELAYED_BYTES, ClusterConfig
from gact.crypto.hashing import hash_fields
from gact.spec.advisor import AdvisorSpec
from gact.spec.capacity import RoundModel
from gact.spec.cluster import ClusterSpec
from gact.spec.faults import LEADER, ByzantineSpec, FaultSpec
from gact.spec.guard import GuardSpec
from gact.spec.hardware import HardwareSpec, NodeHardware
from gact.spec.leader_delays import compute_leader_delays_us
from gact.spec.live import LiveSpec
from gact.spec.load import LoadSpec
from gact.spec.network import Link, NetworkSpec, list_links
from gact.spec.node_sets import NodeSets
from gact.spec.placement import split_nodes
from gact.spec.plugins.table import PluginsSpec
from gact.spec.round_trips import assign_relay_zones
from gact.spec.schedule import Schedule, draw_schedule
from gact.spec.simulator import SimulatorSpec
from gact.spec.verdict import VerdictSpec
from gact.units import BYTES_PER_MEGABIT

Runtime = Literal["live", "sim"]
MAX_REQUEST_COMMAND_COUNT = 1000
# The keys of `[guard]` that only judge hints. The others also set the baseline or the load.
ADVICE_KEYS = (
    *("level", "forbid", "disabled_rules", "budget_percent", "advice_deadline_ms"),
    *("fallback_round_count", "success_streak_round_count"),
    *("miss_window_round_count", "miss_window_limit"),
    *("max_hint_count", "max_leader_order_length", "max_peer_count"),
    *("timeout_margin_percent", "batch_margin_percent", "command_cost_us"),
)


class ExperimentSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """docs/reference/experiment-file.md describes each key."""

    name: Annotated[str, Meta(min_length=1, max_length=1000)] = "experiment"
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 1
    # Above 0: the same load and faults with other draws of timing and of the leader order.
    replicate: Annotated[int, Meta(ge=0, le=1_000_000)] = 0
    duration_s: Annotated[float, Meta(ge=0.1, le=604_800)] = 30.0
    drain_timeout_s: Annotated[float, Meta(ge=0, le=604_800)] = 30.0
    cluster: ClusterSpec = field(default_factory=ClusterSpec)
    network: NetworkSpec = field(default_factory=NetworkSpec)
    hardware: HardwareSpec = field(default_factory=HardwareSpec)
    load: LoadSpec = field(default_factory=LoadSpec)
    guard: GuardSpec = field(default_factory=GuardSpec)
    advisor: AdvisorSpec = field(default_factory=AdvisorSpec)
    plugins: PluginsSpec = field(default_factory=PluginsSpec)
    verdict: VerdictSpec = field(default_factory=VerdictSpec)
    simulator: SimulatorSpec = field(default_factory=SimulatorSpec)
    live: LiveSpec = field(default_factory=LiveSpec)
    byzantine: Annotated[tuple[ByzantineSpec, ...], Meta(max_length=10_000)] = ()
    faults: Annotated[tuple[FaultSpec, ...], Meta(max_length=10_000)] = ()

    def check_values(self) -> None:
        self.guard.check_base_timeout(self.cluster.base_timeout_ms)
        settings = self.network.resolve_settings()
        if (row_count := settings.node_table.node_count) not in (0, self.cluster.node_count):
            raise ValueError(
                f"network.node_file has {row_count} nodes; expected cluster.node_count = "
                f"{row_count}, not {self.cluster.node_count}"
            )
        self.load.check_regions(settings.regions)
        self.load.check_limits(self.duration_s, self.cluster.max_run_bytes)
        for key, text in self._list_node_sets():
            try:
                self.resolve_nodes(text)
            except ValueError as error:
                raise ValueError(f"{key} = {text!r}: {error}") from None
        self.list_node_hardware()
        self.draw_schedule()
        for index, byzantine in enumerate(self.byzantine):
            if max(byzantine.sessions, default=0) >= self.load.session_count:
                raise ValueError(
                    f"byzantine[{index}].sessions = {list(byzantine.sessions)}: expected "
                    f"session ids from 0 to {self.load.session_count - 1}"
                )

    def compute_timing_seed(self) -> int:
        """Return the seed of the leader order and of the random delays."""
        if self.replicate == 0:
            return self.seed
        return int.from_bytes(hash_fields("replicate", self.seed, self.replicate)[:7])

    def select_advisor_seed(self) -> int:
        """A replicate has a new one, in a range that every library accepts."""
        if self.advisor.seed is not None:
            return self.advisor.seed
        return self.compute_timing_seed() % 2**31 if self.replicate else self.seed

    def resolve_nodes(self, text: str) -> tuple[int, ...]:
        """Return the sorted ids of a node set, or raise ValueError."""
        return self.build_node_sets().resolve(text)

    def build_node_sets(self) -> NodeSets:
        cluster, settings = self.cluster, self.network.resolve_settings()
        is_round_robin = not (settings.node_regions or settings.node_table.region)
        indexes = () if is_round_robin else settings.list_node_regions(cluster.node_count)
        return NodeSets(self.seed, cluster.node_count, cluster.get_f(), settings.regions, indexes)

    def draw_schedule(self) -> Schedule:
        """Return the faults and Byzantine windows of this seed, which all arms share."""
        return draw_schedule(self.faults, self.byzantine, self.build_node_sets(), self.duration_s)

    def list_byzantine_nodes(self) -> tuple[int, ...]:
        """Return the sorted ids of the nodes that are Byzantine at any time."""
        entries = self.draw_schedule().byzantine if self.byzantine else ()
        return tuple(sorted({node for entry in entries for node in entry.nodes}))

    def list_address_regions(self) -> list[int]:
        """Return the region index of each node, then of each session."""
        settings = self.network.resolve_settings()
        node_regions = settings.list_node_regions(self.cluster.node_count)
        return [*node_regions, *self.load.assign_session_regions(settings.regions)]

    def list_address_links(self) -> tuple[Link, ...]:
        """Return the link of each node, then of each session."""
        texts = [override.nodes for override in self.network.overrides]
        node_sets = self.build_node_sets().resolve_disjoint(texts, "network")
        address_count = self.cluster.node_count + self.load.session_count
        return list_links(self.network, address_count, node_sets)

    def has_ingress_fault(self) -> bool:
        return any(fault.direction != "egress" for fault in self.faults)

    def has_ingress_limit(self) -> bool:
        rates = (link.ingress_mbit_per_s for link in self.list_address_links())
        return self.has_ingress_fault() or min(rates) < inf

    def list_data_urls(self) -> list[str]:
        urls = self.load.rate_file, self.network.round_trip_file, self.network.node_file
        return list(filter(None, urls))

    def list_node_hardware(self) -> list[NodeHardware]:
        hardware = self.hardware
        default = NodeHardware(hardware.disk, hardware.clock_drift_ppm)
        factors = self.network.resolve_settings().node_table.cpu_time_factor
        result = [replace(default, cpu_time_factor=factor or 1.0) for factor in factors]
        result = result or [default] * self.cluster.node_count
        texts = [override.nodes for override in hardware.overrides]
        node_sets = self.build_node_sets().resolve_disjoint(texts, "hardware")
        for index, (override, nodes) in enumerate(zip(hardware.overrides, node_sets, strict=True)):
            try:
                changes = {
                    old: old.apply_override(override) for old in {result[node] for node in nodes}
                }
            except ValueError as error:
                raise ValueError(f"hardware.overrides[{index}]: {error}") from None
            for node in nodes:
                result[node] = changes[result[node]]
        return result

    def describe_simulated_hardware(self) -> str | None:
        """Return a warning for a live run if the nodes' configured hardware differs."""
        default = NodeHardware(self.hardware.disk, self.hardware.clock_drift_ppm)
        count = sum(node != default for node in self.list_node_hardware())
        if not count:
            return None
        return (
            f"live nodes have real hardware: the cpu_time_factor, disk or clock of {count} nodes "
            "in hardware.overrides or network.node_file was not applied"
        )

    def compute_max_drift_ppm(self) -> int:
        """Return the bound on any simulated clock's deviation from the true rate."""
        nodes = self.list_node_hardware()
        return max(node.clock_drift_ppm + abs(node.clock_bias_ppm) for node in nodes)

    def list_simulated_hosts(self) -> tuple[int, ...]:
        """Return each node's host index, or nothing if each has its own host."""
        if self.hardware.host_count is None:
            return ()
        ranges = split_nodes(self.cluster.node_count, [1] * self.hardware.host_count)
        return tuple(index for index, nodes in enumerate(filter(None, ranges)) for _ in nodes)

    def _list_node_sets(self) -> Iterator[tuple[str, str]]:
        for name in ("network", "hardware"):
            for index, override in enumerate(getattr(self, name).overrides):
                yield f"{name}.overrides[{index}].nodes", override.nodes
        yield from self.advisor.iterate_node_sets()
        for index, fault in enumerate(self.faults):
            if fault.nodes != LEADER:
                yield f"faults[{index}].nodes", fault.nodes
            yield from ((f"faults[{index}].groups", group) for group in fault.groups)
        for index, byzantine in enumerate(self.byzantine):
            yield f"byzantine[{index}].nodes", byzantine.nodes
            yield from ((f"byzantine[{index}].groups", group) for group in byzantine.groups)
            if byzantine.targets is not None:
                yield f"byzantine[{index}].targets", byzantine.targets


def build_control_spec(spec: ExperimentSpec) -> ExperimentSpec:
    """Return `spec` with no advisor, and with defaults for the keys that then have no effect.

    Experiments whose control specifications are equal can share one control run.
    """
    default = GuardSpec()
    guard = replace(spec.guard, **{key: getattr(default, key) for key in ADVICE_KEYS})
    if spec.plugins.baseline is None:  # a plug-in's timeout is clamped, and it reads the alarm
        min_timeout_ms = min(default.timeout_envelope_ms[0], spec.cluster.base_timeout_ms)
        envelope_ms = min_timeout_ms, guard.timeout_envelope_ms[1]
        guard = replace(guard, timeout_envelope_ms=envelope_ms, max_pending_age_ms=None)
    return replace(spec, name="control", advisor=AdvisorSpec(kind="none"), guard=guard)


def build_round_model(spec: ExperimentSpec) -> RoundModel:
    network = spec.network.resolve_settings()
    return RoundModel(
        node_count=spec.cluster.node_count,
        bytes_per_s=min(link.min_bytes_per_s for link in spec.list_address_links()),
        round_trip_ms=network.get_longest_round_trip_ms(),
        congestion_control=network.congestion_control,
        loss_fraction=network.loss_fraction,
        retransmit_timeout_ms=network.retransmit_timeout_ms,
        cpu=spec.hardware.cpu,
        cpu_time_factor=max(node.cpu_time_factor for node in spec.list_node_hardware()),
    )


def compute_max_admitted_bytes(spec: ExperimentSpec) -> int:
    """Return the largest request that a standing cluster admits.

    Its round fits into the largest timeout. Any request within the capacity condition is admitted.
    """
    model, timeout_ms = build_round_model(spec), spec.guard.get_baseline_max_timeout_ms()
    transfer_ms = min(timeout_ms * 2 / 3, timeout_ms * 5 / 6 - model.estimate_empty_round_ms())
    return max(model.find_max_payload_bytes(transfer_ms), MIN_RELAYED_BYTES)


def build_cluster_config(
    spec: ExperimentSpec, cluster_id: bytes | None = None, host_indexes: tuple[int, ...] = ()
) -> ClusterConfig:
    """`cluster_id` defaults to a digest of the seed; `host_indexes`, by node, to a single host."""
    cluster = spec.cluster
    network = spec.network.resolve_settings()
    regions = network.list_node_regions(cluster.node_count)
    zones = assign_relay_zones(regions, network.round_trip_ms)
    locations = tuple(
        (zones[node], host_indexes[node] if host_indexes else 0)
        for node in range(cluster.node_count)
    )
    links, used_regions = spec.list_address_links()[: cluster.node_count + 1], set(regions)
    rates = [link.min_bytes_per_s for link in links]  # the last is that of the sessions
    broadcast_rate = round(min(link.bandwidth_mbit_per_s for link in links) * BYTES_PER_MEGABIT)
    round_trip_ms = max(network.round_trip_ms[a][b] for a in used_regions for b in used_regions)
    model, timeout_ms = build_round_model(spec), spec.guard.get_baseline_max_timeout_ms()
    capacity_bytes = model.find_capacity_bytes(timeout_ms)
    config = ClusterConfig(
        cluster_id=cluster_id or hash_fields("cluster", spec.seed),
        seed=spec.compute_timing_seed(),
        node_count=cluster.node_count,
        f=cluster.get_f(),
        session_count=spec.load.session_count,
        round_interval_us=cluster.min_round_interval_ms * 1000,
        base_timeout_us=cluster.base_timeout_ms * 1000,
        max_timeout_us=spec.guard.timeout_envelope_ms[1] * 1000,
        locations=locations if len(set(locations)) > 1 else (),
        max_run_command_count=min(MAX_REQUEST_COMMAND_COUNT, spec.guard.batch_limit_envelope[0]),
        max_run_bytes=cluster.max_run_bytes,
        max_block_bytes=cluster.max_block_bytes,
        mempool_bytes=cluster.mempool_bytes,
        snapshot_interval_bytes=cluster.snapshot_interval_bytes,
        snapshot_interval_block_count=cluster.snapshot_interval_block_count,
        fetch_delay_us=cluster.fetch_delay_ms * 1000,
        relay_bytes_per_s=cluster.relay_bytes_per_s,
        direct_broadcast_bytes=cluster.direct_broadcast_bytes,
        min_striped_bytes=cluster.min_striped_bytes,
        egress_bytes_per_s=min(rates),
        broadcast_bytes_per_s=broadcast_rate if min(rates) < broadcast_rate else None,
        node_bytes_per_s=tuple(rates[:-1]) if len(set(rates)) > 1 else (),
        max_round_trip_us=round(1000 * round_trip_ms),
        congestion_control=network.congestion_control,
        max_initial_window_bytes=None
        if network.congestion_control == "none"
        else max(capacity_bytes, MIN_RELAYED_BYTES),
        preload=spec.load.build_preload(),
        max_value_bytes=max(size.size_bytes for size in spec.load.list_command_sizes()),
        has_leader_reputation=cluster.leader_schedule == "reputation",
        protocol=cluster.protocol,
    )
    weights = spec.load.get_region_weights(network.regions)
    delays_us = compute_leader_delays_us(network, weights, config.node_count, config.quorum)
    return replace(config, leader_delays_us=delays_us)
