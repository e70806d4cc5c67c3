"""The combined effect of the faults that are active at one instant."""

import copy
from bisect import bisect_left
from collections.abc import Iterable
from operator import attrgetter
from typing import Literal

import numpy as np
from msgspec import Struct

from gact.arrays import FloatArray
from gact.faults import links
from gact.spec.faults import FaultSpec
from gact.units import BYTES_PER_MEGABIT


class ActiveFault(Struct, frozen=True):
    """One occurrence of a fault, with its node sets resolved."""

    index: int  # unique within the run
    spec: FaultSpec
    nodes: tuple[int, ...]  # ascending; with `groups`, their union
    groups: tuple[tuple[int, ...], ...]
    start_us: int
    end_us: int  # may lie beyond the end of the run
    spec_index: int = 0  # in `[[faults]]`


class LinkFault(Struct, frozen=True, gc=False):
    """What faults add to the configured network, in one direction."""

    is_blocked: bool = False
    delay_us: int = 0
    jitter_us: int = 0
    loss_fraction: float = 0.0
    end_us: int = 0  # of the last of the faults that add a delay or a loss


NO_LINK_FAULT = LinkFault()
_NO_LINK_ROWS = np.zeros((0, links.COLUMN_COUNT))
_NO_THROTTLES = np.zeros((0, 2))


class FaultConditions:
    """Immutable. Overlapping faults combine: delays add up and the lowest bandwidth holds."""

    def __init__(self, faults: Iterable[ActiveFault] = ()) -> None:
        self.faults: tuple[ActiveFault, ...] = ()  # by ascending index
        self._down_counts: dict[int, int] = {}
        self._pause_counts: dict[int, int] = {}
        self._full_disk_counts: dict[int, int] = {}
        self._link_rows: dict[int, FloatArray] = {}
        self.fsync_delay_us: dict[int, int] = {}
        self.cpu_time_factors: dict[int, float] = {}
        self.throttles: dict[str, dict[int, FloatArray]] = {"egress": {}, "ingress": {}}
        for fault in faults:
            self._change_fault(fault, is_start=True)

    @property
    def down_nodes(self) -> frozenset[int]:
        return frozenset(self._down_counts)

    @property
    def paused_nodes(self) -> frozenset[int]:
        return frozenset(self._pause_counts)

    @property
    def full_disk_nodes(self) -> frozenset[int]:
        """Writes fail with ENOSPC, which stops the node. It is restarted when the fault ends."""
        return frozenset(self._full_disk_counts)

    @property
    def has_link_faults(self) -> bool:
        return bool(self._link_rows)

    def get_link_fault(self, source: int, destination: int) -> LinkFault:
        """Return the fault between two addresses. A session is never in a fault's `nodes`."""
        if source == destination or not self.has_link_faults:
            return NO_LINK_FAULT
        first, second = self.get_link_rows(source), self.get_link_rows(destination)
        return LinkFault(*links.combine_link_faults(first, len(first), second, len(second)))

    def get_link_rows(self, address: int) -> FloatArray:
        return self._link_rows.get(address, _NO_LINK_ROWS)

    def list_throttles(
        self, direction: Literal["egress", "ingress"], address: int
    ) -> list[list[float]]:
        """Return the bytes per µs and the end time of each bandwidth fault, slowest first."""
        return list(self.throttles[direction].get(address, _NO_THROTTLES).tolist())

    def apply_change(self, fault: ActiveFault, is_start: bool) -> "FaultConditions":
        """Return the conditions after the fault's start or end. No other fault is evaluated."""
        result = copy.copy(self)
        result._change_fault(fault, is_start)
        return result

    def _change_fault(self, fault: ActiveFault, is_start: bool) -> None:
        """Replace each container that changes, because earlier conditions share it."""
        faults, index = self.faults, bisect_left(self.faults, fault.index, key=attrgetter("index"))
        self.faults = faults[:index] + (fault,) * is_start + faults[index + (not is_start) :]
        sign = 1 if is_start else -1
        match fault.spec.kind:
            case "crash" | "power_loss":
                self._down_counts = _add_amount(self._down_counts, fault, sign)
            case "pause":
                self._pause_counts = _add_amount(self._pause_counts, fault, sign)
            case "full_disk":
                self._full_disk_counts = _add_amount(self._full_disk_counts, fault, sign)
            case "slow_disk":
                delay_us = sign * round(fault.spec.delay_ms * 1000)
                self.fsync_delay_us = _add_amount(self.fsync_delay_us, fault, delay_us)
            case "slow_cpu":
                self.cpu_time_factors = _list_cpu_time_factors(self.faults)
            case "bandwidth":
                self.throttles = self.throttles | {
                    direction: _change_throttles(by_node, fault, is_start)
                    for direction, by_node in self.throttles.items()
                    if fault.spec.direction in (direction, "both")
                }
            case _:
                self._link_rows = _change_link_rows(self._link_rows, fault, is_start)


