"""Compares the times at which nodes signal and give up views with their traced timeouts."""

import numpy as np

from gact.arrays import BoolArray, IntArray
from gact.checks.findings import Findings
from gact.checks.guard.bounds import RoundTimeMeter
from gact.checks.guard.rules import is_rule_enabled
from gact.checks.scanning.decisions import Decisions
from gact.evidence.entries import RecordedEvent
from gact.evidence.manifest import Manifest

_UNREPORTED_LATENESS_US = 16_000  # a node records "timer_late" from this delay on
_LEADER_ROUND_FACTOR = 2  # of the longest recent round; a node then signals under an advised leader
_TIME_OFFSET_US = 1 << 50  # makes each recorded time positive


class TimerChecker:
    """A busy or paused node runs late, so a timer may exceed its timeout by the recorded delay."""

    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        node_count = manifest.spec.cluster.node_count
        self._findings = findings
        self._protocol = manifest.get_protocol()
        self._interval_us = manifest.spec.cluster.min_round_interval_ms * 1000
        self._drift_ppm = manifest.spec.compute_max_drift_ppm()
        self._round_times = None
        if manifest.spec.advisor.kind != "none" and is_rule_enabled(
            manifest.spec.guard, "advised-leader-timeout"
        ):
            self._round_times = RoundTimeMeter(manifest)
        # By node.
        self._expiries_ms = np.zeros(node_count, np.int64)
        self._binding_timeouts_ms = np.zeros(node_count, np.int64)
        self._is_leader = np.zeros(node_count, np.bool_)
        self._heartbeat_times_us = np.zeros(node_count, np.int64)
        self._signal_timeouts_ms = np.zeros(node_count, np.int64)
        self._is_timeout = np.zeros(node_count, np.bool_)
        self._must_signal = np.zeros(node_count, np.bool_)
        self._timeout_views = np.zeros(node_count, np.int64)
        self._lateness_ms = np.zeros(node_count, np.int64)
        self._signal_times_us = np.zeros(node_count, np.int64)

    def check_decisions(self, decisions: Decisions) -> None:
        # A timer counts from its own previous expiry, or else from the round's start, which is
        # at most one round interval after the previous evaluation.
        is_rearmed = decisions.shift_column(decisions.is_timeout, self._is_timeout)
        waits_us = np.where(
            is_rearmed,
            decisions.elapsed_us,
            np.maximum(
                np.minimum(decisions.previous_rounds_us, decisions.elapsed_us),
                decisions.elapsed_us - self._interval_us,
            ),
        )
        lateness_us = self._bound_lateness_us(decisions)
        has_fired = decisions.match_observations(
            lambda item: item.trigger == "timeout" and not item.is_timeout_forced
        )
        earliest_us, latest_us = self._bound_expiries_us(decisions, waits_us)
        is_late = waits_us - lateness_us > np.maximum(latest_us, self._interval_us * is_rearmed)
        for row in (is_late | (has_fired & (waits_us < earliest_us))).nonzero()[0]:
            expiry_us = latest_us[row] if is_late[row] else earliest_us[row]
            event = "fired" if has_fired[row] else "had not fired"
            self._findings.add_violation(
                f"the timer of node {decisions.nodes[row]} {event} after {waits_us[row] // 1000} "
                f"ms, but the traced timeout is {expiry_us // 1000} ms",
                decisions.times_us[row],
            )
        self._check_signals(decisions, waits_us, lateness_us)

    def _bound_expiries_us(
        self, decisions: Decisions, waits_us: IntArray
    ) -> tuple[IntArray, IntArray]:
        """Return the shortest and the longest wait after which the timer may fire.

        A heartbeat restarts the binding timeout, within a longer advised one. A leader needs none.
        """
        timeouts_ms, bindings_ms = decisions.timeouts_ms, decisions.binding_timeouts_ms
        limits_us = 1000 * decisions.shift_column(
            np.maximum(timeouts_ms, bindings_ms), self._expiries_ms
        )
        bindings_us = 1000 * decisions.shift_column(
            np.where(bindings_ms > 0, bindings_ms, timeouts_ms), self._binding_timeouts_ms
        )
        is_leader = decisions.shift_column(decisions.leaders == decisions.nodes, self._is_leader)
        earliest_us, latest_us = bindings_us, np.where(is_leader, limits_us, bindings_us)
        times_us = _find_last_times_us(decisions, "heartbeat", self._heartbeat_times_us)
        rows = times_us.nonzero()[0]
        times_us = times_us[rows] - _TIME_OFFSET_US
        due_us = waits_us[rows] - (decisions.times_us[rows] - times_us) + bindings_us[rows]
        drifts_us = self._bound_drifts_us(times_us)
        latest_us[rows] = (due_us + drifts_us).clip(latest_us[rows], limits_us[rows])
        earliest_us[rows] = (due_us - drifts_us).clip(bindings_us[rows], limits_us[rows])
        return earliest_us, latest_us

    def _bound_drifts_us(self, times_us: IntArray) -> IntArray:
        """An event has the experiment's time, and an evaluation the node's."""
        return abs(times_us) * self._drift_ppm // 1_000_000 + 1

    def _bound_lateness_us(self, decisions: Decisions) -> IntArray:
        segment = decisions.segment
        rows = segment.find_event_rows("timer_late")
        delays_ms = segment.map_entries(RecordedEvent, lambda item: item.value)
        delays_ms = decisions.reduce_between(
            rows, delays_ms[segment.indexes[rows]], self._lateness_ms
        )
        return np.maximum(1000 * delays_ms, _UNREPORTED_LATENESS_US)

    def _check_signals(
        self, decisions: Decisions, waits_us: IntArray, lateness_us: IntArray
    ) -> None:
        timeouts_ms = self._compute_signal_timeouts_ms(decisions)
        timeouts_us = 1000 * decisions.shift_column(timeouts_ms, self._signal_timeouts_ms)
        must_signal = decisions.shift_column(
            (timeouts_ms > 0) & self._match_voting_nodes(decisions), self._must_signal
        )
        times_us = _find_last_times_us(decisions, "signalled", self._signal_times_us)

        def report_signal(row: int, event: str, wait_us: int) -> None:
            timeout = f"{timeouts_us[row] // 1000} ms" if timeouts_us[row] else "not shortened"
            self._findings.add_violation(
                f"node {decisions.nodes[row]} {event} after {wait_us // 1000} ms, but the traced "
                f"timeout is {timeout}",
                decisions.times_us[row],
            )

        is_missing = must_signal & (times_us == 0) & (waits_us - lateness_us > timeouts_us)
        for row in is_missing.nonzero()[0].tolist():
            report_signal(row, "had not signalled", waits_us[row])
        rows = ((times_us > 0) & (decisions.previous_rounds_us > 0)).nonzero()[0]
        starts_us = decisions.times_us[rows] - decisions.previous_rounds_us[rows]
        delays_us = times_us[rows] - _TIME_OFFSET_US - starts_us - timeouts_us[rows]
        drifts_us = self._bound_drifts_us(times_us[rows] - _TIME_OFFSET_US)
        is_wrong = (delays_us < -drifts_us) | (delays_us > drifts_us + lateness_us[rows])
        for index in (is_wrong | (timeouts_us[rows] == 0)).nonzero()[0]:
            report_signal(rows[index], "signalled", delays_us[index] + timeouts_us[rows[index]])

    def _compute_signal_timeouts_ms(self, decisions: Decisions) -> IntArray:
        """Return the time after which a node must signal, or 0."""
        timeouts_ms, bindings_ms = decisions.timeouts_ms, decisions.binding_timeouts_ms
        bindings_ms = np.where(bindings_ms > 0, bindings_ms, timeouts_ms)
        if self._round_times is not None:
            limits_ms = _LEADER_ROUND_FACTOR * self._round_times.measure_longest_ms(decisions)
            is_advised = decisions.match_observations(lambda item: item.is_leader_advised)
            timeouts_ms = np.where(is_advised, np.minimum(timeouts_ms, limits_ms), timeouts_ms)
        return np.where(timeouts_ms < bindings_ms, timeouts_ms, 0)

    def _match_voting_nodes(self, decisions: Decisions) -> BoolArray:
        """Return the evaluations at which the node has its disk and has not given up the view."""
        views = decisions.map_observations(lambda item: self._protocol.get_view(item.round))
        timeout_views = decisions.fill_forward(views, decisions.is_timeout, self._timeout_views)
        return (views > timeout_views) & decisions.match_observations(
            lambda item: item.is_caught_up
        )


def _find_last_times_us(decisions: Decisions, kind: str, carried_us: IntArray) -> IntArray:
    """Return _TIME_OFFSET_US plus the time of the last event since the previous row, or 0."""
    rows = decisions.segment.find_event_rows(kind)
    times_us = decisions.segment.values[rows] + _TIME_OFFSET_US
    return decisions.reduce_between(rows, times_us, carried_us)
