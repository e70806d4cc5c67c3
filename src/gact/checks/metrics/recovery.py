"""Measures how long the cluster takes to recover from each fault, Byzantine window and burst."""

import numpy as np

from gact.arrays import BoolArray, IntArray
from gact.checks.metrics.disturbances import Disturbance, QuorumClock, iterate_disturbances
from gact.checks.metrics.latency import Latencies
from gact.checks.metrics.node_lag import HeightChanges, NodeLagTracker, slice_nodes
from gact.checks.results import RECOVERY_METRICS, Recovery
from gact.checks.scanning.faults import NodeIntervals, list_outages
from gact.checks.scanning.heights import HeightRows
from gact.checks.scanning.node_rows import NEVER
from gact.evidence.manifest import Manifest
from gact.units import convert_to_us


class _CatchUp:
    """When each node that a disturbance affected first reaches the log's tip after `start_us`."""

    def __init__(self, start_us: int, nodes: frozenset[int], stops: NodeIntervals) -> None:
        self.start_us = start_us
        members = sorted(nodes)
        stops_us = [next(stops.iterate_intervals(node, start_us), (NEVER,))[0] for node in members]
        columns = np.array((members, stops_us), np.int64)
        # A node that another fault still stops is measured when that fault ends.
        self._nodes, self._next_stops_us = columns[:, columns[1] > start_us]
        self._times_us = np.full(len(self._nodes), NEVER)
        self.is_pending = len(self._nodes) > 0

    def add_changes(self, changes: HeightChanges, is_at_tip: BoolArray) -> None:
        rows = slice_nodes(changes.nodes, self._nodes[0], self._nodes[-1])
        is_caught_up = is_at_tip[rows] & (changes.block_times_us[rows] >= self.start_us)
        times_us = np.full(self._nodes[-1] + 1, NEVER)
        nodes = changes.nodes[rows][is_caught_up]
        np.minimum.at(times_us, nodes, changes.times_us[rows][is_caught_up])
        np.minimum(self._times_us, times_us[self._nodes], out=self._times_us)
        self.is_pending = bool((self._times_us == NEVER).any())

    def find_end_us(self) -> tuple[int, bool]:
        """Return the slowest node's time, and whether each caught up before its next stop."""
        end_us = np.minimum(self._times_us, self._next_stops_us).max(initial=self.start_us)
        return int(end_us), bool((self._times_us < self._next_stops_us).all())


