"""The guard evaluations of a segment, as columns that several checkers share."""

from collections.abc import Callable, Iterable
from functools import cached_property
from operator import attrgetter
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

from gact.arrays import BoolArray, IntArray
from gact.checks.findings import Findings
from gact.checks.guard.hints import parse_hint
from gact.checks.scanning.node_rows import NodeRows, group_rows
from gact.core.hint_words import NUMBER_NAMES, SLOT_COUNT
from gact.evidence.entries import (
    PER_NODE,
    Arrival,
    Backlog,
    HintRecord,
    Observation,
    PendingSince,
    RecordedOutcome,
)
from gact.evidence.segment import Segment
from gact.evidence.words import (
    SegmentWords,
    bind_outcome,
    expand_hint,
    get_hint_shape,
    has_words,
    load_fields,
)

NO_ARRIVAL = -(2**62)
NO_NODE = -1
_INHERITED = -1


class Case(NamedTuple):
    """Evaluations that are equal apart from their per-node values, their node and their time.

    The last two are the first one's.
    """

    observation: Observation
    outcome: RecordedOutcome
    hint_in_force: bytes  # the last one applied since the node entered advised mode, or empty
    node: int
    time_us: int
    evaluation_count: int
    offset: int  # of its rows, among the rows sorted by case
    # In these, a per-node number is an array by evaluation, and peers have such a row per index.
    parameters: RecordedOutcome
    hints: list[dict[str, Any]]  # `parse_hint` of each of `outcome.hints`
    advice: dict[str, Any]  # that of `hint_in_force`
    is_per_node: bool = False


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
        self.held_words = np.zeros((SLOT_COUNT, node_count), np.int64)  # of those hints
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
        self.words = SegmentWords(segment)
        self.timeouts_ms = self._read_parameter("timeout_ms", "timeout_ms")
        self.binding_timeouts_ms = self._read_parameter("binding_timeout_ms", "timeout_ms")
        self.batch_limits = self._read_parameter("batch_limit", "batch_limit")
        self.baseline_timeouts_ms = self.map_outcomes(attrgetter("baseline_timeout_ms"))
        self.hint_counts = self.map_outcomes(lambda outcome: len(outcome.hints))
        self.is_advised = self.match_outcomes(lambda outcome: outcome.mode == "advised")
        previous_times_us = self.shift_column(self.times_us, state.times_us)
        # Since the node's previous evaluation; 0 at a start.
        self.elapsed_us: IntArray = (self.times_us - previous_times_us) * ~self.is_start
        heights = self.map_observations(lambda observation: observation.committed_height)
        previous_heights = self.shift_column(heights, state.heights) * ~self.is_start
        self.has_committed: BoolArray = heights > previous_heights  # also at a restart
        self._held_words = self._track_words(state.held_words)
        self.cases = self._list_cases(state.hints_in_force)

    def check_cases(
        self, find_problems: Callable[[Case], Iterable[str]], findings: Findings
    ) -> None:
        """Report each problem once per case, with the values of one evaluation that has it."""
        for case in self.cases:
            problems = list(find_problems(case))
            for index in range(case.evaluation_count if problems and case.is_per_node else 0):
                evaluation = self.select_evaluation(case, index)
                if own_problems := list(find_problems(evaluation)):
                    case, problems = evaluation, own_problems
                    break
            for problem in problems:
                findings.add_violation(problem, case.time_us)

    def read_advised_numbers(self, name: str, default: int) -> IntArray:
        """Return the field `name` of each hint, in the order of `map_hints`."""

        def is_per_node(hint: HintRecord) -> bool:
            return (shape := get_hint_shape(hint.raw)) is not None and name in shape.number_names

        values = self.map_hints(lambda hint: parse_hint(hint.raw).get(name, default))
        words = self.words.advised[NUMBER_NAMES.index(name)]
        return np.where(self.map_hints(is_per_node, np.bool_), words, values)

    def _read_parameter(self, name: str, word_name: str) -> IntArray:
        column = self.map_outcomes(attrgetter(name))
        words = self.words.effective[NUMBER_NAMES.index(word_name)]
        return np.where(column == PER_NODE, words, column)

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
        return self.varying_fields[name][self.get_case_rows(case)]

    def get_case_rows(self, case: Case) -> IntArray:
        return self._rows_by_case[case.offset : case.offset + case.evaluation_count]

    def get_outcome(self, row: int) -> RecordedOutcome:
        """Return it with the node's own values. Those that `map_outcomes` passes are PER_NODE."""
        outcome = self.segment.entries[self.indexes[row]]
        return self.words.expand_outcome(outcome, row, self.nodes.item(row))

    def get_peers(self, row: int) -> tuple[int, ...]:
        outcome = self.segment.entries[self.indexes[row]]
        return bind_outcome(outcome, lambda slot: self.words.effective[slot].item(row)).peers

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
                self._build_case,
                map(entries.__getitem__, self.observation_indexes[rows].tolist()),
                map(entries.__getitem__, self.indexes[rows].tolist()),
                map(hints.__getitem__, hint_indexes[rows].tolist()),
                self.nodes[rows].tolist(),
                self.times_us[rows].tolist(),
                counts.tolist(),
                (counts.cumsum() - counts).tolist(),
            )
        )

    def _build_case(
        self, observation: Observation, outcome: RecordedOutcome, raw: bytes, *fields: int
    ) -> Case:
        hints = [parse_hint(hint.raw) for hint in outcome.hints]
        case = Case(observation, outcome, raw, *fields, outcome, hints, parse_hint(raw))  # type: ignore[call-arg, arg-type]
        if not (get_hint_shape(raw) or has_words(outcome)):
            return case
        rows, words = self.get_case_rows(case), self.words
        first_indexes = self.hint_ends.take(rows) - len(hints)
        hints = [
            _bind_hint(hint.raw, words.advised, first_indexes + index)
            for index, hint in enumerate(outcome.hints)
        ]
        verdicts = [hint.verdict for hint in outcome.hints]
        if "applied" in verdicts:
            advice = hints[verdicts.index("applied")]
        else:
            advice = _bind_hint(raw, self._held_words, rows)
        parameters = words.bind_outcomes(outcome, rows)
        return case._replace(parameters=parameters, hints=hints, advice=advice, is_per_node=True)

    def select_evaluation(self, case: Case, index: int) -> Case:
        """Return the evaluation at `index` of `case`, as if its node had got ordinary hints."""
        row = self.get_case_rows(case).item(index)
        node, outcome = self.nodes.item(row), self.get_outcome(row)
        raw = expand_hint(case.hint_in_force, node, lambda slot: self._held_words[slot].item(row))
        fields = node, self.times_us.item(row), 1, case.offset + index
        return self._build_case(case.observation, outcome, raw, *fields)

    def _track_words(self, held_words: IntArray) -> list[IntArray]:
        """Return, by slot, the word of the hint in force at each evaluation."""
        columns = list(self.words.effective)  # its columns beyond these slots are 0 too
        slots = [*range(self.words.slot_count), *np.flatnonzero(held_words.any(1))]
        if slots:
            distances = self.map_outcomes(_locate_applied_hint)
            is_applied = distances > 0
            indexes = (self.hint_ends - distances)[is_applied]
            for slot in set(slots):
                column = np.zeros_like(distances)
                column[is_applied] = self.words.advised[slot].take(indexes)
                columns[slot] = self.fill_forward(column, is_applied, held_words[slot])
        return columns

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


def _locate_applied_hint(outcome: RecordedOutcome) -> int:
    """Return the number of hints from the applied one on, or 0."""
    verdicts = [hint.verdict for hint in outcome.hints]
    return len(verdicts) - verdicts.index("applied") if "applied" in verdicts else 0


def _bind_hint(raw: bytes, words: list[IntArray], indexes: IntArray) -> dict[str, Any]:
    """Return `parse_hint` of `raw`, with its per-node values at `indexes` of `words`."""
    hint, shape = parse_hint(raw), get_hint_shape(raw)
    if not (hint and shape):
        return hint
    fields = load_fields(shape, lambda slot: words[slot].take(indexes))
    return hint | {name: np.asarray(value) for name, value in fields.items()}
