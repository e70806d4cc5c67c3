"""Resolves a `SelectionSpec` against one observation."""

from collections.abc import Iterable

import numpy as np

from gact.advisors.calls.report_kernels import IS_BASELINE
from gact.advisors.context import AdvisorContext
from gact.advisors.observation import Observation
from gact.arrays import BoolArray
from gact.crypto.bitmaps import unpack_bitmap
from gact.faults.windows import iterate_single_faults
from gact.spec.advisor import NodePool, SelectionSpec
from gact.spec.experiment import ExperimentSpec


def mark_slow_and_fast_nodes(spec: ExperimentSpec) -> tuple[BoolArray, BoolArray]:
    """A slow node has the worst of unequal links or processors. A fast one has the best of both."""
    links = spec.list_address_links()[: spec.cluster.node_count]
    rates = [link.min_bytes_per_s for link in links]
    speeds = np.array([rates, [1 / node.cpu_time_factor for node in spec.list_node_hardware()]])
    is_best = speeds == speeds.max(axis=1, keepdims=True)
    is_worst = speeds == speeds.min(axis=1, keepdims=True)
    return np.logical_or(*(is_worst & ~is_best)), np.logical_and(*is_best)


class NodeSelector:
    def __init__(self, spec: ExperimentSpec, context: AdvisorContext) -> None:
        self._context = context
        self._network = spec.network.resolve_settings()
        self._node_regions = np.array(context.node_regions)
        self._is_byzantine = self._mark_nodes(context.byzantine_nodes)
        self._is_slow, self._is_fast = mark_slow_and_fast_nodes(spec)
        self._fault_targets = [
            (*fault.window_s, spec.resolve_nodes((*fault.groups, fault.nodes)[0]))
            for fault in iterate_single_faults(spec)
            if not fault.targets_leader
        ]

    def list_pool(
        self, selection: SelectionSpec, observation: Observation, fault_margin_s: float
    ) -> list[int]:
        (nodes,) = self._mark_pool(selection.pool, observation, fault_margin_s).nonzero()
        if selection.near_region is not None:
            region = self._network.regions.index(selection.near_region)
            distances_ms = np.take(self._network.round_trip_ms[region], self._node_regions[nodes])
            nodes = nodes[distances_ms.argsort(kind="stable")]
        return list(nodes.tolist())

    def take_nodes(
        self,
        selection: SelectionSpec,
        pool: list[int],
        observation: Observation,
        call_index: int,
        max_count: int,
    ) -> tuple[int, ...]:
        context, count = self._context, selection.count or max_count
        if isinstance(count, str):
            live_count = int.from_bytes(observation.live_nodes).bit_count()
            count = {
                "blocking": max(1, live_count - context.quorum + 1),
                "f": context.f,
                "majority": context.node_count // 2 + 1,
                "quorum": context.quorum,
            }[count]
        count, start = min(count, max_count), 0
        if pool and selection.rotation_round_count:
            start = call_index // selection.rotation_round_count * count % len(pool)
        return tuple(pool[start:] + pool[:start])[:count]

    def _mark_pool(self, pool: NodePool, observation: Observation, margin_s: float) -> BoolArray:
        is_live = unpack_bitmap(observation.live_nodes, self._context.node_count)
        match pool:
            case "all":
                return np.ones_like(is_live)
            case "correct":
                return is_live & ~self._is_byzantine
            case "byzantine":
                return self._is_byzantine
            case "unresponsive":
                return ~is_live
            case "fault-targets":
                return self._mark_nodes(
                    node
                    for start_s, end_s, nodes in self._fault_targets
                    if start_s - margin_s <= observation.time_us / 1e6 < end_s
                    for node in nodes
                )
            case "advised" | "baseline":
                has_mode: BoolArray = observation.nodes.table[IS_BASELINE] == (pool == "baseline")
                return is_live & has_mode
            case "leader":
                return self._mark_nodes([observation.leader])
            case "recent-leaders":
                return self._mark_nodes(observation.recent_leaders)
            case "slow" | "fast":
                return is_live & (self._is_slow if pool == "slow" else self._is_fast)
            case "non-voters":
                return is_live & ~unpack_bitmap(observation.voters, len(is_live))

    def _mark_nodes(self, nodes: Iterable[int]) -> BoolArray:
        marks = np.zeros(self._context.node_count, np.bool_)
        marks[[node for node in nodes if 0 <= node < len(marks)]] = True
        return marks
