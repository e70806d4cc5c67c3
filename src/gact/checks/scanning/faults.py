"""Which nodes were faulty at which times, going by the manifest."""

from bisect import bisect_right
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from gact.checks.scanning.delays import get_end_us, list_completion_times_us
from gact.evidence.entries import Start
from gact.evidence.manifest import ByzantineRecord, FaultRecord, Manifest
from gact.spec.experiment import ExperimentSpec
from gact.units import convert_to_us

STOPPING_KINDS = ("crash", "power_loss", "pause", "full_disk", "partition")
_NON_VOTING_BEHAVIORS = ("silent", "invalid-signature")
_INTACT_DISKS = ("intact", "torn_tail")


class Interval(NamedTuple):
    start_us: int
    end_us: int
    nodes: frozenset[int]  # faulty in the interval


class NodeIntervals:
    """Each node's union of the intervals that have it."""

    def __init__(self, intervals: Iterable[Interval]) -> None:
        self._bounds_us: dict[int, list[int]] = defaultdict(list)  # a start, its end, and so on
        for start_us, end_us, nodes in sorted(intervals, key=lambda item: item.start_us):
            for node in nodes:
                bounds_us = self._bounds_us[node]
                if bounds_us and start_us <= bounds_us[-1]:
                    bounds_us[-1] = max(bounds_us[-1], end_us)
                else:
                    bounds_us += start_us, end_us

    def iterate_intervals(self, node: int, after_us: int) -> Iterator[tuple[int, int]]:
        """Yield the start and the end of those that end after `after_us`, in order."""
        bounds_us = self._bounds_us[node]
        for index in range(bisect_right(bounds_us, after_us) & ~1, len(bounds_us), 2):
            yield bounds_us[index], bounds_us[index + 1]


def list_rollbacks(faults: Iterable[FaultRecord]) -> list[FaultRecord]:
    """Return the faults after which a disk lacks synced data."""
    return [fault for fault in faults if fault.restart_disk not in _INTACT_DISKS]


class RollbackTracker:
    """Matches each node's starts with the injected faults that changed its disk."""

    def __init__(self, manifest: Manifest) -> None:
        self._pending: dict[int, deque[FaultRecord]] = defaultdict(deque)
        for fault in sorted(list_rollbacks(manifest.faults), key=lambda item: item.start_us):
            for node in fault.nodes:
                self._pending[node].append(fault)

    def record_start(self, node: int, start: Start, time_us: int) -> list[FaultRecord]:
        """Return the rollbacks of the node since its previous start.

        A live fault's record begins before the kill, so an intact start early in it may precede
        the rollback. Only then does the fault apply to the next start too.
        """
        pending, faults = self._pending[node], []
        while pending and pending[0].start_us <= time_us:
            faults.append(pending.popleft())
        if start.disk_status == "intact":
            pending.extendleft(
                fault
                for fault in reversed(faults)
                if fault.end_us is None or 2 * time_us < fault.start_us + fault.end_us
            )
        return faults


def is_undetectable(manifest: Manifest, rollback: FaultRecord) -> bool:
    """Whether the node keeps no record that is newer than its rolled-back data directory."""
    return manifest.spec.faults[rollback.index].rollback_signing_record


def get_affected_nodes(spec: ExperimentSpec, fault: FaultRecord) -> frozenset[int]:
    """A partition affects all of its sides but the largest."""
    if fault.kind != "partition":
        return frozenset(fault.nodes)
    return frozenset().union(*sorted(_list_sides(spec, fault), key=len)[:-1])


def _list_sides(spec: ExperimentSpec, fault: FaultRecord) -> list[frozenset[int]]:
    """A node on no side of the partition keeps all its links."""
    nodes = frozenset(fault.nodes)
    groups = list(map(frozenset, spec.draw_schedule().fault_groups[fault.index]))
    # A node that several groups list belongs to the last of them.
    sides = [group.difference(*groups[index:]) for index, group in enumerate(groups, 1)]
    return sides or [nodes, frozenset(range(spec.cluster.node_count)) - nodes]


def build_interval(manifest: Manifest, fault: FaultRecord) -> Interval:
    end_us = get_end_us(manifest, fault)
    return Interval(fault.start_us, end_us, get_affected_nodes(manifest.spec, fault))


def has_effect(spec: ExperimentSpec, fault: FaultRecord) -> bool:
    """Whether the scheduled `fault` hit a node, or separated two groups."""
    return bool(get_affected_nodes(spec, fault) if spec.faults[fault.index].groups else fault.nodes)


def list_impairments(manifest: Manifest, is_for_clients: bool) -> list[Interval]:
    """Return the interval in which each fault excuses a lack of commits, or of acknowledgements.

    A message or an fsync that starts in the window is delayed in full.
    """
    build = _build_client_interval if is_for_clients else build_interval
    return [
        build(manifest, fault)._replace(end_us=end_us)
        for fault, end_us in zip(manifest.faults, list_completion_times_us(manifest), strict=True)
    ]


def _build_client_interval(manifest: Manifest, fault: FaultRecord) -> Interval:
    """A partition without groups cuts its nodes off from the clients, even the larger side."""
    interval = build_interval(manifest, fault)
    if fault.kind == "partition" and not manifest.spec.faults[fault.index].groups:
        return interval._replace(nodes=frozenset(fault.nodes))
    return interval


