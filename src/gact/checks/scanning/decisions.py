"""The guard evaluations of a segment, as columns that several checkers share."""

from collections.abc import Callable
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

from gact.arrays import BoolArray, IntArray
from gact.checks.scanning.node_rows import NodeRows, group_rows
from gact.evidence.entries import (
    Arrival,
    Backlog,
    HintRecord,
    Observation,
    PendingSince,
    RecordedOutcome,
)
from gact.evidence.segment import Segment

NO_ARRIVAL = -(2**62)
NO_NODE = -1
_INHERITED = -1


class Case(NamedTuple):
    """Evaluations that are equal apart from their node and time, which are the first one's."""

    observation: Observation
    outcome: RecordedOutcome
    hint_in_force: bytes  # the last one applied since the node entered advised mode, or empty
    node: int
    time_us: int
    evaluation_count: int
    offset: int  # of its rows, among the rows sorted by case


class NodeValues(dict[str, IntArray]):
    """The `last_values` of a checker's scans, by name."""

    def __init__(self, node_count: int) -> None:
        self._node_count = node_count

    def __missing__(self, name: str) -> IntArray:
        return self.setdefault(name, np.zeros(self._node_count, np.int64))


class DecisionState:
    """By node, as of its latest evaluation."""

    def __init__(self, node_count: int) -> None:
        self.hints_in_force = [b""] * node_count
        self.times_us = np.zeros(node_count, np.int64)
        self.heights = np.zeros(node_count, np.int64)


