"""One round entry or timeout: the nodes that have reported it, and their hints.

A node gets a call's hints only after it has reported the same event itself. An earlier delivery
would be read one evaluation too soon, and the next evaluation would be a miss.
"""

from collections.abc import Iterator
from functools import partial
from typing import Any

import numpy as np
from msgspec import Struct

from gact.advisors.calls import call_kernels
from gact.advisors.calls.call_kernels import (
    FIELD_COUNT,
    FIRST_REPORT_TIME,
    LAST_ARRIVAL_TIME,
    OMITTED_COUNT,
    QUEUED_COUNT,
    REPORTER_COUNT,
    TOTAL_COUNT,
    Queues,
)
from gact.advisors.calls.excess import ExcessLines
from gact.arrays import IntArray
from gact.core.environment import NEVER
from gact.guard.hints import (
    ReceivedHint,
    bind_words,
    decode_hint,
    encode_hint_record,
    set_call_delay,
)
from gact.native.loader import KernelModule

# One event may hold two evaluations, and both have run before the first is observed. A hint must
# therefore arrive strictly later, also on a node's clock that runs at half speed.
MIN_DELAY_US = 2
MAX_WHOLE_BYTES = 16_000
"""Per call. It leaves a hint space for the host's keys."""

_KERNELS = KernelModule(call_kernels.__name__)


