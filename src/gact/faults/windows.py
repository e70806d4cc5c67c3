"""The scheduled times of an experiment's disturbances: faults, Byzantine behavior and bursts."""

from collections.abc import Iterator
from typing import TypeVar

from msgspec.structs import replace

from gact.spec.experiment import ExperimentSpec
from gact.spec.faults import ByzantineSpec, FaultSpec
from gact.spec.node_sets import format_node_set

_EntryT = TypeVar("_EntryT", FaultSpec, ByzantineSpec)


def iterate_single_faults(spec: ExperimentSpec) -> Iterator[FaultSpec]:
    """Yield each drawn window, by its start, as an entry that depends on no seed."""
    for item in sorted(spec.draw_schedule().faults, key=lambda item: item.window_s[0]):
        fault = replace(_fix_entry(item.spec, item.window_s, item.groups), rolling_interval_s=None)
        if fault.groups or fault.targets_leader:
            yield fault
        elif item.nodes:
            is_plain = item.spec.rolling_interval_s is None and "random:" not in fault.nodes
            yield fault if is_plain else replace(fault, nodes=format_node_set(item.nodes))


def iterate_single_behaviors(spec: ExperimentSpec) -> Iterator[ByzantineSpec]:
    """Yield each drawn Byzantine window as an entry that depends on no seed."""
    for entry in spec.draw_schedule().byzantine:
        for window_s in entry.windows_s:
            item = _fix_entry(entry.spec, window_s, entry.groups)
            yield replace(
                item,
                nodes=_fix_node_set(item.nodes, entry.nodes),
                targets=item.targets and _fix_node_set(item.targets, entry.targets or ()),
            )


def iterate_disturbed_windows_s(spec: ExperimentSpec) -> Iterator[tuple[float, float]]:
    """Use the scheduled times: those in a live run's manifest differ between the arms."""
    schedule = spec.draw_schedule()
    yield from sorted(fault.window_s for fault in schedule.faults)
    yield from (window_s for entry in schedule.byzantine for window_s in entry.windows_s)
    yield from spec.load.list_burst_windows_s(spec.duration_s)


def _fix_entry(
    entry: _EntryT, window_s: tuple[float, float], groups: tuple[tuple[int, ...], ...]
) -> _EntryT:
    return replace(
        entry,
        window_s=(round(window_s[0], 6), min(round(window_s[1], 6), FaultSpec().window_s[1])),
        groups=tuple(map(_fix_node_set, entry.groups, groups)),
        start_jitter_s=0.0,
        period_s=None,
        probability=1.0,
    )


def _fix_node_set(text: str, nodes: tuple[int, ...]) -> str:
    return format_node_set(nodes) if nodes and "random:" in text else text