def split_intervals(intervals: list[Interval], end_us: int) -> list[Interval]:
    """Split the time up to `end_us` at each boundary. Overlaps get the union of the nodes."""
    changes: dict[int, Counter[int]] = defaultdict(Counter)  # by time and node
    for item in intervals:
        changes[max(0, item.start_us)].update(item.nodes)
        changes[max(0, item.start_us, item.end_us)].subtract(item.nodes)
    boundaries = {time_us for time_us in changes if time_us < end_us}
    counts: Counter[int] = Counter()
    parts = []
    for start_us, stop_us in pairwise(sorted(boundaries | {0, end_us})):
        counts += changes[start_us]
        parts.append(Interval(start_us, stop_us, frozenset(counts)))
    return parts


def list_untrusted_intervals(
    manifest: Manifest,
    rejoin_times_us: dict[int, list[int]],
    rollbacks: list[FaultRecord] | None = None,
) -> list[Interval]:
    """A node is Byzantine from its window's start on, and rolled back until it has rejoined.

    `rollbacks` defaults to all of the run's.
    """
    end_us = manifest.end_us
    intervals = [
        Interval(convert_to_us(item.windows_s[0][0]), end_us, frozenset(item.nodes))
        for item in manifest.byzantine
        if item.windows_s
    ]
    rollbacks = list_rollbacks(manifest.faults) if rollbacks is None else rollbacks
    return intervals + _list_rollback_intervals(rollbacks, rejoin_times_us, end_us)


def _list_rollback_intervals(
    rollbacks: list[FaultRecord], rejoin_times_us: dict[int, list[int]], end_us: int
) -> list[Interval]:
    intervals = []
    sorted_times_us = {node: sorted(times_us) for node, times_us in rejoin_times_us.items()}
    for fault in rollbacks:
        for node in fault.nodes:
            times_us = sorted_times_us.get(node, [])
            index = bisect_right(times_us, fault.start_us)
            rejoin_us = times_us[index] if index < len(times_us) else end_us
            intervals.append(Interval(fault.start_us, rejoin_us, frozenset([node])))
    return intervals


def list_outages(manifest: Manifest, other_stops: Iterable[Interval] = ()) -> list[Interval]:
    """Return the intervals in which no node has links to a quorum of nodes that can vote."""
    spec = manifest.spec
    faults = [(x, build_interval(manifest, x)) for x in manifest.faults if x.kind in STOPPING_KINDS]
    partitions = [(x, interval) for x, interval in faults if x.kind == "partition"]
    stops = [*other_stops, *(interval for x, interval in faults if x.kind != "partition")]
    for entry, record in zip(spec.byzantine, manifest.byzantine, strict=True):
        stops += list_windows(record) if entry.behavior in _NON_VOTING_BEHAVIORS else ()
    outages = _select_outages(manifest, stops + [interval for _, interval in partitions])

    def has_quorum(time_us: int) -> bool:
        cuts = [_list_sides(spec, x) for x, (start, end, _) in partitions if start <= time_us < end]
        stopped = (nodes for start, end, nodes in stops if start <= time_us < end)
        return bool(cuts) and _can_reach_quorum(spec, frozenset().union(*stopped), cuts)

    return [item for item in outages if not has_quorum(item.start_us)]


def _can_reach_quorum(
    spec: ExperimentSpec, stopped_nodes: frozenset[int], partitions: list[list[frozenset[int]]]
) -> bool:
    """Whether a running node is linked to a quorum, given the sides of each of `partitions`."""
    node_count = spec.cluster.node_count
    is_linked = np.ones((node_count, node_count), bool)
    for sides in partitions:
        members = frozenset().union(*sides)
        for side in sides:
            is_linked[np.ix_(list(side), list(members - side))] = False
    is_linked[list(stopped_nodes)] = is_linked[:, list(stopped_nodes)] = False
    return bool(2 * is_linked.sum(axis=1).max() > node_count + spec.cluster.get_f())


def list_windows(record: ByzantineRecord) -> list[Interval]:
    nodes = frozenset(record.nodes)
    return [
        Interval(convert_to_us(start), convert_to_us(end), nodes) for start, end in record.windows_s
    ]


def list_client_outages(
    manifest: Manifest, rejoin_times_us: dict[int, list[int]]
) -> list[Interval]:
    """Return the intervals in which the clients reach no quorum of nodes that may vote."""
    return list_outages(manifest, _list_client_stops(manifest, rejoin_times_us))


def list_excess_fault_intervals(
    manifest: Manifest, rejoin_times_us: dict[int, list[int]]
) -> list[Interval]:
    """Return the intervals in which each quorum needs a faulty node, so nothing is promised."""
    intervals = [build_interval(manifest, x) for x in manifest.faults if x.kind in STOPPING_KINDS]
    intervals += [item for record in manifest.byzantine for item in list_windows(record)]
    return _select_outages(manifest, intervals + _list_client_stops(manifest, rejoin_times_us))


def _list_client_stops(manifest: Manifest, rejoin_times_us: dict[int, list[int]]) -> list[Interval]:
    """Return the running nodes that are cut off from the clients, or abstain after a rollback."""
    detected = [x for x in list_rollbacks(manifest.faults) if not is_undetectable(manifest, x)]
    return _list_rollback_intervals(detected, rejoin_times_us, manifest.end_us) + [
        _build_client_interval(manifest, fault)
        for fault in manifest.faults
        if fault.kind == "partition" and not manifest.spec.faults[fault.index].groups
    ]


def _select_outages(manifest: Manifest, intervals: list[Interval]) -> list[Interval]:
    parts = split_intervals(intervals, manifest.end_us)
    node_count, f = manifest.spec.cluster.node_count, manifest.spec.cluster.get_f()
    return [part for part in parts if 2 * len(part.nodes) >= node_count - f]
