"""One round entry or timeout: the nodes that have reported it, and their hints.

A node gets a call's hints only after it has reported the same event itself. An earlier delivery
would be read one evaluation too soon, and the next evaluation would be a miss.
"""

import numpy as np
from msgspec import Struct

from gact.advisors.calls import call_kernels
from gact.advisors.calls.call_kernels import (
    FIELD_COUNT,
    FIRST_REPORT_TIME,
    OMITTED_COUNT,
    REPORTER_COUNT,
    TOTAL_COUNT,
    Queues,
)
from gact.arrays import IntArray
from gact.core.environment import NEVER
from gact.guard.hints import ReceivedHint, decode_hint, encode_omission
from gact.native.loader import KernelModule

# One event may hold two evaluations, and both have run before the first is observed. A hint must
# therefore arrive strictly later, also on a node's clock that runs at half speed.
MIN_DELAY_US = 2

_KERNELS = KernelModule(call_kernels.__name__)


class Deliveries(Struct, frozen=True):
    rows: IntArray  # of (node, virtual arrival time, index in `hints`), in order for each node
    hints: list[ReceivedHint]

    def write_rows(self, pairs: IntArray, output: IntArray) -> None:
        """Copy `rows` to `output`, with each hint's row of `pairs` instead of its index."""
        _KERNELS.substitute_hints(self.rows, len(self.rows), pairs, output)


class Call:
    """It is due when `due_count` nodes have reported, and takes reports until `expiry_us`."""

    def __init__(
        self, node_count: int, round_number: int, due_count: int, is_timeout: bool
    ) -> None:
        self.round = round_number
        self.is_timeout = is_timeout
        self.expiry_us = NEVER
        self.due_us: int | None = None  # the time of its observation
        self.ready_us = 0  # when the answer is available
        self._node_count = node_count
        self._due_count = due_count
        self._table = np.zeros(FIELD_COUNT * node_count + TOTAL_COUNT, np.int64)
        self._queues: Queues = np.empty((2, node_count), np.int32)
        self._max_length = 0  # no node's queue is longer
        self._hints: list[ReceivedHint] = []
        self._may_have_omitted = False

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

    def add_hint(self, hint: ReceivedHint, copy_count: int, targets: IntArray, limit: int) -> int:
        """Queue copies up to `limit` hints per node. Return how many reach at least one node."""
        self._may_have_omitted |= self._max_length + copy_count > limit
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
        if added_count:
            self._hints.append(hint)
        return added_count

    def count_undecoded_lines(self, line_count: int) -> None:
        """Their targets are unknown, so they count at every node, as malformed lines do."""
        if line_count:
            self._table[OMITTED_COUNT * self._node_count :][: self._node_count] += line_count
            self._may_have_omitted = True

    def add_omissions(self) -> None:
        """Tell each node how many of its lines were not queued, so that it traces the count."""
        if not self._may_have_omitted:
            return
        counts = self._table[OMITTED_COUNT * self._node_count :][: self._node_count]
        while count := int(counts.max()):
            (nodes,) = (counts == count).nonzero()
            self.add_hint(decode_hint(encode_omission(count)), 1, nodes, self._max_length + 1)
            counts[nodes] = 0
        self._may_have_omitted = False

    def take_deliveries(self) -> Deliveries | None:
        """Return the hints that the nodes have not been sent since their reports."""
        if not self._hints:
            return None
        rows = np.empty((self._max_length * self._node_count, 3), np.int64)
        count = _KERNELS.dequeue_hints(
            self._table, self._node_count, self._queues, self.ready_us, MIN_DELAY_US, rows
        )
        return Deliveries(rows[:count], self._hints) if count else None
