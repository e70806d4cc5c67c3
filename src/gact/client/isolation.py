"""Separates awaited gets from cancelled ones, with whose large results they would have to arrive.

A session's results of one block have one proof. The client cannot know their sizes in advance, so
it repeats the awaited gets in a block without others. See
journal/bug-cancelled-gets-starve-small-gets.md.
"""

from collections import Counter, deque
from collections.abc import Mapping

from gact.client.pending_command import PendingCommand
from gact.core.environment import NEVER

_MAX_REPETITION_COUNT = 3  # of one get, because a faulty node can announce any results as large
_MAX_NOTICE_COUNT = 16
_MAX_ABANDONED_COUNT = 1024


class GetIsolator:
    """While it has `commands`, the session signs no others, for at most `max_duration_us`."""

    def __init__(self, max_duration_us: int) -> None:
        self.commands: set[PendingCommand] = set()
        self.end_us = NEVER
        self._max_duration_us = max_duration_us
        self._repetition_counts = Counter[PendingCommand]()
        self._large_sequences: deque[range] = deque(maxlen=_MAX_NOTICE_COUNT)
        self._abandoned: deque[tuple[int, int]] = deque(maxlen=_MAX_ABANDONED_COUNT)

    def record_abandoned(self, sequence: int, get_count: int) -> None:
        self._abandoned.append((sequence, get_count))

    def record_notice(self, sequences: range) -> None:
        if sequences not in self._large_sequences:
            self._large_sequences.append(sequences)

    def select_sequences(
        self, now_us: int, open_gets: Mapping[int, list[PendingCommand]]
    ) -> list[int]:
        """Return the sequences whose awaited gets, at most half, are the new `commands`."""
        awaited = {
            sequences: own
            for sequences in self._large_sequences
            if (own := sorted(item for item in open_gets if item in sequences))
        }
        self._large_sequences = deque(awaited, _MAX_NOTICE_COUNT)
        # Once their own results are announced as large, other calls need not wait for them.
        announced = {item for own in awaited.values() for key in own for item in open_gets[key]}
        if now_us < self.end_us and not all(
            item.future.done() or item in announced for item in self.commands
        ):
            return []
        self.commands, self.end_us, counts = set(), NEVER, self._repetition_counts
        for command in [item for item in counts if item.future.done()]:
            del counts[command]
        for sequences, own in awaited.items():
            gets = [command for sequence in own for command in open_gets[sequence]]
            commands = {command for command in gets if not command.future.done()}
            total = len(gets) + sum(count for item, count in self._abandoned if item in sequences)
            is_allowed = all(counts[command] < _MAX_REPETITION_COUNT for command in commands)
            if is_allowed and 0 < 2 * len(commands) <= total:
                self.commands, self.end_us = commands, now_us + self._max_duration_us
                counts.update(commands)
                return own
        return []
