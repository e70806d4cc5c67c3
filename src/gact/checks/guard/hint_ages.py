"""Checks the rule "late": a hint is rejected by it if and only if it missed its deadline."""

import numpy as np

from gact.arrays import BoolArray, IntArray
from gact.checks.findings import Findings
from gact.checks.guard.hints import (
    describe_illegal_hint,
    describe_wrong_rejection,
    get_observed_round,
    parse_hint,
)
from gact.checks.scanning.compiled import kernels
from gact.checks.scanning.decisions import Decisions
from gact.evidence.manifest import Manifest


class HintAgeChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        self._findings = findings
        self._deadline_ms = manifest.spec.guard.advice_deadline_ms
        self._interval_ms = manifest.spec.cluster.min_round_interval_ms
        self._timeouts_ms = np.zeros(manifest.spec.cluster.node_count, np.int64)
        # The history of round entries also holds the current round.
        self._history_length = manifest.get_protocol().hint_history_length + 1
        shape = manifest.spec.cluster.node_count, 1 + 2 * (self._history_length + 1)
        self._history = np.zeros(shape, np.int64)

    def check_decisions(self, decisions: Decisions) -> None:
        observed_us, is_dated = self._find_observation_times(decisions)
        deadlines_ms = decisions.map_hints(
            lambda hint: self._deadline_ms + parse_hint(hint.raw).get("call_delay_ms", 0)
        )
        # A hint that is not dated may be neither certainly late nor certainly timely.
        is_late = observed_us < decisions.hint_arrivals_us - 1000 * deadlines_ms
        call_ages_ms = decisions.map_hints(lambda hint: parse_hint(hint.raw).get("call_age_ms", 0))
        is_late |= call_ages_ms > self._deadline_ms
        is_late |= self._match_expired_hints(decisions)
        is_timely = is_dated & ~is_late
        is_accepted = decisions.map_hints(lambda hint: hint.verdict != "rejected", np.bool_)
        is_called_late = decisions.map_hints(lambda hint: "late" in hint.rules, np.bool_)
        for index in ((is_accepted & is_late) | (is_called_late & is_timely)).nonzero()[0]:
            row = int(decisions.hint_ends.searchsorted(index, "right"))
            node = decisions.nodes[row]
            raw = decisions.get_outcome(row).hints[index - decisions.hint_ends[row]].raw
            message = describe_wrong_rejection(node, raw, "late")
            if is_late[index]:
                problem = (
                    "it arrived later than advice_deadline_ms after its observation, or expired"
                )
                message = describe_illegal_hint(node, raw, problem)
            self._findings.add_violation(message, decisions.times_us[row])

    def _match_expired_hints(self, decisions: Decisions) -> BoolArray:
        """Return the hints that waited for longer than the deadline and a round that times out."""
        timeouts_ms = np.maximum(decisions.timeouts_ms, decisions.baseline_timeouts_ms)
        timeouts_ms = decisions.shift_column(timeouts_ms, self._timeouts_ms)
        earliest_us = decisions.times_us - 1000 * (
            timeouts_ms + self._interval_ms + self._deadline_ms
        )
        is_expired: BoolArray = decisions.hint_arrivals_us < earliest_us.repeat(
            decisions.hint_counts
        )
        return is_expired

    def _find_observation_times(self, decisions: Decisions) -> tuple[IntArray, BoolArray]:
        """Return the latest possible time of each hint's observation, and whether it is exact."""
        observed_rounds = decisions.map_hints(lambda hint: get_observed_round(hint.raw))
        observed_us = np.empty_like(observed_rounds)
        is_dated = np.empty(len(observed_rounds), np.bool_)
        kernels.find_observation_times(
            decisions.bounds,
            len(decisions.bounds) - 1,
            decisions.rounds,
            decisions.times_us,
            decisions.is_start.view(np.uint8),
            decisions.hint_counts,
            observed_rounds,
            self._history,
            self._history_length,
            np.empty(self._history.shape[1] + 2 * len(decisions.rows), np.int64),
            observed_us,
            is_dated.view(np.uint8),
        )
        return observed_us, is_dated
