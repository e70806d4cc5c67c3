"""The scheduled events that disturb a run: faults, Byzantine windows and bursts of load."""

from collections import defaultdict
from collections.abc import Iterator
from math import ceil
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gact.arrays import IntArray
from gact.checks.results import ScheduleTable
from gact.checks.scanning.faults import Interval, build_interval, has_effect, list_windows
from gact.evidence.manifest import Manifest
from gact.units import convert_to_us


class Disturbance(NamedTuple):
    table: ScheduleTable
    entry_index: int  # in `table`
    occurrence_index: int
    kind: str
    interval: Interval  # with the nodes that have to recover from it


def iterate_disturbances(manifest: Manifest) -> Iterator[Disturbance]:
    spec = manifest.spec
    all_nodes = frozenset(range(spec.cluster.node_count))
    faults: list[Disturbance] = []
    positions: dict[int, list[int]] = defaultdict(list)  # in `faults`, by entry
    for fault in manifest.faults:
        if not fault.is_unscheduled and has_effect(spec, fault):
            interval, own = build_interval(manifest, fault), positions[fault.index]
            if fault.is_continuation:
                start_us, _, nodes = faults[own[-1]].interval
                interval = Interval(start_us, interval.end_us, nodes | interval.nodes)
                faults[own[-1]] = faults[own[-1]]._replace(interval=interval)
            else:
                faults.append(Disturbance("faults", fault.index, len(own), fault.kind, interval))
                own.append(len(faults) - 1)
    yield from faults
    for index, (entry, record) in enumerate(zip(spec.byzantine, manifest.byzantine, strict=True)):
        for repeat, window in enumerate(list_windows(record)):
            interval = window._replace(nodes=all_nodes)
            yield Disturbance("byzantine", index, repeat, entry.behavior, interval)
    for index, burst in enumerate(spec.load.bursts):
        period_s = burst.period_s or spec.duration_s
        for repeat in range(ceil((spec.duration_s - burst.window_s[0]) / period_s)):
            start_us, end_us = (
                convert_to_us(min(time_s + repeat * period_s, spec.duration_s))
                for time_s in burst.window_s
            )
            interval = Interval(start_us, end_us, all_nodes)
            yield Disturbance("load.bursts", index, repeat, "burst", interval)
    peaks_s = replace(spec.load, bursts=()).list_burst_windows_s(spec.duration_s)
    for index, (start_s, end_s) in enumerate(peaks_s):
        interval = Interval(convert_to_us(start_s), convert_to_us(end_s), all_nodes)
        yield Disturbance("load.bursts", len(spec.load.bursts), index, "peak", interval)


class QuorumClock:
    """A clock that stops while there is no quorum. `outages` are disjoint and in order."""

    def __init__(self, outages: list[Interval]) -> None:
        self._starts_us, self._ends_us = np.array(
            [(0, 0), *(item[:2] for item in outages)]
        ).T.copy()
        self._totals_us = (self._ends_us - self._starts_us).cumsum()
        self._readings_us = self._ends_us - self._totals_us

    def convert_times(self, times_us: IntArray) -> IntArray:
        indexes = self._starts_us[1:].searchsorted(times_us, "right")
        elapsed_us = np.maximum(times_us - self._ends_us[indexes], 0)
        readings_us: IntArray = self._readings_us[indexes] + elapsed_us
        return readings_us

    def skip_outage(self, time_us: int) -> int:
        """Return the first time from `time_us` on at which there is a quorum."""
        reading_us = self.convert_times(np.array([time_us]))[0]
        index = self._readings_us[1:].searchsorted(reading_us, "right")
        return max(time_us, int(self._ends_us[index]))
