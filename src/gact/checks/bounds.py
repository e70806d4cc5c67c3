"""Recomputes the bounds by which the built-in forbid rules reject a timeout or a batch limit."""

from operator import attrgetter

import numpy as np

from gact.arrays import IntArray
from gact.checks.decisions import Decisions, NodeValues
from gact.checks.findings import Findings
from gact.checks.node_rows import NEVER
from gact.checks.rules import is_rule_enabled
from gact.evidence.manifest import Manifest


class BoundChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        self._findings = findings
        self._guard = manifest.spec.guard
        self._interval_us = 1000 * manifest.spec.cluster.min_round_interval_ms
        self._protocol = manifest.get_protocol()
        self._last_values = NodeValues(manifest.spec.cluster.node_count)

    def check_decisions(self, decisions: Decisions) -> None:
        guard = self._guard
        for rule, field, minimum, compute_bounds in (
            (
                "timeout-near-round-time",
                "timeout_ms",
                guard.timeout_envelope_ms[0],
                self._measure_rounds,
            ),
            ("batch-below-load", "batch_limit", guard.batch_limit_envelope[0], self._measure_load),
        ):
            bounds = compute_bounds(decisions) if is_rule_enabled(guard, rule) else 0
            baselines = decisions.map_outcomes(attrgetter(f"baseline_{field}"))
            expected = np.maximum(np.minimum(bounds, baselines), minimum)
            traced = decisions.map_outcomes(attrgetter(f"min_{field}"))
            for row in (traced != expected).nonzero()[0]:
                self._findings.add_violation(
                    f"node {decisions.nodes[row]} rejects a {field} below {traced[row]}, but the "
                    f"bound of {rule!r} is {expected[row]}",
                    decisions.times_us[row],
                )

    def _measure_rounds(self, decisions: Decisions) -> IntArray:
        """Return the longest certified round of this epoch and the last one, plus the margin."""
        values, is_start = self._last_values, decisions.is_start
        epochs = decisions.rounds // self._protocol.round_time_epoch_round_count
        is_new = is_start | (epochs != decisions.shift_column(epochs, values["epoch"]))
        rounds_us = decisions.previous_rounds_us * decisions.is_certified
        longest_us = decisions.accumulate_above(rounds_us, is_new, values["longest"])
        earlier_us = decisions.shift_column(longest_us, values["shifted"]) * ~is_start
        earlier_us = decisions.fill_forward(earlier_us, is_new, values["earlier"])
        longest_us = np.maximum(longest_us, earlier_us).clip(self._interval_us)
        step_ms = self._protocol.round_time_step_ms
        longest_ms = -(-longest_us // (1000 * step_ms)) * step_ms
        return longest_ms * (100 + self._guard.timeout_margin_percent) // 100

    def _measure_load(self, decisions: Decisions) -> IntArray:
        """Return the largest recent block plus the margin, or half the backlog if that is more."""
        values, is_start = self._last_values, decisions.is_start
        is_new = decisions.has_committed | is_start
        counts = decisions.map_observations(lambda item: item.block_command_count)
        largest = counts = decisions.fill_forward(counts, is_new, values["count 0"])
        for age in range(1, self._protocol.view_round_count):
            counts = decisions.shift_column(counts, values[f"shifted {age}"]) * ~is_start
            counts = decisions.fill_forward(counts, is_new, values[f"count {age}"])
            largest = np.maximum(largest, counts)
        limits = largest * (100 + self._guard.batch_margin_percent) // 100
        limits = np.maximum(limits, decisions.varying_fields["backlog_count"] // 2)
        is_full = decisions.match_observations(lambda item: item.is_block_full)
        return np.where(is_full, NEVER, limits)
