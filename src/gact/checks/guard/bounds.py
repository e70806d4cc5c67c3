"""Recomputes the bounds by which the built-in forbid rules reject a timeout or a batch limit."""

import numpy as np

from gact.arrays import IntArray
from gact.checks.findings import Findings
from gact.checks.guard.rules import is_rule_enabled
from gact.checks.scanning.decisions import Decisions, NodeValues
from gact.checks.scanning.node_rows import NEVER
from gact.evidence.manifest import Manifest

_TIMEOUT_RULE = "timeout-near-round-time"
_BATCH_RULE = "batch-below-load"


class RoundTimeMeter:
    def __init__(self, manifest: Manifest) -> None:
        self._interval_us = 1000 * manifest.spec.cluster.min_round_interval_ms
        self._protocol = manifest.get_protocol()
        self._last_values = NodeValues(manifest.spec.cluster.node_count)

    def measure_longest_ms(self, decisions: Decisions) -> IntArray:
        """Return the longest certified round of this epoch and the last one."""
        values, is_start = self._last_values, decisions.is_start
        epochs = decisions.rounds // self._protocol.round_time_epoch_round_count
        is_new = is_start | (epochs != decisions.shift_column(epochs, values["epoch"]))
        rounds_us = decisions.previous_rounds_us * decisions.is_certified
        longest_us = decisions.accumulate_above(rounds_us, is_new, values["longest"])
        earlier_us = decisions.shift_column(longest_us, values["shifted"]) * ~is_start
        earlier_us = decisions.fill_forward(earlier_us, is_new, values["earlier"])
        longest_us = np.maximum(longest_us, earlier_us).clip(self._interval_us)
        return round_up_ms(longest_us, self._protocol.round_time_step_ms)


def round_up_ms(durations_us: IntArray, step_ms: int) -> IntArray:
    return -(-durations_us // (1000 * step_ms)) * step_ms


class BoundChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        self._findings = findings
        self._guard = manifest.spec.guard
        self._meter = RoundTimeMeter(manifest)
        self._protocol = manifest.get_protocol()
        self._last_values = NodeValues(manifest.spec.cluster.node_count)

    def check_decisions(self, decisions: Decisions) -> None:
        self._check_batch_bounds(decisions)
        self._check_timeouts(decisions, self._compute_timeout_bounds(decisions))

    def _check_timeouts(self, decisions: Decisions, bounds_ms: IntArray) -> None:
        is_enabled = is_rule_enabled(self._guard, _TIMEOUT_RULE)
        accepted_ms, rejected_ms = _find_extreme_timeouts(decisions)
        is_wrongly_accepted = (accepted_ms < bounds_ms) & is_enabled
        is_wrongly_rejected = rejected_ms >= (bounds_ms if is_enabled else 1)
        for row in (is_wrongly_accepted | is_wrongly_rejected).nonzero()[0]:
            action, result = f"rejected timeout_ms = {rejected_ms[row]}", "does not match"
            if is_wrongly_accepted[row]:
                action, result = f"accepted or held timeout_ms = {accepted_ms[row]}", "matches"
            self._findings.add_violation(
                f"node {decisions.nodes[row]} {action}, but {_TIMEOUT_RULE!r} {result}: its bound "
                f"is {bounds_ms[row]}",
                decisions.times_us[row],
            )

    def _check_batch_bounds(self, decisions: Decisions) -> None:
        """The envelope's checker compares the hints with the traced bound."""
        bounds = self._measure_load(decisions) if is_rule_enabled(self._guard, _BATCH_RULE) else 0
        baselines = decisions.map_outcomes(lambda item: item.baseline_batch_limit)
        expected = np.minimum(bounds, baselines).clip(self._guard.batch_limit_envelope[0])
        traced = decisions.map_outcomes(lambda item: item.min_batch_limit)
        for row in (traced != expected).nonzero()[0]:
            self._findings.add_violation(
                f"node {decisions.nodes[row]} rejects a batch_limit below {traced[row]}, but the "
                f"bound of {_BATCH_RULE!r} is {expected[row]}",
                decisions.times_us[row],
            )

    def _compute_timeout_bounds(self, decisions: Decisions) -> IntArray:
        percent = 100 + self._guard.timeout_margin_percent
        longest_ms = self._meter.measure_longest_ms(decisions)
        bounds_ms: IntArray = np.minimum(
            longest_ms * percent // 100, decisions.baseline_timeouts_ms
        )
        return bounds_ms.clip(self._guard.timeout_envelope_ms[0])

    def _measure_load(self, decisions: Decisions) -> IntArray:
        """Return the largest recent block plus the margin, or half the backlog if that is more."""
        values, is_start = self._last_values, decisions.is_start
        is_new = decisions.has_committed | is_start
        counts = decisions.map_observations(lambda item: item.block_command_count)
        largest = counts = decisions.fill_forward(counts, is_new, values["count 0"])
        for age in range(1, self._protocol.span_round_count):
            counts = decisions.shift_column(counts, values[f"shifted {age}"]) * ~is_start
            counts = decisions.fill_forward(counts, is_new, values[f"count {age}"])
            largest = np.maximum(largest, counts)
        limits = largest * (100 + self._guard.batch_margin_percent) // 100
        limits = np.maximum(limits, decisions.varying_fields["backlog_count"] // 2)
        is_full = decisions.match_observations(lambda item: item.is_block_full)
        return np.where(is_full, NEVER, limits)


def _find_extreme_timeouts(decisions: Decisions) -> tuple[IntArray, IntArray]:
    """Return each evaluation's lowest accepted timeout, and the highest that the rule rejected.

    The timeout in force may be a held hint's. The highest is 0 if the rule rejected no hint: a
    timeout below 1 matches at any bound.
    """
    rows = np.arange(len(decisions.rows)).repeat(decisions.hint_counts)
    accepted_ms, rejected_ms = decisions.timeouts_ms.copy(), np.zeros_like(decisions.rows)
    is_accepted = decisions.map_hints(lambda hint: hint.verdict != "rejected", np.bool_)
    timeouts_ms = decisions.read_advised_numbers("timeout_ms", NEVER)
    np.minimum.at(accepted_ms, rows[is_accepted], timeouts_ms[is_accepted])
    is_rejected = decisions.map_hints(lambda hint: _TIMEOUT_RULE in hint.rules, np.bool_)
    np.maximum.at(rejected_ms, rows[is_rejected], timeouts_ms[is_rejected])
    return accepted_ms, rejected_ms