def _add_amount(totals: dict[int, int], fault: ActiveFault, amount: int) -> dict[int, int]:
    totals = totals | {node: totals.get(node, 0) + amount for node in fault.nodes}
    return {node: total for node, total in totals.items() if total}


def _list_cpu_time_factors(faults: Iterable[ActiveFault]) -> dict[int, float]:
    """Return the highest factor of each node that has one."""
    slowdowns = [fault for fault in faults if fault.spec.kind == "slow_cpu"]
    slowdowns.sort(key=attrgetter("spec.cpu_time_factor"))
    return {node: fault.spec.cpu_time_factor for fault in slowdowns for node in fault.nodes}


def _change_throttles(
    by_node: dict[int, FloatArray], fault: ActiveFault, is_start: bool
) -> dict[int, FloatArray]:
    rate = fault.spec.bandwidth_mbit_per_s * BYTES_PER_MEGABIT / 1e6
    result = by_node.copy()
    for node in fault.nodes:
        rows = result.pop(node, _NO_THROTTLES)
        first, last = rows[:, 0].searchsorted(rate), rows[:, 0].searchsorted(rate, "right")
        index = first + rows[first:last, 1].searchsorted(fault.end_us)
        if is_start:
            result[node] = np.insert(rows, index, (rate, fault.end_us), axis=0)
        elif len(rows) > 1:
            result[node] = np.delete(rows, index, axis=0)
    return result


def _change_link_rows(
    by_node: dict[int, FloatArray], fault: ActiveFault, is_start: bool
) -> dict[int, FloatArray]:
    spec, row, result = fault.spec, np.zeros(links.COLUMN_COUNT), by_node.copy()
    row[links.FAULT_INDEX], row[links.IS_ONE_WAY] = fault.index, spec.one_way
    row[links.END_US] = fault.end_us
    if spec.kind == "partition":
        row[links.PARTITION] = links.SEPARATES_GROUPS if spec.groups else links.ISOLATES_NODES
    elif spec.kind == "latency":
        row[links.DELAY_MS], row[links.JITTER_MS] = spec.delay_ms, spec.jitter_ms
    else:
        row[links.LOSS_FRACTION] = spec.loss_fraction
    groups = enumerate(fault.groups or (fault.nodes,))
    changed: dict[tuple[int, int], FloatArray] = {}  # nodes with the same faults share their rows
    for node, group_index in {node: index for index, group in groups for node in group}.items():
        rows = result.pop(node, _NO_LINK_ROWS)
        if (key := (id(rows), group_index)) not in changed:
            row[links.GROUP], index = (
                group_index,
                rows[:, links.FAULT_INDEX].searchsorted(fault.index),
            )
            changed[key] = np.vstack(
                (rows[:index], *[row] * is_start, rows[index + (not is_start) :])
            )
        if len(changed[key]):
            result[node] = changed[key]
    return result
