"""The specifications that are one step simpler than a given one, largest steps first."""

from collections.abc import Callable, Iterator
from functools import partial
from math import ceil
from typing import Any, TypeVar, get_args

from msgspec import Struct
from msgspec.structs import asdict

from gact.spec.advisor import AdvisorSpec, HintField, PhaseSpec
from gact.spec.experiment import ExperimentSpec
from gact.spec.faults import LEADER, ByzantineSpec, FaultSpec
from gact.spec.hardware import HardwareSpec
from gact.spec.network import NetworkSpec
from gact.spec.node_sets import format_node_set
from gact.spec.schema import validate_table

_MIN_WINDOW_S = 0.5
_Item = TypeVar("_Item")
_Section = TypeVar("_Section", bound=Struct)
_Changes = dict[str, Any]


def count_events(spec: ExperimentSpec) -> int:
    """Count the faults, the Byzantine behaviors and the phases of advice."""
    has_preset = spec.advisor.kind not in ("none", "scripted")
    return len(spec.faults) + len(spec.byzantine) + len(spec.advisor.phases) + has_preset


def describe_size(spec: ExperimentSpec) -> str:
    events = "1 event" if count_events(spec) == 1 else f"{count_events(spec)} events"
    return f"{events}, {spec.cluster.node_count} nodes, {spec.duration_s:g} s"


def list_reductions(spec: ExperimentSpec) -> list[ExperimentSpec]:
    return list(_apply_changes(spec, _list_experiment_changes(spec)))


def _apply_changes(section: _Section, candidates: Iterator[_Changes]) -> Iterator[_Section]:
    for changes in candidates:
        try:
            changed = type(section)(**asdict(section) | changes)
            validate_table(changed, section)
        except ValueError:
            continue  # for example, a node id that the smaller cluster lacks
        if changed != section:
            yield changed


def _list_experiment_changes(spec: ExperimentSpec) -> Iterator[_Changes]:
    # In a shorter run, advice that is harmful by itself may need the faults to show any harm.
    yield {"faults": (), "byzantine": ()}
    for fraction in (0.25, 0.5, 0.8):
        yield {"duration_s": min(spec.duration_s, float(ceil(spec.duration_s * fraction)))}
    node_counts = [count for count in (4, 7, 16, 31, 100) if count < spec.cluster.node_count]
    cluster_changes = ({"node_count": count, "f": None} for count in node_counts)
    for cluster in _apply_changes(spec.cluster, cluster_changes):
        for smaller in _apply_changes(spec, iter([{"cluster": cluster}])):
            # Explicit ids could exceed the smaller f, and then fail for a trivial reason.
            if _count_faulty_nodes(smaller) <= cluster.get_f():
                yield {"cluster": cluster}
    yield {"advisor": AdvisorSpec(kind="none")}
    yield from ({"faults": faults} for faults in _list_removals(spec.faults))
    yield from ({"byzantine": entries} for entries in _list_removals(spec.byzantine))
    for advisor in _apply_changes(spec.advisor, _list_advisor_changes(spec)):
        yield {"advisor": advisor}
    yield {"network": NetworkSpec()}
    yield {"hardware": HardwareSpec()}
    list_changes = partial(_list_event_changes, spec)
    yield from ({"faults": faults} for faults in _list_edits(spec.faults, list_changes))
    yield from ({"byzantine": entries} for entries in _list_edits(spec.byzantine, list_changes))


def _count_faulty_nodes(spec: ExperimentSpec) -> int:
    node_sets = [fault.nodes for fault in spec.faults if fault.nodes != LEADER]
    return len(set(spec.list_byzantine_nodes()).union(*map(spec.resolve_nodes, node_sets)))


def _list_advisor_changes(spec: ExperimentSpec) -> Iterator[_Changes]:
    advisor = spec.advisor
    yield from ({"phases": phases} for phases in _list_removals(advisor.phases))
    if advisor.kind == "recorded":
        yield from ({"fields": fields} for fields in _list_removals(advisor.fields))
        yield from _list_event_changes(spec, advisor)
    edits = _list_edits(advisor.phases, partial(_list_event_changes, spec))
    yield from ({"phases": phases} for phases in edits)


def _list_event_changes(
    spec: ExperimentSpec, event: FaultSpec | ByzantineSpec | PhaseSpec | AdvisorSpec
) -> Iterator[_Changes]:
    if isinstance(event, PhaseSpec):
        yield from ({field: None} for field in get_args(HintField))
    if event.nodes != LEADER and len(nodes := spec.resolve_nodes(event.nodes)) > 1:
        for remaining in _list_removals(nodes, max_part_count=4):
            if remaining:
                yield {"nodes": format_node_set(remaining)}
    start_s, end_s = event.window_s
    length_s = min(end_s, spec.duration_s) - start_s
    for cut_s in (length_s / 2, length_s / 5):
        if cut_s >= _MIN_WINDOW_S:
            yield {"window_s": (start_s, round(start_s + length_s - cut_s, 3))}
            yield {"window_s": (round(start_s + cut_s, 3), end_s)}


def _list_removals(
    items: tuple[_Item, ...], max_part_count: int | None = None
) -> Iterator[tuple[_Item, ...]]:
    """Remove all items, then each half, each quarter and so on."""
    size = len(items)
    while size and (max_part_count is None or len(items) // size <= max_part_count):
        for start in range(0, len(items), size):
            yield items[:start] + items[start + size :]
        size //= 2


def _list_edits(
    items: tuple[_Section, ...], list_changes: Callable[[_Section], Iterator[_Changes]]
) -> Iterator[tuple[_Section, ...]]:
    for index, item in enumerate(items):
        for changed in _apply_changes(item, list_changes(item)):
            yield (*items[:index], changed, *items[index + 1 :])
