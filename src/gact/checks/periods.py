"""The periods in which the `progress` promise applies."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from functools import cache, partial

from gact.checks.scanning.delays import get_end_us
from gact.checks.scanning.faults import (
    Interval,
    list_excess_fault_intervals,
    list_impairments,
    split_intervals,
)
from gact.evidence.manifest import Manifest
from gact.load.link_capacity import is_bandwidth_sufficient


def list_faulty_intervals(manifest: Manifest, is_for_clients: bool) -> list[Interval]:
    """Return the impairments that count toward f. A link that is still fast enough is none."""
    spec = manifest.spec
    is_sufficient = cache(partial(is_bandwidth_sufficient, spec))
    return [
        interval
        for fault, interval in zip(
            manifest.faults, list_impairments(manifest, is_for_clients), strict=True
        )
        if fault.kind != "bandwidth"
        or not is_sufficient(spec.faults[fault.index].bandwidth_mbit_per_s)
    ]


def list_excused_intervals(
    manifest: Manifest, rejoin_times_us: dict[int, list[int]]
) -> list[Interval]:
    """Return the intervals in which each quorum needs a node that cannot answer in any timeout."""
    spec = manifest.spec
    delayed = [
        interval
        for fault, interval in zip(manifest.faults, list_impairments(manifest, False), strict=True)
        if interval.end_us - get_end_us(manifest, fault) >= 1000 * spec.guard.timeout_envelope_ms[1]
    ]
    excess = list_excess_fault_intervals(manifest, rejoin_times_us)
    node_count, f = spec.cluster.node_count, spec.cluster.get_f()
    parts = split_intervals(excess + delayed, manifest.end_us)
    return [part for part in parts if 2 * len(part.nodes) >= node_count - f]


class HealthyPeriods:
    """The time in which at most f nodes are faulty at once, cut into periods.

    A period has at most f different faulty nodes, so the next one may start at its end.
    """

    def __init__(self, manifest: Manifest, faulty_intervals: list[Interval]) -> None:
        f = manifest.spec.cluster.get_f()
        self.periods: list[Interval] = []
        for part in split_intervals(faulty_intervals, manifest.end_us):
            if len(part.nodes) <= f:
                if self.periods and self.periods[-1].end_us == part.start_us:
                    nodes = self.periods[-1].nodes | part.nodes
                    if len(nodes) <= f:
                        part = Interval(self.periods.pop().start_us, part.end_us, nodes)
                self.periods.append(part)

    def iterate_sequences(self, start_us: int, end_us: int) -> Iterator[list[Interval]]:
        """Yield each maximal sequence of adjacent periods, clipped to the given times."""
        first = bisect_right(self.periods, start_us, key=lambda period: period.end_us)
        last = bisect_left(self.periods, end_us, key=lambda period: period.start_us)
        sequence: list[Interval] = []
        for period in self.periods[first:last]:
            if sequence and sequence[-1].end_us != period.start_us:
                yield sequence
                sequence = []
            times_us = max(start_us, period.start_us), min(end_us, period.end_us)
            sequence.append(Interval(*times_us, period.nodes))
        if sequence:
            yield sequence
