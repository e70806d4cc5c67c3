"""Statistics of the guard's decisions: how much advice took effect, and when."""

from collections import Counter
from collections.abc import Callable

import numpy as np

from gact.arrays import IntArray
from gact.checks.results import AdviceInForce, AdviceSummary
from gact.checks.scanning.decisions import Case, Decisions
from gact.checks.scanning.node_rows import group_rows
from gact.core.hint_fields import HINT_FIELD_NAMES
from gact.evidence.entries import RecordedOutcome
from gact.evidence.manifest import Manifest
from gact.evidence.segment import Segment

PARAMETER_NAMES = ("timeout_ms", "batch_limit")
_MAX_GRID_NODE_BUCKET_COUNT = 50
_MAX_GRID_TIME_BUCKET_COUNT = 120
_MAX_HINT_LENGTH = 1000
_OUTCOME_MEASURES: dict[str, Callable[[RecordedOutcome], int]] = {
    "evaluation": lambda _: 1,
    "advised_evaluation": lambda outcome: outcome.mode == "advised",
    "applied_hint": lambda outcome: [hint.verdict for hint in outcome.hints].count("applied"),
    "rejected_hint": lambda outcome: (
        [hint.verdict for hint in outcome.hints].count("rejected") + outcome.excess_count
    ),
}