class RecoveryTracker:
    """A node has caught up when it has a block newer than the recovery's start, and is at the tip.

    Blocks are always in flight, so at the tip means: it lacks none older than half a base timeout.
    """

    def __init__(self, manifest: Manifest) -> None:
        self.lag = NodeLagTracker(manifest)
        self._manifest = manifest
        self._clock = QuorumClock(list_outages(manifest))
        stops = NodeIntervals(self.lag.stopped_intervals)
        self._catch_ups: list[tuple[Disturbance, _CatchUp]] = []
        byzantine_nodes = manifest.spec.list_byzantine_nodes()
        for item in iterate_disturbances(manifest):
            # Recovery starts once there is a quorum. An earlier commit was already in flight.
            start_us = min(self._clock.skip_outage(item.interval.end_us), manifest.end_us)
            has_quorum = self._clock.skip_outage(item.interval.start_us) < manifest.end_us
            if has_quorum and _needs_recovery(manifest, item, start_us < manifest.end_us):
                nodes = item.interval.nodes.difference(byzantine_nodes)
                catch_up = _CatchUp(start_us, nodes, stops)
                self._catch_ups.append((item, catch_up))

    def add_changes(self, rows: HeightRows, first_commit_us: dict[int, int]) -> None:
        """`first_commit_us`, by height, covers this segment and all earlier ones."""
        cluster = self._manifest.spec.cluster
        changes = self.lag.add_changes(rows, first_commit_us)
        is_at_tip = changes.times_us - 500 * cluster.base_timeout_ms <= changes.next_block_times_us
        is_at_tip &= changes.block_times_us != NEVER
        latest_us = changes.times_us.max(initial=0).item()
        for _, catch_up in self._catch_ups:
            if catch_up.is_pending and catch_up.start_us <= latest_us:
                catch_up.add_changes(changes, is_at_tip)

    def list_recoveries(
        self, commit_times_us: IntArray, latencies: Latencies
    ) -> tuple[Recovery, ...]:
        if not self._catch_ups:
            return ()
        commit_times_us = np.append(commit_times_us, NEVER)
        order = latencies.scheduled_us.argsort(kind="stable")
        scheduled_us = latencies.scheduled_us[order]
        has_finished = latencies.is_acknowledged | latencies.is_expired
        finished_us = np.where(has_finished, latencies.finished_us, NEVER)[order]
        # Element i is the time by which the first i offered requests had all finished.
        drain_times_us = np.maximum.accumulate(np.append(0, finished_us))
        recoveries = []
        for disturbance, catch_up in self._catch_ups:
            start_us = catch_up.start_us
            commit_us = commit_times_us.item(commit_times_us.searchsorted(start_us))
            caught_up_us, has_caught_up = catch_up.find_end_us()
            drained_us = max(start_us, drain_times_us.item(scheduled_us.searchsorted(start_us)))
            onset_us = disturbance.interval.start_us
            failover = find_failover(self._manifest, self._clock, commit_times_us[:-1], onset_us)
            periods = (
                (start_us, commit_us, commit_us != NEVER),
                (start_us, max(commit_us, caught_up_us), commit_us != NEVER and has_caught_up),
                (start_us, drained_us, drained_us != NEVER),
                failover,
            )
            times_ms: dict[str, float] = {}
            lower_bounds_ms: dict[str, float] = {}
            has_fault_ended = start_us < self._manifest.end_us
            for name, (*period_us, has_ended) in zip(RECOVERY_METRICS, periods, strict=True):
                if has_fault_ended or name == "failover_ms":
                    durations_ms = times_ms if has_ended else lower_bounds_ms
                    durations_ms[name] = self._measure_available_us(*period_us) / 1000
            recovery = Recovery(
                table=disturbance.table,
                fault_index=disturbance.entry_index,
                occurrence_index=disturbance.occurrence_index,
                kind=disturbance.kind,
                start_s=onset_us / 1e6,
                end_s=start_us / 1e6,
                first_commit_ms=times_ms.get("first_commit_ms"),
                catch_up_ms=times_ms.get("catch_up_ms"),
                drain_ms=times_ms.get("drain_ms"),
                failover_ms=times_ms.get("failover_ms"),
                has_committed="first_commit_ms" in times_ms,
                has_caught_up="catch_up_ms" in times_ms,
                lower_bounds_ms=lower_bounds_ms,
                has_fault_ended=has_fault_ended,
            )
            recoveries.append(recovery)
        return tuple(recoveries)

    def _measure_available_us(self, start_us: int, end_us: int) -> int:
        """Leave out the time without a quorum, and that after the run's end."""
        times_us = np.array((start_us, min(end_us, self._manifest.end_us)))
        return int(np.ptp(self._clock.convert_times(times_us)))


def find_failover(
    manifest: Manifest, clock: QuorumClock, commit_times_us: IntArray, onset_us: int
) -> tuple[int, int, bool]:
    """Return the longest commit gap that starts within a base timeout of `onset_us`.

    Commits that were in flight can still follow a fault's start. The gap begins no earlier than
    `onset_us`, and is measured on `clock`. The result is its start, its end, and whether it ended.
    """
    horizon_us = onset_us + 1000 * manifest.spec.cluster.base_timeout_ms
    first, last = commit_times_us.searchsorted((onset_us, horizon_us)).tolist()
    ends_us = np.append(commit_times_us[first : last + 1], max(onset_us, manifest.end_us))
    edges_us = np.append(onset_us, ends_us[: last - first + 1])
    index = int(np.diff(clock.convert_times(edges_us)).argmax())
    return edges_us.item(index), edges_us.item(index + 1), first + index < len(commit_times_us)


def _needs_recovery(manifest: Manifest, disturbance: Disturbance, has_ended: bool) -> bool:
    """A Byzantine window or a burst must end under load, and a burst must raise the rate.

    A fault that has not ended must have begun under load.
    """
    spec, interval = manifest.spec, disturbance.interval
    duration_us = convert_to_us(spec.duration_s)
    if disturbance.table == "faults":
        entry = spec.faults[disturbance.entry_index]
        is_initial = entry.window_s[0] == entry.start_jitter_s == disturbance.occurrence_index == 0
        return has_ended or (not is_initial and interval.start_us < duration_us)
    return (
        has_ended
        and interval.end_us < duration_us
        and (
            disturbance.kind != "burst"
            or spec.load.bursts[disturbance.entry_index].rate_multiplier > 1
        )
    )
