"""Stores recorded programs in the kernel.

Most programs refer to one round's objects, and each collection drops them. Those of routines in
their initial state recur, so they have a region of their own that is dropped only when it is full,
or when one of them refers to an object that is not retained.
"""

from itertools import chain, compress, count, islice, repeat
from operator import is_
from typing import Any

from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.layout import IMMEDIATE, NONE
from gact.runtime.sim.kernel.machine import Kernel, get_packer
from gact.runtime.sim.symbols import Symbol, Tape

_RECURRING_ROW_COUNT = 1 << 15
_OBJECT_INSTRUCTIONS = frozenset(
    code | mode
    for code in (layout.LOOK_UP, layout.LOAD_MAILBOX, layout.CALL)
    for mode in (0, IMMEDIATE)
)


def build_leaf(tape: Tape, state_id: int, words: list[Any]) -> list[int]:
    """Return the instructions that end a branch with the effects in `words`."""
    effect_count = len(words) >> 2
    positions = [*compress(count(), map(is_, map(type, words), repeat(Symbol)))]
    for position in positions:
        words += (position, words[position].slot, 0, 0)
        words[position] = 0
    header = layout.RETURN | IMMEDIATE, state_id, effect_count, len(positions)
    return [*chain.from_iterable(tape.stores.values()), *header, *words]


class CodeStore:
    def __init__(self, kernel: Kernel) -> None:
        self.retained_ids: set[int] = set()  # of the objects that the recurring programs refer to
        self._kernel = kernel
        self._recurring_end, self._end = 1, _RECURRING_ROW_COUNT
        self._can_retain = True

    def add_branch(self, tape: Tape, leaf: list[int]) -> int:
        """Store the instructions from the query that had a new answer; return their position."""
        words = self._select_branch(tape) + leaf
        position, self._end = self._end, self._end + (len(words) >> 2)
        return self._write_words(position, words)

    def add_recurring_branch(
        self, tape: Tape, leaf: list[int], object_ids: tuple[int, ...] | None
    ) -> int:
        """`object_ids` are all that the call and its leaf refer to, or None if they are unknown."""
        words = self._select_branch(tape) + leaf
        position, end = self._recurring_end, self._recurring_end + (len(words) >> 2)
        has_objects = not _OBJECT_INSTRUCTIONS.isdisjoint(tape.words[::4])
        if object_ids is None or has_objects or end > _RECURRING_ROW_COUNT:
            self._can_retain = False
            return self.add_branch(tape, leaf)
        self._recurring_end = end
        self.retained_ids.update(object_ids)
        return self._write_words(position, words)

    def drop_programs(self) -> None:
        self._kernel.clear_memo()
        self._end = _RECURRING_ROW_COUNT
        if not self._can_retain:
            self._kernel.arrays.objects["program"] = 0
            self._recurring_end, self._can_retain = 1, True
            self.retained_ids.clear()

    def _select_branch(self, tape: Tape) -> list[int]:
        views = self._kernel.views
        if views.failed_queries[tape.depth] == NONE:
            return tape.words
        is_query = map(layout.QUERY.__and__, tape.words[::4])
        positions = compress(count(0, 4), is_query)
        return tape.words[next(islice(positions, views.query_counts[tape.depth], None)) :]

    def _write_words(self, position: int, words: list[int]) -> int:
        kernel, word_count = self._kernel, len(words)
        if 4 * position + word_count > len(kernel.views.code):
            kernel.grow_array("code", position + (word_count >> 2))
        get_packer(word_count)(kernel.views.code, 32 * position, *words)
        return position