def compute_age_ms(age_us: int, threshold_us: int) -> int:
    """Return `age_us` rounded up, or 0 unless it exceeds `threshold_us`."""
    return -(-age_us // 1000) if age_us > threshold_us else 0


def _set_call_age(received: ReceivedHint, age_ms: int) -> ReceivedHint:
    if received.hint is None or age_ms <= received.hint.call_age_ms:
        return received
    return set_call_delay(received, received.hint.call_delay_ms, age_ms)


class Deliveries(Struct, frozen=True):
    rows: IntArray  # of (node, virtual arrival time, index in `hints`), in order for each node
    hints: list[ReceivedHint]
    words: IntArray | None = None  # by row and slot, if any of `hints` is a template

    def encode_records(self) -> Iterator[tuple[int, bytes]]:
        """Yield each row's node, and what it gets. That has no other node's values."""
        for row, (node, _, index) in enumerate(self.rows.tolist()):
            hint = self.hints[index]
            if self.words is not None:
                hint = bind_words(hint, partial(self.words.item, row))
            yield node, encode_hint_record(hint)

    def write_rows(self, pairs: Any, output: IntArray) -> None:
        """Copy `rows` to `output`, with each hint's row of `pairs` instead of its index."""
        _KERNELS.substitute_hints(self.rows, len(self.rows), pairs, output)


class Call:
    """It is due when `due_count` nodes have reported, and takes reports until `expiry_us`."""

    def __init__(
        self,
        node_count: int,
        round_number: int,
        due_count: int,
        is_timeout: bool,
        round_interval_us: int,
    ) -> None:
        self.round = round_number
        self.is_timeout = is_timeout
        self.expiry_us = NEVER
        self.due_us: int | None = None  # the time of its observation
        self.round_start_us = 0  # once it is due: the first report of an entry into its round
        self.ready_us = 0  # when the answer is available
        self._node_count = node_count
        self._due_count = due_count
        self._table = np.zeros(FIELD_COUNT * node_count + TOTAL_COUNT, np.int64)
        self._queues: Queues = np.empty((2, node_count), np.int32)
        self._max_length = 0  # no node's queue is longer
        self._hints: list[ReceivedHint] = []
        self._words: dict[int, IntArray] = {}  # of each template in `_hints`, by node and slot
        self._observation_times_us: list[int] = []  # per entry of `_hints`
        self._oldest_observation_us = NEVER
        self._round_interval_us = round_interval_us
        self._excess: ExcessLines | None = None  # few calls have any
        self.remaining_whole_bytes = MAX_WHOLE_BYTES  # for hints that compaction would change

    def add_reporters(self, reports: IntArray, start: int, due_round: int) -> int:
        """Add consecutive rows, and return the index of the first that was not added.

        That is a row of another call, one that follows the row that makes this call due, or a
        node's second one since `take_deliveries`. Timeouts outside `due_round` are skipped.
        """
        end: int = _KERNELS.add_reporters(
            self._table,
            self._node_count,
            self._due_count,
            reports,
            start,
            len(reports),
            self.round,
            self.is_timeout,
            self.expiry_us,
            due_round,
        )
        return end

    def count_missing_reports(self) -> int:
        return self._due_count - self._table.item(REPORTER_COUNT - TOTAL_COUNT)

    def get_first_report_us(self) -> int:
        return self._table.item(FIRST_REPORT_TIME - TOTAL_COUNT)

    def add_hint(
        self,
        hint: ReceivedHint,
        copy_count: int,
        targets: IntArray,
        limit: int,
        observed_us: int = NEVER,
    ) -> int:
        """Queue copies up to `limit` hints per node. Return how many reach at least one node.

        The hint's age counts from `observed_us`.
        """
        may_overflow = self._max_length + copy_count > limit
        self._max_length = max(self._max_length, min(self._max_length + copy_count, limit))
        if self._max_length > len(self._queues):
            extension = np.empty((self._max_length, self._node_count), np.int32)
            self._queues = np.concatenate((self._queues, extension))
        added_count: int = _KERNELS.enqueue_hint(
            self._table,
            self._node_count,
            self._queues,
            limit,
            targets,
            len(targets),
            len(self._hints),
            copy_count,
        )
        if may_overflow:
            counts = self._table[OMITTED_COUNT * self._node_count :][: self._node_count]
            self._excess = self._excess or ExcessLines(self._node_count)
            self._excess.add_line(hint.raw, targets, counts[targets])
            counts[targets] = 0
        if added_count:
            self._hints.append(hint)
            self._observation_times_us.append(observed_us)
            self._oldest_observation_us = min(self._oldest_observation_us, observed_us)
        return added_count

    def has_space(self, targets: IntArray, limit: int) -> bool:
        """Whether the queue of each target has fewer than `limit` hints."""
        lengths = self._table[QUEUED_COUNT * self._node_count :]
        return self._max_length < limit or bool(lengths[targets].max() < limit)

    def add_template(
        self,
        template: ReceivedHint,
        words: dict[int, IntArray],
        targets: IntArray,
        limit: int,
        observed_us: int,
    ) -> None:
        """`words` has, by slot, one for each of `targets`. `has_space` must hold for them."""
        table = np.zeros((self._node_count, max(words, default=0) + 1), np.int64)
        for slot, column in words.items():
            table[targets, slot] = column
        self._words[len(self._hints)] = table
        self.add_hint(template, 1, targets, limit, observed_us)

    @property
    def has_excess(self) -> bool:
        """Whether a line that was not queued has no record yet."""
        return self._excess is not None and self._excess.has_lines

    def add_omissions(self) -> None:
        """Queue the records of each node's excess lines, within the first interval's budget."""
        if self._excess is None or not self.has_excess:
            return
        for record, nodes in self._excess.take_records():
            self.add_hint(decode_hint(record), 1, nodes, self._max_length + 1)

    def take_excess(self, arrival_us: int) -> Deliveries | None:
        """Return the records of a later interval, which wait for no node's report."""
        hints: list[ReceivedHint] = []
        rows = []
        for record, nodes in (
            self._excess.take_records(is_new_interval=True) if self._excess else ()
        ):
            rows += [(node, arrival_us, len(hints)) for node in nodes.tolist()]
            hints.append(decode_hint(record))
        return Deliveries(np.array(rows, np.int64), hints) if rows else None

    def take_deliveries(self) -> Deliveries | None:
        """Return the hints that the nodes have not been sent since their reports."""
        if not self._hints:
            return None
        rows = np.empty((self._max_length * self._node_count, 3), np.int64)
        count = _KERNELS.dequeue_hints(
            self._table, self._node_count, self._queues, self.ready_us, MIN_DELAY_US, rows
        )
        if not count:
            return None
        rows = rows[:count]
        words = self._gather_words(rows)
        return Deliveries(rows, self._mark_overdue_hints(rows), words)

    def _gather_words(self, rows: IntArray) -> IntArray | None:
        if not self._words:
            return None
        slot_count = max(table.shape[1] for table in self._words.values())
        words = np.zeros((len(rows), slot_count), np.int64)
        for index, table in self._words.items():
            selected = np.flatnonzero(rows[:, 2] == index)
            words[selected, : table.shape[1]] = table.take(rows[selected, 0], 0)
        return words

    def _mark_overdue_hints(self, rows: IntArray) -> list[ReceivedHint]:
        """Set `call_age_ms`: a lagging node cannot tell a hint's age from its own evaluations.

        Return the hints to which `rows` then refer.
        """
        last_us = self._table.item(LAST_ARRIVAL_TIME - TOTAL_COUNT)
        if last_us - self._oldest_observation_us <= self._round_interval_us:
            return self._hints
        indexes: dict[tuple[int, int], int] = {}
        for row, (_, arrival_us, index) in enumerate(rows.tolist()):
            age_us = arrival_us - self._observation_times_us[index]
            age_ms = compute_age_ms(age_us, self._round_interval_us)
            rows[row, 2] = indexes.setdefault((index, age_ms), len(indexes))
        return [_set_call_age(self._hints[index], age_ms) for index, age_ms in indexes]