class AdviceStatistics:
    def __init__(self, manifest: Manifest) -> None:
        node_count = manifest.spec.cluster.node_count
        self._protocol = manifest.get_protocol()
        self.second_count = manifest.end_us // 1_000_000 + 1
        names = [*_OUTCOME_MEASURES, "mode_switch"]
        self.counts_by_second = {name: np.zeros(self.second_count, np.int64) for name in names}
        # Over the evaluations of each second.
        self.parameter_sums = {name: np.zeros(self.second_count) for name in PARAMETER_NAMES}
        self.view_change_times_us: dict[int, int] = {}  # by view
        self.total_us = self.advised_us = self.view_change_us = 0  # summed over the nodes
        # Evaluations by node bucket, time bucket and whether they left the node in advised mode.
        self.grid_node_step = -(-node_count // _MAX_GRID_NODE_BUCKET_COUNT)
        self.grid_time_step_s = -(-self.second_count // _MAX_GRID_TIME_BUCKET_COUNT)
        shape = (
            -(-node_count // self.grid_node_step),
            -(-self.second_count // self.grid_time_step_s),
        )
        self.mode_grid = np.zeros((*shape, 2), np.int64)
        self._verdict_counts = Counter[str](
            applied=0, rejected=0, shadow_accepted=0, superseded=0, missing=0, excess=0
        )
        self._effect_counts = dict.fromkeys(HINT_FIELD_NAMES, 0)
        self._rejection_counts: Counter[str] = Counter()
        self._limit_counts: Counter[str] = Counter()
        self._fallback_counts: Counter[str] = Counter()
        self._advised_views: set[int] = set()
        # By second: (evaluation count, hint, timeout_ms, batch_limit) of the commonest case.
        self._commonest_advice: dict[int, tuple[int, bytes, int, int]] = {}
        self._was_advised = np.zeros(node_count, np.bool_)

    def add_decisions(self, decisions: Decisions) -> None:
        for case in decisions.cases:
            self._count_case(decisions, case)
        self._add_view_changes(decisions.segment)
        is_running = ~decisions.is_start
        is_advised = decisions.is_advised
        was_advised = decisions.shift_column(is_advised, self._was_advised) & is_running
        elapsed_us = decisions.elapsed_us
        self.total_us += int(elapsed_us.sum())
        self.advised_us += int((elapsed_us * was_advised).sum())
        self.view_change_us += int(elapsed_us.sum(where=~decisions.is_certified))
        for row in (was_advised & ~is_advised).nonzero()[0].tolist():
            self._fallback_counts[decisions.get_outcome(row).mode_reason] += 1

        seconds = (decisions.times_us // 1_000_000).clip(0, self.second_count - 1)
        np.add.at(self.counts_by_second["mode_switch"], seconds[is_advised != was_advised], 1)
        self._count_outcomes(decisions, seconds)
        cells = decisions.nodes // self.grid_node_step * self.mode_grid.shape[1]
        cells = 2 * (cells + seconds // self.grid_time_step_s) + is_advised
        self.mode_grid += np.bincount(cells, None, self.mode_grid.size).reshape(
            self.mode_grid.shape
        )

    def build_summary(self) -> AdviceSummary:
        return AdviceSummary(
            evaluation_count=int(self.counts_by_second["evaluation"].sum()),
            verdict_counts=dict(self._verdict_counts),
            rejection_counts=dict(self._rejection_counts.most_common()),
            limit_counts=dict(self._limit_counts.most_common()),
            fallback_counts=dict(self._fallback_counts.most_common()),
            effect_counts=dict(self._effect_counts),
            advised_leader_view_count=len(self._advised_views),
        )

    def list_advice_in_force(self) -> list[AdviceInForce]:
        """Return the advice of each second in which some node was in advised mode."""
        counts = self.counts_by_second
        fractions = counts["advised_evaluation"] / counts["evaluation"].clip(1)
        return [
            AdviceInForce(
                time_s=second,
                advised_mode_fraction=fractions.item(second),
                hint=hint.decode(errors="replace"),
                timeout_ms=timeout_ms,
                batch_limit=batch_limit,
            )
            for second, (_, hint, timeout_ms, batch_limit) in sorted(self._commonest_advice.items())
        ]

    def _count_outcomes(self, decisions: Decisions, seconds: IntArray) -> None:
        columns = decisions.timeouts_ms, decisions.batch_limits
        for name, column in zip(PARAMETER_NAMES, columns, strict=True):
            self.parameter_sums[name] += np.bincount(seconds, column, self.second_count)
        rows, counts = group_rows(decisions.indexes * self.second_count + seconds)
        seconds, indexes = seconds[rows], decisions.indexes[rows]
        for name, measure_outcome in _OUTCOME_MEASURES.items():
            values = decisions.segment.map_entries(RecordedOutcome, measure_outcome)
            np.add.at(self.counts_by_second[name], seconds, counts * values[indexes])

    def _count_case(self, decisions: Decisions, case: Case) -> None:
        outcome, count = case.outcome, case.evaluation_count
        self._verdict_counts["excess"] += count * outcome.excess_count
        if outcome.excess_count:
            self._rejection_counts["rate"] += count * outcome.excess_count
        self._verdict_counts["missing"] += count * (not outcome.hints)
        for hint in outcome.hints:
            self._verdict_counts[hint.verdict] += count
            for rule in hint.rules:
                self._rejection_counts[rule] += count
        for limit in outcome.limits:
            self._limit_counts[limit] += count
        for field in outcome.list_advised_fields():
            self._effect_counts[field.name] += count
        if case.observation.is_leader_advised:
            self._advised_views.add(self._protocol.get_view(case.observation.round))
        if case.hint_in_force:
            self._count_advice(decisions, case)

    def _count_advice(self, decisions: Decisions, case: Case) -> None:
        second = min(max(case.time_us // 1_000_000, 0), self.second_count - 1)
        commonest, count = self._commonest_advice.get(second, (0, b"", 0, 0)), case.evaluation_count
        if count >= commonest[0]:
            first = decisions.select_evaluation(case, 0) if case.is_per_node else case
            hint_prefix, outcome = first.hint_in_force[:_MAX_HINT_LENGTH], first.outcome
            advice = (count, hint_prefix, outcome.timeout_ms, outcome.batch_limit)
            self._commonest_advice[second] = max(advice, commonest)

    def _add_view_changes(self, segment: Segment) -> None:
        rows = segment.find_event_rows("view_change")
        _, positions = np.unique(segment.indexes[rows], return_index=True)
        for _, trace_event, time_us in segment.iterate_records(rows[positions]):
            self.view_change_times_us.setdefault(trace_event.value, time_us)
