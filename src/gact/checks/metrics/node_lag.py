"""Measures how long each running, connected, correct node lacks a block that another committed."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gact.arrays import IntArray
from gact.checks.scanning.faults import STOPPING_KINDS, build_interval, list_outages
from gact.checks.scanning.heights import HeightRows
from gact.checks.scanning.node_rows import NEVER
from gact.evidence.manifest import Manifest


class OpenLag(NamedTuple):
    """A lag that lasted to the end of the run."""

    start_s: int
    lag_ms: float


class NodeLags(NamedTuple):
    lags_us: IntArray  # by second: the longest lag that starts in it
    nodes: IntArray  # by second: the node with that lag
    open_lags: dict[int, OpenLag]  # by node

    @property
    def is_longest_open(self) -> bool:
        longest_ms = self.lags_us.max() / 1000
        return any(lag.lag_ms == longest_ms for lag in self.open_lags.values())


class HeightChanges(NamedTuple):
    """A row for each commit, restart and installed snapshot."""

    nodes: IntArray
    times_us: IntArray
    block_times_us: IntArray  # the first commit, on any node, of the new height
    next_block_times_us: IntArray  # that of the height after it, or NEVER


def slice_nodes(nodes: IntArray, first_node: int, last_node: int) -> slice:
    """Return the rows of a range of nodes in the ascending column `nodes`."""
    return slice(*nodes.searchsorted((first_node, last_node + 1)))


class NodeLagTracker:
    def __init__(self, manifest: Manifest) -> None:
        faults = (fault for fault in manifest.faults if fault.kind in STOPPING_KINDS)
        self.stopped_intervals = sorted(build_interval(manifest, fault) for fault in faults)
        # Without a quorum, a certificate that was in flight may reach no other node.
        all_nodes = frozenset(range(manifest.spec.cluster.node_count))
        outages = [outage._replace(nodes=all_nodes) for outage in list_outages(manifest)]
        self._excluded_intervals = sorted(self.stopped_intervals + outages)
        self._manifest = manifest
        self._heights = np.zeros(manifest.spec.cluster.node_count, np.int64)
        self._restarts_us = np.zeros_like(self._heights)
        self._first_commit_us: dict[int, int] = {}
        # By second: the maximum of lag_us * node_count + node.
        self._keys = np.zeros(manifest.end_us // 1_000_000 + 1, np.int64)

    def set_heights(self, heights: Sequence[int]) -> None:
        """Start from each node's committed height, for a trace that begins in a run's middle."""
        self._heights[:] = heights

    def add_changes(self, changes: HeightRows, first_commit_us: dict[int, int]) -> HeightChanges:
        """`first_commit_us`, by height, covers this segment and all earlier ones."""
        self._first_commit_us = first_commit_us
        heights, times_us = changes.heights, changes.values
        previous_heights = changes.shift_column(heights, self._heights)
        starts_us = self._find_block_times_us(previous_heights + 1)
        # A restarted node commits old blocks again. It has lacked them only since the restart.
        restarts_us = changes.fill_forward(times_us, changes.is_start, self._restarts_us.copy())
        restarts_us = changes.shift_column(restarts_us, self._restarts_us)
        self._add_lags(changes.nodes, np.maximum(starts_us, restarts_us), times_us)
        block_times_us = map(self._find_block_times_us, (heights, heights + 1))
        return HeightChanges(changes.nodes, times_us, *block_times_us)

    def build_lags(self) -> NodeLags:
        spec, end_us = self._manifest.spec, self._manifest.end_us
        nodes = np.delete(np.arange(spec.cluster.node_count), spec.list_byzantine_nodes())
        starts_us = np.maximum(self._find_block_times_us(self._heights + 1), self._restarts_us)[
            nodes
        ]
        starts_us = self._add_lags(nodes, starts_us, np.full(len(nodes), end_us))
        open_lags = {
            node: OpenLag(start_us // 1_000_000, (end_us - start_us) / 1000)
            for node, start_us in zip(nodes.tolist(), starts_us.tolist(), strict=True)
            if start_us < end_us
        }
        lags_us, nodes = np.divmod(self._keys, spec.cluster.node_count)
        return NodeLags(lags_us, nodes, open_lags)

    def _find_block_times_us(self, heights: IntArray) -> IntArray:
        last = heights.max(initial=0)
        first = heights.min(initial=last)
        times_us = [self._first_commit_us.get(height, NEVER) for height in range(first, last + 1)]
        column: IntArray = np.array(times_us, np.int64).take(heights - first)
        return column

    def _add_lags(self, nodes: IntArray, starts_us: IntArray, ends_us: IntArray) -> IntArray:
        """Split each lag where its node is stopped or cut off. Return the last parts' starts."""
        first_us, last_us = starts_us.min(initial=NEVER), ends_us.max(initial=0)
        starts_us = starts_us.copy()
        for stop in self._excluded_intervals:
            if stop.start_us < last_us and stop.end_us > first_us and stop.nodes:
                part = slice_nodes(nodes, min(stop.nodes), max(stop.nodes))
                is_overlapping = (starts_us[part] < stop.end_us) & (ends_us[part] > stop.start_us)
                rows = is_overlapping.nonzero()[0] + part.start
                rows = rows[np.isin(nodes[rows], list(stop.nodes))]
                self._record_parts(nodes[rows], starts_us[rows], stop.start_us)
                starts_us[rows] = stop.end_us
        self._record_parts(nodes, starts_us, ends_us)
        return starts_us

    def _record_parts(self, nodes: IntArray, starts_us: IntArray, ends_us: IntArray | int) -> None:
        lags_us = ends_us - np.minimum(starts_us, ends_us)
        seconds = (starts_us // 1_000_000).clip(0, len(self._keys) - 1)
        np.maximum.at(self._keys, seconds, lags_us * len(self._heights) + nodes)
