"""`fallback`: exactly misses and alarms end advised mode, and exactly a full streak resumes it.

Successes and misses are recomputed from the hints' verdicts and arrival times.
"""

import numpy as np

from gact.arrays import BoolArray, IntArray
from gact.checks.findings import Findings
from gact.checks.guard.alarms import AlarmModel
from gact.checks.guard.hints import MAX_ROUND, get_observed_round, parse_hint
from gact.checks.guard.rules import is_rule_enabled
from gact.checks.scanning.compiled import guard_kernels
from gact.checks.scanning.decisions import NO_ARRIVAL, Decisions, NodeValues
from gact.evidence.entries import RecordedOutcome
from gact.evidence.manifest import Manifest


class FallbackChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        spec = manifest.spec
        self._grace_us = manifest.get_protocol().hint_grace_us
        self._guard = spec.guard
        self._interval_us = spec.cluster.min_round_interval_ms * 1000
        self._findings = findings
        node_count = spec.cluster.node_count
        self._alarms = AlarmModel(manifest) if spec.advisor.kind != "none" else None
        # Each node's state after its latest evaluation.
        self._is_advised = np.zeros(node_count, np.bool_)
        self._previous = NodeValues(node_count)
        self._miss_counts = np.zeros(node_count, np.int64)
        self._miss_windows = np.zeros(
            node_count * (spec.guard.miss_window_round_count + 2), np.int64
        )
        self._streak_counts = np.zeros(node_count, np.int64)
        self._observed_rounds = np.zeros(node_count, np.int64)

    def check_decisions(self, decisions: Decisions) -> None:
        self._findings.checked_count += len(decisions.rows)
        is_start = decisions.is_start
        has_accepted = decisions.accepted_arrivals_us != NO_ARRIVAL
        ends_us = decisions.accepted_arrivals_us + self._interval_us
        ends_us = np.maximum(ends_us, decisions.times_us) + self._grace_us
        has_no_rejection = ~decisions.match_outcomes(_has_rejection)
        is_success = has_no_rejection & has_accepted
        is_retraction, is_reset = self._match_retractions(
            decisions, is_success, has_no_rejection & ~has_accepted, ends_us
        )
        is_advised = decisions.is_advised
        was_advised = decisions.shift_column(is_advised, self._is_advised) & ~is_start
        # The evaluation at which a node falls back does not count toward its next streak.
        extends_streak = is_success & decisions.is_certified & ~was_advised
        extends_streak &= self._match_new_hints(decisions)
        miss_counts = decisions.count_since(~is_success, is_success | is_start, self._miss_counts)
        streak_counts = decisions.count_since(
            extends_streak, is_reset | is_start | was_advised, self._streak_counts
        )
        for row in (is_advised & (miss_counts >= self._guard.fallback_round_count)).nonzero()[0]:
            self._findings.add_violation(
                f"node {decisions.nodes[row]} is in advised mode after {miss_counts[row]} "
                f"consecutive misses; fallback_round_count is {self._guard.fallback_round_count}",
                decisions.times_us[row],
            )
        if self._alarms is not None:
            causes = self._alarms.match_alarms(decisions)
            if is_rule_enabled(self._guard, "miss-window"):
                causes["miss-window"] = self._match_miss_windows(
                    decisions, is_success, is_retraction, was_advised
                )
            self._check_causes(decisions, was_advised, causes, miss_counts)
        required_count = self._guard.success_streak_round_count
        for row in (~was_advised & (is_advised != (streak_counts >= required_count))).nonzero()[0]:
            action = "entered advised mode" if is_advised[row] else "stayed in baseline mode"
            self._findings.add_violation(
                f"node {decisions.nodes[row]} {action} after a streak of "
                f"{streak_counts[row]}; success_streak_round_count is {required_count}",
                decisions.times_us[row],
            )

    def _match_retractions(
        self, decisions: Decisions, is_success: BoolArray, is_empty: BoolArray, ends_us: IntArray
    ) -> tuple[BoolArray, BoolArray]:
        """Return the evaluations that retract the preceding miss, and those that reset the streak.

        An empty evaluation before the end of an up-to-date hint leaves the reset to the next one.
        """

        def shift_column(name: str, column: BoolArray | IntArray) -> IntArray:
            shifted = decisions.shift_column(column.astype(np.int64), self._previous[name])
            return np.where(decisions.is_start, -1, shifted)

        previous_rounds = shift_column("round", decisions.rounds)
        is_current = is_success & (decisions.map_outcomes(_get_accepted_round) >= previous_rounds)
        previous_ends_us = shift_column("end_us", np.where(is_current, ends_us, -1))
        is_overtaking = is_empty & (decisions.times_us <= previous_ends_us)
        was_overtaking = shift_column("is_overtaking", is_overtaking) > 0
        call_rounds = shift_column("previous_round", previous_rounds)
        has_answer = is_success & (decisions.map_outcomes(self._get_punctual_round) <= call_rounds)
        is_reset = (~is_success & ~is_overtaking) | (was_overtaking & ~has_answer)
        return was_overtaking & has_answer, is_reset

    def _get_punctual_round(self, outcome: RecordedOutcome) -> int:
        """Return the lowest round of a hint that followed its call within one round interval."""
        rounds = (
            get_observed_round(hint.raw)
            for hint in outcome.hints
            if 1000 * parse_hint(hint.raw).get("call_age_ms", 0) <= self._interval_us
        )
        return min(rounds, default=MAX_ROUND)

    def _check_causes(
        self,
        decisions: Decisions,
        was_advised: BoolArray,
        causes: dict[str, BoolArray],
        miss_counts: IntArray,
    ) -> None:
        """`causes` are the conditions, other than consecutive misses, that end advised mode."""
        for name, holds in causes.items():
            for row in (holds & was_advised & decisions.is_advised).nonzero()[0]:
                self._findings.add_violation(
                    f"node {decisions.nodes[row]} stayed in advised mode, although {name!r} holds",
                    decisions.times_us[row],
                )
        causes = causes | {"consecutive-misses": miss_counts >= self._guard.fallback_round_count}
        for row in (was_advised & ~decisions.is_advised).nonzero()[0]:
            name = decisions.get_outcome(int(row)).mode_reason
            if name not in causes or not causes[name][row]:
                self._findings.add_violation(
                    f"node {decisions.nodes[row]} left advised mode, but {name!r} does not hold",
                    decisions.times_us[row],
                )

    def _match_miss_windows(
        self,
        decisions: Decisions,
        is_success: BoolArray,
        is_retraction: BoolArray,
        was_advised: BoolArray,
    ) -> BoolArray:
        guard, counts = self._guard, (~is_success).astype(np.int64)
        guard_kernels.count_in_window(
            decisions.bounds,
            len(decisions.bounds) - 1,
            counts,
            (~was_advised).view(np.uint8),
            is_retraction.view(np.uint8),
            guard.miss_window_round_count,
            self._miss_windows,
        )
        return counts >= (guard.miss_window_limit or 2 * guard.fallback_round_count)

    def _match_new_hints(self, decisions: Decisions) -> BoolArray:
        """Return the evaluations that accept a hint for a later round than all earlier ones."""
        rounds, is_start = decisions.map_outcomes(_get_accepted_round), decisions.is_start
        carried = self._observed_rounds.copy()
        highest_rounds = decisions.accumulate_above(rounds, is_start, self._observed_rounds)
        is_new: BoolArray = rounds > decisions.shift_column(highest_rounds, carried)
        return is_new


def _get_accepted_round(outcome: RecordedOutcome) -> int:
    accepted = (hint.raw for hint in reversed(outcome.hints) if hint.verdict != "rejected")
    return get_observed_round(next(accepted, b""))


def _has_rejection(outcome: RecordedOutcome) -> bool:
    return outcome.excess_count > 0 or any(hint.verdict == "rejected" for hint in outcome.hints)
