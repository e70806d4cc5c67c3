"""Each node's latest report and view history, and the observation that is built from them."""

import struct
from collections.abc import Hashable, Sequence
from typing import Any

import numpy as np

from gact.advisors.calls import report_kernels as fields
from gact.advisors.calls.report_kernels import ABSENT, MAX_VALUE
from gact.advisors.calls.report_layout import ENTRY_REPORT, TIMEOUT_REPORT
from gact.advisors.observation import NodeReports, Observation, ViewOutcome
from gact.arrays import IntArray
from gact.core.parameters import NO_DELAY, PEER_DELAY_COUNT, LeaderOutcome
from gact.guard.records import Decision
from gact.native.loader import KernelModule

_KERNELS = KernelModule(fields.__name__)
_SUMMARY = struct.Struct(f"{fields.SUMMARY_WIDTH}d")
_NO_OUTCOME = LeaderOutcome(-1, 0, False, False, 0)


def encode_report(time_us: int, decision: Decision) -> IntArray:
    """Return a matrix with one report, which refers to the decision at index 0."""
    report = decision.observation
    kind = TIMEOUT_REPORT if report.trigger == "timeout" else ENTRY_REPORT
    row = (
        *(report.node, 0, time_us, report.round, kind, report.backlog_count),
        *(report.previous_round_us, report.oldest_pending_age_us, decision.min_timeout_ms),
        (report.leader_outcome or _NO_OUTCOME).duration_us,
        *(decision.outcome.parameters.timeout_ms, decision.outcome.parameters.batch_limit),
        *(report.peer_delays + (NO_DELAY,) * PEER_DELAY_COUNT)[:PEER_DELAY_COUNT],
    )
    if min(row) < -MAX_VALUE or max(row) > MAX_VALUE:
        row = tuple(max(-MAX_VALUE, min(value, MAX_VALUE)) for value in row)
    return np.array([row], np.int64)


class _Codes(dict[Hashable, int]):
    """Assigns consecutive codes to the values that are looked up."""

    def __init__(self, values: list[Any]) -> None:
        super().__init__({value: code for code, value in enumerate(values)})
        self.decoded = values

    def __missing__(self, value: Hashable) -> int:
        code = self[value] = len(self.decoded)
        self.decoded.append(value)
        return code


class LatestReports:
    """Python works once per distinct decision, and the kernels once per node."""

    def __init__(self, node_count: int, f: int) -> None:
        self._node_count = node_count
        self._f = f
        self._codes = _Codes(["start"])  # the entry trigger of a node that reported only timeouts
        self._table = np.full((fields.FIELD_COUNT, node_count), ABSENT)
        self._table[fields.ENTRY_TRIGGER] = 0
        self._results = np.zeros(fields.FIELD_COUNT, np.int64)
        self._buffers = [np.zeros(size * node_count, np.int64) for size in (1, 1, 3)]

    def summarize_decisions(self, reports: IntArray, decisions: Sequence[Decision]) -> bytes:
        """Return the summaries that `store_reports` needs. They are valid until the next call."""
        if len(self._codes) > 8 * self._node_count + 1024:
            self._drop_unused_codes()
        buffer = np.empty(len(reports), np.int64)
        indexes = buffer[: _KERNELS.list_decisions(reports, len(reports), buffer)].tolist()
        return b"".join([self._summarize_decision(index, decisions[index]) for index in indexes])

    def store_reports(self, reports: IntArray, summaries: bytes) -> None:
        summary_count = len(summaries) // _SUMMARY.size
        _KERNELS.store_reports(
            self._table, self._node_count, reports, len(reports), summaries, summary_count
        )

    def clear_history(self, node: int) -> None:
        """Have the effect that the report of a start has on the node's view history."""
        self._table[fields.VIEWS :, node] = ABSENT

    def build_observation(
        self, time_us: int, round_number: int, min_live_round: int, is_timeout: bool
    ) -> Observation:
        table, decoded = self._table, self._codes.decoded
        live_nodes = bytearray((self._node_count + 7) // 8)
        _KERNELS.aggregate_reports(
            table,
            self._node_count,
            self._f,
            round_number,
            min_live_round,
            self._results,
            live_nodes,
            *self._buffers,
        )
        values = self._results.tolist()
        leader, recent_leaders = decoded[values[fields.LEADERS]]
        commit = decoded[values[fields.COMMIT]]
        command_count, block_command_count, block_bytes, is_block_full, session_counts = commit
        history = zip(
            values[fields.VIEWS : fields.VIEW_OUTCOMES],
            values[fields.VIEW_OUTCOMES : fields.VIEW_DURATIONS],
            values[fields.VIEW_DURATIONS :],
            strict=True,
        )
        return Observation(
            round=round_number,
            time_us=time_us,
            trigger="timeout" if is_timeout else decoded[values[fields.ENTRY_TRIGGER]],
            node_count=self._node_count,
            leader=leader,
            recent_leaders=recent_leaders,
            leader_outcomes=[
                ViewOutcome(view, outcome >> 2, outcome & 2 != 0, outcome & 1 != 0, duration_us)
                for view, outcome, duration_us in history
                if view != ABSENT
            ],
            voters=decoded[values[fields.VOTERS]],
            committed_height=values[fields.COMMITTED_HEIGHT],
            committed_command_count=command_count,
            block_command_count=block_command_count,
            block_session_counts=session_counts,
            block_bytes=block_bytes,
            is_block_full=is_block_full,
            timeout_ms=values[fields.TIMEOUT],
            batch_limit=values[fields.BATCH_LIMIT],
            baseline_timeout_ms=values[fields.BASELINE_TIMEOUT],
            baseline_batch_limit=values[fields.BASELINE_BATCH_LIMIT],
            mode="baseline" if values[fields.IS_BASELINE] else "advised",
            previous_round_us=values[fields.ROUND_TIME],
            backlog_count=values[fields.BACKLOG],
            oldest_pending_age_us=values[fields.PENDING_AGE],
            min_timeout_ms=values[fields.MIN_TIMEOUT],
            min_batch_limit=values[fields.MIN_BATCH_LIMIT],
            live_nodes=bytes(live_nodes),
            nodes=NodeReports(table[: fields.VIEWS].copy(), decoded),
        )

    def _summarize_decision(self, index: int, decision: Decision) -> bytes:
        report, outcome, codes = decision.observation, decision.outcome, self._codes
        hint_decisions, view = outcome.hint_decisions, report.leader_outcome or _NO_OUTCOME
        return _SUMMARY.pack(
            codes[report.leader, report.recent_leaders],
            codes[report.voters],
            codes[
                report.committed_command_count,
                report.block_command_count,
                report.block_bytes,
                report.is_block_full,
                report.block_session_counts,
            ],
            codes[report.trigger],
            codes[
                (hint_decisions[-1].verdict, hint_decisions[-1].rules)
                if hint_decisions
                else ("missing", ())
            ],
            report.committed_height,
            outcome.baseline.timeout_ms,
            outcome.baseline.batch_limit,
            outcome.mode == "baseline",
            outcome.min_batch_limit,
            index,
            report.trigger == "start",
            view.view,
            view.leader,
            view.was_advised << 1 | view.has_failed,
        )

    def _drop_unused_codes(self) -> None:
        codes = self._table[: fields.COMMITTED_HEIGHT]
        is_present = codes != ABSENT
        used_codes, codes[is_present] = np.unique(codes[is_present], return_inverse=True)
        self._codes = _Codes([self._codes.decoded[code] for code in used_codes.tolist()])