class Decisions(NodeRows):
    """One row per evaluation, sorted by node and then in the node's order."""

    def __init__(self, segment: Segment, state: DecisionState) -> None:
        """`state` is read at the segment's start and updated to its end."""
        super().__init__(segment, segment.find_rows(RecordedOutcome))
        observation_rows = segment.find_rows(Observation)
        self.times_us = segment.values.take(observation_rows)
        self.previous_rounds_us = self.values
        self.observation_indexes = segment.indexes.take(observation_rows)
        self.rounds = self.map_observations(lambda observation: observation.round)
        self.is_start = self.match_trigger("start")
        self.is_certified = self.match_trigger("qc")
        self.is_timeout = self.match_trigger("timeout")
        self.leaders = self.map_observations(lambda observation: observation.leader)
        self.timeouts_ms = self.map_outcomes(lambda outcome: outcome.timeout_ms)
        self.hint_counts = self.map_outcomes(lambda outcome: len(outcome.hints))
        self.is_advised = self.match_outcomes(lambda outcome: outcome.mode == "advised")
        previous_times_us = self.shift_column(self.times_us, state.times_us)
        # Since the node's previous evaluation; 0 at a start.
        self.elapsed_us: IntArray = (self.times_us - previous_times_us) * ~self.is_start
        heights = self.map_observations(lambda observation: observation.committed_height)
        previous_heights = self.shift_column(heights, state.heights) * ~self.is_start
        self.has_committed: BoolArray = heights > previous_heights  # also at a restart
        self.cases = self._list_cases(state.hints_in_force)

    def map_outcomes(
        self, function: Callable[[RecordedOutcome], object], dtype: DTypeLike = np.int64
    ) -> NDArray[Any]:
        return self.segment.map_entries(RecordedOutcome, function, dtype).take(self.indexes)

    def match_outcomes(self, predicate: Callable[[RecordedOutcome], bool]) -> BoolArray:
        return self.map_outcomes(predicate, np.bool_)

    def match_observations(self, predicate: Callable[[Observation], bool]) -> BoolArray:
        return self.map_observations(predicate, np.bool_)

    def match_trigger(self, trigger: str) -> BoolArray:
        return self.match_observations(lambda observation: observation.trigger == trigger)

    def map_hints(
        self, function: Callable[[HintRecord], int], dtype: DTypeLike = np.int64
    ) -> NDArray[Any]:
        """Return `function` of each hint of each evaluation, in the order of their arrivals."""
        hints, indexes = self._hints
        return np.fromiter(map(function, hints), dtype, len(hints)).take(indexes)

    def find_leader_rows(self) -> IntArray:
        return np.flatnonzero(self.leaders == self.nodes)

    @cached_property
    def hint_ends(self) -> IntArray:
        """The number of hints up to and including each evaluation's."""
        return self.hint_counts.cumsum()

    @cached_property
    def hint_arrivals_us(self) -> IntArray:
        return self.segment.values.take(self.segment.find_rows(Arrival))

    @cached_property
    def accepted_arrivals_us(self) -> IntArray:
        """The arrival time of each evaluation's last accepted hint, or NO_ARRIVAL."""
        distances = self.map_outcomes(_locate_accepted_arrival)
        return np.where(distances > 0, self.segment.values.take(self.rows - distances), NO_ARRIVAL)

    def get_case_column(self, case: Case, name: str) -> IntArray:
        """Return an observation field that varies between the evaluations of a case."""
        rows = self._rows_by_case[case.offset : case.offset + case.evaluation_count]
        return self.varying_fields[name][rows]

    def get_outcome(self, row: int) -> RecordedOutcome:
        outcome: RecordedOutcome = self.segment.entries[self.indexes[row]]
        return outcome

    @cached_property
    def _hints(self) -> tuple[list[HintRecord], IntArray]:
        """The hints of the distinct outcomes, and an index into them per hint of an evaluation."""
        hints: list[HintRecord] = []

        def append_hints(outcome: RecordedOutcome) -> int:
            hints.extend(outcome.hints)
            return len(hints)

        offsets = self.map_outcomes(append_hints) - self.hint_ends
        return hints, offsets.repeat(self.hint_counts) + np.arange(self.hint_counts.sum())

    @cached_property
    def _rows_by_case(self) -> IntArray:
        return self._case_keys.argsort(kind="stable")

    @cached_property
    def varying_fields(self) -> dict[str, IntArray]:
        """The observation fields that differ between the evaluations of a case."""
        backlog_counts, since_us = np.zeros_like(self.rows), self.times_us.copy()
        for entry_type, column in ((Backlog, backlog_counts), (PendingSince, since_us)):
            rows = self.segment.find_rows(entry_type)
            column[self.rows.searchsorted(rows)] = self.segment.values[rows]
        return {
            "node": self.nodes,
            "time_us": self.times_us,
            "previous_round_us": self.previous_rounds_us,
            "backlog_count": backlog_counts,
            "oldest_pending_age_us": self.times_us - since_us,
        }

    def map_observations(
        self, function: Callable[[Observation], object], dtype: DTypeLike = np.int64
    ) -> NDArray[Any]:
        return self.segment.map_entries(Observation, function, dtype).take(self.observation_indexes)

    def _list_cases(self, hints_in_force: list[bytes]) -> list[Case]:
        hints, hint_indexes = self._track_hints(hints_in_force)
        entries = self.segment.entries
        keys = self.observation_indexes * len(entries) + self.indexes
        self._case_keys: IntArray = keys * len(hints) + hint_indexes
        rows, counts = group_rows(self._case_keys)
        return list(
            map(
                Case,
                map(entries.__getitem__, self.observation_indexes[rows].tolist()),
                map(entries.__getitem__, self.indexes[rows].tolist()),
                map(hints.__getitem__, hint_indexes[rows].tolist()),
                self.nodes[rows].tolist(),
                self.times_us[rows].tolist(),
                counts.tolist(),
                (counts.cumsum() - counts).tolist(),
            )
        )

    def _track_hints(self, hints_in_force: list[bytes]) -> tuple[list[bytes], IntArray]:
        """Return the distinct hints in force, and each row's index into them."""
        index_by_hint = {b"": 0}

        def index_applied_hint(outcome: RecordedOutcome) -> int:
            for hint in outcome.hints:
                if hint.verdict == "applied":
                    return index_by_hint.setdefault(hint.raw, len(index_by_hint))
            return _INHERITED if outcome.mode == "advised" else 0

        indexes = self.map_outcomes(index_applied_hint)
        carried = np.array(
            [index_by_hint.setdefault(hint, len(index_by_hint)) for hint in hints_in_force]
        )
        indexes = self.fill_forward(indexes, indexes != _INHERITED, carried)
        hints = list(index_by_hint)
        hints_in_force[:] = map(hints.__getitem__, carried.tolist())
        return hints, indexes


def _locate_accepted_arrival(outcome: RecordedOutcome) -> int:
    """Return how many rows before `outcome` the `Arrival` of its last accepted hint is, or 0."""
    for distance, hint in enumerate(reversed(outcome.hints), 2):
        if hint.verdict != "rejected":
            return distance
    return 0
