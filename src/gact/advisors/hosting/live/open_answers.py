"""Assigns the lines of a live external advisor to its calls, for the log of answers.

Several answers can be open, because a command is not busy before its first empty line. It may also
skip an answer or omit the empty lines, so a hint's round takes precedence over its position.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from gact.advisors.answers import Answer
from gact.advisors.context import AdvisorContext
from gact.advisors.hosting.line_budget import LineBudget
from gact.advisors.observation import Observation

_MAX_ANSWER_COUNT = 64


@dataclass(eq=False)
class _Entry:
    answer: Answer
    start_us: int  # as in the simulator, without the wait for the previous answer
    budget: LineBudget
    has_ended: bool = False
    is_skipped: bool = False  # a later answer has begun


class OpenAnswers:
    """Passes the answers to `record_answer` in the order of their calls."""

    def __init__(self, context: AdvisorContext, record_answer: Callable[[Answer], None]) -> None:
        self._context = context
        self._record_answer = record_answer
        self._entries: deque[_Entry] = deque()
        self._has_empty_lines = False
        self._identified: _Entry | None = None  # by a hint since the latest empty line
        self._has_matched_hint = False  # some hint has named the round of an open answer
        # Lines that identify no answer wait for the next hint, empty line or call.
        self._unassigned_lines: list[bytes] = []
        self._unassigned_since_us = 0
        self._unassigned_budget = LineBudget(context)

    def is_earlier_answer_open(self) -> bool:
        """Whether the output shows that the advisor has not reached the latest call.

        Empty lines alone do not show it: the command may have skipped its first answer.
        """
        return self._has_matched_hint and self._find_current_entry() is not self._entries[-1]

    def open_answer(self, observation: Observation, now_us: int) -> None:
        entries = self._entries
        if entries:
            latest = entries[-1].answer
            if (latest.time_us, latest.round) == (observation.time_us, observation.round):
                return
            self._assign_lines(self._find_current_entry())
        answer = Answer(observation.time_us, observation.round, 0, [])
        entries.append(_Entry(answer, now_us, LineBudget(self._context)))
        while entries[0].has_ended or len(entries) > _MAX_ANSWER_COUNT:
            self._record_oldest_answer()

    def add_line(
        self, line: bytes, observed_round: int | None, is_in_latest_answer: bool, now_us: int
    ) -> None:
        if not self._unassigned_lines:
            self._unassigned_since_us = now_us
        self._unassigned_lines.append(line)
        self._unassigned_budget.charge_line(line)
        candidates = [
            entry
            for entry in ([self._entries[-1]] if is_in_latest_answer else self._entries)
            if entry.answer.round == observed_round and self._is_open(entry)
        ]
        self._has_matched_hint |= bool(candidates)
        if len(candidates) == 1:
            self._select_entry(candidates[0])
            self._assign_lines(candidates[0])
        elif observed_round is not None and not (candidates or self._has_empty_lines):
            self._identified = None
        if self._unassigned_budget.is_exhausted:
            self._assign_lines(self._find_current_entry())

    def end_answer(self, now_us: int) -> None:
        """Handle an empty line."""
        self._has_empty_lines = True
        entry = self._find_current_entry()
        self._assign_lines(entry)
        entry.has_ended = True
        self._identified = None
        if not (next_entry := self._find_current_entry()).has_ended:
            next_entry.start_us = now_us

    def close(self) -> None:
        if self._entries:
            self._assign_lines(self._find_current_entry())
        while self._entries:
            self._record_oldest_answer()

    def _is_open(self, entry: _Entry) -> bool:
        """Without empty lines, an earlier call's answer ends at a hint for another round."""
        if self._has_empty_lines:
            return not entry.has_ended
        return not entry.answer.lines or entry in (self._identified, self._entries[-1])

    def _find_current_entry(self) -> _Entry:
        """Return the answer at the current position of the output."""
        if not self._has_empty_lines:
            return self._entries[-1]
        expected = (entry for entry in self._entries if not (entry.has_ended or entry.is_skipped))
        return self._identified or next(expected, self._entries[-1])

    def _select_entry(self, entry: _Entry) -> None:
        if entry is not self._identified:
            self._identified = entry
            for index in range(self._entries.index(entry)):
                self._entries[index].is_skipped = True

    def _assign_lines(self, entry: _Entry) -> None:
        if self._unassigned_lines and not entry.answer.lines:
            entry.answer.latency_us = max(0, self._unassigned_since_us - entry.start_us)
        for line in self._unassigned_lines:
            if entry.budget.is_exhausted:
                while self._entries[0] is not entry:  # an answer's parts are consecutive
                    self._record_oldest_answer()
                self._record_answer(replace(entry.answer, is_partial=True))
                entry.answer = replace(entry.answer, lines=[], outside_indexes=[])
                entry.budget = LineBudget(self._context)
            entry.budget.charge_line(line)
            if entry.has_ended:
                entry.answer.outside_indexes.append(len(entry.answer.lines))
            entry.answer.lines.append(line)
        self._unassigned_lines, self._unassigned_budget = [], LineBudget(self._context)

    def _record_oldest_answer(self) -> None:
        entry = self._entries.popleft()
        if entry is self._identified:
            self._identified = None
        self._record_answer(entry.answer)
