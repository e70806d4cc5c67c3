"""Scales an experiment down to fewer nodes and less load, with the same shares of faulty nodes."""

import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import TypeVar

from msgspec.structs import replace

from gact.core.hint_fields import NODE_LIST_FIELDS
from gact.spec.advisor import PhaseSpec
from gact.spec.experiment import ExperimentSpec
from gact.spec.faults import ByzantineSpec, FaultSpec
from gact.spec.hardware import OverrideSpec
from gact.spec.network import LinkOverrideSpec
from gact.spec.node_sets import format_node_set
from gact.spec.schema import validate_table

_MIN_NODE_COUNT = 4
_RATE_DIVISORS = 4, 16, 64
_ID_TERM = re.compile(r"[0-9\s/-]+")
_DRAWN_TERM = re.compile(r"random:\s*([0-9]+)")
_EntryT = TypeVar("_EntryT", FaultSpec, ByzantineSpec, PhaseSpec, OverrideSpec, LinkOverrideSpec)


def iterate_sizes(spec: ExperimentSpec) -> Iterator[ExperimentSpec]:
    """Yield `spec`, then each valid one with a third fewer nodes, and then with less load."""
    yield (smallest := spec)
    node_count = spec.cluster.node_count
    while node_count > _MIN_NODE_COUNT:
        node_count = max(_MIN_NODE_COUNT, 3 * (2 * node_count // 9) + 1)
        with suppress(ValueError):  # such as a table of nodes
            yield (smallest := scale_cluster(spec, node_count))
    for divisor in _RATE_DIVISORS:
        load = replace(spec.load, rate_per_s=spec.load.rate_per_s / divisor)
        yield replace(smallest, load=load)


def describe_size(spec: ExperimentSpec) -> str:
    return f"{spec.cluster.node_count:,} nodes at {spec.load.rate_per_s:,.0f} commands/s"


def scale_cluster(spec: ExperimentSpec, node_count: int) -> ExperimentSpec:
    """Relative node sets stay as they are. Raise ValueError if the result is invalid."""
    scaler = _Scaler(spec, node_count)
    scale_entries = scaler.scale_entries
    f = spec.cluster.f and min(scaler.scale_count(spec.cluster.f), (node_count - 1) // 3)
    result = replace(
        spec,
        cluster=replace(spec.cluster, node_count=node_count, f=f),
        network=replace(spec.network, overrides=scale_entries(spec.network.overrides)),
        hardware=replace(spec.hardware, overrides=scale_entries(spec.hardware.overrides)),
        advisor=replace(spec.advisor, phases=scale_entries(spec.advisor.phases)),
        faults=scale_entries(spec.faults),
        byzantine=scale_entries(spec.byzantine),
    )
    validate_table(result)
    return result


class _Scaler:
    def __init__(self, spec: ExperimentSpec, node_count: int) -> None:
        self._spec, self._node_count = spec, node_count

    def scale_count(self, count: int) -> int:
        return max(1, count * self._node_count // self._spec.cluster.node_count)

    def scale_entries(self, entries: Sequence[_EntryT]) -> tuple[_EntryT, ...]:
        return tuple(replace(entry, **dict(self._iterate_changes(entry))) for entry in entries)

    def _iterate_changes(self, entry: _EntryT) -> Iterator[tuple[str, object]]:
        yield "nodes", self._scale_node_set(entry.nodes)
        if groups := getattr(entry, "groups", None):
            yield "groups", tuple(map(self._scale_node_set, groups))
        if targets := getattr(entry, "targets", None):
            yield "targets", self._scale_node_set(targets)
        if count := getattr(entry, "rolling_node_count", None):
            yield "rolling_node_count", self.scale_count(count)
        for row in NODE_LIST_FIELDS:
            if isinstance(nodes := getattr(entry, row.name, None), tuple):
                yield row.name, tuple(self._scale_ids(nodes))

    def _scale_node_set(self, text: str) -> str:
        terms = [term.strip() for term in text.split(",")]
        others = [term for term in terms if not _ID_TERM.fullmatch(term)]
        scaled = [
            f"random:{self.scale_count(int(match[1]))}"
            if (match := _DRAWN_TERM.fullmatch(term))
            else term
            for term in others
        ]
        if id_terms := [term for term in terms if term not in others]:
            nodes = self._spec.resolve_nodes(",".join(id_terms))
            scaled.append(format_node_set(self._scale_ids(nodes)))
        return ",".join(scaled)

    def _scale_ids(self, nodes: Sequence[int]) -> list[int]:
        """A single id stays if it can, because an external advisor may name it too."""
        if len(nodes) == 1 and nodes[0] < self._node_count:
            return list(nodes)
        scaled = (node * self._node_count // self._spec.cluster.node_count for node in nodes)
        return list(dict.fromkeys(scaled))[: self.scale_count(len(nodes))]
